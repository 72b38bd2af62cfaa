# Start-up and JVM options

## Problem

A new worker should reach 80% of its warm throughput within 5 s. Called only with 640 KiB pieces, the
erasure kernel ran at 0.01 GB/s for at least its first CPU second, because vectors are boxed until C2
compiles the loop. `CodecWarmup` therefore makes 20,000 small calls, on both sides of the length at which
the kernels change paths. In one compilation log the worker was ready at 1.7 s, and the kernel and AES-GCM
reached C2 by 2.9 s. Its first 5 s cost about 7.7 CPU seconds: 3.3 in compilers and 1.3 in the warm-up.

## Starting into a backlog

`bench repair --worker-age-s 0`, 10-of-14, 4 KiB pieces, 8 AMD EPYC cores. Figures are thousands of
chunks in the fifth and sixth second after launch. Each row differs from its reference by one change.

| Machine | Variant | Fifth | Sixth | Warm round |
| --- | --- | --- | --- | --- |
| Zen 3 | Reference: 2 compiler threads | 1.9, 3.3, 4.2 | 5.0, 7.7, 8.5 | 10.6, 12.0, 11.1 |
| | The JDK's inlining limits | 2.4, 1.4, 4.5 | 3.9, 4.3, 7.9 | 10.3, 11.4, 12.6 |
| | G1 instead of ParallelGC | 2.1, 2.0, 3.3 | 5.1, 4.8, 5.9 | 9.8, 11.1, 11.5 |
| | **4 compiler threads** | 9.4, 6.0, 6.8 | 15.9, 11.3, 10.9 | 10.7, 11.9, 12.0 |
| Zen 5 | Reference: 2 compiler threads | 8.4 | 12.9 | 16.0 |
| | AOT cache trained on repair | 9.4 | 12.6 | 16.4 |
| Zen 5, later builds | Reference: 4 compiler threads | 4.2, 7.1, 8.8 | 9.2, 8.6, 12.9 | 14.8, 16.6, 14.4 |
| | C2 thresholds at a third | 6.6, 7.6 | 9.7, 10.7 | 17.0, 15.7 |
| | **No `TransferWarmup` loop** | 15.0 | 19.3 | 16.8 |

- Local workers keep the JDK's compiler thread count, as deployed workers always did. The Zen 5 runs did
  not confirm the gain, but were of different builds.
- We expected `TransferWarmup` to help, but beside real repairs it delayed full throughput by 2 s. A worker now
  omits it when a repair arrives within 2 s of start-up. An idle worker still runs it.
- The AOT cache gains little. With an incubator module, JDK 25 stores neither linked classes nor method
  profiles (`-Xlog:aot` counts 0).

With 1 MiB pieces, a round that starts 5 s after the workers' launch ran at 67%, 74% and 65% of the warm
rate (Zen 5, `--chunks 400 --passes 2 --worker-age-s 5`, before the last change). Such a pass lasts 2 s.
Each worker spent about 1.3 CPU seconds of it compiling, and 0.6 in page faults inside collections as its
heap grew. Allocating the buffer pool in advance was not tried.

## Parallel start-up and a fixed young generation

A class-loading log showed 2.6 s of serial start-up: 0.45 s for Logback, 0.4 for Jackson and 1.1 for Netty,
gRPC and TLS. Only then did the codec warm up, beside the first repairs. Throughput also stalled in the fifth
or sixth second, while ParallelGC doubled the heap and each new page faulted.

Thousands of 4 KiB chunks in the fifth second, on an 8-core Zen 5 VM. The variants of a series alternated on
one warm cluster, with a `bench repair` patched to restart only the workers and to omit its read-back.

| Variant | Fifth second | Sixth |
| --- | --- | --- |
| Reference; warm workers made 20 to 24 | 11.6, 10.1, 2.0 | 12.9, 10.3, 9.1 |
| Young generation fixed at 256 MiB | 16.3, 14.7, 9.5 | 21.5, 21.2, 16.5 |
| Also: codec warm-up from the start of `main` | 21.7, 16.3, 14.0 | 21.8, 20.3, 17.0 |
| Also: libraries loaded in parallel | 22.5, 20.1, 16.4 | 21.2, 19.7, 18.4 |
| Third row, without huge pages | 18.8, 17.0, 19.8 | 20.4, 20.5, 24.3 |
| Early codec warm-up and G1 with a growing heap | 18.8, 16.4, 16.7 | 16.7, 13.5, 17.6 |
| Second series: both parallel steps, growing heap; warm 21 to 29 | 19.1, 10.7, 19.6 | 22.3, 16.4, 19.3 |
| **Chosen:** the same, fixed at 384 MiB | 24.0, 18.6, 21.0 | finished, 21.9, 20.3 |
| The same, fixed at 512 MiB | 27.5, 16.1, 16.6 | finished, 20.7, 20.7 |

