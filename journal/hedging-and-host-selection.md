# Hedging, host selection and early completion

The hedge conditions are superseded by [one rule](request-replacement.md), and the choice of a repair's sources by [plans](repair-plans.md).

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

## The trade-offs with real processes

`bandwidth-bound.json`, cut to 52 or 58 s, on 8-core AMD EPYC VMs, one run each. Commit b94fe41 selects
the alternatives with the properties shown. Pieces moved are the stored ones plus 10 reads per repair (12
with extra reads); withdrawn writes are not counted. The p99 is of about 100 reads, so it is nearly the
maximum, and two runs of the chosen policy differ more than the policies do.

| Policy | Safety (s) | Drain (s) | Pieces stored per repair | Pieces moved per piece stored | Read p99 (s) |
| --- | --- | --- | --- | --- | --- |
| Queue delay equal to the service time (commit 2571f7b) | 42.6 | 50.3 | 11.5 | 1.87 | 1.6 |
| **Chosen:** twice the service time, repair to 30, adaptive hedge; two runs | 39.7, 39.5 | 47.6, 47.7 | 11.5 | 1.87 | 3.3, 2.1 |
| Stop waiting at 26 pieces (`k.early=26`) | 36.9 | 43.8 | 7.3 | 2.36 | 3.1 |
| Send only enough for 27 (`k.target=27`) | 36.2 | 42.5 | 8.4 | 2.19 | 2.0 |
| 2 extra repair reads up front (`k.extra=2`) | 40.4 | 46.7 | 11.5 | up to 2.04 | 2.3 |
| Targets by free space only (`k.choice=1`) | 11,222 of 14,600 at risk after 50 s | | 12.9 | 1.77 | 1.8 |

- Stopping early gains 3 s, which the model did not show. It leaves chunks one or two failures from their
  next repair and moves 17 to 26% more bytes per replaced piece, so it is rejected.
- Balanced placement repairs at a fifth of the rate. The price of load-aware placement follows from the
  links: the slowest tenth of the hosts has 1.4% of the bandwidth, and so gets about that share of the
  pieces during a backlog.
- The longer queue fills the links better. It first applied to all chunks; `stale-health.json` then had
  over 2,300 chunks started, against a limit of 2,000. Restricting it to chunks at risk did not cure that.
  Releasing the CPU throttle on an idle machine and counting the batch wait of writes as queue delay did,
  in one change: 1,507.

[restore-latency.md](restore-latency.md) continues with client reads.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/transfers.md) explains the model.

Candidates are drawn in proportion to free space, within the [domains' caps](../docs/providers.md). A chunk never has two pieces on one host, but an unreadable piece is rewritten in place if no other host is eligible.

- **Hosts state their own space and provider.** So at most twice the median free space counts, and one address or IPv6 /64 prefix gets at most `total_pieces` − `min_upload_pieces` pieces of a chunk, or the lowest number that the other addresses allow. That cap overrides the others.
- **A chunk at risk takes the fastest hosts.** Others accept any that would store the piece within 500 ms, or in four times the time of the rest, so that fast hosts do not collect all pieces. Under load, small repair writes share a few hosts at a time.
- **A piece tries up to five hosts;** the last two avoid providers at which a write has failed. An upload also replaces a confirmed piece whose host has restarted or gone offline, and asks unreachable hosts again before it fails.
- **Overdue writes without a replacement are abandoned** once an upload has `min_upload_pieces` and its [spread](../docs/providers.md#uploads-during-an-outage), or a repaired chunk is above `repair_threshold`.
