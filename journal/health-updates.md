# Applying host events to 300 million chunks

## Problem

Losing 400 of 5,000 hosts changes 92% of chunks. The budget is 1 s on 8 cores, 100 ms for one host,
and 2 GiB. Scaled to the 15 million chunks used below, that is 400 ms and 40 ms of CPU.

## Choices made by calculation, not measured

- **Nodes.** Tables from file index to node would bring a file to 29 bytes. Encoding the kind and
  index in the node id, and storing a file's only extent in the file node, gives 20.
- **Chunk to file.** An integer per chunk is 1.2 GB. A bitmap of extent starts with a rank lookup is
  0.2 GB.
- **Draining.** A counter per chunk is another 300 MB. One bit suffices if the end of a drain rereads
  the lists of the hosts still draining.
- **Index encoding.** 16-bit offsets take 2 bytes per piece. Bit-packed differences took 730 MB for
  420 million pieces (measured), 1.74 bytes each with uncompacted tombstones.
- **Reads, not mappings.** A disk error becomes an exception, and every block is checksummed.

## Method

One shard: 15 million chunks, 2 million files, 5,000 hosts, half of the chunks repaired once (7 runs;
10 for the first version), warm page cache. Figures are CPU time of Java threads on a loaded 8-core
VM (load average 15 to 24). Each row is one process, without alternated repeats. It gives the
median and range of 15 single-host events, of 6 events of 400 hosts (3 losses, 3 returns) and of 6
tree recomputations. Three processes of the same version gave 824, 835 and 885 ms for 400 hosts, so
differences under about 15% mean nothing. Each row adds to the one above.

| Version | One host lost, ms | One host returns, ms | 400 hosts, ms | Tree recomputation, ms |
| --- | --- | --- | --- | --- |
| First version (commit 3f99daa) | 43 (36-64) | 84 (71-90) | 792 (724-971) | 289 (244-358) |
| Delta as a flat log | 52 (40-163) | 98 (73-114) | 824 (729-978) | 335 (321-411) |
| Minima of 8 chunks per word | 54 (38-169) | 93 (81-113) | 971 (834-1,019) | 376 (288-426) |
| Prefetch loops before propagation | 31 (22-148) | 74 (53-101) | 938 (854-983) | 428 (333-468) |
| Several threads within a shard | 29 (23-124) | 66 (54-81) | 893 (833-1,171) | 353 (301-382) |
| Transparent huge pages (not adopted) | 27 (24-137) | 57 (51-91) | 827 (805-1,045) | 319 (284-336) |

## Findings

- **The delta dominated loading.** With one array per host, appends were about two thirds of the
  loading profile. One flat log, radix-sorted at flush, cut loading from 33.2 to 18.6 s and 7.5
  million repairs from 23.7 to 12.2 s (one run each, generation included, finished compaction threads
  not). The cost is that every index read first filters the whole delta.
- **Prefetching** is the only clear gain for host events: 54 to 31 ms. Propagation is a chain of
  dependent cache misses, and short loops over 128 chunks overlap them.
- **Wrong guess: branch misprediction dominates the recomputation.** The byte loop led the profile,
  but a branch-free word scan gained nothing on this loaded machine and was slower in both
  comparisons. It was removed; commit 72a84b7 has it.
- **Threads within a shard** do not save CPU. They exist because a cluster may have fewer shards than
  cores, and the largest subscriber holds 9% of all chunks.
- **A returning host costs twice a lost one.** A lower minimum is a comparison; a higher one rescans
  siblings through a linked list.
- Selecting 100,000 chunks took 320 to 490 ms in every version.

## Second round

The next profile was led by atomic updates of ancestors and by the ordered merge of runs. Same
method, at load average 43 to 48.

| Version | One host lost, ms | One host returns, ms | 400 hosts, ms | Tree recomputation, ms |
| --- | --- | --- | --- | --- |
| Several threads within a shard, again | 26 (22-128) | 56 (45-72) | 740 (645-876) | 257 (239-305) |
| Tombstones resolved by a bitmap instead of a merge | 23 (20-138) | 51 (46-76) | 602 (569-759) | 282 (257-317) |
| Ancestors lowered level by level in batches | 22 (20-155) | 51 (48-78) | 590 (546-1,123) | 224 (208-238) |
| Word scan replaced by the byte loop (chosen) | 23 (21-121) | 54 (47-70) | 503 (447-859) | 194 (174-212) |

## Full size

300 million chunks, 40 million files, 5,000 hosts and 32 shards, on an 8-core AMD EPYC VM with huge
pages. The first run took 2,452 ms and 19.2 CPU s for the outage, twice the extrapolation from above.
The first single-host event took 727 ms, against a median of 86.

