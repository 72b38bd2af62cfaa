# The history checker excused more than the guarantees do

Status: fixed

Found by a review of the tests and the journal (a model).

## How it showed

- A failed request was excused by a fault during any part of it, even if it then hung for minutes.
- Any metadata or scheduler fault excused a silent shard until it answered, and suspended the comparison of reports for the fault's whole length.

## Fix

- A fault explains a failed read or DELETE only within its last 60 s. A killed gateway explains it at any time, because a client may notice that only by its timeout.
- The fault of another scheduler, or of a metadata minority, excuses silence and stale reports only for 20 s after it begins, and for 10 s around its end. Afterwards, the shard's changes count as known.

## Failed attempt

The 60 s first applied to PUTs too. A recorded run of `slow-hosts-4005` then had two violations: uploads that had confirmed 16 pieces, and failed 66 and 75 s after a partition of their gateway. No guarantee requires such an upload to succeed, so an overlapping fault still excuses a PUT.

## What needs no rule

| Case | Reason |
| --- | --- |
| Two shards starved at one health | Equal chunks have no promised order. If healthier ones start, `priority_order` fails; if none commits, `no_stall` does. |
| Latency, and a missed `stale_health` | Its 2 s and 10 s are speed targets. The promised 60 s is `priority_order`. |
| Undetected bad pieces, and `safe` after silent damage | The guarantees count damage once a read or an audit finds it. `exact_read` and `no_loss` use the actual pieces. |
| A scenario's own event leaves fewer than 10 pieces | No guarantee covers that chunk. |

## What a history cannot show

- The log of a lost machine ends early, so its hosts' last writes are assumed, and counted in the report. They add to no health, and local runs lose no log. A killed host's unrecorded write is assumed only when an adoption proposes that piece.
- The system labels the purpose of each read; the report lists all purposes. The queue is recounted from the scheduler's events, not from its memory.
- The read-back of a large scenario is a sample, although `no_loss` follows every chunk. An existing cluster records no events, so only `exact_read` is checked there.

## Cost

None for the system.

## Tests

With the old checker, `DurableUploadTest.rejectsReadThatFailsLongAfterOutage`, and `rejectsSilenceThatOutlastsFailover` and `rejectsStaleShardReportAfterFailover` of `PriorityOrderTest`, failed. `StarvationTest.rejectsTwoShardsThatAreStarvedAtEqualHealth` failed without the 60 s limit of `priority_order`.

`PriorityOrderTest.countsChangeOnUnreachableShardFromItsNextReport` asserted the old excuse. It now stops two metadata nodes instead of one.
