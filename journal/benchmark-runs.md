# Benchmark runs

The full tables behind [the manual's figures](../docs/benchmarks.md), and runs that it does not quote. Each section names its commit. All machines are AMD EPYC VMs on hosts with other tenants, and semicolons separate runs.

The peer comparisons alternated the systems on one machine, and every run verified its data. "Zen 5" is `94178a1` on 8 cores with AVX-512. "Zen 3" is `f89f84e` on 8 of 32 cores, by `taskset`, with AVX2.

## Peers: repair

On Zen 5. The code is 10-of-14 on 20 storage nodes on loopback, with detection excluded and the peers' throttles
raised. Each chunk (for the peers, an object of 10 pieces) is repaired once. CPU time covers all server
processes.

```sh
wimbrel bench repair --total-pieces 14 --lost-pieces 2 --hosts 20 --passes 1 --piece-bytes 1048576 --chunks 800
wimbrel bench repair --total-pieces 14 --lost-pieces 2 --hosts 20 --passes 1 --piece-bytes 4096 --chunks 55000
```

| 1 MiB pieces | Chunks repaired | Chunks/s | CPU ms per chunk |
| --- | --- | --- | --- |
| Wimbrel, first round after start | 800 | 211; 167; 237 | 31.4; 39.1; 29.0 |
| Wimbrel, second round | 800 | 174; 181; 139 | 31.3; 29.1; 27.5 |
| Ceph 16 (Debian 12), BlueStore, ISA-L | 738 | 92; 47; 102 | 45.3; 56.5; 42.7 |
| SeaweedFS 4.18 | 651–771 | 76; 67; 56 | 87; 103; 110 |
| **First round ÷ better peer** | | 2.3; 2.5; 2.3 | 0.69; 0.69; 0.68 |
| **Second round ÷ better peer** | | 1.9; 2.7; 1.4 | 0.69; 0.51; 0.64 |

| 4 KiB pieces | Chunks repaired | Chunks/s | CPU ms per chunk |
| --- | --- | --- | --- |
| Wimbrel, first round after start | 55,000 | 13,815; 12,072; 10,921 | 0.53; 0.60; 0.65 |
| Wimbrel, second round | 55,000 | 21,391; 17,419; 20,888 | 0.33; 0.40; 0.32 |
| SeaweedFS | 51,060–56,970 | 12,339; 14,074; 11,586 | 0.52; 0.46; 0.56 |
| **First round ÷ SeaweedFS** | | 1.1; 0.86; 0.94 | 1.0; 1.3; 1.2 |
| **Second round ÷ SeaweedFS** | | 1.7; 1.2; 1.8 | 0.64; 0.87; 0.57 |

**The lead with 4 KiB pieces depends on the machine.** [On Zen 3](peer-comparison.md), SeaweedFS
was twice as fast as here, and Wimbrel's second round reached only 0.70 to 0.81 of its rate. Ceph repaired about
1,000 such chunks per second there, and newly launched workers (`--chunks 90000 --worker-age-s 0`) reached
86%, 110% and 104% of the second round's rate in their fifth second.

Limits of the comparison:

- Repairs last 2 to 16 s and include start-up and reporting intervals of up to about 1 s, so the rates
  understate sustained throughput. CPU per chunk is the more reliable figure.
- Wimbrel rebuilds 2 pieces of each chunk. The peers lose 2 nodes, about 1.6 pieces per degraded object.
  Ceph also relocates 17% more bytes from surviving nodes.
- Wimbrel encrypts and authenticates every piece; the peers do not in these runs.
- Wimbrel's 20 hosts share one process and its logs. Ceph and SeaweedFS run a process per node. Ceph ran
  with `bdev_aio_max_queue_depth = 256`.
- SeaweedFS repairs up to 20 volumes of packed objects, and placed their pieces unevenly. Wimbrel
  commits one replicated record per chunk.
- The programs that drive the peers are not part of this repository.

## Peers: erasure coding

Input GB/s on one core for 10 pieces of 640 KiB, over 32 chunks, which exceed the cache:
`wimbrel bench codec`, and `ec_encode_data` of ISA-L 2.32.1.

| Processor | Outputs | Wimbrel | ISA-L | Ratio |
| --- | --- | --- | --- | --- |
| Zen 5, AVX-512 | 2 | 8.6; 7.8; 4.8 | 7.9; 9.1; 5.6 | 0.85–1.1 |
| | 8 | 3.0; 4.0; 2.4 | 2.6; 2.9; 2.1 | 1.2–1.4 |
| | 20 | 2.1; 2.2; 1.7 | 1.2; 1.5; 1.1 | 1.5–1.8 |
| Zen 3, AVX2 | 2 | 10.8; 8.9; 11.1 | 22.7; 23.7; 16.9 | 0.38–0.66 |
| | 8 | 3.7; 3.5; 3.7 | 5.3; 6.1; 4.9 | 0.57–0.75 |
| | 20 | 1.4; 1.4; 1.2 | 2.3; 2.7; 2.3 | 0.50–0.61 |

Wimbrel leads only where memory limits ISA-L, as on the Zen 5 VM. With one chunk in cache, ISA-L was
faster in three of six comparisons there. The journal has the attempts on the [kernel](erasure-kernel.md)
and the [cipher](piece-cipher.md).

## Peers: S3

On Zen 3, `wimbrel bench client --max-requests 10000` drove a temporary cluster and, with `--endpoint`, SeaweedFS 4.18
(`weed server -s3`, with `fs.configure -fsync` for its buckets). It keeps 16 requests in flight; a 1 GiB PUT
or GET is one request. Ranges are 64 KiB. Uniform keys are `--key-zipf 0`.

**The redundancy differs.** SeaweedFS stores one unencrypted copy in one process. Wimbrel stores 30
encrypted pieces, three times the bytes, and replicates its metadata three times. A gateway caches a
repeatedly read chunk of up to 256 KiB for 1 s, which favors the 4 KiB GETs with Zipf keys.

| Keys | Operation | Unit | Wimbrel | SeaweedFS | Ratio of medians |
| --- | --- | --- | --- | --- | --- |
| Uniform | PUT, 4 KiB | requests/s | 1,637; 1,379; 1,045 | 2,117; 2,353; 1,985 | 0.65 |
| Uniform | GET, 4 KiB | requests/s | 5,241; 4,408; 3,179 | 9,038; 8,542; 7,195 | 0.52 |
| Uniform | PUT, 1 MiB | MiB/s | 400; 366; 244 | 183; 183; 190 | 2.00 |
| Uniform | GET, 1 MiB | MiB/s | 1,296; 1,205; 812 | 2,450; 2,642; 2,113 | 0.49 |
| Uniform | Range GET, 1 MiB | requests/s | 4,743; 4,243; 2,356 | 8,365; 7,934; 6,142 | 0.53 |
| Uniform | PUT, 16 MiB | MiB/s | 369; 294; 228 | 650; 203; 199 | 1.45 |
| Uniform | GET, 16 MiB | MiB/s | 1,744; 1,671; 1,235 | 3,300; 2,543; 2,152 | 0.66 |
| Uniform | Range GET, 16 MiB | requests/s | 4,864; 3,796; 2,267 | 9,031; 7,407; 6,273 | 0.51 |
| Uniform | PUT, 1 GiB | MiB/s | 409; 334; 240 | 306; 299; 286 | 1.12 |
| Uniform | GET, 1 GiB | MiB/s | 1,164; 1,275; 840 | 1,131; 1,042; 903 | 1.12 |
| Uniform | Range GET, 1 GiB | requests/s | 4,357; 3,857; 2,203 | 5,716; 5,831; 4,959 | 0.67 |
| Zipf | PUT, 4 KiB | requests/s | 1,437; 1,496; 1,240 | 624; 728; 606 | 2.30 |
| Zipf | GET, 4 KiB | requests/s | 5,235; 4,168; 3,754 | 8,770; 9,271; 9,093 | 0.46 |
| Zipf | PUT, 1 MiB | MiB/s | 383; 275; 301 | 181; 170; 182 | 1.66 |
| Zipf | GET, 1 MiB | MiB/s | 1,266; 854; 907 | 2,456; 2,475; 1,519 | 0.37 |
| Zipf | Range GET, 1 MiB | requests/s | 4,243; 2,579; 3,046 | 8,074; 8,483; 7,255 | 0.38 |

SeaweedFS delays a write for 2 s or more when another write holds its key's lock, which inflates the PUT
ratios. That can happen with uniform keys too, because the large sizes have few keys. Its median 4 KiB PUT
is faster: 2.7–4.1 ms against 9.4–15.1 ms.

## Wide-area links

Seeds 11, 12 and 13, on builds from `cdbe364a` to `08e1309b`, shortened to 80–125 s. Each of these runs passed, with no failed request and no running host marked offline. Detection took 2.2 to 2.4 s.

| Scenario | Time to safety, s | Its limit, s | Target, s | Restore p99, s | `wasted_bytes`, % |
| --- | --- | --- | --- | --- | --- |
| `deep-outage` | 44.7; **50.1**; 45.1 | 42.6; 45.1; 40.8 | 48 | 2.1; 2.4; 1.5 | 2.8; 3.0; 4.0 |
| `second-outage` | 2.9; 3.2; 3.3 | 3.0; 3.1; 3.1 | 5 | 1.7; 1.4; 1.7 | 3.3; 3.7; 2.8 |
| The same, workers at 150 Mbit/s | **5.03; 5.8**; 4.8 | 3.6; 3.6; 3.4 | 5 | 2.0; 2.4; 2.6 | 7.5; 7.1; 7.8 |
| `restore-peak` | 71.1; 76.9; 68.0 | 71.3; 75.5; 65.0 | 80 | 2.1; 1.6; 2.1 | Hidden by shared reads |

The limit assumes 3 s of detection. `wasted_bytes` includes protocol overhead and the repairs that the end of a run interrupts; cancelled, failed and redundant requests were under 1%. [The journal](wide-area-runs.md) has the other runs, failed ones included, and the causes of the misses.

On one 32-core VM with those rates imposed by the kernel, no latency and about 540 chunks at risk, time to safety was 1.10; 1.12; 1.18 times its limit at `2bdb481a`, and 1.62; 1.56; 1.93 at `0529017`. Restore p95 was 1.06; 0.92; 1.23 s, against 2.14; 1.71; 4.08. That driver is not in this repository; [`one-machine.json`](../docs/scenarios.md#links-and-disks) is similar.

## Loopback, on 8 cores

Here CPU is the limit, and repair is **slower than at `0529017`**. The two builds alternated. `scripts/benchmark NAME` runs a shortened scenario, and [Peers](#peers-repair) has the repair commands; the 1 MiB runs had 400 chunks.

| Measure | Commit | Runs | `0529017` | Target |
| --- | --- | --- | --- | --- |
| `mass-outage`: time to safety, s | `08e1309b` | 4.2; 4.2 | 4.1; 4.4 | 10 |
| `critical-backlog` | `b183199e` | **40.8; 41.0** | 30.7; 31.3 | 25 |
| `bandwidth-bound`, whose links now carry protocol bytes too | `44903f60` | **62.6; 51.5**; 43.7 | 41.8; 40.7; 40.7 | 45 |
| Repair of 1 MiB pieces, second round, chunks/s | `b183199e` | **224; 195; 226** | 229; 271; 231 | No slower |
| Repair of 4 KiB pieces | `b183199e` | **11,317; 10,621; 12,315** | 17,594; 17,487; 22,045 | At least 0.8× |

`wimbrel bench client` at `2bdb481a`, in requests per second, while two repair benchmarks used the same disk:

| Request | Runs | `0529017` |
| --- | --- | --- |
| PUT, 4 KiB | 704; 942; 650 | 680; 503; 506 |
| GET, 4 KiB | 2,687; 3,915; 4,225 | 1,980; 2,649; 3,006 |
| PUT, 1 MiB | 253; 52; 275 | 99; 230; 237 |
| GET, 1 MiB | 922; 662; 769 | 473; 842; 738 |
| Range GET in 1 MiB | 1,946; 3,005; 2,337 | 1,169; 2,886; 2,482 |
| PUT, 16 MiB | 16.8; 4.5; 15.0 | 7.9; 18.5; 17.6 |
| GET, 16 MiB | 110; 130; 114 | 87; 99; 88 |

## Control plane

All on AMD EPYC VMs with 8 cores and 32 GiB unless noted, with 5,000 hosts. The data fitted in the page cache.

### All processes on one VM

Commit `94178a1`; every run was verified.

| Options | Chunks/s, each run | Second half | Restart |
| --- | --- | --- | --- |
| Defaults | 50,400; 52,000; 57,300 | 56,900; 63,000; 65,500 | 15 to 17 s |
| `--workers 1000 --chunks 1000000` | 22,400 | 26,600 | 13 s |
| `--chunks 6000000 --shards 12 --offline-hosts 400 --max-duration-s 40` | 33,300 | 41,500 | 40 s |

In the last, time to safety was 4.7 s, of which detection took 3.8 s. Restart time follows the
amount of log to replay, up to 64 MiB per shard, more than the number of chunks. The journal
[profiles the case of 1,000 workers](control-plane-throughput.md#two-regressions), whose rate varies widely.

### 300 million chunks on 21 VMs

One cluster, and one run of each step: 16 metadata nodes and a spare, with 48 shards, `-Xmx6g` and 23 GiB
of disk each; 24 workers of 1,000 slots on two 6-core VMs; one scheduler with `-Xmx128m` and the hosts,
each on a 4-core VM. Traffic between VMs passed through tunnels that use their cores. The namespace had
60,000 subscribers and 40 million files. The largest subscriber had 26 million chunks, and its shard 45 million.

| Step | Result | Target |
| --- | --- | --- |
| Load, with 19 loaders | 931 s, bound by the largest shard; exactly 300,000,000 chunks | |
| SIGSTOP of 400 hosts, until every shard has applied it | 3.4 s | |
| Time to safety | 6.1 s | 15 s |
| Repairs in the first 60 s, detection included | 144,000/s; 126,000 to 187,000 over 5 s intervals; **verified** | 100,000/s |
| Overtaken chunks in that time | 350 | At most the 24,000 slots |
| 240 s during `metadata add` | 154,000/s; no overtaken chunk; **verified** | 100,000/s |
| `metadata add`, until the new node led the largest shard | 9 minutes; **another node's disk filled** | |
| Whole backlog of 132.6 million chunks | Repaired within 17 minutes | |
| `metadata retire` of the full node, with 6 replicas | 63 s, with no repair running | |
| fsck: after the first 60 s, during `add`, and during `retire` | 44 s; 54 s; 48 s; no mismatch | |
| SIGKILL of all metadata nodes: from their start until every shard answers | 28 s; 45 of 49 groups within 18 s | 30 s |
| Scheduler heap after collections | At most 25 MiB; no full collection | 128 MiB |
| Disk per metadata node, after loading | 9.4 to 11.7 GiB | |
| Peak resident memory per metadata node | 4.4 to 8.5 GiB | |

### Limits of the full-size run

- **`metadata add` did not return.** The largest shard's snapshot was sent three times, and its leader's
  disk filled during the second transfer, which stopped that node's replicas. Repair continued on the
  others. The [two corrections](replica-placement.md#a-disk-filled-again) were run only with
  [two large shards](#moving-large-shards-under-load).
- The backlog was empty before `metadata retire` and the restart, so neither ran under load. The last
  fsck began before the retirement was complete, and none finished after the restart.
- 1,000 workers repaired at full size only in [an earlier run](control-plane-throughput.md#full-size-with-one-namespace),
  whose order was not verified.
- The processes ran `b013186` with the index changes of `5d7063d`.

### Moving large shards under load

One cluster at `f89f84e`: shards of 33 and 27 million chunks on three metadata VMs and a spare, with the hosts on
one 6-core VM, and the scheduler and workers of 64 slots on another. Each command moved one shard. Every row
was verified, with an fsck after its last step.

| Step | Result | Repairs/s |
| --- | --- | --- |
| `metadata add`, then `metadata retire`; 6 workers | 87 s; 93 s | 9,200 over 400 s |
| The same with 30 workers | 112 s; 98 s | 43,500 over 430 s |
| 400 more hosts stop; 1,000 workers | Safety in 5.7 s; scheduler heap at most 33 MiB | 45,100 over 30 s |
| SIGKILL of all metadata nodes under that load | Every shard answers 9 s after their start | 19,400 over the next 10 s |

In that build a replica kept the snapshot that it had received, so one node's 10 GiB of data took
21 GiB of disk. The correction has not been measured at this size.

### Reads per repair

After an outage of 400 hosts, `metadata_reads_per_repair` was 2.00 with 30,000 and with 6 million chunks
on one VM at `94178a1`, and with 300 million in the full-size run.

## Health

Commit `94178a1` on an 8-core AMD EPYC VM; every run was verified. The targets are 1 s, 100 ms and 2 GiB.

| Options | Outage to first refill, ms | One host, median, ms | Slowest host, ms | Memory, GiB | Peak, GiB |
| --- | --- | --- | --- | --- | --- |
| None | 924; 942; 907 | 98; 80; 75 | 129; 222; 76 | 1.74; 1.73; 1.73 | 6.9; 5.8; 6.3 |
| `JDK_JAVA_OPTIONS=-Xmx1800m` | 910 | 76 | 79 | 1.72 | 1.9 |
| `--cold-cache` | 1,134 | 82 | 104 | 1.72 | 8.6 |
| `--surplus-pieces 10`, at `871b33ec`; the return of the hosts took 1,056 ms | 1,071 | 77 | 80 | 1.72 | 7.2 |
| `--repaired-percent 100` (default 10), as after long churn | 1,053 | 87 | 93 | 1.79 | 7.6 |

Times [vary by a quarter between VMs](health-updates.md#fourth-round). In one run at an eighth
of this size on a shared machine, `--misplaced`, the worst case, added 0.64 bytes of heap per chunk.

## Repair order

At commit `1f22c68`, with 100,000 chunks on 5,000 hosts. Each hour 3% of hosts go offline; half return after a mean of an hour, and empty hosts replace the rest. The bandwidth is 3 piece transfers per chunk per hour, equivalent to 16,700 five-piece repairs a second at 300 million chunks. An outage removes 400 hosts. Runs last 48 hours after a warm-up of 24. Cells give the range of three seeds; "equal" is 8 s of detection for every policy, and "never" means not within the run.

| Trace | Policy | Time to safety, equal | Time to safety, default | Lost chunks, equal | Lost chunks, default |
| --- | --- | --- | --- | --- | --- |
| `outage`: one outage | Wimbrel | 29–32 s | same | 0 | same |
| | FIFO model | 2.2–2.6 h | same | 0 | same |
| | Full scan model | never | never | 0 | 0–1 |
| | Cached health model | 3.3–3.4 h | 4.6–6.1 h | 0 | 0 |
| | Three levels model | 2.2–2.6 h | 2.7–3.0 h | 0 | 0 |
| `repeated_outages`: six, an hour apart | Wimbrel | 3.8–4.1 h | same | 0 | same |
| | FIFO model | 6.4–6.9 h | same | 45–85 | same |
| | Full scan model | never | never | 1,316–1,673 | 3,928–4,654 |
| | Cached health model | 6.4–6.6 h | 7.0–7.1 h | 109–174 | 337–465 |
| | Three levels model | 6.2–6.4 h | 6.3–6.5 h | 0 | 0 |
| `overload`: one outage, then 12% churn | Wimbrel | 30–44 s | same | 0 | same |
| | FIFO model | never | same | 142–264 | same |
| | Full scan model | never | never | 5,489–6,831 | 13,082–15,631 |
| | Cached health model | never | never | 69–138 | 152–339 |
| | Three levels model | never | never | 0 | 0 |

Costs for `outage` with equal detection:

| Policy | Chunk-hours below 20 | Peak queued chunks | Peak state, kB | Reads per repair |
| --- | --- | --- | --- | --- |
| Wimbrel | 0.4–0.5 | 1,000 | 412 | 2.0 |
| FIFO model | 133–180 | 42,964–43,536 | 787–797 | 2.0 |
| Full scan model | 38,766–43,534 | 3 | 0 | 3.5 |
| Cached health model | 276–409 | 317–324 | 38–39 | 4.4–4.5 |
| Three levels model | 132–179 | 42,964–43,536 | 787–797 | 2.0 |

- Three levels lose no chunk either, but health 17–19 shares a level with 25, so safety comes about as late as under FIFO.
- After repeated outages bandwidth is the limit, and Wimbrel also takes hours.
- In `overload`, Wimbrel's safety is temporary: churn exceeds the bandwidth, and chunks fall below 20 again. Over the run they spend 734,000–856,000 chunk-hours there, against 785,000–870,000 under FIFO.
- The full scan finds chunks more slowly than they can be repaired, so its queue stays empty and bandwidth goes unused.
- Wimbrel does not use the least memory. Its memory is independent of the backlog.

## Metadata failover

`wimbrel bench failover --rounds 2`, run three times at commit `94178a1` on an 8-core AMD EPYC VM, with an otherwise idle local cluster. Ranges cover six trials.

| Fault on the cluster group's leader | Until a client's write succeeds | From restart or SIGCONT to a caught-up voter |
| --- | --- | --- |
| SIGKILL | 0.48–0.58 s | 2.7–3.8 s, JVM start included |
| SIGKILL and an empty disk | 0.52–0.57 s | 3.8–4.6 s, JVM start included |
| SIGSTOP | 2.3–5.0 s | 0.12–0.43 s |

## Sustained operation

```sh
WIMBREL_NODE_JAVA_OPTIONS=-Xmx768m ./wimbrel bench turnover    # --duration-s 1800 --chunks 45000 --hosts 120
```

The benchmark stores real 128-byte pieces on 120 hosts, in one shard with three replicas. A *turnover*
replaces every host, and so every piece, in 8 steps. Each step pauses repair, wipes the 15 oldest hosts,
registers them under new ids, and times the repair of the backlog. Host expiry, garbage collection and
backups run about once a minute. The command fails on an unavailable chunk, and ends with fsck and a
read of every file. The heap limit matters: without it, a local cluster's metadata and host processes
collect no old garbage until their heaps approach 3 GiB.

One run of commit `8b639a8`, with the benchmark of `b4db5d4`, on a 6-core VM made 24 turnovers and 7.4 million repairs in 30 minutes,
and issued 3,000 host ids. No chunk became unavailable. **It was stopped in turnover 25, so its fsck and
read-back did not run.** They passed in a run of `f89f84e` with `--duration-s 300`.
The rate was 12,400 to 16,900 repairs/s without a downward trend, and disks, descriptors, threads and live heap stayed level. The
metadata leader's resident memory still rose slowly, to 1,143 MiB; a shorter run traced that to freed memory that `malloc` retains.
The [journal](sustained-operation.md) has all samples.

`scenarios/sustained-churn.json` replaces 200 hosts ten times in 20 minutes without pausing repair,
under client reads and the history checker.

## Simulation

On 8-core AMD EPYC VMs, with `--work-dir /dev/shm`.

| Run | Commit | Time | Grants checked | Failures | Longest inversion | Most reads per repair |
| --- | --- | --- | --- | --- | --- | --- |
| Seeds 1 to 100,000 | f89f84e | 17 minutes on six threads | 44.5 million | 1 | 9.2 s | 2.55 |
| `--churn-days 30`, 4,000 chunks; none fell below 16 pieces | f89f84e | 14 minutes on one thread | 362,886 | 0 | 0.11 s | 2.00 |

The failure, seed 38809, is a [missing trace event](history-checker.md#an-unrecorded-end-of-silence) in that commit; the order of its grants is correct.

## Single operations

- Completing an upload of 100,000 chunks checks their cached health in one command, which took 41 to 51 ms of CPU (`io.wimbrel.benchmarks.shard.ApplyBenchmark 300000 250`, three runs on 8 cores, shortly before `4c85b9a`). Reading the records instead took about 250 ms.
- `scenario check` took 21 to 23 s with a 1.5 GiB heap for a 1.15 GB history of `mass-outage`, in three runs on 8 cores.
- `scripts/test` took 16 minutes in one run on 8 cores. The Maven tests alone took 47 minutes on 2 cores.

## The models of the policy comparison

`bench policy` takes about 3 minutes, and writes `policy.json` and `policy.html`.

| Policy | Order of repairs | Default detection delay |
| --- | --- | --- |
| `wimbrel` | Least healthy first, with the production health classes | 8 s |
| `fifo_model` | As chunks reach the threshold | 8 s |
| `full_scan_model` (Storj) | A 10-hour scan feeds a queue ordered by scanned health | 4 h |
| `cached_health_model` (siad) | Worst directories first, by health recomputed hourly | 80 min |
| `three_levels_model` (HDFS) | Health 10, then 11–16, then 17–25, each in arrival order | 630 s |

There are 100,000 chunks on 5,000 hosts. Each hour 3% of the hosts go offline; half return after an hour on average, and empty hosts replace the rest. The bandwidth is 3 piece transfers per chunk and hour. Runs last 48 hours after a warm-up of 24.

The trace `outage` removes 400 hosts, `repeated_outages` does so hourly six times, and `overload` follows one outage with 12% churn.

A repair is instant once its bandwidth is available, and a return is detected at once. There is no Raft, RPC, client traffic or per-host limit. Queue capacities and scan periods do not scale with `--chunks`.
