# The first repairs of an outage

Superseded by [repair concurrency](repair-concurrency.md).

## Problem

The first repairs are the most urgent, and start before a worker has measured anything. They shared the CPU with every other repair that the worker had room for. All figures are single runs on an 8-core AMD EPYC VM.

## Small repairs

The history of `mass-outage.json`, cut to 150,000 chunks and 32 s, showed where the 2.5 s after detection went. Hosts are marked offline in several batches. The first batches made safe chunks wait, and the workers took about 1,400 of them before or with the 115 chunks at risk. All ran on uncompiled code, and took 1 to 2 s each.

| Change, cumulative | Detection (s) | Time to safety (s) | Reads above 50 ms after the outage |
| --- | --- | --- | --- |
| Commit 916a28f | 3.67 | 6.15 | 76 |
| [Earlier sweep](failure-detection.md#an-earlier-sweep) | 3.20 | 4.21 | 58 |
| Slots reserved for chunks at risk; safe repairs start at 16 per worker and 50 per second | 3.09 | 3.68 | 38 |

The sweep gained more than its 0.5 s, probably because fewer safe chunks start on partial knowledge. With both changes, 32 safe chunks preceded the 118 at risk, which took at most 0.5 s.

`critical-backlog.json`, cut to 150,000 chunks and 28 s, went from 19.7 to 15.6 s with both changes, and its read p99 from 1,443 to 531 ms. The later builds also have faster host look-ups and refills at the shards.

Rejected: a session per process, so that the kernel shares CPU time by process instead of by thread. Time to safety was 5.8 and 21.5 s in the two scenarios, and read p99 rose from 289 to 653 ms and from 1,443 to 2,208 ms.

## Large repairs

`ConcurrencyLimit` starts at 256 and falls by at most 0.5 per finished repair, while the default memory holds about 60. So it took hundreds of repairs to have any effect.

| Option | Assessment |
| --- | --- |
| Start the limit at 8 | Not built. It doubles once per repair duration, which is slow with slow hosts, and a limit from an earlier backlog would remain. |
| Limit the bytes in progress to 2 s of throughput | Not enough by itself: if slow hosts make every repair take 12 s, the window stays near its initial size. |
| The same, with growth by time while the CPU is not saturated (chosen) | `TransferWindow` |

Four workers repaired 200 chunks of 768 KiB pieces on 300 hosts, 8 of them at health 19, beside 120 busy loops.

| Build | The 8 chunks were repaired after (s) | Most started | Drain (s) |
| --- | --- | --- | --- |
| Without the window | 12.1 to 12.4 | 236 | 16.3 |
| With it | 4.5 to 5.6 | 81 | 14.1 |
| With the corrections below | 4.3 to 8.1 | 70 | 15.1 |

## Costs, and three corrections

| Defect of the first version | Measured | Correction |
| --- | --- | --- |
| The windows only doubled per round of repairs | `bench repair`, 10-of-14, second round: 14,336 instead of 16,759 chunks/s with 4 KiB pieces, and 313 instead of 337 with 1 MiB | Short repairs count up to 16 times (`b28678d`). With other changes to the data path, 22,697 and 290 chunks/s. All three 1 MiB rounds used 6.9 to 7.0 cores, so their differences are CPU time per chunk, not idle time. |
| The throttle's floor followed the last sample's rate, so one stall reset it | `unreliable-hosts.json` drained in 32.6 s on four shared cores | The floor grows by time (`b28678d`): 20.8 s on eight cores, against 18.7 s at b88b559. Time to safety was 7.1 s against 8.9 s. |
| The window of safe repairs grew only with transfers that spanned a whole sample | Suspected from [churn on two cores](sustained-operation.md) | It doubles by time (`982a7db`) |

`bandwidth-bound.json`, cut to 55 s, is unchanged at 40.8 s. The 200-machine run that first showed the problem, with first repairs of 26 s, was not repeated.
