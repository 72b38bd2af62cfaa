# Control-plane throughput

The targets were 40,000 durable, replicated repairs per second with all processes on 8 cores, and
100,000 on many machines. An earlier probe had shown that the state machine, not Raft, takes most of
the CPU. So the first version already read each batch with one `multiGet`, wrote one row per repair,
and merged concurrent proposals into one log entry. It reached 46,800 chunks/s.

All figures are control plane only, on 8-core AMD EPYC VMs, which were noisy.

## Profile of the first version

Metadata nodes used 109 of the 142 µs of CPU per repair. Within one node: apply 50% (store reads 20%,
health update 8%, store write 7%), RPC handlers 18%, network threads 8%, Raft log 7%, JIT 6%, index
compaction 6%. At 142 µs, 8 cores allow 56,000 chunks/s, and the warm half ran at 53,000.

## Changes

`io.wimbrel.benchmarks.shard.ApplyBenchmark 1000000 250` gives the applying thread's CPU per repair.
`wimbrel bench scheduler` gives chunks/s. Versions ran alternately; each row includes those above it.

| Version | Apply, µs | Chunks/s |
| --- | --- | --- |
| First (`8f19758`) | 24.5, 16.7, 17.6 | 44,500; 49,500; 48,300 |
| One byte per host instead of a hash map of objects; no unused draining check | 20.0, 20.5, 13.9 | not run |
| RocksDB memtable Bloom filter and data block hash index | 17.4, 14.0, 10.9 | 44,300; 44,600; 46,700 |
| Store reads and validation outside the shard lock (`8431403`) | not run | 51,200; 49,100; 45,300 |

The first two changes together saved 16% to 38% of apply time in isolation, and **nothing measurable
end to end**. The comparison has a flaw: the later builds also load in larger batches, so their RPC
code is probably less compiled when the measurement starts. But the warm halves do not separate
either (49,600 to 57,800 before; 52,100 to 54,900 after). The lock change is within the noise too, as
expected when the CPU is saturated. It stays because the part of apply under the lock fell from 93% to
22% in profiles, so a slow read no longer delays refills.

RocksDB point reads remain the largest term: 36% of a node's CPU at 24 million chunks, including a
visible share of `malloc` in the JNI layer. Not tried: `multiGet` on direct buffers, and replicating
the resulting record so that followers need not read.

## 1,000 workers

24,400 chunks/s on one VM, below the two-worker rate. With 16 slots each, workers send small
requests. CPU per repair rose from about 23 to 93 µs in workers, 11 to 26 µs in the scheduler and 110
to 159 µs in metadata. About 40% of the workers' share is threads waiting and waking, which would
be spread over 1,000 machines in production. The limit is the one VM's CPU and not the scheduler:
on separate machines, 1,000 workers with 1,000 slots each were as fast as 24.

In a second profile, `futex` calls took 40% of the workers' CPU time and 39% of the scheduler's.
Commit `6bfd6c3` runs their gRPC callbacks on the network thread, and lets idle workers sleep
longer. In three alternating pairs with 1 million chunks it gave 15,800, 24,900 and 17,600 chunks/s
against 23,900, 15,500 and 20,000. Scheduler CPU per repair fell by about a third, but it is under a tenth of the
total, and a callback that blocked would stall all connections. It was removed. With
`--worker-slots 256`, one run reached 36,000 chunks/s before another job disturbed it.

## Idle CPU

An idle metadata node of a 60-host cluster used 19% to 30% of a core in its first half minute, and 11%
to 19% after 85 s. No thread spins. A task that does almost nothing ten times a second takes 0.2% on
these VMs, and most of the rest is gRPC threads that handle Raft heartbeats, shard polls and long
polls. The figures are percent of a core, summed over three nodes after 60 s, with the three builds
running side by side. Threads that exited during a sample are missed.

| Build | Runs |
| --- | --- |
| 0.1.0 | 37.8, 29.6, 29.6 |
| Replica supervisors sleep until an early election could be due (`b2734f6`) | 36.0, 31.6, 28.3 |
| Also shard polls every 400 ms while nothing needs repair (`6bfd6c3`) | 32.3, 28.5, 25.6 |

The first change halves its threads' time, but the total is within the noise. The second saves about
1% of a core per node and delays the first repair of a degraded upload, so it was removed. One
heartbeat per pair of nodes instead of per group was not tried.

A later profile, of `f1b2fdf` with 60 hosts and 3 shards, found nothing large to remove. These are percent of a
core from each thread's `schedstat` over 60 s, in one run on a machine that other jobs overloaded.

