# Run by `cargo xtask alerts`.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: an outage that repairs itself pages no one, a wait does, and a loss pages once
    interval: 10s
    input_series:
      - { series: 'caulk_takes_writes{cluster="mended", instance="n1"}', values: 1 0x12 }
      - { series: 'caulk_takes_writes{cluster="mended", instance="n2"}', values: 0 0 0 1x10 }
      - { series: 'caulk_takes_writes{cluster="waiting", instance="n1"}', values: 1 0x12 }
      - { series: 'caulk_takes_writes{cluster="lost", instance="n1"}', values: 1 0x12 }
      - { series: 'caulk_loss{cluster="lost", instance="n1"}', values: 0 1x12 }
      - { series: 'caulk_loss{cluster="lost", instance="n2"}', values: 0 1x12 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (max_over_time(ALERTS{alertstate="firing"}[2m]))
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="CaulkTakesNoWrites", cluster="waiting"}', value: 1 }
          - { labels: '{alertname="CaulkLoss", cluster="lost"}', value: 1 }
  - name: a leader that is no target pages no one, unless its followers' requests fail
    interval: 10s
    input_series:
      - { series: 'caulk_takes_writes{cluster="idle", instance="n1"}', values: 0x40 }
      - { series: 'etcd_server_has_leader{cluster="idle", instance="n1"}', values: 1x40 }
      - { series: 'etcd_server_is_leader{cluster="idle", instance="n1"}', values: 0x40 }
      - { series: 'etcd_server_proposals_failed_total{cluster="idle", instance="n1"}', values: 0x40 }
      - { series: 'etcd_server_proposals_committed_total{cluster="idle", instance="n1"}', values: 5x40 }
      - { series: 'caulk_takes_writes{cluster="busy", instance="n1"}', values: 0x40 }
      - { series: 'etcd_server_has_leader{cluster="busy", instance="n1"}', values: 1x40 }
      - { series: 'etcd_server_is_leader{cluster="busy", instance="n1"}', values: 0x40 }
      - { series: 'etcd_server_proposals_failed_total{cluster="busy", instance="n1"}', values: 0+1x40 }
      - { series: 'etcd_server_proposals_committed_total{cluster="busy", instance="n1"}', values: 0+9x40 }
      - { series: 'caulk_takes_writes{cluster="stuck", instance="n1"}', values: 0x40 }
      - { series: 'etcd_server_has_leader{cluster="stuck", instance="n1"}', values: 1x40 }
      - { series: 'etcd_server_is_leader{cluster="stuck", instance="n1"}', values: 0x40 }
      - { series: 'etcd_server_proposals_failed_total{cluster="stuck", instance="n1"}', values: 0+1x40 }
      - { series: 'etcd_server_proposals_committed_total{cluster="stuck", instance="n1"}', values: 5x40 }
      - { series: 'caulk_takes_writes{cluster="leaderless", instance="n1"}', values: 0x40 }
      - { series: 'etcd_server_has_leader{cluster="leaderless", instance="n1"}', values: 0x40 }
      - { series: 'etcd_server_is_leader{cluster="leaderless", instance="n1"}', values: 0x40 }
      - { series: 'caulk_takes_writes{cluster="full", instance="n1"}', values: 0x40 }
      - { series: 'etcd_server_has_leader{cluster="full", instance="n1"}', values: 1x40 }
      - { series: 'etcd_server_is_leader{cluster="full", instance="n1"}', values: 1x40 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (max_over_time(ALERTS{alertstate="firing"}[6m]))
        eval_time: 6m
        exp_samples:
          - { labels: '{alertname="CaulkTakesNoWrites", cluster="stuck"}', value: 1 }
          - { labels: '{alertname="CaulkTakesNoWrites", cluster="leaderless"}', value: 1 }
          - { labels: '{alertname="CaulkTakesNoWrites", cluster="full"}', value: 1 }
          - { labels: '{alertname="CaulkLeaderNotScraped", cluster="idle"}', value: 1 }
          - { labels: '{alertname="CaulkLeaderNotScraped", cluster="busy"}', value: 1 }
          - { labels: '{alertname="CaulkLeaderNotScraped", cluster="stuck"}', value: 1 }
  - name: a rack that a cluster cannot do without is named, unless a member is held
    interval: 1m
    input_series:
      - { series: 'caulk_counts{cluster="whole", instance="n0", rack="a"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="whole", instance="n1", rack="a"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="whole", instance="n2", rack="b"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="whole", instance="n3", rack="b"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="whole", instance="n4", rack="c"}', values: 1x20 }
      - { series: 'caulk_voters{cluster="whole", instance="n0"}', values: 5x20 }
      - { series: 'caulk_takes_writes{cluster="whole", instance="n0"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="short", instance="n0", rack="a"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="short", instance="n1", rack="b"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="short", instance="n2", rack="b"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="short", instance="n3", rack="c"}', values: 1x20 }
      - { series: 'caulk_voters{cluster="short", instance="n0"}', values: 5x20 }
      - { series: 'caulk_takes_writes{cluster="short", instance="n0"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="held", instance="n0", rack="a"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="held", instance="n1", rack="b"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="held", instance="n2", rack="b"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="held", instance="n3", rack="c"}', values: 1x20 }
      - { series: 'caulk_voters{cluster="held", instance="n0"}', values: 5x20 }
      - { series: 'caulk_takes_writes{cluster="held", instance="n0"}', values: 1x20 }
      - { series: 'caulk_held{cluster="held", instance="n0", target="n4"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (cluster, rack) (ALERTS{alertname="CaulkRackOutageWouldStop", alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{cluster="short", rack="b"}', value: 1 }
  - name: a hold hides no rack's danger that comes of a dead voter
    interval: 1m
    input_series:
      - { series: 'caulk_counts{cluster="keeper", instance="n0", rack="a"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="keeper", instance="n1", rack="b"}', values: 1x20 }
      - { series: 'caulk_voters{cluster="keeper", instance="n0"}', values: 3x20 }
      - { series: 'caulk_takes_writes{cluster="keeper", instance="n0"}', values: 1x20 }
      - { series: 'caulk_held{cluster="keeper", instance="n0", target="k1"}', values: 1x20 }
      - { series: 'caulk_keeper_counts{cluster="keeper", instance="n0", keeper="k", target="k1"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="voter", instance="n0", rack="a"}', values: 1x20 }
      - { series: 'caulk_counts{cluster="voter", instance="n1", rack="b"}', values: 1x20 }
      - { series: 'caulk_voters{cluster="voter", instance="n0"}', values: 3x20 }
      - { series: 'caulk_takes_writes{cluster="voter", instance="n0"}', values: 1x20 }
      - { series: 'caulk_held{cluster="voter", instance="n0", target="n1"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (cluster) (ALERTS{alertname="CaulkRackOutageWouldStop", alertstate="firing"})
        eval_time: 15m
        exp_samples:
          - { labels: '{cluster="keeper"}', value: 2 }
          - { labels: '{cluster="voter"}', value: 2 }
  - name: a leader that is no target pages someone if its followers hold entries that it does not commit
    interval: 10s
    input_series:
      - { series: 'caulk_takes_writes{cluster="stuck", instance="n1"}', values: 0x20 }
      - { series: 'etcd_server_has_leader{cluster="stuck", instance="n1"}', values: 1x20 }
      - { series: 'etcd_server_is_leader{cluster="stuck", instance="n1"}', values: 0x20 }
      - { series: 'etcd_server_proposals_committed_total{cluster="stuck", instance="n1"}', values: 5x20 }
      - { series: 'caulk_last_index{cluster="stuck", instance="n1"}', values: 6x20 }
      - { series: 'caulk_takes_writes{cluster="idle", instance="n1"}', values: 0x20 }
      - { series: 'etcd_server_has_leader{cluster="idle", instance="n1"}', values: 1x20 }
      - { series: 'etcd_server_is_leader{cluster="idle", instance="n1"}', values: 0x20 }
      - { series: 'etcd_server_proposals_committed_total{cluster="idle", instance="n1"}', values: 5x20 }
      - { series: 'caulk_last_index{cluster="idle", instance="n1"}', values: 5x20 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="CaulkTakesNoWrites", cluster="stuck"}', value: 1 }
  - name: a fleet's cluster is missed however long it has been gone, and so is a healer that has never run
    interval: 1m
    input_series:
      - { series: 'up{job="caulk", cluster="there", instance="n1", heal="on"}', values: 1x20 }
      - { series: 'caulk_backup_interval_seconds{cluster="there"}', values: 600x20 }
      - { series: 'caulk_backup_interval_seconds{cluster="gone"}', values: 600x20 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="CaulkClusterGone", cluster="gone"}', value: 1 }
          - { labels: '{alertname="CaulkNoHealer"}', value: 1 }
  - name: a silent machine is named once, with the length of its silence
    interval: 1m
    input_series:
      - { series: 'up{job="caulk", cluster="a", instance="dead-a", machine="dead", rack="r1"}', values: 1x5 0x30 }
      - { series: 'up{job="caulk", cluster="b", instance="dead-b", machine="dead", rack="r1"}', values: 1x5 0x30 }
      - { series: 'up{job="caulk", cluster="a", instance="never-a", machine="never", rack="r1"}', values: 0x36 }
      - { series: 'up{job="caulk", cluster="a", instance="alive-a", machine="alive", rack="r1"}', values: 0x36 }
      - { series: 'up{job="caulk", cluster="b", instance="alive-b", machine="alive", rack="r1"}', values: 1x36 }
      - { series: 'up{job="caulk", cluster="a", instance="held-a", machine="held", rack="r1"}', values: 1x5 0x30 }
      - { series: 'caulk_held{cluster="a", instance="n0", target="held-a"}', values: 1x36 }
    alert_rule_test:
      - alertname: CaulkMachineSilent
        eval_time: 30m
        exp_alerts:
          - exp_labels: { severity: warning, machine: dead, rack: r1 }
            exp_annotations:
              summary: "Nothing has answered on dead, in rack r1, for at least 25m 0s."
              action: "Bring it back, or follow the steps for a dead machine in the fleet's runbook."
          - exp_labels: { severity: warning, machine: never, rack: r1 }
            exp_annotations:
              summary: "Nothing has answered on never, in rack r1, for at least 30m 0s."
              action: "Bring it back, or follow the steps for a dead machine in the fleet's runbook."
  - name: a cluster that has gone silent is noticed
    interval: 10s
    input_series:
      - { series: 'up{job="caulk", cluster="dark", instance="n1"}', values: 0x12 }
      - { series: 'up{job="caulk", cluster="short", instance="n1"}', values: 0x12 }
      - { series: 'up{job="caulk", cluster="short", instance="n2"}', values: 1x12 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="CaulkAllMembersDown", cluster="dark"}', value: 1 }
  - name: a pod that vanishes is noticed, and one that returns under another address is not
    interval: 1m
    input_series:
      - { series: 'up{job="caulk", cluster="gone", instance="n1"}', values: 1 1 stale }
      - { series: 'up{job="caulk", cluster="short", instance="n1"}', values: 1x20 }
      - { series: 'up{job="caulk", cluster="short", instance="n2"}', values: 1 1 stale }
      - { series: 'up{job="caulk", cluster="short", instance="keeper"}', values: 1x20 }
      - { series: 'caulk_is_keeper{cluster="short", instance="n1"}', values: 0x20 }
      - { series: 'caulk_is_keeper{cluster="short", instance="n2"}', values: 0 0 stale }
      - { series: 'caulk_is_keeper{cluster="short", instance="keeper"}', values: 1x20 }
      - { series: 'caulk_voters{cluster="short", instance="n1"}', values: 2x20 }
      - { series: 'caulk_state{state="serving", cluster="short", instance="n1"}', values: 1x20 }
      - { series: 'up{job="caulk", cluster="moved", instance="n1"}', values: 1x20 }
      - { series: 'up{job="caulk", cluster="moved", instance="old"}', values: 1 1 stale }
      - { series: 'up{job="caulk", cluster="moved", instance="new"}', values: _ _ _ _ 1x16 }
      - { series: 'caulk_is_keeper{cluster="moved", instance="n1"}', values: 0x20 }
      - { series: 'caulk_is_keeper{cluster="moved", instance="new"}', values: _ _ _ _ 0x16 }
      - { series: 'caulk_voters{cluster="moved", instance="n1"}', values: 2x20 }
      - { series: 'caulk_state{state="serving", cluster="moved", instance="n1"}', values: 1x20 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (max_over_time(ALERTS{alertstate="firing"}[20m]))
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="CaulkClusterGone", cluster="gone"}', value: 1 }
          - { labels: '{alertname="CaulkMemberGone", cluster="short"}', value: 1 }
  - name: backups that stay on the site are noticed
    interval: 1m
    input_series:
      - { series: 'caulk_backup_shipped_timestamp_seconds{cluster="stuck"}', values: 0x40 }
      - { series: 'caulk_backup_shipped_timestamp_seconds{cluster="well"}', values: -400+60x40 }
      - { series: 'caulk_backup_shipped_interval_seconds{cluster="stuck"}', values: 310x40 }
      - { series: 'caulk_backup_shipped_interval_seconds{cluster="well"}', values: 310x40 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 40m
        exp_samples:
          - { labels: '{alertname="CaulkShippingLate", cluster="stuck"}', value: 1 }
  - name: a hold silences its own machine, and only while it lasts
    interval: 1m
    input_series:
      - { series: 'up{job="caulk", cluster="a", instance="held:1"}', values: 0x30 }
      - { series: 'up{job="caulk", cluster="a", instance="overdue:1"}', values: 0x30 }
      - { series: 'up{job="caulk", cluster="a", instance="other:1"}', values: 0x30 }
      - { series: 'up{job="caulk", cluster="a", instance="leader:1"}', values: 1x30 }
      - { series: 'caulk_state{state="serving", cluster="a", instance="held:1"}', values: 0x30 }
      - { series: 'caulk_held{cluster="a", instance="leader:1", target="held:1"}', values: 1x30 }
      - { series: 'caulk_held{cluster="a", instance="follower:1", target="held:1"}', values: 1x30 }
      - { series: 'caulk_held{cluster="a", instance="leader:1", target="overdue:1"}', values: 1x10 stale }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="CaulkMemberDown", instance="overdue:1"}', value: 1 }
          - { labels: '{alertname="CaulkMemberDown", instance="other:1"}', value: 1 }
  - name: a keeper that does not count is reported whoever leads, unless it is held or soon back
    interval: 1m
    input_series:
      - { series: 'caulk_keeper_counts{cluster="a", instance="n1", keeper="dead", target="k:1"}', values: 0x6 stale }
      - { series: 'caulk_keeper_counts{cluster="a", instance="n2", keeper="dead"}', values: _x7 0x6 }
      - { series: 'caulk_keeper_counts{cluster="a", instance="n1", keeper="back", target="k:2"}', values: 0x5 1x7 }
      - { series: 'caulk_keeper_counts{cluster="b", instance="n1", keeper="held", target="k:3"}', values: 0x12 }
      - { series: 'caulk_held{cluster="b", instance="n2", target="k:3"}', values: 1x12 }
    promql_expr_test:
      - expr: count by (alertname, keeper) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="CaulkKeeperDoesNotCount", keeper="dead"}', value: 1 }
  - name: writes that go on without a backstop are reported, and a keeper's restart is not
    interval: 30s
    input_series:
      - { series: 'caulk_has_backstop{cluster="lapsed", instance="n1"}', values: 1x2 0x4 }
      - { series: 'caulk_has_backstop{cluster="restarted", instance="n1"}', values: 1x5 0 1 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="CaulkNoBackstop", cluster="lapsed"}', value: 1 }
  - name: a voter that runs but is cut off is reported
    interval: 1m
    input_series:
      - { series: 'caulk_counts{cluster="a", instance="cut"}', values: 0x12 }
      - { series: 'caulk_state{state="serving", cluster="a", instance="cut"}', values: 1x12 }
      - { series: 'caulk_counts{cluster="a", instance="back"}', values: 0x5 1x7 }
      - { series: 'caulk_state{state="serving", cluster="a", instance="back"}', values: 1x12 }
      - { series: 'caulk_counts{cluster="a", instance="held"}', values: 0x12 }
      - { series: 'caulk_state{state="serving", cluster="a", instance="held"}', values: 1x12 }
      - { series: 'caulk_counts{cluster="a", instance="keeper"}', values: 0x12 }
      - { series: 'caulk_state{state="serving", cluster="a", instance="keeper"}', values: 1x12 }
      - { series: 'caulk_counts{cluster="a", instance="learner"}', values: 0x12 }
      - { series: 'caulk_state{state="serving", cluster="a", instance="learner"}', values: 1x12 }
      - { series: 'caulk_held{cluster="a", instance="back", target="held"}', values: 1x12 }
      - { series: 'caulk_is_keeper{cluster="a", instance="keeper"}', values: 1x12 }
      - { series: 'etcd_server_is_learner{cluster="a", instance="learner"}', values: 1x12 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 12m
        exp_samples:
          - { labels: '{alertname="CaulkVoterDoesNotCount", instance="cut"}', value: 1 }
  - name: only healers that still run say who lacks a spare, or waits to be healed
    interval: 1m
    input_series:
      - { series: 'caulk_heal_timestamp_seconds{instance="runs"}', values: 0+60x70 4200x20 }
      - { series: 'caulk_heal_timestamp_seconds{instance="stopped"}', values: 0x90 }
      - { series: 'caulk_heal_spares{instance="runs", cluster="used", role="voter"}', values: 0x90 }
      - { series: 'caulk_heal_spares{instance="stopped", cluster="used", role="voter"}', values: 1x90 }
      - { series: 'caulk_heal_spares{instance="runs", cluster="stuck", role="voter"}', values: 1x90 }
      - { series: 'caulk_heal_overdue{instance="runs", cluster="stuck"}', values: 1x90 }
      - { series: 'caulk_heal_overdue{instance="stopped", cluster="used"}', values: 1x90 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 65m
        exp_samples:
          - { labels: '{alertname="CaulkNoSpareLeft", cluster="used"}', value: 1 }
          - { labels: '{alertname="CaulkNotHealed", cluster="stuck"}', value: 1 }
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 90m
        exp_samples:
          - { labels: '{alertname="CaulkNoHealer"}', value: 1 }
  - name: a backup may be slow, but not be missed
    interval: 1m
    input_series:
      - { series: 'up{job="caulk", cluster="stuck"}', values: 1x60 }
      - { series: 'up{job="caulk", cluster="slow"}', values: 1x60 }
      - { series: 'caulk_backup_timestamp_seconds{cluster="stuck"}', values: 0x60 }
      - { series: 'caulk_backup_timestamp_seconds{cluster="slow"}', values: 0x25 1500x25 3000x10 }
      - { series: 'caulk_backup_interval_seconds{cluster="stuck"}', values: 600x60 }
      - { series: 'caulk_backup_interval_seconds{cluster="slow"}', values: 600x60 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 60m
        exp_samples:
          - { labels: '{alertname="CaulkBackupLate", cluster="stuck"}', value: 1 }
  - name: the saving of changes may restart, but not stop or fall behind
    interval: 1m
    input_series:
      - { series: 'caulk_backup_changes_timestamp_seconds{cluster="stopped"}', values: 0+60x10 600x19 }
      - { series: 'caulk_backup_changes_timestamp_seconds{cluster="behind"}', values: 0+45x30 }
      - { series: 'caulk_backup_changes_timestamp_seconds{cluster="never"}', values: 0x30 }
      - { series: 'caulk_backup_changes_timestamp_seconds{cluster="restarted"}', values: 0+60x10 0 0 0 840+60x16 }
      - { series: 'caulk_backup_changes_timestamp_seconds{cluster="seldom"}', values: 0x14 900x15 }
      - { series: 'caulk_backup_changes_interval_seconds{cluster="stopped"}', values: 10x30 }
      - { series: 'caulk_backup_changes_interval_seconds{cluster="behind"}', values: 10x30 }
      - { series: 'caulk_backup_changes_interval_seconds{cluster="never"}', values: 10x30 }
      - { series: 'caulk_backup_changes_interval_seconds{cluster="restarted"}', values: 10x30 }
      - { series: 'caulk_backup_changes_interval_seconds{cluster="seldom"}', values: 3600x30 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (max_over_time(ALERTS{alertstate="firing"}[30m]))
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="CaulkChangesLate", cluster="stopped"}', value: 1 }
          - { labels: '{alertname="CaulkChangesLate", cluster="behind"}', value: 1 }
          - { labels: '{alertname="CaulkChangesLate", cluster="never"}', value: 1 }
  - name: a restart is not damage
    interval: 10s
    input_series:
      - { series: 'caulk_damage_found_total{instance="twice"}', values: 0 1 0 1 0 0 }
      - { series: 'caulk_damage_found_total{instance="thrice"}', values: 0 1 0 1 2 2 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 50s
        exp_samples:
          - { labels: '{alertname="CaulkDiskKeepsFailing", instance="thrice"}', value: 1 }
  - name: trouble that lasts is reported, and trouble that passes is not
    interval: 1m
    input_series:
      - { series: 'up{job="caulk", cluster="lasts", instance="n1"}', values: 0x30 }
      - { series: 'up{job="caulk", cluster="lasts", instance="n2"}', values: 1x30 }
      - { series: 'up{job="caulk", cluster="passes", instance="n1"}', values: 1x20 0x9 }
      - { series: 'up{job="caulk", cluster="passes", instance="n2"}', values: 1x30 }
      - { series: 'caulk_state{state="serving", cluster="lasts"}', values: 0x30 }
      - { series: 'caulk_state{state="serving", cluster="passes"}', values: 1x20 0x9 }
      - { series: 'caulk_disk_full{cluster="lasts"}', values: 1x30 }
      - { series: 'caulk_disk_full{cluster="passes"}', values: 0x29 1 }
      - { series: 'caulk_slow_writes{cluster="lasts"}', values: 1x30 }
      - { series: 'caulk_slow_writes{cluster="passes"}', values: 0x27 1x2 }
      - { series: 'caulk_overloaded{cluster="lasts"}', values: 1x30 }
      - { series: 'caulk_overloaded{cluster="passes"}', values: 0x27 1x2 }
      - { series: 'caulk_certificate_unusable{cluster="lasts"}', values: 1x30 }
      - { series: 'caulk_certificate_unusable{cluster="passes"}', values: 0x27 1x2 }
      - { series: 'caulk_certificate_expiry_timestamp_seconds{cluster="lasts"}', values: 1000000x30 }
      - { series: 'caulk_certificate_expiry_timestamp_seconds{cluster="passes"}', values: 1000000x10 9000000x19 }
      - { series: 'etcd_server_leader_changes_seen_total{cluster="lasts"}', values: 0+1x30 }
      - { series: 'etcd_server_leader_changes_seen_total{cluster="passes"}', values: 0x20 2x9 }
      - { series: 'etcd_server_proposals_failed_total{cluster="lasts"}', values: 0+600x30 }
      - { series: 'etcd_server_proposals_failed_total{cluster="passes"}', values: 0x26 6000x3 }
      - { series: 'etcd_disk_wal_fsync_duration_seconds_bucket{cluster="lasts", le="0.512"}', values: 0+50x30 }
      - { series: 'etcd_disk_wal_fsync_duration_seconds_bucket{cluster="lasts", le="1.024"}', values: 0+60x30 }
      - { series: 'etcd_disk_wal_fsync_duration_seconds_bucket{cluster="lasts", le="+Inf"}', values: 0+60x30 }
      - { series: 'etcd_disk_wal_fsync_duration_seconds_bucket{cluster="passes", le="0.256"}', values: 0+60x30 }
      - { series: 'etcd_disk_wal_fsync_duration_seconds_bucket{cluster="passes", le="+Inf"}', values: 0+60x30 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="CaulkMemberDown", cluster="lasts"}', value: 1 }
          - { labels: '{alertname="CaulkMemberNotServing", cluster="lasts"}', value: 1 }
          - { labels: '{alertname="CaulkDiskFull", cluster="lasts"}', value: 1 }
          - { labels: '{alertname="CaulkLeaderChanges", cluster="lasts"}', value: 1 }
          - { labels: '{alertname="CaulkRequestsFail", cluster="lasts"}', value: 1 }
          - { labels: '{alertname="CaulkSlowWrites", cluster="lasts"}', value: 1 }
          - { labels: '{alertname="CaulkSlowDisk", cluster="lasts"}', value: 1 }
          - { labels: '{alertname="CaulkOverloaded", cluster="lasts"}', value: 1 }
          - { labels: '{alertname="CaulkCertificateUnusable", cluster="lasts"}', value: 1 }
          - { labels: '{alertname="CaulkCertificateExpires", cluster="lasts"}', value: 1 }
  - name: a first pass of the scrubber may take hours, but not six
    interval: 1m
    input_series:
      - { series: 'caulk_verified{instance="slow"}', values: 0x300 1x70 }
      - { series: 'caulk_verified{instance="stuck"}', values: 0x370 }
    promql_expr_test:
      - expr: count by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[7h]))
        eval_time: 370m
        exp_samples:
          - { labels: '{alertname="CaulkNotVerified", instance="stuck"}', value: 1 }
  - name: a quota warns before it is full
    interval: 1m
    input_series:
      - { series: 'etcd_mvcc_db_total_size_in_bytes{cluster="roomy"}', values: 79x20 }
      - { series: 'etcd_mvcc_db_total_size_in_bytes{cluster="filling"}', values: 79+1x20 }
      - { series: 'etcd_mvcc_db_total_size_in_bytes{cluster="full"}', values: 0x17 100x2 }
      - { series: 'etcd_mvcc_db_total_size_in_bytes{cluster="freed"}', values: 100x19 50 }
      - { series: 'etcd_server_quota_backend_bytes{cluster="roomy"}', values: 100x20 }
      - { series: 'etcd_server_quota_backend_bytes{cluster="filling"}', values: 100x20 }
      - { series: 'etcd_server_quota_backend_bytes{cluster="full"}', values: 100x20 }
      - { series: 'etcd_server_quota_backend_bytes{cluster="freed"}', values: 100x20 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 20m
        exp_samples:
          - { labels: '{alertname="CaulkQuotaNearlyFull", cluster="filling"}', value: 1 }
          - { labels: '{alertname="CaulkQuotaFull", cluster="full"}', value: 1 }
  - name: a pass of the scrubber may be a little late, but not a quarter of an hour
    interval: 1m
    input_series:
      - { series: 'caulk_scrub_overdue{instance="slow"}', values: 0x5 1x10 0x15 }
      - { series: 'caulk_scrub_overdue{instance="starved"}', values: 0x5 1x25 }
    promql_expr_test:
      - expr: count by (alertname, instance) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 30m
        exp_samples:
          - { labels: '{alertname="CaulkScrubOverdue", instance="starved"}', value: 1 }
  - name: only a certain loss is called one, and a recovery that passes pages no one
    interval: 10s
    input_series:
      - { series: 'caulk_loss{cluster="lost"}', values: 0 1x12 }
      - { series: 'caulk_loss_certain{cluster="lost"}', values: 0 1x12 }
      - { series: 'caulk_loss{cluster="unmounted"}', values: 0 1x12 }
      - { series: 'caulk_loss_certain{cluster="unmounted"}', values: 0x13 }
      - { series: 'caulk_loss{cluster="recovered"}', values: 0 1 1 0x10 }
      - { series: 'caulk_loss_certain{cluster="recovered"}', values: 0x13 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (max_over_time(ALERTS{alertstate="firing"}[2m]))
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="CaulkLoss", cluster="lost"}', value: 1 }
          - { labels: '{alertname="CaulkHalted", cluster="unmounted"}', value: 1 }
  - name: a rolling restart is no trouble with leaders, and a crash loop is
    interval: 1m
    input_series:
      - { series: 'etcd_server_leader_changes_seen_total{cluster="rolled", instance="n5"}', values: 1x15 2 3 4 5 1x15 }
      - { series: 'process_cpu_seconds_total{job="caulk", cluster="rolled", instance="n1"}', values: 0+1x15 0+1x20 }
      - { series: 'process_cpu_seconds_total{job="caulk", cluster="rolled", instance="n2"}', values: 0+1x16 0+1x20 }
      - { series: 'process_cpu_seconds_total{job="caulk", cluster="rolled", instance="n3"}', values: 0+1x17 0+1x20 }
      - { series: 'process_cpu_seconds_total{job="caulk", cluster="rolled", instance="n4"}', values: 0+1x18 0+1x20 }
      - { series: 'process_cpu_seconds_total{job="caulk", cluster="rolled", instance="n5"}', values: 0+1x19 0+1x20 }
      - { series: 'etcd_server_leader_changes_seen_total{cluster="crashing", instance="n5"}', values: 1x15 2 2 3 3 4 4 5 5 6 6 7 7 8 8 9 9 10 10 }
      - { series: 'process_cpu_seconds_total{job="caulk", cluster="crashing", instance="n1"}', values: 9x15 0 9 0 9 0 9 0 9 0 9 0 9 0 9 0 9 0 9 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (max_over_time(ALERTS{alertstate="firing"}[1h]))
        eval_time: 33m
        exp_samples:
          - { labels: '{alertname="CaulkLeaderChanges", cluster="crashing"}', value: 1 }
  - name: a disk on record is reported until it is cleared
    interval: 1m
    input_series:
      - { series: 'caulk_disk_drops_syncs{cluster="a", instance="caught"}', values: 0 1x5 }
      - { series: 'caulk_disk_drops_syncs{cluster="a", instance="cleared"}', values: 1 1 0x4 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 5m
        exp_samples:
          - { labels: '{alertname="CaulkDiskDropsSyncs", instance="caught"}', value: 1 }
  - name: a keeper that has lost its standing warns
    interval: 1m
    input_series:
      - { series: 'caulk_keeper_lost_standing{cluster="a", instance="caught"}', values: 0 1x4 }
      - { series: 'caulk_keeper_lost_standing{cluster="a", instance="safe"}', values: 0x5 }
    promql_expr_test:
      - expr: count by (alertname, instance) (ALERTS{alertstate="firing"})
        eval_time: 2m
        exp_samples:
          - { labels: '{alertname="CaulkKeeperNotPowerSafe", instance="caught"}', value: 1 }
  - name: a gap in the revisions is news for an hour, and not again after a restart
    interval: 1m
    input_series:
      - { series: 'caulk_revision_gap_end{cluster="first", instance="n1"}', values: 0x140 _x20 5000x20 }
      - { series: 'caulk_revision_gap_end{cluster="second", instance="n1"}', values: 5000x160 9000x20 }
      - { series: 'caulk_revision_gap_end{cluster="young", instance="n1"}', values: _x150 0x10 5000x20 }
      - { series: 'caulk_revision_gap_end{cluster="restarted", instance="n1"}', values: 5000x100 _x60 0 5000x20 }
      - { series: 'caulk_revision_gap_end{cluster="none", instance="n1"}', values: 0x180 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - { labels: '{alertname="CaulkRevisionGap", cluster="first"}', value: 1 }
          - { labels: '{alertname="CaulkRevisionGap", cluster="second"}', value: 1 }
          - { labels: '{alertname="CaulkRevisionGap", cluster="young"}', value: 1 }
  - name: a client that has seen a skipped revision pages, and a mere watch warns
    interval: 1m
    input_series:
      - { series: 'caulk_skipped_revisions_seen_total{cluster="read", instance="n1", by="command"}', values: 0 1x3 }
      - { series: 'caulk_skipped_revisions_seen_total{cluster="read", instance="n1", by="watch"}', values: 1x4 }
      - { series: 'caulk_skipped_revisions_seen_total{cluster="watched", instance="n1", by="command"}', values: 0x4 }
      - { series: 'caulk_skipped_revisions_seen_total{cluster="watched", instance="n1", by="watch"}', values: 1x4 }
    promql_expr_test:
      - expr: count by (alertname, cluster) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples:
          - { labels: '{alertname="CaulkSkippedRevisionSeen", cluster="read"}', value: 1 }
          - { labels: '{alertname="CaulkSkippedRevisionWatched", cluster="watched"}', value: 1 }
  # xtask/tests/tidy.rs sees to it that this is the panel's query.
  - name: the dashboard counts a cluster that cannot be scraped among those that take no writes
    interval: 10s
    input_series:
      - { series: 'up{job="caulk", cluster="dark", instance="n1"}', values: 0x3 }
      - { series: 'up{job="caulk", cluster="waiting", instance="n1"}', values: 1x3 }
      - { series: 'caulk_takes_writes{job="caulk", cluster="waiting", instance="n1"}', values: 0x3 }
      - { series: 'up{job="caulk", cluster="short", instance="n1"}', values: 0x3 }
      - { series: 'up{job="caulk", cluster="short", instance="n2"}', values: 1x3 }
      - { series: 'caulk_takes_writes{job="caulk", cluster="short", instance="n2"}', values: 1x3 }
    promql_expr_test:
      - expr: count(max by (cluster) (up{job="caulk",cluster=~".+"} * 0 or max by (cluster) (caulk_takes_writes{cluster=~".+"})) == 0) or vector(0)
        eval_time: 30s
        exp_samples:
          - { labels: '{}', value: 2 }
