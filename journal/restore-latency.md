# Restore latency during an outage
