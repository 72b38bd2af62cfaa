# Figures of replaced designs

These figures are of release c54e3a56 or earlier: Reed–Solomon, repairs without [leases](repair-leases.md), and the gateway before [admission](admission.md). Each section names its commit. [Benchmarks](../docs/benchmarks.md) has the current ones, and [benchmark runs](benchmark-runs.md) the full tables.

All machines are AMD EPYC VMs on hosts with other tenants, with 8 cores unless noted, so compare only the figures of one row. Compared builds alternate, semicolons separate runs, and **bold** marks a missed target.

## Outages at c54e3a56

[The baseline](full-size-baseline.md) has the runs. `emergency-500` took 106.4 s. On one machine, `outage-400` took 17.4, 15.6 and 15.5 s (1.24 to 1.31 times `limit_s`), `outage-1000` 50.8, 53.7 and 50.4 s, `skewed-links` 60.8 s, `bad-sources` 82.3 s, and `critical-backlog` 35.8 s. `routine-repair` took 55.6 s, and moved 4.6 bytes per rebuilt byte.

At `17b417e8`, with the product-matrix code but before [the first wave's fixes](first-wave.md), `outage-400` took 8.2, 7.8 and 7.7 s, `outage-1000` 22.4, 21.2 and 22.3 s, and `skewed-links` 30.2, 32.0 and 29.9 s. The last two were shortened to 35 and 50 s.

## Wide-area links

The *reference cluster* runs `scenarios/wide-area/` as [distributed scenarios](../docs/distributed-scenarios.md), with 768 KiB pieces and `repair_threshold` 25. It has 100 one-core host VMs, 10 two-core worker VMs and four VMs for the other roles. TCP uses BBR at an MTU of 60,000. In `restore-peak` the clients run on the gateway's VM.

| Hosts | Link, each direction | Round trip | Loss |
| --- | --- | --- | --- |
| 60 | 50 Mbit/s | 20 ms | |
| 30 | 20 Mbit/s | 80 ms | |
| 10 | 8 Mbit/s | 160 ms | 0.5% |

Seeds 11, 12 and 13 ran for 80 to 125 s, on builds from `cdbe364a` to `08e1309b`. Each passed, with no failed request and no running host marked offline. The limit is 3 s of detection plus one download of each chunk at risk. [The journal](wide-area-runs.md) explains the misses.

| Scenario | Time to safety, s | Its limit, s | Target, s | Restore p99, s | `wasted_bytes`, % |
| --- | --- | --- | --- | --- | --- |
| `deep-outage` | 44.7; **50.1**; 45.1 | 42.6; 45.1; 40.8 | 48 | 2.1; 2.4; 1.5 | 2.8; 3.0; 4.0 |
| `second-outage` | 2.9; 3.2; 3.3 | 3.0; 3.1; 3.1 | 5 | 1.7; 1.4; 1.7 | 3.3; 3.7; 2.8 |
| The same, workers at 150 Mbit/s | **5.03; 5.8**; 4.8 | 3.6; 3.6; 3.4 | 5 | 2.0; 2.4; 2.6 | 7.5; 7.1; 7.8 |
| `restore-peak` | 71.1; 76.9; 68.0 | 71.3; 75.5; 65.0 | 80 | 2.1; 1.6; 2.1 | Hidden by shared reads |

These runs ended soon after safety. A longer run also counts the second download of each staged repair as waste.

## Loopback, on 8 cores

Here CPU is the limit. `scripts/benchmark NAME` runs a shortened scenario and prints its time to safety. These runs alternated on 8 of the 32 cores of one otherwise idle VM, and all passed the checker:

| Measure | `c66150b7` | `905709d` | Target |
| --- | --- | --- | --- |
| `mass-outage`, s | 3.3; 3.4; 3.2 | 3.5; 3.7; 3.5 | 10 |
| `critical-backlog`, s | **44.0; 28.7; 32.2** | 25.7; 26.8; 28.9 | 25 |
| Its metadata reads per repair | 2.8 | 3.3 | At most 4 |

The following figures predate `905709d`. The repair rows are second rounds of the commands under [Peers](#peers), with 400 chunks of 1 MiB pieces. [The journal](cpu-bound-repair.md) has the machines and profiles.

| Measure | Commit | Runs | `0529017` | Target |
| --- | --- | --- | --- | --- |
| `bandwidth-bound`, s (`0529017` counts no protocol bytes) | Just before `6fe9b54f` | **51.4; 46.4; 49.4** | 40.4; 40.4; 40.7 | 45 |
| Repair of 4 KiB pieces, chunks/s | The same | 17,847; 20,782; 19,093 | 16,188; 19,206; 19,818 | At least 0.8× |
| 1 MiB pieces, 10-of-30 (`--chunks 150 --passes 2`) | The same | **137; 138; 124** | 158; 170; 133 | No slower |
| 1 MiB pieces, 10-of-14 | `6fe9b54f` | 374; 364; 367 | 305; 375; 194 | No slower |
| Its first round | `6fe9b54f` | **156; 216; 151** | 251; 235; 217 | |

## Peers

### Repair

`wimbrel bench repair` loads chunks that lack pieces, and times their repair without detection. Its first round includes JIT compilation. Here the code is 10-of-14 on 20 storage nodes on loopback, and the peers' throttles are raised.

```sh
wimbrel bench repair --total-pieces 14 --lost-pieces 2 --hosts 20 --passes 1 \
  --piece-bytes 1048576 --chunks 800    # or --piece-bytes 4096 --chunks 55000
```

At `b3d9575d` on Zen 3, **the target of twice the fastest peer's rate is missed**:

| Pieces | System | Chunks/s | CPU ms per chunk, all servers |
| --- | --- | --- | --- |
| 1 MiB | Wimbrel, first round | **224; 156; 205** | 30; 40; 36 |
| | Wimbrel, second round | **334; 165; 168** | 22; 31; 31 |
| | Ceph 16, BlueStore, ISA-L | 258; 230; 269 | 28; 30; 27 |
| | SeaweedFS 4.18 | 152; 138; 142 | 47; 52; 50 |
| 4 KiB | Wimbrel, first round | **15,342; 12,751; 16,214** | 0.49; 0.59; 0.46 |
| | Wimbrel, second round | **20,991; 19,547; 23,898** | 0.36; 0.37; 0.31 |
| | SeaweedFS | 26,219; 24,611; 27,523 | 0.25; 0.25; 0.24 |

Runs last 2 to 5 s, so CPU time is the more reliable figure. The work also differs: Wimbrel encrypts, rebuilds 2 pieces per chunk against about 1.6, and runs its hosts in one process; SeaweedFS does not fsync. The journal lists [every difference](peer-comparison.md#repair-at-b3d9575d); the peers' drivers are not in this repository.

### Erasure coding

`wimbrel bench codec` encodes 32 chunks of 640 KiB pieces, which exceed the cache, on one core. Cells divide its throughput by that of ISA-L 2.32.1; the target is 1. Wimbrel leads only where memory limits ISA-L.

| Processor | 2 outputs | 8 outputs | 20 outputs |
| --- | --- | --- | --- |
| Zen 5, AVX-512, `94178a1` | **0.85**–1.1 | 1.2–1.4 | 1.5–1.8 |
| Zen 3, AVX2, `f89f84e` | **0.38–0.66** | **0.57–0.75** | **0.50–0.61** |

### S3

`wimbrel bench client` keeps 16 requests in flight; with `--endpoint` it measures any S3 server. Rates are from `2bdb481a`, on a disk shared with other benchmarks. Ratios compare medians at `f89f84e`, with `--key-zipf 0`.

| Object | PUT/s | GET/s | PUT ÷ SeaweedFS | GET ÷ SeaweedFS |
| --- | --- | --- | --- | --- |
| 4 KiB | 704; 942; 650 | 2,687; 3,915; 4,225 | 0.65 | 0.52 |
| 1 MiB | 253; 52; 275 | 922; 662; 769 | 2.00 | 0.49 |
| 16 MiB | 16.8; 4.5; 15.0 | 110; 130; 114 | 1.45 | 0.66 |

SeaweedFS syncs one unencrypted copy, a third of Wimbrel's bytes. It delays concurrent writes to one key, which inflates the PUT ratios.

## Control plane

`wimbrel bench scheduler` runs real metadata, scheduler and worker processes with 5,000 hosts, but moves no pieces, so these figures are *control plane only*. The metadata fitted in the page cache. With its default of 2 million chunks on one VM, `94178a1` committed 50,400; 52,000; 57,300 repairs/s, against a target of 40,000. With 1,000 workers it committed 22,400.

For full size, start a [test cluster](../docs/deployment.md) with `maintenance_enabled` false and no workers. Then:

```sh
wimbrel bench scheduler workers --count 4     # on each worker machine
wimbrel bench scheduler load --steady-state --chunks 300000000 --parts 19 --part 0  # and 1 to 18
wimbrel bench scheduler measure --workers 24 --offline-hosts 400   # then stop 400 hosts
```

Subtract the delay until the outage from the times that `measure` prints. One run near `b013186` used 21 VMs, with 48 shards on 16 metadata nodes:

| Measure | Result | Target |
| --- | --- | --- |
| Time to safety | 6.1 s | 15 s |
| Repairs in the first minute | 144,000/s | 100,000/s |
| Metadata reads per repair, the same as with 30,000 chunks | 2.00 | 4 |
| Restart after SIGKILL of all metadata nodes, without load | 28 s | 30 s |
| Scheduler heap after collections | 25 MiB | 128 MiB |

In [that run](benchmark-runs.md#300-million-chunks-on-21-vms), `metadata add` filled a disk and did not return. The corrections, and 1,000 workers, were verified only with 60 million chunks.

## Returned pieces

The [scenarios](../docs/scenarios.md) in `scenarios/returned/` measure a cluster under accelerated churn. These figures compare commit `0529017`, which discards returned pieces and repairs at 25, with the default shortly before release `905709d`, on an 8-core AMD EPYC VM.

| Measure | Scenario | `0529017` | Default |
| --- | --- | --- | --- |
| Piece transfers, with 90% returning | `churn-long`, one run | 2.11 million | 1.77 million |
| Stored pieces, with trash | The same | 5.28 million | 5.04 million |
| Expected chunks at risk after an 8% outage, per million | The same | 796 | 51 |
| Time to safety after detection | `replay-discarded` and `replay-kept`, three runs | 108–109 s | 10–11 s |

An outage endangers too few of that cluster's 160,000 chunks to fill the links. The replays therefore load the chunks that its measured health would leave at risk at 60,000 chunks per host. Faster transfers alone give 102 s; the rest of the gain is the policy's.

If no host returns and both repair at 25 (`none-return`), traffic and time to safety are at most 2% higher. [The journal](returned-pieces.md) has every run and the rejected policies.

## Sustained operation

```sh
WIMBREL_NODE_JAVA_OPTIONS=-Xmx768m wimbrel bench turnover
```

This replaces all of 120 hosts repeatedly; the heap limit makes a leak end the process. In 30 minutes at `8b639a8`, the rate stayed at 12,400 to 16,900 repairs/s, and disks, descriptors, threads and live heap stayed level. Resident memory rose slowly, because `malloc` retains freed memory. That run was stopped before its final fsck and read-back, which passed in a 5-minute run.
