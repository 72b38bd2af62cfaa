# Faults push metadata reads above 4 per repair

Status: open

Fixed except for runs with almost no commits. Found by a tester (a model): `slow-hosts-4002.json` violated `bounded_reads` once at 905709d.

## Cause

Staging planned for 3.75 of the 4 reads. The number of repairs in progress was unrelated to the number committed, and a fault wastes the read of each. A new scheduler or shard leader also granted running repairs again.

## Fix

- **Reads are admitted.** A worker is charged for every read that it causes, and earns 3.5 per committed repair. It starts a repair, or chooses a second stage, only from that balance. Four repairs per worker may always run; their reads are a debt, of at most 100, that commits repay first.
- **Running repairs are claimed.** Workers name their slow repairs to the shards once a second, and a second grant waits for the claim to end.
- **Returned repairs [keep their record](bug-chunk-stays-on-failing-worker.md),** a final commit that repeats the early one is not read, and [the fence waits for slow repairs](bug-fence-rejects-slow-repairs.md).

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

A new worker starts slowly, and fewer repairs stop at safety. With new workers in the simulated outage of `LinkSimulationTest`, seeds 1 to 3 reached safety after 15.7, 11.65 and 10.95 s, against 10.15, 9.8 and 10.3 s. In seed 1, one repair that commits all pieces together waited for a slow upload. Workers that had repaired before took 1.15 to 1.18 times the links' limit. That test's bound of 1.5 now applies to such workers, and new ones have 2.5. The published benchmarks were not repeated.

Committing early whenever a second stage is unaffordable looked faster, but only because it spent the final commit's read on new repairs. That read is now reserved.

## What remains

A repair cannot commit without reading its record, and repair must not stop for good. So each worker can waste four reads per fault, and a run with only a few commits per fault exceeds the bound. Any design wastes at least one.

## Test

In `InterruptedRepairsTest`, returning hosts gave 72 reads for 8 repairs at 905709d, and a new scheduler 18 for 6. Its test of killed workers also passes at 905709d. `readsStayBoundedWhenWorkersAreAlwaysKilledBeforeTheirFirstCommit` is expected to fail.
