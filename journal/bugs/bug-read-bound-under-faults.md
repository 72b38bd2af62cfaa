# Faults push metadata reads above 4 per repair

Status: open

The fix below is superseded by [repair leases](../repair-leases.md).

Fixed except for runs in which almost every repair is ended before its commit, for which no fix is possible. Found by a tester (a model): `slow-hosts-4002.json` violated `bounded_reads` once at 905709d.

## Cause

Staging planned for 3.75 of the 4 reads. The number of repairs in progress was unrelated to the number committed, and a fault wastes the read of each. A new scheduler or shard leader also granted running repairs again.

## Fix

- **Reads are admitted.** A worker is charged for every read that it causes, and earns 3.5 per committed repair. It starts a repair, or chooses a second stage, only from that balance. Four repairs per worker may always run; their reads are a debt, of at most 100, that commits repay first.
- **Running repairs are claimed.** Workers name their slow repairs to the shards once a second, and a second grant waits for the claim to end.
- **Returned repairs [keep their record](bug-chunk-stays-on-failing-worker.md),** a final commit that repeats the early one is not read, and [the fence waits for slow repairs](bug-fence-rejects-slow-repairs.md).
- **A killed worker's records survive.** Once a second, a worker sends the scheduler the records of its 16 oldest repairs, and the next grants of those chunks carry them. Twenty chunks whose workers were killed eight times took 104 reads before, and 40 now.

The budget had two defects of its own: [a new leader bypassed it](bug-new-leader-bypasses-admission.md), and [slow transfers could stop a worker](bug-slow-transfers-stop-new-workers.md).

The first version met the bound and violated `no_stall`: clients saturate these links, and eight repairs at 3% of each link committed nothing for 48.5 s. So a worker that has committed nothing for 5 s now gives its repairs the link share of chunks at risk, behind those chunks.

## Runs

One run each on a shared 8-core machine, at load averages of about 90 to 140, with unchanged scenarios.

| Scenario | Build | Repairs | Reads per repair | Longest stall | Passed |
| --- | --- | --- | --- | --- | --- |
| `slow-hosts-4002` | 905709d | 24 | 3.88 | 29.5 s | Yes |
| | First version | 17 | 3.47 | 48.5 s | No |
| | With the link share and the epoch lease | 34 | 2.50 | 16.25 s | Yes |
| `interrupted-repairs` | 905709d | 54 | 3.13 | 23.75 s | Yes |
| | First version | 24 | 3.21 | 9.5 s | Yes |

The later builds also contain other fixes of transfers.

## Cost

A new worker starts slowly, and fewer repairs stop at safety. The first version broke two older tests, and two changes restored them:

- A repair that cannot afford a second stage committed all pieces together, so its chunk stayed at risk until its slowest upload ended. It now commits the pieces that make it safe as soon as no other chunk at risk waits.
- A first stage gave up all 3.5 reads to a second one that needs 2, so 42% of a long backlog was staged. It now gives up 2.75, and every grant that may be a second stage earns only that. Workers speed up more slowly on chunks with 20 to 22 pieces.

| Time to safety with new workers in `LinkSimulationTest`'s outage, s | Seed 1 | 2 | 3 |
| --- | --- | --- | --- |
| The links' limit | 8.1 | 7.9 | 7.6 |
| 905709d | 10.15 | 9.8 | 10.3 |
| First version | 15.7 | 11.65 | 10.95 |
| Now | 11.75 | 11.75 | 11.15 |

The published benchmarks were not repeated.

Committing early whenever a second stage is unaffordable looked faster, but only because it spent the final commit's read on new repairs. That read is now reserved.

## What remains

No scheduler can bound the reads per committed repair in every run:

1. A repair needs its chunk's record, for the hosts and the key's salt. Memory cannot hold the records of all chunks, so most repairs begin with a read.
2. A chunk that stays degraded must eventually be repaired, so its record is eventually read. Waiting first only postpones that.
3. Until that read, a run in which the hosts stay away looks the same as one in which they return, or the file is deleted, just after it. So the second run makes the read too, and has nothing to commit.
4. Repeating that with other chunks gives any number of reads and no commit.

Stopping at the bound would end repair for good, because only commits earn reads. Finishing a repair that is no longer needed would supply the commit after a return. But it would spend ten downloads and the space of surplus pieces, ahead of chunks that need them, to improve a ratio, and a deleted file would still have no commit.

The rate of waste is bounded: beyond its earned reads, a worker runs four repairs at a time, and starts four more per 20 s without a commit, however many chunks an outage affects. A change of shard leader wastes reads in the same way, because it invalidates the kept records.

## Test

`InterruptedRepairsTest`; each of these was seen to fail without its fix:

| Case | Reads without the fix | Bound |
| --- | --- | --- |
| Returning hosts | 72 | 32 |
| A new scheduler | 18 | 12 |
| Workers killed at the start of a large backlog | 442 | 80 |
| Workers always killed before their first commit | 52 | 32 |

Its older `killedWorkersWasteOnlyReadsThatTheyEarned` also passes without the budget. `readsStayBoundedWhenHostsAlwaysReturnBeforeTheFirstCommit` is expected to fail.

`WorkerTest.finalCommitOmitsWhatTheEarlyOneApplied` failed with its fix removed, and `LinkSimulationTest.repairDoesNotStallOnSlowLinksThatClientsSaturate` without the link share of stalled workers. `LinkSimulationTest` and `StagingPolicyTest` have their original bounds, which the first version failed.
