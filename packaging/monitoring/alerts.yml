# Prometheus alert rules for one cluster, whose processes are the targets of the job "hst".
# Each `manual` is relative to share/doc/hst/docs.
groups:
  - name: hst
    rules:
      - alert: HstLostEntries
        expr: hst_lost_ranges > 0
        labels: {severity: critical}
        annotations:
          summary: "No node has some saved entries that {{ $labels.instance }} should hold"
          manual: operations/operations.md#after-a-failure
      - alert: HstLogWithoutQuorum
        expr: hst_logs_without_quorum > 0
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} holds a log that cannot be sealed, so final offsets are pending"
          manual: operations/operations.md#after-a-failure
      - alert: HstCannotCommit
        expr: hst_log_can_commit == 0 and ignoring (state) hst_node_state{state="serving"} == 1
        for: 30s
        labels: {severity: critical}
        annotations:
          summary: "{{ $labels.instance }} reaches no quorum of its log group, so its orders wait"
          manual: operations/operations.md#after-a-failure
      - alert: HstDiskFailed
        expr: hst_log_disk_failed == 1 or hst_log_current_sync_seconds > 10
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} has failed or hangs"
          manual: operations/operations.md#disk-space
      - alert: HstDiskSpaceLow
        expr: hst_disk_space_low == 1
        labels: {severity: critical}
        annotations:
          summary: "The disk of {{ $labels.instance }} is nearly full"
          manual: operations/operations.md#disk-space
      - alert: HstNoActiveController
        expr: absent(hst_controller_active == 1)
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "No controller is active, so no node can start and no revocation applies"
          manual: operations/controllers.md#while-none-is-active
      - alert: HstConsumerNearRetention
        expr: min by (consumer) (hst_feed_consumer_lag_seconds) > 0.8 * scalar(min(hst_log_retained_seconds))
        for: 1m
        labels: {severity: critical}
        annotations:
          summary: "Retention is about to remove orders that {{ $labels.consumer }} has not read"
          manual: guides/feed.md#lag
      - alert: HstProcessDown
        expr: up{job="hst"} == 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} does not answer"
          manual: operations/operations.md#after-a-failure
      - alert: HstNodesAbsent
        expr: hst_controller_absent_nodes > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $value }} nodes without a drain mark have no link to the controller"
          manual: operations/operations.md#after-a-failure
      - alert: HstNodeWithoutController
        expr: hst_controller_connected == 0 and on () hst_controller_active == 1
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} gets no changes from the active controller, revocations included"
          manual: operations/controllers.md#while-none-is-active
      - alert: HstTermUnverified
        expr: hst_controller_active == 1 and hst_controller_verified == 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "Too many nodes are absent for {{ $labels.instance }} to complete drains and to start consumers"
          manual: operations/controllers.md#what-a-start-waits-for
      - alert: HstStoreRebuilt
        expr: increase(hst_controller_merged_views_total[15m]) > 0 or hst_controller_merged_views_total > 0 unless hst_controller_merged_views_total offset 15m
        labels: {severity: warning}
        annotations:
          summary: "The store of {{ $labels.instance }} had lost commits, and was rebuilt from the nodes"
          manual: operations/controllers.md#what-a-start-waits-for
      - alert: HstUnderReplicated
        expr: hst_under_replicated_logs > 0
        for: 15m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} knows of logs with too few copies"
          manual: operations/operations.md#after-a-failure
      - alert: HstGatewayEjected
        expr: hst_controller_nodes{state="ejected"} > 0
        labels: {severity: warning}
        annotations:
          summary: "The controller has ejected {{ $value }} slow gateways"
          manual: operations/operations.md#slow-gateways
      - alert: HstSlowOrders
        expr: histogram_quantile(0.99, rate(hst_order_latency_seconds_bucket[2m])) > 0.1
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "1% of the orders of {{ $labels.instance }} take over 100 ms"
          manual: operations/monitoring.md#metrics-and-health
      - alert: HstOverloaded
        expr: rate(hst_dropped_datagrams_total{reason=~"overload|socket_buffer_full"}[2m]) > 0
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} drops datagrams that it cannot process"
          manual: operations/operations.md#move-connections
      - alert: HstEventLoopStalls
        expr: hst_loop_longest_iteration_seconds > 0.25
        for: 5m
        labels: {severity: warning}
        annotations:
          summary: "The event loop of {{ $labels.instance }} stalls repeatedly"
          manual: operations/monitoring.md#logs
      - alert: HstEdgeAtLimit
        expr: rate(hst_edge_refused_connections_total[2m]) > 0
        for: 2m
        labels: {severity: warning}
        annotations:
          summary: "{{ $labels.instance }} refuses terminals at max_connections"
          manual: operations/edges.md#limits
      - alert: HstCertificateExpiring
        expr: hst_certificate_expiry_timestamp_seconds - time() < 14 * 86400
        labels: {severity: warning}
        annotations:
          summary: "The certificate of {{ $labels.instance }} expires within 14 days"
          manual: operations/access.md#rotate-certificates-and-token-keys
