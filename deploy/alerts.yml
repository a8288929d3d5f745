# Prometheus rules. They expect the job to be named `caulk`, and each target to have a `cluster` label.
# `caulk fleet hold` silences those that mention `caulk_held`, for members that are scraped at their advertised client URL.
groups:
  - name: caulk
    rules:
      - alert: CaulkLoss
        expr: max by (cluster) (caulk_loss unless caulk_loss_certain == 0) == 1
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has stopped: an acknowledged write is lost."
          action: "Delete nothing. `caulk status` names the entries, and `caulk recover` says what can be kept."
      - alert: CaulkHalted
        expr: max by (cluster) (caulk_loss) == 1 and max by (cluster) (caulk_loss_certain) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has stopped and needs a person. No write is known to be lost."
          action: "Delete nothing. `caulk status` says whether a disk is missing, a loss cannot be ruled out, or `recover` is unfinished."
      - alert: CaulkCommitsSetAside
        expr: caulk_commits_set_aside_total > 0
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} missed a forced recovery of {{ $labels.cluster }}, and has set committed writes aside."
          action: "`caulk aside` on that machine prints them. Tell their owners, and restart the member to end this alert."
      - alert: CaulkSkippedRevisionSeen
        expr: caulk_skipped_revisions_seen_total{by="command"} > 0
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has probably lost acknowledged writes: a client of {{ $labels.instance }} has seen a revision that it skipped."
          action: "The member's log names the revisions. Tell the owners of those writes, check the disks' write caches, and restart the member to end this alert."
      - alert: CaulkSkippedRevisionWatched
        expr: caulk_skipped_revisions_seen_total{by="watch"} > 0 unless ignoring (by) caulk_skipped_revisions_seen_total{by="command"} > 0
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} may have lost acknowledged writes: a client of {{ $labels.instance }} watches from a revision that it skipped."
          action: "Ask whether that client had been told of the revision in the member's log. Restart the member to end this alert."
      - alert: CaulkRevisionGap
        # A gap is new for an hour. Nodes that are down or loading show none, so it is compared with the whole day before.
        expr: >-
          max by (cluster) (max_over_time(caulk_revision_gap_end[1h]))
          > (max by (cluster) (max_over_time(caulk_revision_gap_end[1d] offset 1h)) or 0 * max by (cluster) (caulk_revision_gap_end))
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has skipped revisions after a power loss. No write is known to be lost."
          action: "If its disks drop syncs, the last writes before the outage may be gone. Have their owners check them."
      - alert: CaulkDiskDropsSyncs
        expr: caulk_disk_drops_syncs == 1
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has {{ $labels.instance }} on a disk that drops synced writes."
          action: "Make its write cache safe. Then delete `drops-syncs` from one data directory on it, and restart that member."
      - alert: CaulkTakesNoWrites
        # Only the leader reports that it takes writes. If that is no target, its followers' word stands until they have
        # failed requests or waiting entries, and commit nothing.
        expr: >-
          max by (cluster) (caulk_takes_writes) == 0
          unless max by (cluster) (caulk_loss) == 1
          unless (
            max by (cluster) (etcd_server_has_leader) > max by (cluster) (etcd_server_is_leader)
            unless (
              (
                max by (cluster) (increase(etcd_server_proposals_failed_total[1m])) > 0
                or max by (cluster) (caulk_last_index offset 1m > etcd_server_proposals_committed_total)
              )
              unless max by (cluster) (increase(etcd_server_proposals_committed_total[1m])) > 0
            )
          )
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has taken no writes for 30 seconds."
          action: "`caulk status` says which members it waits for."
      - alert: CaulkLeaderNotScraped
        expr: max by (cluster) (etcd_server_has_leader) > max by (cluster) (etcd_server_is_leader)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has a leader that Prometheus does not reach."
          action: "If members have moved, give Prometheus the new targets. Until then, an outage may be noticed late."
      - alert: CaulkAllMembersDown
        expr: max by (cluster) (up{job="caulk"}) == 0
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has no member that answers."
          action: "Start them all. After all five have lost power, the cluster waits for all five."
      - alert: CaulkMemberDown
        expr: up{job="caulk"} == 0 unless on (cluster, instance) label_replace(max by (cluster, target) (caulk_held), "instance", "$1", "target", "(.+)")
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has lacked {{ $labels.instance }} for ten minutes."
          action: "Bring it back, with its old data directory or an empty one."
      - alert: CaulkMachineSilent
        # This and the next need the labels of `caulk fleet render prometheus`. The value is the seconds of silence, up to a day.
        expr: >-
          time() - (
            max by (machine, rack) (max_over_time(timestamp(up{job="caulk", machine!=""} == 1)[1d:1m]))
            or max by (machine, rack) (min_over_time(timestamp(up{job="caulk", machine!=""})[1d:1m]))
          )
          and max by (machine, rack) (
            up{job="caulk"} unless on (cluster, instance) label_replace(max by (cluster, target) (caulk_held), "instance", "$1", "target", "(.+)")
          ) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Nothing has answered on {{ $labels.machine }}, in rack {{ $labels.rack }}, for at least {{ $value | humanizeDuration }}."
          action: "Bring it back, or follow the steps for a dead machine in the fleet's runbook."
      - alert: CaulkRackOutageWouldStop
        # Holds silence it only if every voter counts or is held.
        expr: >-
          2 * (
            sum by (cluster) (caulk_counts{rack!=""}) - on (cluster) group_right sum by (cluster, rack) (caulk_counts{rack!=""} == 1)
          ) <= on (cluster) group_left max by (cluster) (caulk_voters and on (cluster, instance) caulk_takes_writes == 1)
          unless on (cluster) (
            count by (cluster) (
              label_replace(caulk_counts == 1 unless on (cluster, instance) caulk_is_keeper == 1, "target", "$1", "instance", "(.+)")
              or on (cluster, target) max by (cluster, target) (caulk_held unless on (cluster, target) caulk_keeper_counts)
            ) >= max by (cluster) (caulk_voters and on (cluster, instance) caulk_takes_writes == 1)
            and on (cluster) caulk_held
          )
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} would stop if rack {{ $labels.rack }} went dark."
          action: "Bring back or replace the voters that `caulk fleet status` names. If it names none, give Prometheus the new targets."
      - alert: CaulkMemberGone
        # A pod that is deleted, or cannot be scheduled, is no target, and so has no `up` at all.
        expr: >-
          count by (cluster) (up{job="caulk"} == 0 or on (cluster, instance) caulk_is_keeper == 0)
          < max by (cluster) (caulk_voters and on (cluster, instance) caulk_state{state="serving"} == 1)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has a voter that Prometheus has not found for ten minutes."
          action: "`caulk status` names it. See why its pod is not running, or give Prometheus the new targets."
      - alert: CaulkClusterGone
        # It lasts beyond the day for a cluster that `caulk fleet backup` still has in its lock.
        expr: >-
          max by (cluster) (max_over_time(up{job="caulk"}[1d]) or caulk_backup_interval_seconds)
          unless max by (cluster) (up{job="caulk"})
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} is expected, and Prometheus finds none of its members."
          action: "See why its pods are not running. If it was deleted on purpose, silence this for a day."
      - alert: CaulkMemberNotServing
        expr: caulk_state{state="serving"} == 0 unless on (cluster, instance) label_replace(max by (cluster, target) (caulk_held), "instance", "$1", "target", "(.+)")
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has had {{ $labels.instance }} out of service for 15 minutes."
          action: "`caulk status` says how far its repair has come, or whom it waits for."
      - alert: CaulkVoterDoesNotCount
        expr: >-
          caulk_counts == 0 and on (cluster, instance) caulk_state{state="serving"} == 1
          unless on (cluster, instance) (caulk_is_keeper == 1 or etcd_server_is_learner == 1)
          unless on (cluster, instance) label_replace(max by (cluster, target) (caulk_held), "instance", "$1", "target", "(.+)")
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has not counted {{ $labels.instance }} for ten minutes, though it runs."
          action: "It is cut off from its peers, or is still fetching log. `caulk status` says which."
      - alert: CaulkKeeperDoesNotCount
        expr: max by (cluster, keeper) (caulk_keeper_counts unless on (cluster, target) caulk_held) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has not counted its keeper {{ $labels.keeper }} for ten minutes."
          action: "The next failure may make writes slow. `caulk status` says what is the matter with the keeper."
      - alert: CaulkKeeperNotPowerSafe
        expr: caulk_keeper_lost_standing == 1
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has a keeper at {{ $labels.instance }} whose disk was declared power-safe, and drops synced writes."
          action: "It now counts as an ordinary keeper. Drop --power-safe-disk on every disk of that kind, until it has passed a power cut."
      - alert: CaulkNoBackstop
        expr: max by (cluster) (caulk_has_backstop) == 0
        for: 1m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} takes writes without its power-safe keepers."
          action: "A blackout could lose the last writes without a report. `caulk status` says what is the matter with the keepers."
      - alert: CaulkBackupLate
        expr: time() - caulk_backup_timestamp_seconds > 2 * caulk_backup_interval_seconds
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has missed a backup, or its last one is damaged."
          action: "See that `caulk fleet backup` runs, and read its log."
      - alert: CaulkChangesLate
        # The two minutes are for the age of the file of `--metrics`, and of its scrape.
        expr: time() - caulk_backup_changes_timestamp_seconds > caulk_backup_changes_interval_seconds + 120
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has not had its changes saved in time."
          action: "See that `caulk fleet backup` runs, without --once, and read its log. Changes that the cluster trims meanwhile leave a gap."
      - alert: CaulkShippingLate
        expr: time() - caulk_backup_shipped_timestamp_seconds > 2 * caulk_backup_shipped_interval_seconds + 120
        for: 15m
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has backups that have not left the site."
          action: "The log of `caulk fleet backup` has what the `ship` command said."
      - alert: CaulkNoSpareLeft
        # This and the next two need the file of `caulk fleet heal --metrics`. A healer that has stopped has no say.
        expr: max by (cluster, role) (caulk_heal_spares and on (instance) time() - caulk_heal_timestamp_seconds < 600) == 0
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has no spare {{ $labels.role }} left, so its next death will not be healed."
          action: "If a spare is down, start it. Otherwise retire the dead machines, run `caulk fleet plan --write`, and hand out the lock."
      - alert: CaulkNotHealed
        expr: max by (cluster) (caulk_heal_overdue and on (instance) time() - caulk_heal_timestamp_seconds < 600) == 1
        for: 1h
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has had a member due for healing for an hour."
          action: "`caulk fleet heal` says what it waits for."
      - alert: CaulkNoHealer
        # `caulk fleet render prometheus` sets the label `heal`, for a healer that has never written its file.
        expr: time() - (max(caulk_heal_timestamp_seconds) or 0 * max(up{job="caulk", heal="on"})) > 600
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "No healer has finished a round, or none hears a leader."
          action: "See that caulk-heal.service runs and reaches the members, and read its log."
      - alert: CaulkDiskKeepsFailing
        # A restart changes the counter too.
        expr: changes(caulk_damage_found_total[1d]) - resets(caulk_damage_found_total[1d]) >= 3
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} keeps finding damage on {{ $labels.instance }}."
          action: "caulk repairs it each time, but the disk should be replaced."
      - alert: CaulkDiskFull
        expr: caulk_disk_full == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has a full disk on {{ $labels.instance }}."
          action: "Make room, but not by deleting caulk's files."
      - alert: CaulkQuotaNearlyFull
        expr: max by (cluster) (etcd_mvcc_db_total_size_in_bytes / etcd_server_quota_backend_bytes) > 0.8
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has used over 80% of its quota."
          action: "Delete keys, or raise --quota-backend-bytes if every machine has the memory."
      - alert: CaulkQuotaFull
        expr: max by (cluster) (etcd_mvcc_db_total_size_in_bytes / etcd_server_quota_backend_bytes) >= 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has filled its quota, and refuses writes that add to its keys."
          action: "Delete keys, and writes resume by themselves. Compacting frees nothing."
      - alert: CaulkNotVerified
        expr: caulk_verified == 0
        for: 6h
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has not finished reading its log on {{ $labels.instance }} in six hours."
          action: "Damage in old log would go unnoticed. Take load off the disk, and raise any --recovery-budget."
      - alert: CaulkScrubOverdue
        expr: caulk_scrub_overdue == 1
        for: 15m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has not scrubbed {{ $labels.instance }} within --scrub-interval."
          action: "Damage is being found late. Take load off the disk, or raise the interval or any --recovery-budget."
      - alert: CaulkLeaderChanges
        # A member that is stopped hands the lead on, so its first two restarts each excuse a change. More are a crash loop.
        expr: >-
          sum by (cluster) (
            max by (cluster) (increase(etcd_server_leader_changes_seen_total[15m]))
            or -clamp_max(resets(process_cpu_seconds_total{job="caulk"}[15m]) unless max_over_time(caulk_is_keeper[15m]) == 1, 2)
          ) >= 4
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} keeps changing its leader."
          action: "Look for a slow disk, an overloaded machine or a bad link."
      - alert: CaulkSlowWrites
        expr: max by (cluster) (caulk_slow_writes) == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has so few members up that each write waits out the fsync window."
          action: "Start or replace those that `caulk status` names. Two keepers would prevent this."
      - alert: CaulkSlowDisk
        expr: histogram_quantile(0.99, rate(etcd_disk_wal_fsync_duration_seconds_bucket[5m])) > 0.5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has syncs of over half a second on {{ $labels.instance }}."
          action: "Look at what else uses that disk."
      - alert: CaulkRequestsFail
        expr: sum by (cluster) (rate(etcd_server_proposals_failed_total[5m])) > 5
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} fails more than five requests a second."
          action: "Look for overload, or for members that are not serving."
      - alert: CaulkOverloaded
        expr: caulk_overloaded == 1
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} keeps turning clients away on {{ $labels.instance }}."
          action: "`caulk status` names the cause and the client's address."
      - alert: CaulkCertificateUnusable
        expr: caulk_certificate_unusable == 1
        for: 5m
        labels: { severity: critical }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has a certificate on {{ $labels.instance }}, {{ $labels.file }}, that fails new connections."
          action: "Restart no member. `caulk status` says what is wrong with the files."
      - alert: CaulkCertificateExpires
        expr: min by (cluster, subject) (caulk_certificate_expiry_timestamp_seconds) - time() < 14 * 86400
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "Cluster {{ $labels.cluster }} has a certificate, {{ $labels.subject }}, with under two weeks left."
          action: "Replace its files. The next connection uses them, with no restart."
