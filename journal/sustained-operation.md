# Replacing every piece several times

## Problem

The index, the Raft log, disk and memory must stay bounded while repair replaces every piece, and throughput must not decay.

## Method

The first runs used a harsher version of the scenario. One run of `./wimbrel scenario run scenarios/sustained-churn.json --output-dir DIR` on a shared 8-core AMD EPYC VM, with the worker and scheduler of commit 5f0efb3. One shard holds 60,000 chunks on 200 hosts. Each second 2.8 hosts fail silently and are replaced, which is four turnovers in 290 s and 1,700 times the worst design churn.

## The first run failed

**Repair fell behind in the first 100 s, and 26,041 chunks were lost.** The run was killed during the slow read-back of lost files, so the history checker did not run.

| Seconds | 0–20 | 20–40 | 40–60 | 60–80 | 80–100 | 100–120 | 120–140 | 140–200 | 200–260 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Repairs/s | 219 | 587 | 827 | 224 | 388 | 1,085 | 3,166 | 2,298 | 2,484 |

From 135 s on, repair kept up with the 34,000 remaining chunks, so those rates are demand. At 20, 40 and 60 s only 81, 235 and 90 grants were outstanding, with over 40,000 chunks waiting, although the two workers start with 512 slots. The suspected cause is that the workers' concurrency limit takes waits on failed but undetected hosts for congestion.

## Later runs

The congestion signal did count those waits, and commit f2a7a2b removed them. It was not the whole cause:

| VM | Congestion fix | Duration, s | Repairs | Result |
| --- | --- | --- | --- | --- |
| A | yes | 290 | 1,275,819 | Passed, no chunk lost |
| B | yes | 290 | 1,284,426 | Passed, no chunk lost |
| C | no | 70 | 274,638 | Passed, no chunk lost |
| D | yes | 70 | | Fell behind within 10 s; 2,228 chunks were unavailable at 65 s |
| D, minutes later | no | 70 | 152,969 | No chunk lost |

This churn needs about 4,400 repairs/s, which takes half of an undisturbed VM. The two long runs repaired each chunk about 21 times and kept up to the end. Both failures were on VMs that had lost about a quarter of their busy time to other tenants since boot. Too little CPU is therefore the likely cause, but steal time was not recorded during those runs, so it is not proven.

## Reproduction with too little CPU

The same scenario, cut to 70 s, under `taskset`; one run each. With 3 cores the old code fell behind and recovered. With 2 it lost 9,895 chunks, and the history showed three causes:

1. **Local workers ran under `nice`.** Beside ten other cold JVMs they got a fifth of the CPU time, and their first repairs took 4.6 s.
2. **The concurrency limit took that delay for congestion.** Started repairs fell from 512 to 27 within 20 s, with over 48,000 chunks waiting.
3. **Hopeless repairs held their slots for 10 s.** In the last seconds the median grant lasted 10.2 s, and the rate fell from 500 to 120 per second. We had suspected this cause alone, but it appears only after chunks are already being lost.

| 2 cores, cumulative | Unavailable chunks at 65 s |
| --- | --- |
| Commit 2571f7b | 988 |
| Requests to offline hosts end at their hedge delay; chunks at risk accept a 2 s queue | 589 |
| No `nice`; the limit of small repairs stays at 256 or more; requests to offline hosts end after 0.5 s, because the hedge delay had grown to 12 s; [cheaper frames](request-batching.md) | 217 |
| Reads of chunks with at most 12 pieces skip the batch queue; the limit grows as chunks at risk start; smaller young generations | 13 |

The changes within a row were not measured apart. With 3 cores the last build had no unavailable chunk, and none at risk after 50 s (55 s before). **Two cores are still too few for this churn:** compilation and fixed costs take most of them for the first 40 s.

A later series pinned clusters to two cores each of one busy VM, with 5 reads per second. Those cores completed only 350 to 1,000 repairs per second, against the 4,400 that this churn needs.

| Side by side | Unavailable chunks at 65 s | At commit b88b559 |
| --- | --- | --- |
| Commit da84183, with the [slower start of safe repairs](repair-ramp-up.md) | 735; 4,192 were lost by the end | 324 |
| Commit b28678d, whose throttle keeps its floor | 248 | 91 |

Both pairs were worse than before, so commit 982a7db grows the window of safe repairs by time alone. Its one run, beside three other clusters, had 132 unavailable chunks at 55 s.

