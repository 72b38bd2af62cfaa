# Links that start at full speed

## Problem

With the regenerating code, an emergency moves its bytes in about 4 s, as reads of 32 to 500 KB from hosts that were idle. The planner needs each host's rate from the first query on. [The rate controller](link-scheduling.md) had been tuned for backlogs of 40 s.

We measured with two drivers, which are not committed. Both keep a few reads of 33 to 99 KB open at each host.

- **Simulated:** one host and 20 workers, on the three reference links at 0.1, 0.44, 1 and 10 times their rates. `LinkStartTest` keeps its main cases.
- **Real:** 100 hosts in four new processes on emulated links, at the rates of `outage-400`, and three clients. Single runs on 8 cores of a busy AMD EPYC VM.

`bench links` now prints the use of the uplinks in each 100 ms.

## The worker limited itself

**Wrong guess: that a host's 4 KiB slices and small first window caused the ramp-up.** Simulated new hosts lost only 105 ms of link time. Real ones were full after 0.9 s, probably because their code was not compiled. But a *second* burst, 2.5 s after the first, was slow:

| Use of the fast uplinks, % | 0.1 s | 0.2 s | 0.5 s | 1 s | 1.5 s | 2 s | 2.5 s | All links, 3 s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| c54e3a56 | 5 | 6 | 6 | 11 | 36 | 56 | 99 | 47 |
| A worker never limits its link, as a bound | 70 | 98 | 100 | 102 | 99 | 101 | 99 | 98 |
| It keeps 80% of its peak rate, and waits 0.8 s before a first limit | 67 | 98 | 101 | 101 | 98 | 98 | 102 | 98 |

The last reads of any burst come from the slowest hosts. Their slices waited 55 ms, so the worker took that for its own queue, and the rate of those few hosts for its capacity. In a trace it fell from 64 to 1.4 MB/s in 0.7 s, and then doubled only every half second.

A floor at 80% of the peak still turned an unlimited link into a limited one, and the last of 20 simulated hosts got no credit. So a worker now **ignores a queue while it receives less than 80% of its peak rate**. The peak decays in 30 s of traffic. A capacity also collapses only after three rounds with a queue, because one pause of a new process had been enough.

The price: if a worker's link really slows down, its transfers have no priority until the peak has decayed.

## A host measures its first burst

A new host needed two rounds of 160 ms to find its rate. Meanwhile its window tripled in each round trip, and it then reported 1.5 times the truth. A minute later it reported none. One read was too short to measure anything.

It now takes the rate from consecutive slices that all waited in its queue, paces at once, and keeps the rate for 10 minutes. Audits renew it every 54 s.

| Simulated, means of 12 links; before → after | Link time lost, ms | Longest queue, ms | Links that report within 20% at 0; 0.25; 0.5; 1 s |
| --- | --- | --- | --- |
| New host | 105 → 98 | 470 → 143 | 0; 0; 0; 8 → 0; 9; 12; 12 |
| After one read of 64 KiB, 2 minutes earlier | 86 → 66 | 336 → 58 | 0; 0; 0; 10 → 8; 10; 12; 12 |
| Busy, then idle for 200 s | 34 → 34 | 42 → 43 | 0; 12; 12; 12 → 12; 12; 12; 12 |
| The link had 5 Gbit/s | 34 → 34 | 988 → 685 | 0; 0; 0; 7 → 0; 8; 10; 11 |
| The link was ten times slower | 1,551 → 1,539 | 49 → 52 | None → none |

By itself, opening the window to the measured rate saved 7 ms in the first row and 23 ms in the second. Assuming a first latency of 250 ms instead of 80 saved 3 and 7 ms.

**Wrong guess: that the spacing of back-to-back slices gives the rate.** It was exact in the simulation. But a process that pauses handles its slices in a batch.

| Estimator, in new real processes | Reported ÷ true rate at 0.5 s: p10; p50; p90 | Use in 2 s, % |
| --- | --- | --- |
| c54e3a56 | 1 of 100 hosts knew it | 85 |
| Intervals without the pauses, at least three | 1.18; 3.59; 12.63 | 79 |
| The same, at least one | 0.40; 1.97; 7.92 | 75 |
| Whole bursts that last 4 times their longest interval | 0.27; 0.59; 1.18 | 66 |
| **6 times** | 0.51; 0.98; 1.24, from 28 hosts | 84 |

So a host that cannot tell yet reports no rate. With a processor to spare, 23 of 25 real hosts were within 25% after 0.3 s. Pacing an unconfirmed rate 30 or 60% higher gained nothing under simulated pauses.

On 20 kernel-shaped links with real TCP and no added latency, the median report of new hosts was 0.93 of the rate after 0.3 s, with BBR and with Reno. c54e3a56 reported none then, and 1.38 and 1.75 after 0.5 s. Both builds used 95% of the links in a second burst, which is all that the headers leave. No run had both real TCP and wide-area latency.

**Not built: a request that measures an idle link.** A deployed host learns from audits. In `bench links`, hosts that had never sent were safe after 6.0 and 6.6 s, for limits of 6.0 and 6.7 s, and measured ones after 6.4 and 6.8 s, for 6.9 s. That did not justify a new protocol version.

## Load reports

A report counted all bytes in flight, although those of one round trip have left the link. It now counts the queued ones, and predicts a simulated read within 5%. Sums by class and health replace the scan of all flows: 0.1 µs per query, against 1.1 µs with 100 flows and 8.8 µs with 1,000.

## What remains

- A link that has become ten times faster needs about 1.5 s to find out.
- A report omits reads that wait for the disk.
- A link of 50 Mbit/s queues a first audit read too briefly to measure it. It reports no rate, and counts as fast.
- On saturated processors, delays lower the measured rates, and the smaller slices then cost more CPU per byte.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/transfers.md) explains the model.

**Rate.** No bandwidth is configured. Slices enter a link at its measured capacity, and slow down when the network's queue exceeds about one slice. A host measures its capacity from its first burst, such as an audit, and keeps it through 10 idle minutes. A worker or gateway limits its own link only when four hosts share a delay while it moves at least 80% of its peak rate. It then tells the hosts, so that they keep their rates.
