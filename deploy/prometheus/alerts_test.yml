# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a backlog pages only after repairs stop
    interval: 30s
    input_series:
      - {series: wimbrel_cluster_degraded_chunks, values: "500x60"}
      - {series: wimbrel_cluster_repair_commits_total, values: "0+100x20 2000x40"}
    alert_rule_test:
      - {eval_time: 10m, alertname: WimbrelRepairStalled, exp_alerts: []}
      - eval_time: 20m
        alertname: WimbrelRepairStalled
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 500 chunks need repair and none is being repaired, runbook: repair_stalled}
  - name: an unavailable chunk pages at once
    interval: 1m
    input_series:
      - {series: wimbrel_cluster_unavailable_chunks, values: "0 1"}
    alert_rule_test:
      - eval_time: 1m
        alertname: WimbrelChunksUnavailable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 1 chunks cannot be rebuilt, runbook: chunks_unavailable}
  - name: chunks at risk page only after five minutes
    interval: 1m
    input_series:
      - {series: wimbrel_cluster_unsafe_chunks, values: "7x10"}
    alert_rule_test:
      - {eval_time: 4m, alertname: WimbrelChunksUnsafe, exp_alerts: []}
      - eval_time: 6m
        alertname: WimbrelChunksUnsafe
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: 7 chunks are still at risk, runbook: chunks_unsafe}
  - name: the status is unavailable only when every target is down
    interval: 1m
    input_series:
      - {series: 'up{job="wimbrel-cluster", instance="a"}', values: "0x20"}
      - {series: 'up{job="wimbrel-cluster", instance="b"}', values: "1x5 0x14"}
    alert_rule_test:
      - {eval_time: 5m, alertname: WimbrelStatusUnavailable, exp_alerts: []}
      - eval_time: 10m
        alertname: WimbrelStatusUnavailable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Prometheus cannot read the cluster status, runbook: status_unavailable}
  - name: an unreachable shard pages, and another cluster alert opens a ticket
    interval: 1m
    input_series:
      - {series: 'wimbrel_cluster_alerts{name="shard_unreachable"}', values: "1x10"}
      - {series: 'wimbrel_cluster_alerts{name="gc_incomplete"}', values: "1x10"}
    alert_rule_test:
      - eval_time: 2m
        alertname: WimbrelShardUnreachable
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Some subscribers can neither upload nor read, runbook: shard_unreachable}
      - eval_time: 6m
        alertname: WimbrelAlert
        exp_alerts:
          - exp_labels: {severity: ticket, name: gc_incomplete}
            exp_annotations: {summary: The cluster reports gc_incomplete, runbook: gc_incomplete}
  - name: repair that falls behind pages after five minutes
    interval: 1m
    input_series:
      - {series: 'wimbrel_cluster_alerts{name="repair_falling_behind"}', values: "1x10"}
    alert_rule_test:
      - {eval_time: 6m, alertname: WimbrelAlert, exp_alerts: []}
      - eval_time: 6m
        alertname: WimbrelRepairFallingBehind
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Churn destroys pieces faster than repair rebuilds them, runbook: repair_falling_behind}
  - name: unknown health pages after one minute
    interval: 30s
    input_series:
      - {series: wimbrel_cluster_health_known, values: "1 0x5"}
    alert_rule_test:
      - {eval_time: 1m, alertname: WimbrelHealthUnknown, exp_alerts: []}
      - eval_time: 3m
        alertname: WimbrelHealthUnknown
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations: {summary: Chunks may be at risk without being repaired, runbook: health_unknown}