Three alternating runs on two cores of an otherwise idle VM left 177, 2,018 and 486 chunks unavailable at 65 s with b88b559, and 148, 1 and 3,915 with f89f84e. The variation exceeds any difference. **All six lost chunks**, because these hosts never return. Only the run with one lost chunk finished its checks within 200 s; it failed `no_loss`.

## Resources

Ranges of samples taken every 10 s in the first run. Files are those of one replica; memory is the largest process's.

| Quantity | First half | Second half |
| --- | --- | --- |
| Host index, MiB | 0.4–4.1 | 1.8–4.3 |
| Index runs | 1–4 | 2–4 |
| Shard's Raft log, MiB | 53–117 | 86–117 |
| Metadata directory, MiB | 75–142 | 123–161 |
| Metadata process, resident MiB | 693–1,312 | 1,315–1,365 |
| Scheduler, resident MiB | 186–222 | 219–224 |
| Worker, resident MiB | 568–1,032 | 1,071–1,303 |

The index and the metadata and scheduler memory levelled off. The run is too short to show a bound for the log, which is kept back to the snapshot before the last. Worker memory was still rising; resident size does not distinguish heap growth from a leak.

## Twenty minutes

The scenario now runs ten turnovers at 60% of that churn, and a heap histogram was taken every minute. Both runs passed. Values are at minute 20, in the largest process.

| What grew | Cause | Change | Before | After |
| --- | --- | --- | --- | --- |
| Host records, in every process | They were never deleted | They expire once no shard records a piece on the host (`313f5f1`) | About 2,200, calculated | 380 |
| Metadata file descriptors | A connection to a silent host closed only when a further call timed out | It closes when the record expires (`b4a8bb0`) | 2,290 | 575 |
| Worker heap | Each of the timeout wheel's 1,024 lists kept the capacity of its largest burst | They are trimmed on every revolution (`b4a8bb0`) | 53 MiB | 32 MiB |

Expiry by age alone was rejected, because an unavailable chunk needs its old hosts however late they return. A timer on the leader was rejected because each failover would restart it; the last pass is a replicated record instead.

Wrong guess: the gateway's steady 0.5 MiB per minute looked like the same connection leak, but continued after the fix. The histograms attribute it to `FillerElement` arrays, which are dead space that the collector leaves in place.

## Capacity instead of demand

