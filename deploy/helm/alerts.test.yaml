# promtool test rules alerts.test.yaml: each alert is silent while all is well, and fires for its own trouble.
rule_files: [alerts.yaml]
tests:
  - name: a busy fleet under ordinary churn, with one coordinator that is full
    interval: 1m
    input_series:
      - {series: 'holdfast_slots{pod="a"}', values: 32x60}
      - {series: 'holdfast_config_file_ignored{pod="a",file="users"}', values: 0x60}
      - {series: 'holdfast_queries{pod="a",state="running"}', values: 9x60}
      - {series: 'holdfast_admitting{pod="a",class="adhoc"}', values: 0x60}
      - {series: 'holdfast_admitting{pod="b",class="adhoc"}', values: 1x60}
      - {series: 'holdfast_fleet_occupancy{pod="a"}', values: 3x60}
      - {series: 'holdfast_workers{pod="a",state="active"}', values: 8x60}
      - {series: 'holdfast_wanted_workers{pod="a"}', values: 10x50 30x10}
      - {series: 'holdfast_ledger_append_seconds_count{outcome="written"}', values: 0+1000x60}
      - {series: 'holdfast_ledger_append_seconds_count{outcome="unknown"}', values: 0+1x60}
      - {series: 'holdfast_ledger_append_seconds_bucket{le="0.064"}', values: 0+1000x60}
      - {series: 'holdfast_ledger_append_seconds_bucket{le="+Inf"}', values: 0+1001x60}
      - {series: 'holdfast_worker_store_failures_total{pod="w"}', values: 0+5x60}
      - {series: 'holdfast_scheduler_events_total{event="worker_left"}', values: 0+4x60}
      - {series: 'holdfast_scheduler_events_total{event="worker_declared_dead"}', values: 0+1x60}
    promql_expr_test:
      - {expr: 'count_over_time(ALERTS{alertstate="firing"}[1h])', eval_time: 1h, exp_samples: []}
  - name: no coordinator
    interval: 1m
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3m
        exp_samples: [{labels: '{alertname="HoldfastHasNoCoordinator"}', value: 1}]
  - name: every other trouble
    interval: 1m
    input_series:
      - {series: 'holdfast_slots{pod="a"}', values: 0x60}
      - {series: 'holdfast_queries{pod="a",state="queued"}', values: 9x60}
      - {series: 'holdfast_admitting{pod="a",class="adhoc"}', values: 0x60}
      - {series: 'holdfast_workers{pod="a",state="active"}', values: 8x60}
      - {series: 'holdfast_wanted_workers{pod="a"}', values: 13x60}
      - {series: 'holdfast_config_file_ignored{pod="a",file="users"}', values: 1x60}
      - {series: 'holdfast_ledger_append_seconds_count{outcome="written"}', values: 0+900x60}
      - {series: 'holdfast_ledger_append_seconds_count{outcome="unknown"}', values: 0+100x60}
      - {series: 'holdfast_ledger_append_seconds_bucket{le="0.512"}', values: 0+900x60}
      - {series: 'holdfast_ledger_append_seconds_bucket{le="4.096"}', values: 0+1000x60}
      - {series: 'holdfast_ledger_append_seconds_bucket{le="+Inf"}', values: 0+1000x60}
      - {series: 'holdfast_store_failures_total{pod="a"}', values: 0+40x60}
      - {series: 'holdfast_worker_store_failures_total{pod="w"}', values: 0+40x60}
      - {series: 'holdfast_scheduler_events_total{event="worker_left"}', values: 0x60}
      - {series: 'holdfast_scheduler_events_total{event="worker_declared_dead"}', values: 0+1x60}
      - {series: 'holdfast_scheduler_events_total{event="worker_set_aside"}', values: 0+1x60}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 30m
        exp_samples:
          - {labels: '{alertname="HoldfastHasNoWorker"}', value: 1}
          - {labels: '{alertname="HoldfastSetsWorkersAside"}', value: 1}
          - {labels: '{alertname="HoldfastRefusesQueries"}', value: 1}
          - {labels: '{alertname="HoldfastLedgerFails"}', value: 1}
          - {labels: '{alertname="HoldfastLedgerIsSlow"}', value: 1}
          - {labels: '{alertname="HoldfastStoreFails"}', value: 1}
          - {labels: '{alertname="HoldfastIgnoresAFile"}', value: 1}
          - {labels: '{alertname="HoldfastFleetIsTooSmall"}', value: 1}
          - {labels: '{alertname="HoldfastWorkersGetNoNotice"}', value: 1}
