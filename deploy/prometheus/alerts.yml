# Rules for a scrape job named wimbrel-cluster on /metrics/cluster. See docs/operations.md.
groups:
  - name: wimbrel
    rules:
      - alert: WimbrelChunksUnavailable
        expr: max(wimbrel_cluster_unavailable_chunks) > 0
        labels: {severity: page}
        annotations: {runbook: chunks_unavailable}
      - alert: WimbrelChunksUnsafe
        expr: max(wimbrel_cluster_unsafe_chunks) > 0
        for: 5m
        labels: {severity: page}
        annotations: {runbook: chunks_unsafe}
      - alert: WimbrelRepairStalled
        expr: max(wimbrel_cluster_degraded_chunks) > 0 unless max(rate(wimbrel_cluster_repaired_chunks_total[2m])) > 0
        for: 5m
        labels: {severity: page}
        annotations: {runbook: repair_stalled}
      - alert: WimbrelStatusUnavailable
        expr: absent(up{job="wimbrel-cluster"} == 1)
        for: 2m
        labels: {severity: page}
        annotations: {runbook: status_unavailable}
      - alert: WimbrelAlert
        expr: max by (name) (wimbrel_cluster_alerts{name!~"chunks_unavailable|chunks_unsafe"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {runbook: "{{ $labels.name }}"}
