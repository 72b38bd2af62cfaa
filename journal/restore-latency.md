# Restore latency during an outage

Its flow control is superseded by [link scheduling](link-scheduling.md).

## Problem

Read p99 during `mass-outage.json` should be at most twice its value without the outage. All 16 processes share 8 cores. Figures are from three 8-core AMD EPYC VMs, one run per row.

## Separating the causes

The scenario was cut to 200,000 chunks and 40 s, except in the first row (500,000 and 45 s). The outage is at 15 s, and detection ends at about 18.4 s. Cells are p50 / p99 in ms; a short window holds 120 to 400 reads.

| Variant | 5–15 s | 15–18 s | 18–24 s | Later | Later repairs/s |
| --- | --- | --- | --- | --- | --- |
| Commit 2571f7b | 13 / 31 | 37 / 164 | 54 / 173 | 71 / 275 | 2,800 |
| 32 repairs per worker | 11 / 32 | 69 / 314 | 18 / 110 | 16 / 55 | 1,000 |
| Workers and C2 threads under `SCHED_IDLE` | 11 / 32 | 67 / 421 | 20 / 195 | 17 / 168 | 7,000 |
| Spare pieces and the CPU throttle | 10 / 27 | 10 / 577 | 16 / 344 | 16 / 134 | 2,600 |
| The same, with smaller young generations; a profiler attached at 11 s | 11 / 423 | 10 / 74 | 16 / 438 | 11 / 199 | 5,500 |

The last row's later p99 is one 250 ms stall that we did not explain; in the 12 s before it, p99 was 35 to 40 ms. There were four causes:

1. **Dead hosts.** A read waited about 150 ms for its hedge, which used a prediction instead of the other pieces' actual durations. Reads of small pieces now use the median alone, and request 4 spare pieces: with a hedge, or at once while 5 hosts are silent. Large pieces are unchanged, and were not measured.
2. **CPU saturation by repair.** Fewer repairs help, but unbatched repairs cost three times as much CPU. `SCHED_IDLE` keeps the rate, but even `nice` [lost chunks](sustained-operation.md) on a saturated machine. So `CpuThrottle` limits safe, small repairs to 70% machine load and lengthens their batches.
3. **Young collections** of 100 to 250 ms in gateways, metadata nodes and hosts. A fixed 256 MiB young generation, early promotion and four collector threads cut them to 20 to 80 ms. This concerns only the local cluster's JVM options.
4. **The first host event** blocked linearizable reads for about 450 ms, while nine replicas ran cold index code and linked native functions. With a filter in the delta scan and linking at start-up, one run had at most 126 ms at that point.

## Full-length runs

`read_p99_ms` of the whole 180 s, with 500 chunks read back. No request failed. The quiet period after the drain and the cold first seconds count in both columns.

| Build | VM | p99 (ms) | Without the outage | Safety (s) | Drain (s) |
| --- | --- | --- | --- | --- | --- |
| Just before 5fcd0bc: 70% load, at least 250 repairs/s | A | 64 | 29 | 4.4 | 43 |
| b2734f6 with 60% load | A | 83 | | 5.5 | 76 |
| The same | B | 109 | 41 | 5.3 | 84 |
| Just before 9f9f954: 70% load, at least 1,000 repairs/s | C | 77 | 35 | 5.6 | 57 |
| The same, with less inlining in the gateway and two compiler threads per worker | C | 97 | | 5.0 | 46 |
| Just before 9f9f954 | A | 229 | | 5.8 | 63 |
| **9f9f954:** also at least 512 slots while throttled | B | 147 | | 6.0 | 67 |

**These builds missed the target:** the ratio is 2.2, 2.7 and 2.2 in the three pairs, and the two last runs are worse. The largest remaining term is the second after detection: the chunks at risk are repaired unthrottled, by cold code, while every JVM compiles. Its 40 reads take 100 to 400 ms, and 72 reads decide the p99. Two attempts did not shorten it: fewer slots for safe chunks at that time (kept), and C2 threads under `SCHED_IDLE`. A 60% target only doubled the drain. Exercising the real repair path before an outage was not tried.

The higher floors are a trade. With 250 repairs/s, `scenarios/unreliable-hosts.json` drained in 27 s instead of 14.4 s without a throttle. With 1,000 it took 20.5 s, and with 512 slots as well, 15.3 s. We kept the faster repair, and accept that it may raise the p99 above.

The throttle also lets a backlog of safe chunks grow. In 70 s of `scenarios/sustained-churn.json` on 8 cores it peaked at 29,500 chunks, against 8,800 at commit 2571f7b; the worst sampled health was 21 in both. With the 60% target and the low floor, health fell to 14.

## Where the slow reads waited

Temporary timers in the gateway and the shards, and the collectors' logs, located the slow reads of both scenarios, cut to 150,000 chunks.

| Period | Wait |
| --- | --- |
| `mass-outage`: the second after detection | ReadIndex took up to 239 ms, while batches took up to 147 ms to apply. Piece reads took up to 227 ms. In another run the CPU was 97% busy, a third of it compiling. |
| `critical-backlog`: the first 2 s | Piece reads took up to 1.2 s. The outage coincides with the gateway's first requests, and with a backlog of safe chunks at health 20. These reads decided the p99. |
| `critical-backlog`: later | Young collections of up to 130 ms in hosts and metadata nodes, and ReadIndex waits of up to 134 ms |

The p99 of `critical-backlog` had risen from 201–334 ms at ce8a880 to 356–2,449 ms at 02765df. Those commits were not bisected. [Starting safe repairs gradually](repair-ramp-up.md) shortens the first two periods. Not built: letting ReadIndex skip entries that change no file.

Full-length runs on one VM, with a read-back of 100 chunks except in the first row. No request failed.

| Scenario | Commit | Read p99 (ms) | Safety (s) | Drain (s) |
| --- | --- | --- | --- | --- |
| `mass-outage` | b88b559 | 86 | 5.2 | 49 |
| | da84183 | 56 | 3.9 | 49 |
| | b28678d | 54 | 3.7 | 52 |
| The same without the outage | 982a7db | 34 | | |
| `critical-backlog` | 982a7db | 158 | 31.2 | 45 |

Those runs suggested a ratio of 1.6 to 1.7. Four pairs of commit f89f84e, alternating the unchanged scenario with a copy that has no events, met the target only twice. All passed the checker without a failed request.

| VM | With the outage (ms) | Without (ms) | Ratio | Safety (s) |
| --- | --- | --- | --- | --- |
| A | 53 | 24 | 2.3 | 3.8 |
| A | 45 | 28 | 1.6 | 3.7 |
| B | 55 | 31 | 1.8 | 3.7 |
| B | 243 | 39 | 6.3 | 4.4 |

In the last run every role used 1.5 to 1.7 times the CPU time of the run before it, and the drain took 111 s instead of 45. That suggests a slowed VM; steal time was not recorded.

## Commit 94178a1

The same alternation on one 8-core AMD EPYC VM, with a read-back of 100 chunks. The third run without the outage did not fit in the time available. All five passed the checker without a failed request.

| With the outage (ms) | Without (ms) | Ratio | Safety (s) |
| --- | --- | --- | --- |
| 102 | 45 | 2.3 | 4.5 |
| 91 | 54 | 1.7 | 4.1 |
| 149 | Not run | 2.8 to the preceding run | 4.5 |

The target was met in one of three.