The scenario repairs only as fast as hosts fail, so it cannot show decay, and its failed hosts keep their disks. `wimbrel bench turnover` wipes hosts in steps and times each backlog. The runs below used a 6-core VM; [benchmark runs](benchmark-runs.md#sustained-operation) has the last one.

**Resident memory looked like a leak.** In the scenario, at `b88b559`, the shard leader grew from 480 to 1,017 MiB in 18 minutes. In the benchmark it grew by 70 MiB per minute, and the host process by 160.

| Suspect | Finding |
| --- | --- |
| RocksDB's cache keeps blocks of deleted files | Wrong guess, or a small part: the growth continued with `uncache_aggressiveness` (`890eae4`) |
| `malloc` fragmentation | Trimming the native heap freed 43 of 1,004 MiB |
| Garbage in the old generation | The cause. The parallel collector of local clusters ran no full collection below its 3 GiB limit. A forced one left 122 MiB of the leader's 422, and 100 MiB of the host's 1,047. |

With G1 and the same limit, the leader stayed at 857 to 907 MiB from turnover 4 to 14, and reached 1,217 MiB when G1 enlarged its heap; 84 MiB were live at turnover 20. So the documented command fixes the heap size: a leak then ends the process.

**The Raft log** reached 208 MiB at `b88b559`, because truncation deletes no level-0 file. Moving each file down at once (`890eae4`) gave at most 169 MiB in 8 turnovers; also halving the write-ahead limit (`e66b495`), 164 MiB in 21.

**The benchmark lost a chunk, by its own fault.** It first wiped 20 of 120 hosts per step, on a calculation that assumed uniform placement. But the oldest hosts have received pieces for longest: 8 per chunk on the oldest 20, not 5. In turnover 22, after 5.7 million repairs, one chunk with 26 live pieces had 17 on the wiped hosts, as its record showed. No repair was due at that health. A step now wipes 15 hosts, which every chunk above the threshold survives, and an unavailable chunk fails the run at once.

## Native memory

The leader's resident size was still rising after 24 turnovers. To exclude heap growth, one run of `e5e0eef` used `-Xms448m -Xmx448m -XX:+AlwaysPreTouch -XX:NativeMemoryTracking=summary` and `--chunks 20000`. It had three cores of an overloaded machine, and was stopped after 18 minutes, 5 turnovers and 662,000 repairs, without its final fsck. `jcmd System.native_heap_info` gave glibc's totals, which include RocksDB; RocksDB's own memory properties were not read.

| Shard leader, MiB | Minute 5 | 10 | 14 | 18 |
| --- | --- | --- | --- | --- |
| Resident | 709 | 740 | 740 | 768 |
| Committed by the JVM | 622 | 625 | 624 | 628 |
| Allocated by `malloc` | 90 | 92 | 83 | 102 |
| Freed, and retained by `malloc` | 35 | 59 | 69 | 78 |
| Heap after a full collection | 44 | 45 | 45 | 53 |

Allocated memory moved between 83 and 106 MiB in the samples of every minute. The last heap value has larger byte arrays, not more of them. The followers ended at 714 and 707 MiB resident, no higher than at minute 10. Trimming the native heap returned 36 MiB in the leader and 23 in each follower, so periodic trimming was not enabled.

That run is short, so each native call was also repeated alone, in six rounds, reading `mallinfo2` after each:

| Operation | Calls | Allocated memory |
| --- | --- | --- |
| Point read; multi-key read; scan in both directions; store snapshot | 180,000 to 300,000 each | Rose by at most 29 KiB |
| Writes and a checkpoint | 240 | 12.0 to 13.7 MiB, lowest at the end |
| Loading a snapshot | 120 | Rose by 2 KiB per load; not traced |
| Opening and closing the Raft log | 120 | Rose by under 1 KiB per call |
| Appending 64 KiB to the Raft log, with truncation, in 24 rounds | 12 GiB | 20 to 49 MiB; the log had 120 to 352 MiB of files, and 186 at the end |

Every iterator, slice, batch, snapshot and checkpoint in the store is closed by its creator. **The rise is not a leak, as far as these runs show.** RocksDB's block cache can still grow to its 512 MiB with more data.

One leak was on disk. RocksDB extracts its 17 MB library to the temporary directory and deletes it only at a normal exit, so each killed node left a copy. It is now deleted once loaded (`67ea86c`).

## The 30-minute run of `8b639a8` in full

Cells are ranges of samples taken after each turnover, in a role's largest process.

| Turnovers | Key | 1–6 | 7–12 | 13–18 | 19–24 |
| --- | --- | --- | --- | --- | --- |
| Repairs/s | `repairs_per_s` | 12,411–16,427 | 13,922–16,338 | 13,718–15,355 | 14,539–16,897 |
| CPU per repair in all processes, µs | `cpu_us_per_repair` | 422–627 | 428–479 | 427–468 | 381–452 |
| Host records | `host_records` | 225–315 | 212–312 | 225–300 | 226–300 |
| Index runs | `index_runs` | 3 | 3–4 | 3 | 3 |
| Host index, KiB | `index_kib` | 2,235–2,314 | 2,279–2,347 | 2,261–2,305 | 2,283–2,302 |
| Shard's Raft log, MiB | `raft_log_mib` | 62–132 | 89–139 | 93–134 | 98–144 |
| Metadata disk, MiB | `metadata_disk_mib` | 71–162 | 117–158 | 124–151 | 118–177 |
| Disk of all hosts, MiB | `host_disk_mib` | 467–481 | 467–471 | 464–473 | 465–469 |
| Metadata resident memory, MiB | `metadata_rss_mib` | 630–1,031 | 906–1,096 | 945–1,134 | 957–1,143 |
| Scheduler, MiB | `scheduler_rss_mib` | 187–199 | 199–201 | 201 | 203 |
| Worker, MiB | `worker_rss_mib` | 600–819 | 851–958 | 960–963 | 963 |
| Gateway, MiB | `gateway_rss_mib` | 407–436 | 439–445 | 445–447 | 445–448 |
| Host process, MiB | `host_rss_mib` | 613–896 | 689–898 | 694–898 | 707–839 |
| Metadata file descriptors | `metadata_descriptors` | 321–327 | 321–328 | 320–327 | 322–326 |

Full collections left 87, 98, 85 and 103 MiB of heap in the shard leader, 42 to 56 MiB in workers and
70 to 76 MiB in the host process. The leader's resident peaks before them were 1,031, 1,096, 1,134 and
1,143 MiB: the rise slowed, but had not ended. Thread counts were constant within 2 in every role.
A [shorter run with native memory tracking](#native-memory) found no leak:
allocated native memory stayed level, and what grew was freed memory that `malloc` retains.