- 256 MiB is too small for the thousands of open repairs of `critical-backlog`: neither of two runs reached
  safety within 50 s, against 46.0 and 48.0 s with 384 MiB, and 45.5 s and over 45 s with a growing heap
  (Zen 3, four runs at once).
- With 1 MiB pieces the young generation's size made no measurable difference.
- `WorkerPreloader` loads Jackson, Netty and TLS. The experiment also loaded protobuf descriptors and all
  security providers; those were left out for fear of class initialization deadlocks.
- The fixed size applies to local clusters. `wimbrel server worker` uses G1 with the JDK's sizing.
- Eight compiler threads gained nothing: 9.4, 11.1 and 8.7 against 11.0, 12.0 and 9.5.

[Peers](benchmark-runs.md#peers-repair) has the final runs.

## Compiler options and method profiles

`bench repair` with 70,000 chunks of 4 KiB pieces on Zen 5, with each option set on all nodes. The first
round is cold in every role, as after an outage.

| Variant | First round, CPU µs per chunk | Thousands of chunks in the fifth second of new workers |
| --- | --- | --- |
| Reference, commit b88b559 | 708, 727 | 8.4, 5.5 |
| C2 thresholds four times higher | 673 | 2.3 |
| No uncommon traps | 711 | 4.3 |
| Less C1 inlining, and no delay of profiling | 765 | 3.9 |
| Fewer C2 loop optimizations | 624 | 7.0 |
| AOT cache with linked classes and method profiles | 607, 575 | 10.9, 11.6 |
| Later reference, commit 3b4fcdf with a 256 MiB young generation | 539, 548, 505 | 12.9, 13.4, 12.3 |
| The same, fewer C2 loop optimizations | 556, 507, 563 | 13.6, 20.2, 11.6 |

The gain of fewer loop optimizations was noise. The AOT cache's 18% held in both runs, and repairs began
1.5 s sooner. But JDK 25 stores profiles only without an incubator module, so the experiment copied the
Vector API's classes out of the JDK onto the boot class path, with `--add-exports` and three experimental
flags. It also needs a training cluster after every build, and 50 to 90 MB per role. We rejected it as a
default. It is worth another look once the Vector API is final.

## Options by role

Reduced inlining stays the default: with the JDK's limits, the first 4 KiB round cost 0.90, 0.74 and 0.75
CPU ms per chunk instead of 0.68, 0.58 and 0.64. Workers, metadata nodes and schedulers all used more.

Gateways restore the JDK's limits. In three alternating runs of `bench client --sizes-kib 4` on Zen 5, PUT
rose from 1,013, 825 and 1,037 per second to 1,094, 1,007 and 1,134, and GET went from 2,237, 2,402 and
2,502 to 2,770, 2,368 and 2,567. Restoring them for every role raised GET by 11 to 58% on Zen 3, but time
to safety comes first.

## Timeouts in a new gateway

One test run on two cores had piece timeouts in a newly started gateway. We ran `short/process-faults.json`
on two cores of a machine with a load above 60, and logged each timeout and each stall of the piece event loop.
**The timeouts did not recur:** the restarted gateway had none. But its loop stalled for 1.7, 0.7, 5.8 and 0.7 s
in a row just after its start, against a request timeout of 10 s. Later stalls reached 2.5 s. Class loading for
the first connection is the likely cause; we took no profile.

A timeout ran from a call's submission, so such stalls counted against the host, even before the request was
sent. `HostFaultTest` reproduces that with a blocked loop. A timeout now starts when the loop takes the call, and
a stall counts for at most 1 s (`649a03c`). Ignoring stalls entirely would let an overloaded loop never time out.
Delaying readiness until the first host answers was not built: it covers neither later stalls nor pauses.

The scenario passed once before the change and once after it, so this cause of the original failure is unconfirmed.
