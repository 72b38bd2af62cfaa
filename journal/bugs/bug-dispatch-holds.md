# Silent, lagging and blocked shards hold repair; the order has exceptions

Status: refuted

Raised by a review of the manual (a model). The brief says that no chunk starts while a less healthy one has been known to the scheduler for over 60 s, and that repair may be delayed but never reordered. Each hold follows from that, so we checked that each ends with its cause.

| Hold | Ends when | Test |
| --- | --- | --- |
| A silent shard's last minimum | It answers | `SimulatorTest`: 100 seeds of crashes, pauses and partitions must each drain without an operator |
| A shard lags on host events | It has applied them | `SchedulerTest.shardBehindOnHostEventsStopsDispatch` |
| No host accepts a piece | A host does, or a piece becomes rewritable | `RepairCoordinatorTest.blockedChunkIsNotReadUntilAHostAcceptsPieces` |
| Hosts refuse although their status accepts | A retry, at most 16 s later, succeeds | `RepairCoordinatorTest.missingTargetDelaysTheNextGrantWithoutHidingTheChunk` |

The exceptions to the order are within the brief. One second of further dispatch is less than 60. A scheduler does not know the chunks of a shard that it cannot reach, beyond the last report. The priority of queued small requests concerns a repair that has already started. Excluding a shard is an operator's explicit decision, and raises an alert.

Two related findings were real, and are fixed: [a failing chunk was overtaken](bug-failing-chunk-overtaken.md), and [checksum mismatches ended a repair](bug-checksum-mismatch-ends-repair.md).

## Host events do not discard the queue

[Detection thresholds](../detection-thresholds.md) says that each host event discards the scheduler's queue, so a host that changes its boot id twice a second could stop repair. The scheduler drops only the queued chunks whose health changed, and waits for a shard only if it is a second behind. `SchedulerTest.hostEventsThatChangeNoHealthKeepTheQueueAndDispatch` sends two events per second, and checks the queue and a grant every 100 ms. It also passes at 905709d.
