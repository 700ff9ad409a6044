# Alert rules for Prometheus. Load this file as it is, or let the chart wrap it in a PrometheusRule.
# They take a namespace to hold one cluster.
groups:
  - name: holdfast
    rules:
      - alert: HoldfastHasNoCoordinator
        expr: absent(holdfast_slots)
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: No coordinator answers. Accepted queries wait in the ledger.
      - alert: HoldfastHasNoWorker
        expr: max by (namespace) (holdfast_slots) == 0 and sum by (namespace) (holdfast_queries) > 0
        for: 2m
        labels: {severity: critical}
        annotations:
          summary: Queries wait for a worker, and will fail after --stall-seconds.
      - alert: HoldfastRefusesQueries
        expr: max by (namespace, class) (holdfast_admitting) == 0
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Every coordinator refuses {{ $labels.class }} queries. Add workers, or coordinators if those are not busy.
      - alert: HoldfastSetsWorkersAside
        expr: sum by (namespace) (increase(holdfast_scheduler_events_total{event="worker_set_aside"}[10m])) > 0
        labels: {severity: warning}
        annotations:
          summary: A worker is sick, and gets no tasks. The console's fleet says which, and why.
      - alert: HoldfastLedgerFails
        expr: >
          sum by (namespace) (rate(holdfast_ledger_append_seconds_count{outcome="unknown"}[5m]))
          / sum by (namespace) (rate(holdfast_ledger_append_seconds_count[5m])) > 0.05
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Writes to etcd get no answer. Look at its quorum and its quota.
      - alert: HoldfastLedgerIsSlow
        expr: >
          histogram_quantile(0.99, sum by (namespace, le) (rate(holdfast_ledger_append_seconds_bucket[5m]))) > 0.5
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Writes to etcd are slow, and so is every query. Give it faster disks.
      - alert: HoldfastStoreFails
        expr: >
          sum by (namespace) (
            rate(holdfast_store_failures_total[5m]) or rate(holdfast_worker_store_failures_total[5m])
          ) > 1
        for: 10m
        labels: {severity: warning}
        annotations:
          summary: Requests to the object store keep failing.
      - alert: HoldfastIgnoresAFile
        expr: max by (namespace, file) (holdfast_config_file_ignored) > 0
        labels: {severity: critical}
        annotations:
          summary: An edit of the users, access or limits file is not in force. For the first two, statements are refused after a minute.
      - alert: HoldfastFleetIsTooSmall
        # The fleet wants to be 60% busy, so this is 90%, or a backlog. It wants no more workers while the store is the limit.
        expr: >
          max by (namespace) (holdfast_wanted_workers)
          > 1.5 * max by (namespace) (holdfast_workers{state="active"})
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The cores stay busy, which leaves no room for recovery. Add workers.
      # Each coordinator counts every loss, so these take the highest count and not the sum.
      - alert: HoldfastWorkersGetNoNotice
        expr: >
          max by (namespace) (increase(holdfast_scheduler_events_total{event="worker_declared_dead"}[1h]))
          > 5 + max by (namespace) (increase(holdfast_scheduler_events_total{event="worker_left"}[1h]))
        labels: {severity: warning}
        annotations:
          summary: More workers vanish than drain, so work is done twice. Notices do not reach them, or they crash.
