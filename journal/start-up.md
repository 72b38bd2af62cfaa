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
  profiles (`-Xlog:aot` counts 0). Roles without the Vector API could use both; that was not tried.

**The target is missed by about a second** in two of the three final runs ([peers](../docs/peers.md)).

With 1 MiB pieces, a round that starts 5 s after the workers' launch ran at 67%, 74% and 65% of the warm
rate (Zen 5, `--chunks 400 --passes 2 --worker-age-s 5`, before the last change). Such a pass lasts 2 s.
Each worker spent about 1.3 CPU seconds of it compiling, and 0.6 in page faults inside collections as its
heap grew. Allocating the buffer pool in advance was not tried.

## Options by role

Reduced inlining stays the default: with the JDK's limits, the first 4 KiB round cost 0.90, 0.74 and 0.75
CPU ms per chunk instead of 0.68, 0.58 and 0.64. Workers, metadata nodes and schedulers all used more.

Gateways restore the JDK's limits. In three alternating runs of `bench client --sizes-kib 4` on Zen 5, PUT
rose from 1,013, 825 and 1,037 per second to 1,094, 1,007 and 1,134, and GET went from 2,237, 2,402 and
2,502 to 2,770, 2,368 and 2,567. Restoring them for every role raised GET by 11 to 58% on Zen 3, but time
to safety comes first.
