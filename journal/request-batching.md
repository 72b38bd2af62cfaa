# Repairing 300,000 tiny chunks in a minute

Its flow control is superseded by [link scheduling](link-scheduling.md).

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

## Second round: from 68 s to the thirties

A 40 s profile of commit 2571f7b, kernel time included, had 274 CPU seconds for about 165,000 repairs:

| Part | CPU, s |
| --- | --- |
| Socket calls and `epoll`, workers and hosts | 53 |
| Other worker time, mostly cache misses on per-request objects | 78 |
| Other host time, of which the log writer had 17 | 49 |
| Metadata, of which compilation had 11 | 62 |
| Gateway, traffic generator and schedulers | 31 |

A flush cost about 66 µs at both ends together and carried only 5 requests, because placement and source choice both preferred *idle* hosts. That is the opposite of what batching needs.

One run each on two 8-core AMD EPYC VMs; rows are cumulative. Times marked ~ are interpolated from progress lines 5 s apart. Commit b94fe41 has a `k.*` property for most rows.

| Change | Time to safety, s |
| --- | --- |
| None; profiler attached | 68.2 |
| Targets from a window of few hosts, a separate flush queue for writes, sources whose batch leaves soon, 2 s of queue delay for chunks at risk; profiler attached | ~54, extrapolated from 45 s |
| 8,000 repairs per worker, 1,024 at first, and 3,000 flushes/s | 47.6 |
| Workers without `nice`, 4,000 repairs at first | ~42 |
| One buffer for 16 frames, [SipHash tags](piece-protocol.md#short-frames), hosts sync background writes every 24 ms instead of 8; 2,000 repairs at first | ~39 |
| The limit starts at 256 and grows as chunks at risk start; client requests are not paced | ~38 |

Each of the following changes only the last row:

| Variant | Time to safety, s | Decision |
| --- | --- | --- |
| No window and no batch-aware sources | ~46 | So these two are worth 8 s |
| 2,000 flushes/s | ~38 | No gain |
| Smaller young generations except in workers | ~41 with 1 to 5% steal, ~37 | Kept for [client latency](restore-latency.md) |
| Six compiler threads per worker | ~37 | No clear gain |
| The same, with a 1.4 GiB young generation | ~36 | Not worth the memory |
| `-XX:+AlwaysPreTouch` | ~36 | Would slow every cluster start |

Default inlining, with 2,000 flushes/s, gave ~42 s against ~39 s: the first 20 s were slower, and the final rate about the same.

- The window changes which chunks share hosts, not any one chunk's distribution, because each entry is an ordinary weighted choice. Only repairs use it. The scenario loader does not, because that would concentrate the reads that the benchmark measures.
- With a large initial limit, safe chunks that start before detection took 2 s each, and the worst chunks would queue behind them. So the limit grows only for chunks at risk.
- Other hosts and sizes: with 115,000 chunks of 1 KiB pieces on 2,000 hosts of 2, 0.4 and 0.02 Mbit/s, time to safety fell from ~35 s to 23.9 s.
- `bench repair` with 4 KiB pieces stayed at 12,000 chunks/s, on 5.6 cores. We blamed the log writer. The benchmark lists its files just before it starts, which the new CPU throttle took for client reads. Counting only concurrent reads, and letting a host flush before it defers a request, gave 16,000.

What remains: the first 10 s complete only 25,000 repairs, because of detection and cold code. The rate then settles near 11,000 per second, or 0.7 ms of CPU per repair: 35% in workers, 27% in metadata and 25% in hosts. Decoding and the piece cipher are 4%; most of the rest is cache misses and system calls.

## Checked runs

The scenarios were cut to 70 s and 52 s. Every run passed. The first of each is commit 6475f05; the others are b2734f6 with a throttle target of 60%, which applies only to safe chunks.

| Measure | Runs |
| --- | --- |
| `critical-backlog.json`, seeds 101, 6 and 102: time to safety, s | 29.9, 40.0, 38.8 |
| `bandwidth-bound.json`, seeds 101, 7 and 102: time to safety, s | 39.3, 39.5, 41.7 |
| `bench repair`, 10-of-14, 4 KiB pieces, `--passes 1`, second round: chunks/s | 14,947, 15,786; 16,047 just before de8f4b4 |
| The same, first round | 11,966, 11,584; 10,783 |
