# Link scheduling

[The start of links](link-start.md) and [class shares](class-shares.md) supersede parts of this entry.

## Problem

With full-size pieces on wide-area links, `deep-outage` took 87.7 s against a limit of 43 s, restores became ten times slower, and busy hosts were marked offline. Priority ended at the grant. After it, whole pieces waited in socket buffers and routers, in arrival order. Seven controllers had been tuned against a [test link that prioritized](link-emulation.md) where real links do not.

## Decision

The owner of a link schedules both directions across its connections, in slices, and lets bytes enter at the measured capacity. One class, `LinkScheduler`, serves hosts, workers, gateways and the simulation. Operations ask hosts for their backlog before they choose. A worker admits repairs by Little's law. The per-host concurrency limit, the transfer window, the CPU throttle, the placement window, the machine loads and the timer wheel were deleted. [The manual](../docs/transfers.md) has the rules, and [wide-area runs](wide-area-runs.md) the results.

## The rate controller

First in `bench links`, on the reference links with about 1,480 chunks at risk and a limit of 42 s. Each row adds to the one above. The first four variants were not committed.

| Controller | Time to safety, s | What we saw |
| --- | --- | --- |
| A window, steered by the least round-trip delay | 56.6; 56.9 | Receipts waited behind the reverse traffic and arrived together. Queues of 150 to 300 ms. |
| The reverse delay subtracted | 52.05 | The window still emptied while receipts waited. |
| A rate in place of the window | 55.55 | Bunched receipts inflated the measured capacity. |
| Receipts dated back by their own queueing delay | 45.1 | |
| Admission averaged over a repair's duration | 44.55 | Before, repairs that ended together had raised the started count to 300. |

**Wrong guess: that the simulation would carry over.** On 114 VMs, that controller (commit 3ece2db6) was not safe after 70 s, restore p99 was 6.7 s, and 3 running hosts were marked offline. The simulated links never drop. The real ones buffer about 50 ms, 250 to 310 KB, so a target of 40 ms caused losses. TCP delivers in a burst after a loss, and the estimator took each burst for capacity.

We then measured one 50 Mbit/s reference link in isolation, with repair flows in both directions and periodic client reads. One run each:

| Pacing | Target, ms | Utilization | Client read p50; p97, ms |
| --- | --- | --- | --- |
| None | | 0.94 | 1,241; 5,242 |
| Capacity per interval | 40 | 0.92 | 1,816; 5,437 |
| The same | 20 | 0.90 | 1,832 |
| The same | 10 | 0.91 | 1,278 |
| The same, smoothed | | 0.91 | 266; 892 |
| Fixed at 0.97 of the known rate, as a bound | | 0.97 | 244; 394 |
| **Capacity in rounds of ten targets** (ce608352) | 20 | 0.98 | 267; 529 |
| The same | 12 | 0.98 | 255 |
| The same | 30 | 0.97 | 374; 1,480 |
| The same, under CUBIC | | 0.98 | 286; 1,166 |

We chose 16 ms. Links of 20 Mbit/s reached 0.90 to 0.96, and the lossy ones of 8 Mbit/s 0.82 to 0.93. Forcing a second flow onto the link, to cover one connection's losses, gained nothing and was deleted.

## A client's link

A delay sample covers the whole path, so a worker or gateway sees the hosts' queues as its own. This went wrong three times.

1. At a tenth of the link rates, the gateway lowered its rate without end: read p50 was 36 to 39 s. A client now ignores the first 24 ms, and needs the delay in four flows.
2. A shortage of CPU delays all flows, and left a low limit behind. The limit now doubles in each idle second.
3. In `slow-hosts-4005`, hosts of 0.4 Mbit/s queue 120 ms by design. After a pause of 20 s, workers took that for their own queue and never probed upwards. Downloads took 124 to 260 s, even from unlimited hosts. Slices of the minimum size no longer count as evidence; downloads in the run's first 120 s then took at most 67 s. The price: a client does not pace a link below about 5 Mbit/s.

