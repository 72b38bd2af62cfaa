# Hedging, host selection and early completion

## Problem

Hosts differ tenfold in bandwidth, and for the first seconds of an outage 8% of them are silent but
still online. A transfer waits for its slowest piece. A fixed hedge delay cannot serve both a loopback
host and one that needs 400 ms for a kilobyte.

## Model

Commit `a951ce9` holds `SlowHostModel` and every alternative below, selected by system properties. It
runs the production transfer classes, as two workers and a gateway, in real time over modelled links:
`bandwidth-bound.json` scaled to 400 hosts and 7,200 chunks, detection after 3 s, 400 concurrent repairs.
Upload bandwidth allows about 34 s to safety. Each row changes one thing. One run each, side by side on
a loaded 8-core VM; the chosen policy gave 37.6 s and 41.4 s in two runs, so differences under 4 s are
noise.

| Policy | Safety (s) | Drain (s) | Pieces moved per piece stored | Final mean health | Read p50 / p99 (ms) |
| --- | --- | --- | --- | --- | --- |
| **Chosen:** predicted durations, best of 4 targets, adaptive hedge | 37.6 | 44.6 | 1.89 | 29.8 | 480 / 1,717 |
| Targets by free space only | 271.9 | 318.7 | 1.89 | 29.9 | 256 / 1,334 |
| Random sources | 345.5 | 432.3 | 1.89 | 29.9 | 1,867 / 4,868 |
| No hedging of repairs | 51.1 | 51.6 | 1.88 | 29.9 | 450 / 2,065 |
| 2 extra repair reads up front | 38.9 | 47.7 | 2.03 | 29.8 | 529 / 2,206 |
| 2 extra client reads up front | 39.8 | 46.4 | 1.89 | 29.8 | 305 / 1,934 |
| Stop at 26 pieces | 36.4 | 44.7 | 2.89 | 26.0 | 563 / 2,296 |
| Stop at 29 pieces | 37.7 | 45.6 | 2.10 | 29.0 | 542 / 1,922 |

- Host selection is worth 7 to 9 times. Without it the slowest tenth of the hosts sets the rate. Its
  cost is that slow hosts fill later; the free-space weight is the only correction, and long-run balance
  was not measured.
- Adaptive hedging removes the tail (repair p99 from 21.3 s to 5.9 s) for under 1% more traffic.
- We expected early completion to gain the most. It gains nothing: the abandoned pieces have already
  used the bandwidth, and the chunk needs its next repair sooner. So a repair aims for 30 and abandons
  only overdue writes that have no replacement.
- Extra client reads lower the median, not p99, for 20% more read traffic. Not adopted.

A second batch, against 41.4 s, found no gain in best of 8 targets (42.0 to 43.8 s) or a hedge multiple
of 2 (41.1 s). Keeping the losing copy of a hedged write queued gave 43.2 s; it is now withdrawn.
Concurrency matters more: with best of 8, 250, 400 and 800 repairs gave 42.8, 43.8 and 54.6 s.

## Real processes

On an 8-core AMD EPYC VM, one run each.

`bandwidth-bound.json`, cut to 65 s: safety 41.9 s including 3.7 s of detection, drain 49.7 s, repair p99
3.5 s.

`mass-outage.json`, cut to 40 s, exposed what the model lacked. The 451 chunks granted below 20 were
repaired 6.0 s after the outage, but one chunk was still unsafe after 15 s. Detection commits in batches,
and repairs granted after the first batch ran for up to 12.7 s. Three changes followed:

1. A request becomes overdue when its host is marked offline. A cold worker's first requests take over a
   second, which stretches the adaptive delay.
2. Placement rechecks host status. It had kept the pool from the start of the transfer, so replacements
   also went to dead hosts. The unit test for the first change found this.
3. A repair also rebuilds the pieces whose hosts went offline during its download.

With 200,000 chunks, cumulatively:

| Change | Safety (s) | Detection (s) | Longest repair (s) | GET p50 / p99 (ms), 8 s before the outage | 7 to 15 s after |
| --- | --- | --- | --- | --- | --- |
| Warm-up, early connections, change 1 | 5.2 | 3.8 | 1.8 | 20 / 201 | 83 / 396 |
| Changes 2 and 3, workers under `nice` | 4.9 | 3.5 | 1.2 | 13 / 41 | 31 / 126 |
| Transparent huge pages | 4.4 | 3.4 | 1.1 | 14 / 49 | 34 / 116 |

The changes within a row were not measured separately.

## The congestion signal

Workers lower their concurrency when repairs report queueing. The first signal multiplied the queued
fraction of successful requests by the duration of the whole transfer, so a wait for a silent host
counted as congestion. In a run where 2.8 of 200 hosts died each second, as few as 81 repairs were
outstanding with 40,000 waiting, and chunks were lost. The signal now scales by the slowest successful
request instead. With the default shard count and 50 s of that churn, one run each, the first 12 s
completed 28,219 repairs instead of 11,946. Neither run lost a chunk, so this shorter test did not
reproduce the loss.

## Missed: restore p99 within twice its normal value

In the last row GET p99 is 220 ms before detection and 315 ms in the next 4.5 s, against 49 ms. All 16
processes share 8 cores, and repair saturates them. The row with lower worker priority halved the
later latency but not the first seconds. The likely remainder is that hedging, suspect handling and repair commits run
uncompiled then; that was not profiled.
