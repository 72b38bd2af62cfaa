# Bounding the reads of failed repairs

Superseded by [repair leases](repair-leases.md).

## Problem

[Seed 1037](../scenarios/random-1037.json) made 4.3 and 6.6 metadata reads per committed repair; the limit is 4. Every failed attempt returned its chunk to the scheduler, the next grant read the record again, and the leader's check of the failed sources read it once more. Two earlier patches only slowed that loop: a backoff after three failures, and a wait of up to 6 s for failure detection.

## Options

| Option | Assessment |
| --- | --- |
| The leader keeps the records of failed attempts | Not built. That is a cache, and the guarantee counts cache hits. |
| The leader refuses reads beyond four per commit | Not built. Without a read there is no commit, so repair would stop for good. |
| Workers keep records across grants | Not built. The next grant can go to any worker, so the bound would be the worker count. |
| A repair retries on its worker until it commits | Not enough by itself: a worker that is cut off from the hosts would keep the worst chunks, and failing repairs could fill every slot. |
| The same, with a budget for moves to another worker, and slots yielded to worse chunks (chosen, `916a28f`) | At most 3.5 reads per repair while committed state is unchanged and no process fails, for any number of attempts. |

Both earlier patches are removed. The source check uses the worker's record, and a commit for a chunk whose pieces are all live again is dropped without a read. These parts were not measured apart.

- The worker asks its shard directly after the failure, not after the backoff. Otherwise hosts that return during the backoff would answer the leader's probes, and every repair would be reassigned just when it could succeed.
- A reassignment puts the worker into the failing state. Otherwise it could receive the same chunk again, with the chunk's one move spent.
- A host event renews that move, so a chunk cannot keep losing pieces on a worker that always fails.

## Results

On an 8-core AMD EPYC VM. Every run in this table passed all checks, with inversions of at most 0.2 s.

| Scenario | Reads per repair |
| --- | --- |
| Seed 1037 at commit b88b559, alone on the VM | 3.14 |
| Seed 1037 | 2.80, 2.54, 2.35 |
| Generated seeds 1005 and 1007, 120 s, with their own pieces of 1,024 and 64 bytes | 2.52, 2.27 |
| The same with pieces of 2 MiB and 256 KiB on hosts of 200 Mbit/s, at 982a7db | 2.25, 2.43 |
| `variants/25-writable-hosts` | No read |
| `FailingTransfersTest`: 20 chunks whose transfers fail for five simulated minutes | At most 3.5 |

The first run of seed 1037 and the generated seeds shared the VM with two more clusters, at a load average above 70. One of those two was another run of seed 1037. Its cluster group had no leader at the end, probably from the [limit on emptied disks](../docs/guarantees.md#limits), and it was abandoned.

## Repairs that a fault interrupts

The first read precedes the commit. If the hosts return or the worker crashes in between, that read has no commit. [Seed 1007 on slow hosts](../scenarios/slow-hosts-1007.json) thus made 442 reads for 90 commits at commit 982a7db. One worker began 207 repairs on about 160 hosts of 1.1 Mbit/s, which is a minute of their bandwidth, and was killed.

We first blamed the overloaded VM. The opposite is true: the window of repairs grew by time only while the CPU was *not* saturated. On a saturated machine the unchanged build passed, with 2.87 reads per repair and 43 repairs in progress.

A fault wastes the repairs in progress, so the wasted reads per commit are a repair's duration divided by the time between faults. Only the time in queues can be removed.

| Option | Assessment |
| --- | --- |
| The scheduler allows two further grants per commit, from a small allowance | Not built. Every new scheduler term would start slowly, at an estimated cost of 2 s in `bandwidth-bound`, and the allowance can still be wasted. |
| Grow the window only with the bytes moved | Not built. With thousands of slow hosts it stays far below their capacity. |
| Commit a repair even if its hosts have returned | Rejected. It improves the ratio by replacing good pieces, and saves no read. |
| Limit all workers together to two downloads per live host, plus 8 s of measured throughput (chosen, `09a85a4`) | See below. |

`scenarios/interrupted-repairs.json` isolates the case: 80 of 240 slow hosts vanish for 14 s, and all workers are killed just before they return. Both builds ran at once on a 4-core AMD EPYC VM.

| Build | Most repairs in progress | Committed repairs | Reads per repair |
| --- | --- | --- | --- |
| e5e0eef | 200; 200; 200 | 67; 64; 55 | **4.94; 5.06; 5.58** |
| With the limit | 63; 55; 51 | 71; 60; 55 | 2.86; 2.73; 2.76 |

`bandwidth-bound`, cut to 55 s, reached safety after 40.8 s in one run, as before.

## Hosts that clients saturate

[Seeds 4002 and 4005](promise-audit.md#slow-hosts) still fail. We suspected the clients' precedence at hosts, and gave both repair policies in `TransferPolicy` the priority `CLIENT`. Each cell is one run. Those of the first and last row shared an overloaded 8-core AMD EPYC VM.

| Build | 4002: commits; reads per repair; longest stall | 4005: the same |
| --- | --- | --- |
| e5e0eef, without the limit above | 7; 20.3; 52 s | 62; 6.3; 23 s |
| 94178a1 | 6; 16.5; 43 s | 5; 16.4; 43 s |
| 94178a1 with client priority | 15; 6.1; 43 s | 83; 2.8; 35 s |

Client priority raised the commits, but both scenarios still stalled and failed reads, so it was not kept. It would also let repairs read from the trash. Promoting only the requests that have waited several seconds was not tried.

**The limit may reduce repair under this load.** In seed 4005, e5e0eef committed 62 repairs with up to 133 in progress; other runs with the limit committed 5 and 21. Starved repairs keep their slots, so fewer repairs get the chance to use the fast hosts. Four runs meant to test that overloaded their VM and gave no result.

## What remains

- If a fault ends nearly all repairs of a run, the ratio still exceeds 4: with one read and no commit it is infinite. No design avoids that, because a repair cannot find its pieces without the record.
- A chunk whose move is spent stays on its worker until a host event or two commits in its shard. If that worker alone cannot reach the hosts, the chunk waits, and `worker_failing` is raised.
