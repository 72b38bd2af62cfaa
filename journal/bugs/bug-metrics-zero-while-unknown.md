# Two metrics report an empty backlog while it is unknown

Status: fixed

Found by the tester of the operator's tools (a model), from the code.

`wimbrel_cluster_degraded_chunks` was 0 while a shard was silent, and `wimbrel_cluster_blocked_chunks` while the scheduler was. The manual promises NaN for values that would wrongly reassure; only the counts of unsafe and unavailable chunks had that rule. Both now follow it.

`ClusterMetricsTest.reportsNoZeroBacklogWhileShardAndSchedulerAreSilent` fails without the change.