## Choosing hosts

Each of 500 workers meets a given host about once in minutes, so its own history says nothing about that host's queue. A query costs one round trip and about 200 bytes.

**Wrong guess: that one survey suffices.** Repairs that start together read the same empty queues, and hosts of unknown rate count as fast. With 190 chunks at risk, the slowest hosts got over 12 s of work while the others went idle. Hedging did not help, because every request was late and the threshold rose with them. A request that has not started costs nothing to move, so a late one now repeats the survey.

| `bench links --workers 4 --chunks 250 --reads-per-s 3`, seeds 1 to 3 | Time to safety, s |
| --- | --- |
| Limit | 7.8; 7.5; 8.3 |
| One survey | 18.05; 19.3; 14.65 |
| Queued requests move | 9.4; 10.75; 10.6 |

A running repair also follows its chunk's health. Without that, a simulated second outage took 6.35 s in place of 3.8 s.

## What each part gains by itself

`bench links --without PART`, seed 1. The simulation is deterministic.

| Without | 2,000 chunks, limit 41.6 s: time to safety; read p99 | 700 chunks and workers of 150 Mbit/s, limit 24.7 s |
| --- | --- | --- |
| Nothing | 44.75; 0.89 | 39.6; 2.89 |
| `PRIORITY` | 43.3; 5.95 | 40.25; 9.60 |
| `SURVEY` | 46.35; 1.49 | 43.6; 2.96 |
| [`STAGING`](staged-repair.md) | 51.9; 1.41 | 51.8; 2.50 |

With links ten times faster, it took 12.3 s for a limit of 10.3; ten times slower, 162.75 s for 140.7. When the workers' links are the bottleneck, it stays at 1.6 times the limit. Credit that waits in a host's queue is used later, when the worker has already given its capacity to others.

At full width, `--hosts 5000 --workers 500 --chunks 4000 --offline-hosts 1500 --reads-per-s 20` made 2,806 chunks safe in 7.95 s, for a limit of 4.4 s that ignores latency.

## Slices on the slowest links

`slow-hosts-4002` passed at a346d4aa, and later stalled for 30 to 32 s in 3 of 3 runs. Its links carry a piece in 10.5 s. In a trace, the first download took 19 s, the next ones 30 s and more, and a survey and an upload to such hosts at least 13 s.

Commit 9d08a3d4 made a slice last the target delay. Below 3 Mbit/s that target is 6 KiB, meant as a slice and a half, so slices grew from 4 to 6 KiB. They now last 16 ms, with a minimum of 4 KiB. Faster links are unaffected.

These runs had trace logging, on a shared 8-core machine. Its load average exceeded 300 during the first two.

| Slice | Scenario | Longest stall, s | Reads per repair | Result |
| --- | --- | --- | --- | --- |
| 6 KiB | 4002, first 58 s, no trace | 27.7 | 2.808 | Passed |
| 6 KiB | 4002, first 58 s | 29.5 | 3.074 | Below the stall limit |
| 4 KiB | 4002, first 58 s | 17.5 | 2.674 | Passed |
| 4 KiB | 4002 | 16.5 | 3.579 | Passed |
| 4 KiB | 4002 | 22 | 3.391 | Passed |
| 4 KiB | 4005 | 20.75 | 3.366 | Passed |

**The cause is not proven.** With 4 KiB, hosts measured 24 of their 25 kB/s, but we did not trace that with 6 KiB. The first download still takes 19 to 20 s, and the 17.5 s run had an unlimited host among its first targets. Two other delays remain:

- A host whose link was recently fast accepts 256 KiB in slices of 16 KiB. A worker takes their delay for its own queue: one limited its unlimited link to 260 kB/s, and uploads waited over 12 s for their first slice.
- Audits may request 11 kB/s per host, and an unanswered visit is repeated at client priority. We did not measure their share.