| Minutes after the start | 1 | 6 | 11, with the first garbage collection pass |
| --- | --- | --- | --- |
| The busiest node; the two others | 12.8; 7.9, 8.0 | 7.3; 4.4, 4.3 | 10.9; 8.1, 8.0 |
| gRPC threads, mean | 4.6 | 2.8 | 4.3 |
| Compiler threads, mean | 2.2 | 0.5 | 1.3 |

Fewer heartbeats and polls would delay failover and dispatch. The timers that usually find no work, which are host checks,
leader tasks, suspect reports and local groups, took 0.55% together in a second cluster. Nothing was changed.

## Full size

**Wrong guess.** With 48 shards, the scheduler divides its heap into refills of 21 chunks, which
looked too small to reach 100,000 chunks/s. A minimum of 200 per refill gave 171,400 and 132,600 chunks/s
in the second halves of two measurements; the unchanged scheduler, measured once between them, gave
171,900. The change was dropped.

**The first load collapsed.** 24 loaders, each with 12 requests of several hundred kilobytes in flight,
stalled, and 20 of them failed after 180 s of timeouts. The other four then finished. The likely cause,
from logs and code and not from a profile: loader threads accumulate on the slowest shard, its queue
exceeds the 3 s attempt timeout, and every retry was replicated again, because request ids were
checked only at apply. A retry now joins the pending proposal with the same request id. That fix has
a unit test but was not rerun at this scale; the load was completed without it by six loaders, at
about 650,000 chunks/s.



**Audits work.** The first benchmark run failed within seconds, because reconciliation and audits
found that the pieces did not exist. `maintenance_enabled` exists for this benchmark only.

## Full size, with one namespace

The first run had loaded 24 separate namespaces, so its largest subscriber and directory were too
small. The second splits one namespace among the loaders. Scheduler, hosts and the first workers ran
`313f5f1`. The metadata nodes ran it with a 1 MiB snapshot buffer for the outage and the added node,
and then with the changes of `96ed0d7`. [Replica placement](replica-placement.md) describes the moves.

**No offline loader.** Through the Raft log, 16 loaders reached about 900,000 chunks/s at first, and 12
of them finished in 6 minutes. The largest subscriber, bound by its shard's one applying thread, took
10 minutes. That thread spends 16 µs per chunk in `ApplyBenchmark`, so an offline loader on the same
state machine would still need 8 minutes for that shard, and one that bypassed it could diverge from
the real formats.

**The order check failed.** It counted 1,190,267 overtaken chunks, about as many as were at health 20
or less. The outage had been committed as six host events. The inferred cause is that repairs granted
after an early event committed after the check's baseline; one such commit at health 21 gives that
count. This was not confirmed. The check now exempts one commit per slot for 2 s. A second outage was
meant to test it, but the metadata nodes had by then been restarted with a newer piece protocol than
the hosts, and could probe none of them. An outage on one VM, with 6 million chunks in 12 shards,
then counted no overtaken chunk.

**The scheduler nearly ran out of heap.** It held 66 MiB after collections, against 14 MiB in a small
cluster, and needed a full collection when 1,000 workers connected. The level was reached when the
60,000 subscribers were created: its cluster view held them all and used none. Only gateways and
tools receive subscribers now. That was not measured again at full size.

**The rate dips at the end of each health level**, to 87,000/s without moves and 20,000/s with them.
The likely cause is that shards get equal refills, so the small ones finish a level first and the
largest continue alone. Refills in proportion to each shard's backlog were not tried.

That run reached 141,000 repairs/s with 24 workers and 151,000 with 1,000, and safety in 6.5 s. It added a
node in 218 s and retired one in 45 s under load. [The next run](full-size-verification.md) verified the order.

## A probable regression

Each row is one run of `bench scheduler`, and each was verified. The first two ran 90 minutes apart, on
a VM where one build varied by half. The other two ran consecutively under `nice`, on an 8-core machine
shared with other jobs; its load average was 0.7 before them and 43 a minute after them, so their
rates are not comparable.

| Build | Chunks | Chunks/s | Metadata CPU per repair, µs | Scheduler, µs | Workers, µs |
| --- | --- | --- | --- | --- | --- |
| 0.1.0 | 2,000,000 | 47,400 | | | |
| `e439fc4` | 2,000,000 | 39,900 | about 20% more | about 20% more | about 20% more |
| 0.1.0 | 700,000 | 41,000 | 95 | 11.2 | 28.1 |
| `7651c0d` | 700,000 | 22,600 | 115 | 13.2 | 30.6 |

Both pairs point the same way, but contention also raises CPU time, and the newer build ran second in
both. **The cause was not isolated**, and no code was changed. The differences between the builds:

