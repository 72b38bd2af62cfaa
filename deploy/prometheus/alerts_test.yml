# Run with: promtool test rules alerts_test.yml
rule_files: [alerts.yml]
tests:
  - name: a backlog pages only after repairs stop
    interval: 30s
    input_series:
      - {series: wimbrel_cluster_degraded_chunks, values: "500x60"}
      - {series: wimbrel_cluster_repaired_chunks_total, values: "0+100x20 2000x40"}
    alert_rule_test:
      - {eval_time: 10m, alertname: WimbrelRepairStalled, exp_alerts: []}
      - eval_time: 20m
        alertname: WimbrelRepairStalled
        exp_alerts:
          - {exp_labels: {severity: page}, exp_annotations: {runbook: repair_stalled}}
  - name: an unavailable chunk pages at once
    interval: 1m
    input_series:
      - {series: wimbrel_cluster_unavailable_chunks, values: "0 1"}
    alert_rule_test:
      - eval_time: 1m
        alertname: WimbrelChunksUnavailable
        exp_alerts:
          - {exp_labels: {severity: page}, exp_annotations: {runbook: chunks_unavailable}}
