# Repair throughput

All figures are from `bench repair` on 8-core AMD EPYC VMs. CPU time covers all processes, kernel time
included. *10-of-14* is `--total-pieces 14 --lost-pieces 2 --hosts 20 --piece-bytes 1048576`; *10-of-30*
is the default. Source pieces are in the page cache. [A later entry](piece-path-cost.md) has further attempts.

## Result

Second rounds of 2571f7b and of the code that became 3297255, run alternately. Every run verified.

| Workload | Version | Chunks/s | CPU ms per chunk | CPU s per rebuilt GiB | Ratio to the roofline |
| --- | --- | --- | --- | --- | --- |
| 10-of-14 | Old, one pass | 98, 95, 98 | 46.5, 44.3, 46.3 | | |
| | New, `--passes 1` | 237 | 24.8 | | 3.0 |
| | New, 6 passes | 367, 368, 359 | 17.3, 17.8, 17.7 | | 2.8, 3.0, 2.9 |
| 10-of-30 | Old, one pass | 30 | 111.7 | 19.1 | |
| | New, 8 passes | 186, 171, 175 | 23.9, 27.0, 26.4 | 4.1, 4.6, 4.5 | 3.8, 4.5, 4.2 |
| 10-of-14, 60,000 chunks of 4 KiB pieces | Old | 12,933 | 0.49 | | |
| | New | 15,358 | 0.45 | | 3.0 |