| Difference | Finding |
| --- | --- |
| The workers' CPU throttle | Excluded by reading. It needs client reads and repairs of at most 128 KiB; the benchmark has no clients, and its repairs reserve 1 MiB. |
| Purging deleted chunks | Excluded by reading. The benchmark deletes nothing. |
| `config/jvm.options` | Unchanged. |
| Batch delays grow with the bytes of running transfers | Unlikely, because synthetic transfers complete at once. Not measured. |
| Local workers no longer run under `nice` | A candidate: workers that are scheduled sooner may send smaller batches, which costs CPU in all three roles. Not measured alone. |
| Local metadata nodes have a young generation of at most 256 MiB, and a tenuring threshold of 1 | A candidate: one node collected about every 2 s instead of every 5 s. Peak resident memory of the role fell from 1,611 to 1,041 MiB. Not measured alone. |
| The namespace is up to 32 directories deep instead of 16 | Could affect only the metadata nodes. Not measured. |

In profiles with 500,000 chunks, the metadata nodes' RPC handler threads used 0.42 times the CPU of the
applying threads with 0.1.0, and 0.77 times with `7651c0d`. That fits smaller batches, but is weak
evidence: the load average was over 40, and the second run was stopped halfway, so it has more warm-up.

Both candidates are settings of local clusters, which `wimbrel server` does not use.

**The shortfall did not reproduce.** On an otherwise idle 8-core VM, the unchanged `b88b559` gave 49,300,
59,400, 52,800, 53,500, 47,400 and 56,100 chunks/s within 80 minutes. That spread exceeds the suspected
regression. Release 0.1.0 was not rerun, so a smaller regression is not excluded.

## Second round

Two workloads: `bench scheduler`, and the second round of `bench repair --total-pieces 14 --lost-pieces 2
--hosts 20 --passes 1 --piece-bytes 4096 --chunks 60000`, where all processes should use 180 µs per chunk.
CPU times are summed over the three metadata nodes.

**Roofline.** Applying a repair of 30 pieces costs 15 µs per replica in `ApplyBenchmark`, so 45 µs on
three, and 8 cores would allow 178,000 chunks/s if nothing else ran. With 14 pieces it is about 22 µs on
three replicas. `bench repair` used 141 µs: its rounds last 4 s, so the code that runs once per request
is still cold, and RPC and Raft threads took half of the time. Workers sent about 100 commits per second,
of 150 chunks each.

Single runs unless a row lists several:

| Change, by itself | Before | After | Decision |
| --- | --- | --- | --- |
| Flat host table (`0527d09`), cache of the last four log entries and restart interval 4 (`890eae4`); not measured apart | Scheduler benchmark 108 µs; repair 141 µs | 99 µs; 160 µs | Kept: host look-ups fell from about 5% to 2.3% of the profile. The totals are within the noise. |
| Commit size and delay tripled, poll size doubled | Repair 160 µs; scheduler benchmark 99 µs | 123 µs; 77 µs | Kept as a rule that also suits many shards (`2a220ff`), which gave 97 µs, and 85 to 96 µs |
| Unsent commits may hold 7/8 of the slots instead of half | 54,100 chunks/s | 55,000 | No gain |
| Only the C1 compiler in metadata nodes and schedulers | Repair 97 µs; 52,000 chunks/s | 83 µs; 49,000 | Rejected: it helps only the first seconds |
| `multiGet` in groups of 32 keys, against `malloc` | Apply 17.3 µs | 17.0 µs | No gain |
| Block restart interval 4 instead of 16 | Apply 17.0 µs | 15.5 µs | Kept |
| Completion of 100,000 chunks from cached health (`0527d09`) | 262, 243, 252 ms | 45, 41, 51 ms | Kept |
| Flush and compact runs of deleted keys (`e66b495`); a scan across 1 million, on a shared machine | 250 to 550 ms, every time | 690 ms, 59 ms, then under 1 ms | Kept |
| Shard polls every 300 ms while nothing needs repair (`23c5f89`); percent of a core per idle node, whole builds side by side, 30 to 75 s after their start | 12.4, 11.4, 11.5 | 11.5, 10.7, 9.9 | Kept: unlike the earlier attempt, a host event ends the slow polls at once |
| Refills in proportion to each shard's backlog (`e5e0272`) | | | Kept for the dips at full size; not measured alone |

The rejected rows were constants or JVM options. Whole builds, alternating; the newer ones include the
same day's changes to hosts, workers and the index:

| Measure | `b88b559` | Newer build |
| --- | --- | --- |
| `bench scheduler`, chunks/s; `70d8fdd` | 52,800; 53,500 | 50,200; 49,800 |
| The same; `601aaa3` | 47,400; 56,100 | 55,900; 57,200 |
| Metadata CPU in those four pairs, µs | 98.5, 100.3, 106.9, 95.3 | 95.6, 96.4, 89.0, 88.4 |
| `bench repair`, metadata and scheduler CPU, µs; `e6d8058` | 136, 155, 172 | 122, 107, 143 |
| The same, all processes | 427, 460, 501 | 378, 345, 427 |