Variants were compared by reopening one set of checkpoints and timing each phase's thread CPU. A row
is the range of the second to fourth 400-host events in one process. The hypervisor took 28% of the
VM's busy time (steal) since boot, so elapsed times vary more than CPU times.

| Variant | Index scan, s | Extent scan, s | All CPU, s | Elapsed, ms |
| --- | --- | --- | --- | --- |
| Private parent tables, 40 threads, branch-free extent scan | 7.0-7.9 | 5.5-5.6 | 13.6-14.8 | 1,775-1,936 |
| Same, 8 threads | 7.2-7.7 | 5.2-5.5 | 14.1-14.3 | 2,006-2,124 |
| Same, byte loop per extent | 7.1-7.6 | 3.2-3.6 | 11.8-12.2 | 1,678-1,852 |
| **Chosen:** also word minima, a branching filter, positional reads | 6.6-6.9 | 2.5-2.6 | 10.1-10.7 | 1,410-1,429 |
| Chosen, with the state update unrolled | 6.8-7.1 | 2.6-2.7 | 10.6-11.2 | 1,551-1,661 |
| Unrolled, without word minima | 6.5-6.7 | 2.8-3.1 | 10.4-11.1 | 1,457-1,486 |
| Unrolled, without the branching filter | 7.3-7.7 | 2.5-2.7 | 11.0-11.7 | 1,564-1,644 |
| Unrolled, with reads under a lock | 6.9-7.3 | 2.6-2.8 | 10.7-11.6 | 1,577-1,928 |

- **Ancestor updates** led the first profile. A private table per task, with atomic updates only
  above it, takes that phase to 0.5 s.
- **Wrong guess, again: branch-free code is faster.** It lost for extents and for the tombstone
  filter. Both have store addresses that depend on loads. Disabled speculative store bypass on the
  hypervisor would explain it; that was not tested.
- **Word minima** pay a little now, because they compute one minimum and leave flagged chunks to the
  byte loop. The earlier attempt gained nothing.
- **One thread per core** saved no CPU once compiled. It stays because it shortened the first event
  (820-840 against 1,069 ms), and because threads that are never interrupted can share a file channel.
- **Uncompiled code** makes the first event slow. A warm-up on a small temporary shard cut the first
  single-host event from 820-1,069 to 189-409 ms in these processes.
- **What remains** is the index scan, at 10 ns per entry, of which reading is about 2. Fusing its
  decode, filter and update loops was not tried.

### Results of the whole benchmark

`wimbrel bench health --chunks 300000000 --files 40000000 --hosts 5000 --offline-hosts 400` with
`-Xmx3g`, on a shared 8-core AMD EPYC VM. Every run was verified. This version missed the 1 s target.

| Run | Outage, ms | Outage CPU, s | One host: median (first), ms | Memory, GB |
| --- | --- | --- | --- | --- |
| Before these changes | 2,452 | 19.2 | 86 (727) | 1.98 |
| `--cold-cache` (5% steal) | 14,448 | 25.0 | 121 (332) | 2.01 |
| 1 (14% steal) | 2,254 | 12.0 | 268 (363) | 2.00 |
| 2 (2% steal) | 1,371 | 10.5 | 101 (116) | 1.99 |
| 3 (1% steal) | 1,430 | 10.9 | 80 (177) | about 2.0 |

With a cold cache the outage reads 1.1 GB in blocks of about 7 kB, eight at a time. The pool may have
made that worse, because each shard used to read on its own thread; the old version was not measured cold.

## Third round

The goal was 1 s with margin. This VM was faster: the unchanged code (commit 2571f7b) took 1,005 to
1,202 ms in five runs of the benchmark, with 67 to 99 ms for one host and 1.96 to 2.07 GB.

Variants reopened one set of full-size checkpoints, in three alternated processes each. The first
event of a process also pays for page faults and deoptimization. Each row adds to the one above.

| Variant | First outage, ms | Next five 400-host events, ms | One host returns, ms |
| --- | --- | --- | --- |
| Unchanged | 1,288-1,685 | 900-1,061 | 140-196 |
| Decoding and update fused; small batches in parallel (6ca74da) | 833-1,021 | 703-837 | 134-179 |
| Four pages per pass | 891-1,045 | 628-832 | 153-249 |
| Prefix sums by multiplication; sibling prefetch | 940-965 | 661-873 | 126-164 |

The 1,685 ms event read 472 MiB from disk.

- **Fusing** needed a way to skip the tombstone filter. The states of chunks with newer entries are
  saved, the oldest run is applied unfiltered, and those chunks are then overwritten. Making entries
  additive would also have worked, but needs a new format and gives up idempotent entries.
