# Repair where CPU is the limit

## Problem

[Link scheduling](link-scheduling.md) made repair on loopback [slower than at 0529017](wide-area-runs.md#small-pieces) for every piece size. Commits d4c5e08c and 6fe9b54f have the kept changes; the rejected variants were temporary switches. Every run with a report passed or verified.

Profiles are from `perf record -a -g`, with kernel time. The machines were an 8-core Zen 5 VM, whose speed varied by up to a factor of two between minutes, and a 32-core Zen 3 VM that ran up to four benchmarks at once, on 8 cores each and one disk. Differences below 15% are weak evidence.

## 1 MiB pieces

CPU ms per chunk in a profile of the second round, 10-of-14, before the changes: `sendfile` with loopback TCP 2.4, other host work 1.7, workers' event loops 3.3 (of which AES-GCM about 1.0, and small socket writes 0.3), coding 1.0, compilation 1.5 and the control plane 1.2. A piece took 36 TCP segments, against 25 at 0529017 and 22 now. System calls were not counted.

Second rounds of 300 chunks on Zen 3. Rows are cumulative.

| Variant | CPU ms per chunk | Hosts ÷ workers |
| --- | --- | --- |
| 0529017, six runs | 28.9–40.4 | 0.39–0.43 |
| Slices of 256 KiB | 45.2; 49.5; 52.1 | 0.56; 0.50; 0.50 |
| `SocketWatermarks` | 47.5; 36.5; 44.8 | 0.61; 0.61; 0.58 |
| Slices of 1 MiB | 42.3; 50.1; 49.0 | 0.51; 0.44; 0.44 |
| No surveys | 42.5; 50.9; 50.1 | 0.49; 0.42; 0.43 |

Two runs of the last row made only 44 chunks/s with idle processors, probably because of the shared disk. The totals are too noisy to rank, but the ratio shows that the watermarks move time from workers to hosts, and that larger slices remove it there. All three were kept, the last as a rule: a worker no longer counts the wait behind its own requests as a reason to survey. With everything but the larger slices, three pairs on Zen 3 gave:

| Chunks/s | New | 0529017 | Hosts' CPU ms | 0529017 |
| --- | --- | --- | --- | --- |
| 10-of-14, 400 chunks | 157; 222; 193 | 215; 237; 297 | 13.1; 10.9; 12.5 | 7.6; 7.8; 6.4 |
| 10-of-30, 150 chunks twice | 137; 138; 124 | 158; 170; 133 | 14.2; 11.9; 13.3 | 9.4; 8.5; 9.7 |

With the larger slices, 10-of-14 on Zen 5 made 374, 364 and 367 chunks/s against 305, 375 and 194. The last had 5% CPU steal, so this is parity and no lead. **First rounds remain slower:** 156, 216 and 151 against 251, 235 and 217. They were not profiled; there is more code to compile. 10-of-30 was not measured again.

**Wrong guess: that switching variants between the passes of one cluster would cancel the noise.** One variant ranged from 251 to 411 chunks/s, which covered nearly all others, a limit of 16 repairs included.

## 4 KiB pieces

**Wrong guess: that repairs which wait for a processor cost more in the protocol.** Garbage collection took 46% of the workers' CPU time, against 22% at 0529017, and 60% of that was page faults. Small buffers are not pooled, and with thousands of repairs in progress they outlived the young generation.

| Variant, each by itself, on Zen 3 | Chunks/s | Kept |
| --- | --- | --- |
| 0529017, six runs | 16,748–20,847 | |
| At most 8,000 repairs; a young generation of 384 MiB | 11,406; 14,561; 12,837 | |
| At most 3,000 repairs | 13,632; 15,755; 17,330 | No |
| At most 1,200 repairs | 14,666; 13,829; 14,316 | No: collection fell to a tenth, but batches shrink |
| A young generation of 864 MiB | 16,992; 17,986; 19,726 | Yes: 3/8 of the heap, up to 1 GiB |

The price is up to 640 MiB more resident memory per worker, within the same heap limit.

The first second finished about 9,000 repairs, against 15,000. A repair that takes a fraction of 0.5 s now raises the budget by up to 16 times as much, which leaves the equilibrium at 1 s. That second did not gain with 4 KiB pieces (7,800 to 9,500). With 1 MiB pieces it rose from 84–117 to 92–161 chunks, together with the survey rule. The first version let small repairs multiply the budget of large ones, which a test caught.

## `critical-backlog`

Staging was engaged: about 6 of 10 chunks became safe without being completed. The cost was per request. Samples of 18 s, of 28,000 in all, with the profiler attached:

| | Before | With the changes of d4c5e08c |
| --- | --- | --- |
| Time to safety, s | 42.2 | 31.4 |
| Workers' timer threads | 940 | 224 |
| Their scans for expired calls | 306 | Not among the largest |
| Their choice of targets | 471 | 267 |
| Their garbage collection | 1,588 | 1,820 |

Every operation reviewed all its requests four times per second, and every connection ten times. Both now do so only when something is due, and long timers use a wheel. Hosts spent 1,365 samples in `sendto`, and an upload waited for a flush cycle through 2,300 connections, 0.77 s. So while flushes are limited, small repair writes draw their targets from a `SlidingWindow`, and have their own flush queue. The runs that should have separated the timers from the window failed to start or timed out. [Earlier](request-batching.md), a window and batch-aware sources had been worth 8 s.

| Further attempt, each by itself, on Zen 3 | Time to safety, s | Kept |
| --- | --- | --- |
| None | 27.2 | |
| 6,000 read flushes per second | 30.6 | No |
| The same, with 4,000 repairs per worker | 29.9 | No |
| The larger young generation | 26.4 | Yes |
| 7 of 8 repairs safe only, in place of 5 | 24.7; 26.2 | See [staged repair](staged-repair.md) |

On Zen 5, in order: d4c5e08c 37.7 s, 0529017 29.8 and 40.6, the larger young generation 27.3, 0529017 29.2, and the larger young generation 31.3. A last run, with 7 of 8 safe only, was safe between 30 and 35 s by its progress lines; its report was not read. **The target of 25 s is missed.** The remaining profile is flat: workers 34%, hosts 23%, and compilation 11% across all processes.

## `bandwidth-bound`

All processes use 386 to 396 s of CPU, against 159 to 176 s at 0529017. Small socket writes take 27% of the hosts' time and 14% of the workers'. The emulated link writes each packet of 1,460 bytes separately, a piece has a receipt per 4 KiB, and a repair sends about 48 queries for 16 pieces. One run each on Zen 5, where 0529017 took 40.0 s:

| Attempt | Time to safety, s | CPU of workers; hosts, s | Kept |
| --- | --- | --- | --- |
| None, with the profiler | 45.5 | 134; 196 | |
| The timers above, one `preadv2` for up to 32 KiB, and one prediction per survey answer | 47.4 | 119; 187 | The first two |
| Also no surveys for writes | 49.8 | 120; 196 | No |
| Instead, a receipt per 8 kB | 51.6 | 123; 187 | No |

**None gained, and the target of 45 s is missed.** Read p99 was 3.6 to 4.7 s in these runs, but 6.9 to 10.6 s in later builds, against 2.0 to 2.8 s at 0529017. The first slow build added c05eb79f and 9d08a3d4, and dropped the single prediction. The cause was not isolated.

## The tail of `mass-outage` with its seed raised by 7717

**Wrong guess: that chunks at risk waited behind other repairs.** With this seed, the scenario's churn silences one more host 2.58 s after the outage. The history of a run of 5.18 s:

| Time, s | Event |
| --- | --- |
| 2.58 | Host 4319 falls silent. |
| 2.77 | The 400 hosts are detected. |
| 3.5 | All 394 repairs that were granted as urgent have ended, and so have 50 whose chunks fell below 20 pieces after their grant. |
| 5.17 | Host 4319 is marked offline. |
| 5.18 | A commit makes the last chunk safe. No urgent grant followed 3.0 s. |

Time to safety uses actual health. A chunk with 20 recorded live pieces, one of them on that host, is at risk without anyone knowing, and gets an ordinary repair. Without churn, the same seed took 3.31 s. So a second failure causes the tail, and nothing was changed for it.

Part of it is still ours. A later run took 6.59 s: detection took 3.79 s, urgent repairs ended by 4.4 s, and one more host was marked offline at 5.8 s. No urgent grant had followed by 6.2 s, so its chunks were probably among the 3,000 ordinary repairs in progress. Small requests that already wait for a flush keep their priority, and commits wait for their batch. Neither was tried.

## `critical-backlog` with leases

**Wrong guess: that leases and staging had slowed it to 61.6 s.** That run shared its machine with two other clusters. These had 8 cores to themselves, beside other work; times are interpolated from progress lines 5 s apart.

| Build | Machine's load | Time to safety, s |
| --- | --- | --- |
| c54e3a56 | 27 | 35.8 |
| 168161c2 | 40 | 36.7 |
| The same, with the profiler | 14 to 34 | Just under 40 |
| With one planner run and one placement per repair | Over 60 | 46.0 |
| The same, stopping at 20 pieces instead of 22 | 64 | 34.7 |

The last two rows show that the neighbours matter more than these builds. The margin stays: it costs perhaps a twentieth here and nothing where downloads are the limit, and it covers a corrupt piece or an undetected departure.

CPU seconds in the 35 s before safety, from async-profiler with kernel time. The cores were 94% busy.

| Role | All | Compilation | Largest parts |
| --- | --- | --- | --- |
| Workers | 69 | 8.5 | Piece I/O threads 40; the state machine, with planning, 10; collection 4.8 |
| Metadata | 62 | 12.4 | Calls 17.6; applying 15; failure detection 9.9 |
| Hosts | 60 | 5.8 | Piece I/O threads 41; the log 6.4; the scenario's traffic meter 4.6 |
| Gateway | 31 | 14.3 | |
| Schedulers | 6 | 2.5 | |

Staging is no cause: first stages ended at 11,000 to 12,500 per second, and complete repairs afterwards at 6,800. **The target of 25 s is missed.** At the warm rate the backlog takes 27 s with detection. The other 9 s are the warm-up of 13 JVMs that share 8 cores, and nothing else in the profile exceeds a few percent.

## `critical-backlog` with the changes to dispatch

With [those changes](dispatch-at-full-size.md), one run took **39.8 s** at a machine load of about 30, at a steady 9,000 chunks per second from 15 s on. No older build alternated with it. Two profiled runs, at loads of about 40 and over 300, were not safe after 42 s. The second gave this profile of its first 32 s, in which the processes got only 180 of 256 core-seconds and repaired about 40,000 chunks, so it overstates fixed costs.

| Part | Share of CPU time, % |
| --- | --- |
| Compilation, in all roles | 20 |
| Hosts' piece I/O threads | 15 |
| The gateway, for the scenario's clients | 14 |
| Workers' piece I/O threads and timers | 11 |
| Metadata: calls | 8 |
| Metadata: probes, audit requests and failure detection | 7 |
| Metadata: applying | 4 |
| The scenario's traffic meter | 3 |
| Workers' state machine, with planning | 2 |
| Schedulers | 2 |

Socket writes are the largest single function, at 11%. A free control plane would save about a sixth, and the target needs over a third. Nothing was changed, because this machine could not have measured a gain of a few percent. **The target of 25 s is still missed.**
