# Run by `cargo xtask alerts`.
rule_files: [alerts.yml]
evaluation_interval: 10s
tests:
  - name: an outage that mends itself pages no one, a wait does, and a loss pages once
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