- **Cold cache.** The kernel's 8 MiB read-ahead turned 1.1 GB of blocks into 10,814 MiB of disk
  reads, and 16.8 s. With `posix_fadvise` on the exact ranges it was 1,143 MiB and 1.4 s (one run each).
- **`impact`** of 400 hosts on all shards shares the fused loop: 2.6-3.0 s became 1.1 s.
- **Four pages and the multiplication** are each within the noise; together they gain about 3%.
- **Parallel small batches** did not speed up one host with 32 shards on 8 cores (55 to 75 ms once
  compiled). They are meant for a node with one large shard, which was not measured.
- **Reused buffers** (21cd014) halved an outage's 404 MiB of allocation. The first outage took 718 to
  914 ms against 790 to 944, in five alternated pairs.

### Wrong guesses

| Guess | Test | Result |
| --- | --- | --- |
| Reduced inlining slows these loops | Default inlining limits | 687-813 ms against 682-833 |
| The update loop waits for the L2 cache | Offsets masked to 16 KiB | 1.14 CPU s against 1.38, too little for smaller tiles |
| It waits for its own stores | Four loads before four stores | 1.64 CPU s against 1.67 |
| Long extents miss the cache unprefetched | Also prefetch their last byte | The time moved to the prefetch loop |

Of about 5.8 CPU s, 1.7 remain in the update loop, 2.3 in the tree sweep and 0.8 in reading. In
isolation, scalar decoding alone takes 0.8 ns per entry, and 1.5 to 1.8 with the update. Vector
decoding and a sweep in chunk order were not tried.

### Memory

The benchmark used to write a checkpoint before measuring, which empties the deltas. Releasing their
arrays at each flush then showed 1.77 GB, a figure that no running node would have. With the
checkpoint moved to the end it was 1.97 GB, because G1 rounds each 4 MiB array up to whole regions.

Deltas in 16 KiB pages (91dfe1d) gave 1.82 to 1.86 GB, at two costs. The single-host median rose to
105-110 ms in three runs of 21cd014. Reusing the pages during a bulk load (e21895c) restored 69-72 ms;
the likely cause, not confirmed, is that dead pages had scattered the tree over the heap. Loading
takes 94 to 101 s instead of 78, and reuse did not change that.

The round ended at 736 to 820 ms. With every chunk repaired once,
a84f725 took 921 ms and the final code 1,317 ms, in one run each; the difference is unexplained.

## Fourth round

