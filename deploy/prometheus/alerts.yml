# Rules for a scrape job named wimbrel-cluster on /metrics/cluster. See docs/operations.md.
# The runbook annotation names a section in docs/runbook/.
groups:
  - name: wimbrel
    rules:
      - alert: WimbrelChunksUnavailable
        expr: max(wimbrel_cluster_unavailable_chunks) > 0
        labels: {severity: page}
        annotations: {summary: "{{ $value }} chunks cannot be rebuilt", runbook: chunks_unavailable}
      - alert: WimbrelChunksUnsafe
        expr: max(wimbrel_cluster_unsafe_chunks) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} chunks are still at risk", runbook: chunks_unsafe}
      - alert: WimbrelRepairStalled
        expr: max(wimbrel_cluster_degraded_chunks) > 0 unless max(rate(wimbrel_cluster_repair_commits_total[2m])) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "{{ $value }} chunks need repair and none is being repaired", runbook: repair_stalled}
      - alert: WimbrelRepairFallingBehind
        expr: max(wimbrel_cluster_alerts{name="repair_falling_behind"}) > 0
        for: 5m
        labels: {severity: page}
        annotations: {summary: "Churn destroys pieces faster than repair rebuilds them", runbook: repair_falling_behind}
      - alert: WimbrelStatusUnavailable
        expr: absent(up{job="wimbrel-cluster"} == 1)
        for: 2m
        labels: {severity: page}
        annotations: {summary: "Prometheus cannot read the cluster status", runbook: status_unavailable}
      - alert: WimbrelHealthUnknown
        expr: max(wimbrel_cluster_health_known) == 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Chunks may be at risk without being repaired", runbook: health_unknown}
      - alert: WimbrelShardUnreachable
        expr: max(wimbrel_cluster_alerts{name="shard_unreachable"}) > 0
        for: 1m
        labels: {severity: page}
        annotations: {summary: "Some subscribers can neither upload nor read", runbook: shard_unreachable}
      - alert: WimbrelAlert
        expr: max by (name) (wimbrel_cluster_alerts{name!~"chunks_unavailable|chunks_unsafe|health_unknown|repair_falling_behind|shard_unreachable"}) > 0
        for: 5m
        labels: {severity: ticket}
        annotations: {summary: "The cluster reports {{ $labels.name }}", runbook: "{{ $labels.name }}"}
