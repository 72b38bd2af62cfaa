# The cost of moving pieces

## Problem

Repair should be twice as fast as the fastest [peer](benchmark-runs.md#peers-repair) with 4 KiB pieces, and three times as fast with 1 MiB pieces. This entry continues [repair throughput](repair-throughput.md) for workers and hosts. All figures are from an 8-core AMD EPYC VM (Zen 5, AVX-512). The peers were not run on it.

## Result

Second rounds of `bench repair` at commits b88b559 (old) and 43a9f9e (new), run alternately. The 10-of-14 rows use `--total-pieces 14 --lost-pieces 2 --hosts 20 --passes 1`. Every run verified. The new commit also has control-plane and codec changes, and the [ramp-up](repair-ramp-up.md).

| Workload | Measure | Old | New | Target |
| --- | --- | --- | --- | --- |
| 10-of-14, 60,000 chunks, 4 KiB | Chunks/s | 16,728; 15,185; 13,560 | 20,471; 21,871; 15,490 | 44,000 |
| | CPU ms per chunk | 0.40; 0.45; 0.47 | 0.33; 0.31; 0.38 | 0.18 |
| | Of which hosts | 0.119; 0.124; 0.129 | 0.069; 0.066; 0.080 | |
| | Of which workers | 0.158; 0.177; 0.180 | 0.162; 0.147; 0.173 | |
| 10-of-14, 600 chunks, 1 MiB | Chunks/s | 316; 310; 296 | 326; 281; 328 | 369 |
| | CPU ms per chunk | 20.7; 22.4; 22.2 | 21.6; 23.4; 20.9 | 12 |
| 10-of-30, 8 lost | CPU s per rebuilt GiB | 4.15 | 4.73; 4.02 | |
| | Ratio to the roofline | 3.6 | 4.0; 3.9 | 2 |
| `critical-backlog.json`, cut to 50 s | Time to safety, s | 35.5 | 36.2 | |
| | Host CPU, s | 79 | 87 | |

**All three benchmark targets are missed.** Only 4 KiB pieces improved. Their third new run had 9% CPU steal. The hosts of the scenario may have regressed: an intermediate build took 85 s, and the old one ran only once.

## Each change by itself

A whole run takes 90 s, so a temporary program drove two workers' `ChunkRepairer` against one host process, without a control plane. Figures are CPU time per chunk in the last two of six passes. Runs of one variant differ by up to 15%, so smaller differences are weak evidence.

| Change, 4 KiB pieces | Process | Without, µs | With, µs | Kept |
| --- | --- | --- | --- | --- |
| `pread` into the socket buffer instead of an array | Host | 149–161 | 125–127 | Yes |
| Direct I/O for a batch of small rebuilt pieces; the log writer's part of the profile | Host | 35 | 7 | Yes |
| Responses share a write up to 256 KiB instead of 64 | Host | 72–74 | 65–69 | Yes |
| `preadv2` with `RWF_NOWAIT` instead of `FileChannel` | Host | 72–77 | 68–80 | No: it needs system call numbers and a private JDK field |
| A busy dispatcher takes small background calls only on its 4 ms tick | Worker | 108–120 | 109–115 | Yes: within the noise, but 2 to 5 µs of `eventfd` writes left the profile |
| Handle a chunk's responses together, on the I/O thread | Worker | 105–108 | 104–105 | No: 17% fewer chunks/s |
| The same, in batches on the coding threads | Worker | 105–108 | 109–115 | No |
| All requests of a chunk use one event loop | Worker | 101–117 | 103–108 | No |
| Pool small piece buffers | Worker | 104–113 | 114–122 | No |
| No hedge timers, and an eighth of the shared estimate updates | Worker | 104–113 | 93–102 | No: this bounds the gain at 3% of a repair |
| Default inlining | Worker | 104–113 | 93–101 | No: the first pass costs 244–259 instead of 179–187 |

| Change, 1 MiB pieces; both processes | Without, ms | With, ms | Chunks/s without | With | Kept |
| --- | --- | --- | --- | --- | --- |
| One `recv` for four frames | 14.0–15.2 | 13.8–14.8 | 379–418 | 428–486 | Yes; it mostly moves CPU time from the worker's I/O threads to the host |
| 16 repairs per worker instead of 64 | 15.1–15.6 | 13.1–13.8 | 324–434 | 493–521 | No: slow hosts need more. In `bench repair`, 32 gave 21.9 ms, within the range without it |
| Reno instead of the system's BBR | 15.1–15.6 | 10.8–11.5 | 324–434 | 579–638 | No: that is the operator's choice, and the peers could gain from it too |

Commit a8bddda has the system calls and the joint handling of responses. Commit 7132927 has the event loop per chunk and Reno.

With 16 KiB pieces, hosts fell from 267–377 to 166–193 µs. With 64 KiB pieces nothing changed.

A directly written small piece is not in the page cache, and reading it would block an event loop. So each segment records its directly written and not yet loaded regions (`UnloadedRegions`), and reads of those use the read threads. A mapping per segment was not built: it cannot cover the growing active segment, and each read would still need `mincore`.

## Wrong guesses

- The profile charged 30 µs to key expansion and per-response bookkeeping, so handling responses together looked certain to gain. The cache misses moved instead: AES-GCM took 13 µs on pieces that had left the cache, against 6. With 64-byte pieces on 1,000 hosts it did not gain either (170–175 against 171 µs).
- In that variant the slower event loop received most last responses, so it probably did most of the decoding and fell further behind.
- One event loop per worker saved about 20 µs, which suggested contention between loops. One loop per chunk then saved nothing.
- The cost of page-cache writes depends on whether the hypervisor already backs the pages. The old hosts took 90 µs in later runs with three times the concurrency, and the new ones 72 to 77.
- The 4 KiB roofline sent each piece separately, and was 0.15 ms. With the hosts' batching it is 0.03 to 0.05 ms, so the product is at 9 to 12 times its roofline, not 3.

## Remaining distance

From profiles of a second round: just before commit c575629 for 4 KiB, and before the four-frame read and the codec changes for 1 MiB.

| Work | 4 KiB, µs | 1 MiB, ms |
| --- | --- | --- |
| Sockets, event loops, frames and their tags, both ends | 76 | 9.0 |
| Host index and `pread` | 34 | In the row above |
| Log writer | 8 | 0.7 |
| Decryption, decoding, sealing and placement | 37 | 3.7 |
| Per-response bookkeeping in the worker | 27 | Negligible |
| The worker's state machine and control RPCs | 30 | 0.7 |
| Compilation and garbage collection in workers | 29 | 1.8 |
| Metadata, scheduler and gateway | 127 | 2.9 |
| Roofline | 48 | 7.4 |

Without a control plane, warm workers and hosts take 0.18 ms for 4 KiB pieces, which is the whole target. They take 14 ms for 1 MiB pieces and 20 ms for 10-of-30, against targets of 12 and 14. Beyond the control plane, a single pass of 1 MiB pieces also pays 1.4 ms for compilation and 0.4 ms for growing the buffer pool.

## Event loops and slots

Commit fc00844 switches variants between the passes of one cluster; it ran on top of e5e0eef. The table has passes 6 to 20 of one verified 10-of-14 run per piece size, with 40,000 and 500 chunks.

| Variant | 4 KiB: chunks/s | CPU µs | 1 MiB: chunks/s | CPU ms | Kept |
| --- | --- | --- | --- | --- | --- |
| A hash of a host's identity selects one of two event loops | 18,939; 18,662; 19,004 | 333; 342; 329 | 281; 294; 316 | 23.1; 21.4; 20.2 | No |
| The host id selects it (10f0c62); also in the rows below | 19,945; 20,244; 21,321 | 328; 308; 288 | 280; 256; 340 | 22.4; 22.6; 18.1 | Yes |
| Four event loops | 19,421; 21,973; 20,738 | 323; 282; 306 | 297; 316; 313 | 20.8; 20.0; 19.5 | No |
| 1,500 slots per worker; 16 for 1 MiB | 21,054; 22,317; 19,462 | 302; 282; 327 | 286; 314; 302 | 21.4; 19.9; 20.4 | No |
| Four event loops and 28 slots | | | 293; 290; 316 | 22.0; 21.5; 19.5 | No |
| A pacing tick of 12 ms instead of 4 | 21,369; 19,455; 19,207 | 302; 323; 334 | | | No |

The host id gained 7% with 4 KiB pieces, against one random split of the 20 hosts. **Whole runs did not confirm it.** Second rounds of 55,000 chunks gave 20,072 and 16,838 chunks/s at e5e0eef, and 18,129, 16,012 and 15,454 at ff15987, while the VM became slower. In the only adjacent pair, 16,838 and 16,012, CPU time was 394 and 400 µs, and the newer build repaired 2,000 fewer chunks in its first second. The suspect is the smaller initial window of 09a85a4, which was not measured alone.

New profiles of e5e0eef have no term whose removal would approach the targets:

| Percent of the role's CPU time | 4 KiB, rounds 2 to 4 | 1 MiB, rounds 1 and 2 |
| --- | --- | --- |
| Workers: system calls | 11 | 28 |
| Workers: decryption | 12 | 14 |
| Workers: decoding | 5 | 12 |
| Workers: compilation | 10 | 15 |
| Workers: garbage collection | 9 | 7 |
| Hosts: system calls | 60 | 81 |
| Metadata nodes: compilation | 23 | 29 |

The profiles consist of 2 s intervals, so they include some loading and verification. **The speed targets remain missed.**