The rate target of 280 chunks/s is met with passes, and not without. Both CPU targets are missed: 15 ms
per chunk, and twice the roofline for 10-of-30. [Later peer measurements](benchmark-runs.md#peers-repair) are faster
than those behind the targets. The new version also has faster coding kernels and other small-request work.

## First attempts

These are second rounds of 10-of-14 with one pass. Rows are cumulative, and each lists all its runs.

| Change | 1 MiB: chunks/s | Worker CPU ms | Metadata CPU ms | 4 KiB: chunks/s |
| --- | --- | --- | --- | --- |
| First version | 93 | 39.7 | 11.5 | 9,593 |
| Pool large buffers (`PieceBuffers`) and warm the data path; profiler attached | 95 | 21.5 | 14.5 | 10,172 |
| The benchmark polls less often | 214, 92 | 19.2, 27.9 | 6.7, 9.9 | 11,066 |
| Transparent huge pages | 89 | 26.7 | 8.9 | 11,577 |
| Larger commit batches and other control-plane work | 188, 92, 85 | 19.7, 26.1, 26.7 | 5.9, 8.0, 10.6 | 12,753, 12,648, 11,923 |

The pool exists because up to 1 GiB of pieces is in flight, which outlives a young collection. A pooled
buffer cannot receive a late response: the connection acquires it when a response begins and hands it
over only when complete, and an upload withdraws its requests before it releases their buffers.

The benchmark itself was a cost: it read every shard's status linearizably each 20 ms.

The rate stayed bimodal, and halving worker CPU did not change it. The log writer spent 85% of its time
allocating and zeroing page-cache pages, 3.5 ms per MiB, while half of the cores were idle. The VM has
free page reporting, so we believe that the first touch of a page faults in the hypervisor. `dd` took
1.0 ms of system time per MiB through the cache, and 0.11 to 0.14 ms with direct I/O, at 1.6 to 1.8 GB/s.
A physical machine should gain less from direct I/O.

## Whole runs

10-of-14, second round, one run each, cumulative. Unrelated changes landed between the last rows too.

| Change | Chunks/s | CPU ms | Hosts | Workers | Metadata |
| --- | --- | --- | --- | --- | --- |
| Start, 2571f7b | 97 | 47.5 | 16.5 | 21.1 | 7.6 |
| Benchmark only: 6 passes per round, 04e0974 | 155 | 27.0 | 11.1 | 11.3 | 3.8 |
| Direct I/O for rebuilt pieces, ab2e7c6 | 279 | 23.3 | 5.2 | 14.1 | 3.4 |
| Pooled host and send buffers; no copy in decryption or in loading pages, 172629a | 259 | 24.8 | 5.4 | 14.8 | 3.9 |
| The kept changes of the next table but the last; 4 event loops for local hosts, 03ebc24 | 254 | 22.2 | 4.8 | 14.2 | 2.6 |
| `SO_RCVLOWAT` for the rest of a payload, 2cc9826 | 299 | 19.3 | 3.9 | 13.1 | 1.9 |
| A 16 MiB receive window at readers, 3297255 | 367 | 17.3 | 5.7 | 9.1 | 1.9 |

**Much of the gain is the longer benchmark**, because 438 repairs end before the JIT compiler does. With
equal passes the product is about 2.4 times as fast, and uses 35 to 45% less CPU time.
The disk held only three rounds, so a pass deletes the rebuilt pieces and repairs
the same chunks again.

In the profile of 172629a the read threads fell from 0.76 to 0.47 ms per chunk, with `sendfile` to
`/dev/null` instead of `pread`. Removing the copy from decryption gained nothing: it ran in the cache.
Only passes over main memory cost much.

## Each change by itself

Whole runs were too slow and noisy, so one cluster switched variants between passes. Figures are medians
of CPU ms per chunk. The passes of one variant spread over 2 to 6 ms, so a difference below 1 ms is weak
evidence.

| Variant | Code | Passes | Without | With | Kept |
| --- | --- | --- | --- | --- | --- |
| Polls and commits wait 60 ms for a batch, not 10 | 10-of-14 | 4–5 | 19.1 | 16.8 | Yes, in proportion to the bytes in flight |
| `recv` into the heap array, by a critical downcall | 10-of-14 | 10–11 | 15.7 | 14.9 | Yes |
| Same | 10-of-30 | 10 | 23.4 | 22.5 | |
| Decrypt each frame as it arrives | 10-of-14 | 11 | 14.9 | 14.1 | Yes |
| `mincore` instead of a read thread for cached pieces | 10-of-14 | 10–11 | 14.9 | 14.2 | Yes |
| A pool as large as the worker's budget | 10-of-14 | 4–5 | 19.1 | 19.2 | Yes: earlier profiles had 0.8 ms of heap page faults |
| `SO_RCVLOWAT` | 10-of-30 | 10 | 22.5 | 21.6 | Yes |
| At most 3 downloads per worker, to stay in the L3 cache | 10-of-14 | 4 | 19.1 | 21.3 | No |
| Decode, checksum and seal frame by frame | 10-of-30 | 6 | 24.7 | 23.7 | No: within the noise, and a second copy of the checksum rule |
| A second log buffer, written by another thread | 10-of-30 | 6 | 24.7 | 24.2 | No: 189 against 190 chunks/s |
| Same, with 64 MiB per fsync instead of 16 | 10-of-30 | 6 | 24.2 | 22.5 | No: 12% faster, but an upload waits behind a batch four times as long |
| Reno instead of the system's BBR; separate clusters | 10-of-14 | 5 | 17.0 | 15.5 | No: it suits only loopback |

Commit 5dfec88 has the five rejected variants.

## Wrong guesses

- Alternating passes reached 14 ms, and the same changes then cost 22 ms in a whole run. The
  `SO_RCVLOWAT` variant had been left out as nearly useless. Linux also enlarges the receive buffer for
  it, permanently, so it had helped every later pass of every variant. Code warmed by 70 passes instead
  of 12 probably explains the rest.
- Switching an open socket from BBR to Reno showed no gain, and the profile still had the pacing timers.
- The first roofline used one blocking connection and two threads. Its download took 7 ms, more than the
  product's, and flattered the ratio. One thread that drives 32 connections takes 2.4 to 3.4 ms.
- Off-heap piece buffers looked like the way to avoid copies. In `GaloisCounterMode`, the fused AES-GCM
  intrinsic takes arrays, and decryption uses it only between two different arrays. So the buffers stay
  on the heap, and `recv` writes there.

## Remaining distance

CPU ms per chunk, from `perf` samples of two warm passes with the intervals between them, and the roofline of the first final run.

| Work | 10-of-14 | Roofline | 10-of-30 | Roofline |
| --- | --- | --- | --- | --- |
| TCP and event loops, both ends | 7.6 | 3.3 | 9.6 | 3.1 |
| AES-GCM, checksums and copies outside the log writer | 3.3 | 1.6 | 5.4 | 1.8 |
| Decoding | 1.7 | 1.2 | 2.2 | 1.1 |
| Log writer | 1.0 | 0.1 | 1.5 (another run) | 0.4 |
| Metadata and scheduler, from the final run | 2.4 | 0 | 4.8 | 0 |

The roofline works on one chunk, in the cache. Workers hold up to 1 GiB each, so decryption, decoding,
sending and logging each reach main memory. It also omits the request tags, two more AES-GCM passes over
every rebuilt piece, and the wake-ups and pacing timers, which are expensive in a VM. 10-of-30 writes 1.1 to 1.2
of the disk's 1.7 GB/s, which spreads the cluster's idle cost over few chunks.

Not tried: sending from the heap array, because a cancelled write's buffer may already hold another
chunk's plaintext; and block-aligned log records, which would save the host one copy for 0.5% of storage.

## Caching uploaded data pieces

With `bench client`, direct I/O for data pieces too raised 1 GiB PUTs from 158 to 356 MiB/s and 16 MiB
PUTs from 115 to 176. GETs just after them fell from 459 to 258 and from 973 to 454. The loss equals the
gain, so data pieces stay cached.

## A regression that did not reproduce

On a shared disk, the third round of 10-of-30 had reached [0.45 of the baseline's rate](baseline.md). These runs of `bench repair --chunks 200 --rounds 3`, with one pass, had an 8-core VM and its disk to themselves. They alternated, with other benchmarks between them, and every run verified.

| Commit | Chunks/s, first round | Third round | CPU ms per chunk, third round |
| --- | --- | --- | --- |
| f26f674 | 24; 25 | 36; 59 | 127; 69 |
| ff15987 | 82; 107 | 162; 138 | 35; 39 |

The newer commit was at least 2.3 times as fast in every round of both pairs, so the shared disk is the probable cause.
