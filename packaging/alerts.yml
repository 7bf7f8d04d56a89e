# Prometheus alerting rules for Coldpage. Scrape each fleet as one job, with any name.
#
# An error counter has no series until its first error, which increase() therefore misses. The
# rules for single errors also match a series that is new.
groups:
  - name: coldpage
    rules:
      - alert: ColdpageNoMetrics
        expr: absent(coldpage_build_info)
        for: 5m
        labels: {severity: critical}
        annotations:
          summary: Prometheus has no metrics of any Coldpage node.
          action: Run `coldpage nodes`. Start the nodes if they are stopped, or else correct the scrape configuration.

      - alert: ColdpageNodeDown
        expr: up == 0 and on (job, instance) last_over_time(coldpage_build_info[1d])
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer Prometheus."
          action: Read its log and restart it. If its disk is gone, run `coldpage nodes retire ID`, so that purges do not wait for it.

      - alert: ColdpageStoreUnreachable
        expr: max by (job) (coldpage_has_valid_lease) == 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: No node of {{ $labels.job }} has a lease, although they can pass /health.
          action: A node's log has the store's error. Check the store, its credentials and the network. Do not restart the nodes, which recover by themselves.

      - alert: ColdpageNodeWithoutLease
        expr: coldpage_has_valid_lease == 0 and on (job) max by (job) (coldpage_has_valid_lease) == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} has no lease, and other nodes serve its databases."
          action: Read its log. Check its route to the store and its credentials, and that no other process has its node id.

      - alert: ColdpageLeaseRevoked
        expr: increase(coldpage_lost_leases_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} lost its lease, and rolled back its open transactions."
          action: Look for pauses of its machine, CPU throttling, swapping and network faults. Replace the machine if this recurs.

      - alert: ColdpageNodeSlow
        expr: coldpage_is_slow == 1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} is delayed by pauses or its network, and delays its clients."
          action: Remove its CPU limit or the processes that compete with it, or replace its machine.

      - alert: ColdpageMembersUnreachable
        expr: max by (job) (coldpage_members) != min by (job) (coldpage_members) or min by (job) (coldpage_suspected_members) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: Some nodes of {{ $labels.job }} do not reach each other.
          action: Run `coldpage nodes`. Check the --advertise URLs, firewalls and certificates, and that all nodes have the same COLDPAGE_TOKEN.

      - alert: ColdpageUnknownCommits
        expr: increase(coldpage_unknown_commits_total[15m]) > 0
        labels: {severity: warning}
        annotations:
          summary: The store did not answer a commit of {{ $labels.instance }} in time.
          action: Check the store's latency. The client got COMMIT_OUTCOME_UNKNOWN, and must read the data or use an idempotency key before it repeats the write.

      - alert: ColdpageCorruptObject
        expr: |
          increase(coldpage_statement_errors_total{code="CORRUPT_OBJECT"}[1h]) > 0
          or (coldpage_statement_errors_total{code="CORRUPT_OBJECT"} unless coldpage_statement_errors_total offset 1h)
          or increase(coldpage_request_errors_total{code="CORRUPT_OBJECT"}[1h]) > 0
          or (coldpage_request_errors_total{code="CORRUPT_OBJECT"} unless coldpage_request_errors_total offset 1h)
        labels: {severity: critical}
        annotations:
          summary: "A request to {{ $labels.instance }} found a damaged or missing object."
          action: Run `coldpage verify --all`, and restore the databases that fail. Check that no lifecycle rule expires objects under the prefix.

      - alert: ColdpageUnprocessableRequests
        expr: |
          increase(coldpage_http_errors_total{status="422"}[15m]) > 0
          or (coldpage_http_errors_total{status="422"} unless coldpage_http_errors_total offset 15m)
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses a request that has crashed a node, or a reused idempotency key."
          action: Search the nodes' logs for "quarantine", and report such a crash. Otherwise correct the client that reuses keys.

      - alert: ColdpageOverloaded
        expr: |
          sum by (job) (rate(coldpage_http_errors_total{status="503"}[5m]))
          > 0.01 * sum by (job) (rate(coldpage_query_duration_seconds_count{path!="forwarded"}[5m]))
        for: 10m
        labels: {severity: critical}
        annotations:
          summary: Status 503 is over 1% of the queries of {{ $labels.job }}.
          action: If coldpage_store_retries_total rises, the store is throttling or failing. Otherwise add nodes, or limit the busiest tenant.

      - alert: ColdpageConstantLoad
        expr: coldpage_load_state > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: Constant load has stopped hydration and preload on {{ $labels.instance }}.
          action: Add nodes. If only this node is affected, find its busiest tenant with `coldpage queries`.

      - alert: ColdpageSlowColdQueries
        expr: |
          histogram_quantile(0.99, sum by (job, le) (rate(coldpage_query_duration_seconds_bucket{path="store"}[10m]))) > 0.3
          and sum by (job) (increase(coldpage_query_duration_seconds_count{path="store"}[10m])) >= 500
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: The p99 of the queries of {{ $labels.job }} that use the store is above 300 ms.
          action: The log has the slow requests. Run `coldpage explain` on those with more than two rounds. Otherwise check the store's latency and the nodes' load.

      - alert: ColdpageUpgradeNotFinalized
        expr: min by (job) (coldpage_store_format) < 4
        for: 7d
        labels: {severity: info}
        annotations:
          summary: The store of {{ $labels.job }} has had an earlier format for a week.
          action: Once you no longer need a rollback, run `coldpage upgrade --finalize`.
