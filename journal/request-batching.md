# Repairing 300,000 tiny chunks in a minute

## Problem

`critical-backlog.json` needs about 7 million piece requests, spread over 5,000 connections per worker. The baseline took 103 to 165 s against a target of 60 s, with all 8 cores busy.

The first profile of a mass repair (async-profiler, kernel time included) showed two costs:

- Almost every request had its own system calls and wake-ups. A host spent 33% of its time sending responses and 14% in `epoll` and `recvfrom`.
- The JIT compiler took 38% of a worker and 29% of a metadata node, because no repair code had run before the outage.

## Options

Single runs on 8-core AMD EPYC VMs. Two VMs with the same build and options differed by up to 20%, and one VM that lost much of its CPU time to other tenants is left out. Rates are at the end of the run.

| Change | Result |
| --- | --- |
| None | 3,900 chunks/s |
| Limits raised to 4,000 repairs per worker and 1.5 s of queue delay, alone | 4,000 to 4,500 chunks/s |
| The same, and at most 5,000 flushes/s per event loop (`FlushPacer`) | 5,300 to 5,800 chunks/s |
| Also huge pages, a warm-up and early connections | 6,400 chunks/s; these three were not measured apart here |
| 3,000 flushes/s and 8,000 repairs per worker | No better in the first 40 s: 64,600 repairs against 84,800 |

The later changes ran on the same three VMs, in different orders:

| Build | Time to safety, s | Read p99, ms | Metadata CPU, s |
| --- | --- | --- | --- |
| With pacing | over 80, 72.5, 55.7 | 2,122, 3,369, 1,423 | 177, 179, 157 |
| Hosts also delay responses to share one flush | 71.7, 69.8, 64.3 | 4,714, 1,008, 1,927 | 183, 186, 173 |
| The same, with less inlining | 61.3, 63.4, 52.8 | 648, 556, 644 | 155, 160, 143 |
| Delayed responses and larger control batches (`BatchLimits`), on a fourth VM | 52.1 | 638 | 120 |

## Decision

- **Pacing** is kept. Below its rate it adds no delay, and a burst allowance lets the first, least healthy repairs go at once. The wait for a batch is added to the hedge delay and left out of the congestion signal. Otherwise it would cause hedges and shrink the concurrency that fills the batches.
- **Larger control batches** are kept. Commits of 64 chunks made metadata cost about 500 µs per repair, four times its cost in `bench scheduler`.
- **Less inlining** (`MaxInlineLevel=6`, `FreqInlineSize=80`, `InlineSmallCode=500`) is kept, for every process. It cost 4% in `bench scheduler` (40,900 against 42,500 chunks/s, one run each). In `bench codec`, encoding a whole chunk ran at 0.2 to 0.5 GB/s with it and 0.4 to 0.6 GB/s without, in four noisy runs each, so it may cost some upload throughput. It does cost small S3 requests: in three alternating runs of `bench client --sizes-kib 4`, GET ran at 1,432, 1,560 and 1,444 per second with it and 1,803, 1,597 and 1,733 without, and PUT at 742, 850 and 718 against 847, 853 and 856. Exempting the gateway was not tried.
- **Delayed host responses** are removed; commit 1b75749 has them. Host CPU did not change (156, 155, 148 s with them; 156, 163, 132 s without).

## Wrong guesses

- System calls were expected to be the whole problem. Compilation still took a quarter of a worker, 40% of a metadata node and half of the gateway 15 s into the repair, and the rate kept rising for a minute.
- Pacing made the scenario loader slower at first, because it kept too few chunks in flight to fill the batches. With eight times as many, loading fell from about 100 s to 55 s.
- The first VM that ran with less inlining reached only 600 chunks/s. The cause was the VM, not the option.