The goals were the slowest host, the cold cache, the repaired index and peak memory. This VM was slower:
the unchanged code took 826, 1,017 and 1,090 ms. Runs alternated the `health` module of b88b559 and of
55381ca under the same benchmark code; [Benchmark runs](benchmark-runs.md#health) has the latter's figures.

| Change | Evidence | Before | After |
| --- | --- | --- | --- |
| Sort the delta once per flush, not twice (2a30c94) | Reading the code | Load: 96, 111, 117 s | 85 s |
| Four shards request their lists at a time (5d7063d) | All 32 waited for the disk together, and computed afterwards | Cold: 1,672-2,802 ms | 1,406-1,668 ms |
| Merge the oldest run at a tenth instead of half (5d7063d) | A newer entry takes three passes, an old one a single pass | All repaired: 1.57 GB, 1,272 ms | 1.2 GB; 967, 1,146, 1,212 ms |
| Warm up with every host singly (5d7063d) | The first event ran `propagateBatch` and `updateEntry` in profiled code | First host: 106-145 ms | 77-84 ms |
| No hash set in the delta's filter (55381ca) | The deoptimization log showed its first collision during the third event | Slowest host: 121-209 ms | 88-99 ms |

The cold figures are eight events each on reopened checkpoints. One permit gave 1,528 to 2,149 ms, and two
1,403 to 1,744. Two permits changed nothing with a warm cache.

- Earlier merging has a cost: compaction rose from 2.5% to 4% of a metadata node's CPU in `bench scheduler`.
  With every chunk repaired, the benchmark ends with 370 runs instead of 196, because its repairs outpace the merges.
- **Wrong guess: reusing the sort buffers lowers peak memory.** It stayed at 7 to 9 GiB. The collector's log shows
  the heap growing after long young pauses during the load, with under 2 GiB live. `-Xmx` remains the only bound.
- Single samples of 184 and 218 ms remain in the repaired and cold runs. They were not traced.
- The warm outage is unchanged: 28% update loop, 39% tree sweep and 17% reading. Vector decoding was still not tried.

The whole benchmark after these changes, as recorded in commit 15a47c7. That VM's disk needed 0.8 to 1.2 s to read the 1.1 GB of a cold outage sequentially.

| Options | Outage to first refill, ms | One host, median, ms | Slowest host, ms | Memory, GiB | Peak, GiB |
| --- | --- | --- | --- | --- | --- |
| None | 895; 922; 948; 823 | 75; 86; 90; 72 | 88; 96; 99; 76 | 1.72 | 7.3-9.3 |
| `JDK_JAVA_OPTIONS=-Xmx1800m` | 997 | 78 | 81 | 1.70 | 1.91 |
| `--cold-cache` | 1,698; 1,625 | 76; 77 | 94; 218 | 1.73 | 5.9-6.3 |
| `--repaired-percent 25` (default 10) | 1,007 | 78 | 93 | 1.73 | 8.1 |
| `--repaired-percent 100` | 1,146; 1,212 | 89; 87 | 105; 184 | 1.82 | 7.4-8.1 |

## Fifth round

With `--surplus-pieces 10`, 400 hosts left in 1.07 s and returned in 1.06 s. Of 8.2 CPU s, the update loop took 2.6, reads 1.2 and the tree sweep 2.8.

Memory latency is the limit, not arithmetic. The update loop takes 1.16 ns per entry on cached input, and 2.4 ns in an outage. On this VM a C loop needs 0.6 ns per scattered increment within 1 MiB, 3.5 ns per sequential cache line, and 20 ns per independent random one.

Variants alternated within one process, on reopened full-size checkpoints. Cells are medians of 7 or 9 events. The unchanged code varied from 788 to 996 ms between processes, so differences under 5% mean little. The rejected variants were not committed.

| Variant, by itself | ms | Unchanged, ms | Adopted |
| --- | --- | --- | --- |
| 1, 2 or 16 pages per pass, instead of 4 | 1,157; 1,055; 1,350 | 996 | No |
| Decoding with the Vector API | 976 | 996 | No |
| Extent minima with the Vector API | 1,012 | 996 | No |
| One list at a time over a task's pages, with one buffer | 1,821 | 974 | No |
| Prefetch the rest of the oldest run's block | 866 | 974 | Yes |
| The same, with vector decoding | 820 | 974 | No: 869 against 855 in the next process |
| Prefetch the blocks of all runs | 757 | 788 | Yes |
| Prefetch each page of nodes | 902 | 974 | Yes |
| Prefetch all states of the shard; the scattered extents; the directories | 942; 930; 925 | 974 | No |
| `ExtentScanner` with prefetched nodes, in batches of 256 and 1,024 | 775; 731 | 788 | Yes, with 4,096 |

Each task opens its own cursors, so doubling its pages to 32 helped: the first event took 725 to 785 ms against 733 to 881, and 841 to 944 unchanged (three processes each). With 64 pages, CPU time fell further but elapsed time did not. A buffer pool four times as large gained nothing.

The whole benchmark with `--surplus-pieces 10`, alternating builds; every run was verified:

| Options | Event | Before, ms | After, ms |
| --- | --- | --- | --- |
| None | Leave | 1,260; 936; 1,030 | 976; 912; 903 |
| | Return | 1,019; 1,087; 1,037 | 918; 950; 807 |
| `--cold-cache` | Leave; return | 1,451; 1,415 | 1,308; 1,217 |
| `--repaired-percent 100` | Leave; return | 1,194; 1,277 | 1,113; 967 |

Memory is unchanged at 1.72 to 1.73 GiB. One host takes 81 to 83 ms, but took 112 ms against 88 in the last row. The gain is about 14%, and the margin of 2 to 19% is within the VM's noise. A cold outage still waits for 1.2 GB from the disk, and a fully repaired index has more entries in newer runs, which cost three passes each.

Wrong guess: that vector decoding, untried since the third round, was the remaining gain. Not tried: several blocks per read, and a sweep in chunk order.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/health.md) explains the model.

From feature level 3, a new file below more than 32 directories is an entry of its 32nd, which bounds the cost of a key. A query for a deeper directory scans its files. No size depends on how many chunks are degraded. A shard addresses at most 2^30 chunks of 62 pieces, 2^29 files and 2^29 directories.

- **Schedulable health** covers the [waiting](../docs/guarantees.md) chunks that are neither queued nor unavailable.
- **When hosts fail or return,** only their lists in the index are read. A small batch propagates each change upward; a large one recomputes the tree. `impact` uses a copy of the states. See the [measured times](../docs/benchmarks.md#health).
- **`fsck`** compares each such list's length and hash with the chunk table, without the shard's lock.
- **Warm-up.** A process with a large shard first applies host events to a small one in the temporary directory, so that a real outage runs compiled code.
- **Writes wait** while merging is behind, at over 24 runs.
- **Restart** opens a checkpoint, or rebuilds everything from the chunk table.
