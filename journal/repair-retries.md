# Bounding the reads of failed repairs

## Problem

[Seed 1037](seed-1037.json) made 4.3 and 6.6 metadata reads per committed repair; the limit is 4. Every failed attempt returned its chunk to the scheduler, the next grant read the record again, and the leader's check of the failed sources read it once more. Two earlier patches only slowed that loop: a backoff after three failures, and a wait of up to 6 s for failure detection.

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

## What remains

- The first read precedes the commit. If the hosts return, the chunk becomes unavailable or the worker crashes in between, that read has no commit. In the second run of seed 1037, 21 grants failed and 39 committed.
- **That still violates the guarantee in [one scenario](seed-1007-slow-hosts.json):** seed 1007 with 256 KiB pieces on hosts of 1.1 Mbit/s. At commit 982a7db, beside three other clusters, it made 442 reads for 90 commits, or 4.9. One worker began 207 repairs while a third of the hosts were paused for 13 s. The hosts returned, and the worker was killed before it had finished a tenth of those repairs. Starting fewer repairs when the hosts' bandwidth is saturated would reduce such reads; it was not tried. Seed 1005 with 2 MiB pieces on hosts of 1.7 Mbit/s was stopped after 215 s, without a report.
- A chunk whose move is spent stays on its worker until a host event or two commits in its shard. If that worker alone cannot reach the hosts, the chunk waits, and `worker_failing` is raised.
