# Tests were eased without a recorded reason

Status: open

Found by a review of the tests and the journal (a model).

| Test | Result |
| --- | --- |
| `ShardHealthPropertyTest` | Has its 12 seeds again, and passes. |
| `LinkSimulationTest` | The original comparison of medians fails with 250 chunks, with 0.577 s on both sides: half of the 10 s precede the detection, so the median read meets no repair. With 500 chunks, `bench links` gives 0.50 s with priority, and 1.83 s without. |
| `LinkSimulationTest`, `StagingPolicyTest` | The read budget eased both again. A review of the changed tests (a model) noticed, and [they pass with their original bounds](bug-read-bound-under-faults.md) again. It also found that a new `HealthQueriesTest` had overwritten the existing one, which is restored. |
| `ProbeTrackerTest` | Passes with its original delay of all hosts. |
| `RepairBudgetTest` | Has its original bound of 5/4, which showed [a bug](bug-small-repairs-inflate-budget.md), and passes. |
| `PieceServerTest` | By reading, the old test was wrong: it tests admission, and raced with the stall timeout, which has its own tests. |
| `MetadataIT` | By reading, the old test was wrong: it relied on detection being slower than two backups. The assertion is unchanged. |
| `PieceStoreTest` | The kernel may evict a clean page at any time, so the old test was wrong to require 1,000 hits. Its check of a cached write was dropped too, and is restored as `reportsACachedWriteAsCached`. |
| Generated scenarios | They draw the plain loss of all pieces again, beside audit evasion. |
| `churn-long.json` | Its removed event is now [`collapsed-links.json`](bug-offline-marks-on-collapsed-links.md), at 0.02 Mbit/s. The original 0.005 Mbit/s and its hour of churn were not repeated. |
| `emergency.json` | Not restored. It needs 1,000 machines. |
