# Scaling repair from 10 to 200 machines

## Problem

The target is 80% of linear from 10 to 200 machines. A first attempt, near commit d6da87b, ran a worker and 11 hosts on each one-core VM. It repaired 2.5 chunks per VM and second on 10 VMs and 1.4 on 83, which is 58%. It was not profiled, and its times were accurate to about 3 s.

The runs below use the setup of [the runs on many machines](many-machine-runs.md). Rates are chunks per VM and second over the whole drain, from one run each unless several are listed.

## Finding the limit on 10 machines

Plain all-to-all TCP (`MeshBenchmark`) delivered 99, 96 and 80 MB/s per VM on 10 VMs, and between 43 and 133 on single VMs. A repair moves 14.2 MB, so the roofline was 5.7 to 7.0. During repair our processes used 20 to 30% of a core, steal 25 to 30%, and the tunnel and kernel the rest. The control plane was nearly idle.

The loss could be reproduced without more machines, by adding hosts to the same 10:

| Layout | Hosts | Rate | Idle cores |
| --- | --- | --- | --- |
| A worker and hosts on each VM | 250 | 3.99 | 0% |
| Same | 5,000 | 2.38 | 3% |
| 5 worker VMs, 5 host VMs | 40 | 4.24 | 2% |
| Same | 2,500 | 2.47 | 22% |

A worker measures each of thousands of hosts about once, so its estimates said nothing about which machine had a queue now. Requests accumulated at the slowest machines while others idled. They then became overdue, and the hedges added load: hosts stored 9,534 pieces for 8,000 replacements.

Later runs keep workers and hosts apart, because on 10 shared VMs a worker also reaches a tenth of the hosts without the tunnel.

## Changes

Both are in commit 69d5dc0. The hedge change was measured only on top of the first.

| Variant, in one build | 10 VMs, 2,500 hosts | 10 VMs, 40 hosts | 200 VMs, 800 hosts |
| --- | --- | --- | --- |
| Per-host estimates only | 2.60 | 4.29 | 2.87 (67%) |
| Ranks scaled by the machine's load | 3.61 | | |
| Also, a repair's expected request duration is at least twice the mean | 3.94 | 4.29 | 3.47 (81%) |

The first change alone removed the surplus writes (8,003 for 8,000), so the second one's gain on 10 VMs may be noise. Its cost on one machine, in `bandwidth-bound.json`, three alternating runs each: time to safety 41.7, 43.6 and 42.4 s before and 43.4, 42.9 and 43.5 s after; repair p99 3.6 to 3.9 s before and 4.8 to 5.2 s after. The machine factor is 1 there. One host per machine was not measured.

Workers also connected to all hosts in the same order, at a fixed rate. With 200 workers and 5,000 hosts, the one VM that was inspected stayed saturated for 45 s while its worker and its loader connected. Commit f659f10 shuffles the order and bounds the unanswered probes. Its gain was not measured separately.

## Rejected

| Option | Result |
| --- | --- |
| Twice the worker memory, so twice the concurrency | 3.63 instead of 3.99, and repair p99 20 s instead of 7 s. |
| A fixed 1 MiB `SO_RCVBUF` | In a plain TCP test, 120 instead of 107 MB/s over 250 connections per VM, and 99 instead of 89 over 5,000. The 17% cost of rarely used connections stays. The option turns off autotuning and is capped by `net.core.rmem_max`, which would slow distant hosts. |

## Wrong guesses

- Cold code was suspected in the first attempt. JIT compilation was 17% of a worker's samples during repair on 200 VMs, but only 4% of its core.
- Probes were suspected. Serving 500 hosts instead of 25 raised an idle VM's load from 5% to 14%, which does not explain a loss of 40%.

## Missing measurements

Access to the 1,000 VMs (commit 5a9366d) ended before the logs of the control plane and of 200 other VMs were gathered. That lost the history check of that run, and the results of three repetitions of `repair-10.json` and two of `repair-200.json` that were queued behind it. The 81% therefore rests on one run, of a build with the two changes above behind switches. Commit 69d5dc0's code gave 4.12 and 4.13 on 10 VMs.

## Time to safety on shared cores

With a worker and 25 hosts on each of 200 VMs and 30,000 chunks, an outage of 400 hosts was safe only after 29 s of a 31 s drain, without any violation. (Its report failed, because two planned machine failures were not injected.) The workers started 3,558 repairs at once, a quarter of the backlog, so the 25 unsafe chunks shared the cores with all of those. The last one took 12 s to download, and its 11 uploads were all repeated, 10 s after the hosts had stored them. On separate VMs it took 8.2 s with 22,000 chunks. A slow start of the concurrency limit for large repairs is the likely fix, and was not tried.