CPU per repair fell in every pair. **The rate of `bench scheduler` did not measurably change.** It uses
about 6.5 of the 8 cores, and over 90% of its 2,000 worker slots, so latency limits it too.

### What remains

- **`bench repair` misses 180 µs.** A metadata node's time there: RPC and network threads 33%, compilation
  24%, apply 23%, one flush of the index delta in cold code 14%, Raft log 4%.
- An idle node still uses a tenth of a core in its first minutes, over half of it in gRPC threads and a
  fifth in the compiler.

## Two regressions

Between b88b559 and f89f84e, `bench scheduler --workers 1000` fell from 25,444 and 25,619 chunks/s to 20,615, and worker CPU time per repair rose from 106 to 135 µs. A second run of f89f84e was stopped near its end, at about 19,000. With the defaults, a metadata node's peak resident memory rose from 1.9 to 2.6 GiB.

The table lists runs of `bench scheduler --workers 1000 --chunks 600000` on an 8-core AMD EPYC VM. The first three rows alternated. Every run verified.

| Build | Chunks/s | Worker CPU, µs | Metadata CPU, µs | Metadata peak, MiB |
| --- | --- | --- | --- | --- |
| b88b559 | 18,521; 17,023 | 158; 182 | 177; 196 | 1,003; 1,013 |
| e5e0eef | 15,943; 14,639 | 187; 222 | 197; 218 | 1,281; 1,351 |
| e5e0eef with one CPU load sample per process (ff15987) | 19,825; 15,353 | 113; 162 | 187; 236 | 1,333; 1,357 |
| The same, and the index delta releases its arrays (e997a9c) | 19,683 | 119 | 190 | 971 |
| All of ff15987, with e997a9c and a log of failed calls | 17,872 | 137 | 216 | 975 |

### Memory

All of the growth was garbage in the old generation, which ended at 492 to 646 MiB instead of 240 to 313, without a full collection. Each flush stored 8 MiB of sort buffers in the `IndexDelta` and then replaced the delta. The dead delta was already tenured, so young collections treated its buffers as live and promoted them. The delta now clears its fields. With the defaults, one run with both changes peaked at 1,474 MiB, at 49,373 chunks/s.

The first suspect, the more frequent merge of the oldest index run, was wrong. Returning that merge's buffers to their pool had not helped.

### Rate

The loss reproduced as 14% in both pairs, and as 8% with a profiler. The profiles show **no single cause**, and the commits were not bisected.

| Work, µs per repair | b88b559 | e5e0eef |
| --- | --- | --- |
| RPC event loops of workers, metadata nodes and the scheduler; the increase is unexplained | 78 | 93 |
| Accepting a commit, which takes the shard's lock once more since 916a28f | 4.1 | 7.4 |
| Garbage collection in metadata nodes | 3.4 | 5.6 |
| Scanning a worker's empty list of retries | 0 | 1.8 |
| Sampling the CPU load | 60 | 62 |

Each of the 500 workers in a JVM sampled the load twice a second, which was 30% of their CPU time. Sharing the sample offsets the loss. It gains nothing for a production process, which has one worker.

Wrong guesses:

- The [ramp-ups](repair-ramp-up.md). By the code of e5e0eef, none limits a worker with 16 slots of 1 MiB and no client reads.
- The load sample as the cause. b88b559 has the same cost.
- Relays to a node that is only slow. The profile of e5e0eef had failed calls throughout. In the logged run, they were 45 commit attempts that exceeded 3 s, and 83 calls to followers, because a timeout advances the process's cached leader.

## Earlier results on one VM

| Options | Chunks/s, each run | Second half | Restart |
| --- | --- | --- | --- |
| Defaults | 50,200; 49,800; 55,900; 57,200 | 60,700; 56,800; 66,700; 68,200 | 14 to 15 s |
| `--workers 1000 --chunks 1000000` | 15,200 | 17,700 | 17 s |
| `--chunks 6000000 --shards 12 --offline-hosts 400 --max-duration-s 40` | 23,100 | 32,400 | 37 s |

Every run was verified. In the last, time to safety was 5.7 s, of which detection took 4.4 s. Restart time follows the
amount of log to replay, up to 64 MiB per shard, more than the number of chunks.

The first two default runs and the one with 1,000 workers are commit `70d8fdd`; the other two default
runs are `601aaa3`. The outage is from an earlier build. The VM matters more than these commits: `b88b559`
gave 47,400 to 59,400 chunks/s on this one, and a build close to it 39,900 on another.
