# Real pieces on many machines

These runs use Reed–Solomon; [the runs with the product-matrix code](full-size-runs.md) supersede them.

Each figure is from a [distributed scenario](../docs/distributed-scenarios.md) in `scenarios/distributed/`. The merged histories of the 10 and 200 VM runs passed every check. Those runs used development builds of about commit `69d5dc0`, none later than `ef66492`; the run on 1,000 machines used `5a9366d`. All precede [link scheduling](link-scheduling.md).

```sh
wimbrel scenario run scenarios/distributed/repair-200.json --listen runner-1:7000 --output-dir run
wimbrel scenario merge run gathered
```

Pieces have the default 768 KiB. Half of the one-core AMD EPYC VMs run one worker with `worker_memory_mib` 256, and half run one host process. Three 4-core VMs run the metadata nodes, two 2-core VMs the schedulers, and an 8-core VM the gateway and the runner. Traffic passes through tunnels that use each VM's core, so rates are far below those of a real network. The VMs' speeds differ by a factor of two or more.

## Repair throughput

Each worker repairs 200 chunks on average, from 22 to 30 pieces. Each host VM serves 8 hosts. The time is from resuming repair to the last commit. Each row is one run, so the 81% is approximate.

| Scenario | VMs | Chunks | Drain | Chunks/s | Per VM | Of linear |
| --- | --- | --- | --- | --- | --- | --- |
| `repair-10.json` | 10 | 1,000 | 23.3 s | 43 | 4.29 | |
| `repair-200.json` | 200 | 20,000 | 28.8 s | 694 | 3.47 | 81% |

On 200 VMs the workers' cores are 0.2% idle and the hosts' 4%. Wimbrel's processes use 20% and 14% of them; the tunnels, the kernel and the hypervisor use the rest.

`MeshBenchmark` measures plain all-to-all TCP. It delivered 80 to 99 MB/s per VM on 10 VMs in three runs, and 73 MB/s on 200 in one run with 93 connection errors. A repair moves 14.2 MB, so repair reached 61 to 76% of that roofline on 10 VMs and 67% on 200.

## Mass outage

400 of 5,000 hosts vanish from steady-state health, under churn and 5 S3 requests per second. Eleven seconds later, with about 1,700 repairs in flight, the machines of the metadata leader and the leading scheduler are disconnected and lose power for 30 s. One run.

| | `mass-outage-200.json` |
| --- | --- |
| One-core VMs | 200 |
| Chunks loaded; repaired | 22,000; 9,759 |
| Detection | 3.4 s |
| Time to safety | 8.2 s |
| Longest time without a commit after the failures | 5.1 s |
| Drain | 26.0 s |
| Read p99; failed requests | 0.96 s; 0 of 616 |
| Metadata reads per repair; most queued chunks | 2.001; 1,000 |
| Events; violations; lost chunks | 737,702; 0; 0 |
| Clock error bound, median and maximum | 4.4 and 32 ms |

Safety was reached before the two machines failed.

## 1,000 machines

`mass-outage-1000.json` ran once, with 497 workers and 5,000 hosts on 994 one-core VMs, and the other roles on six 8-core VMs. **Its history was not checked**, because the logs of only 794 VMs were gathered. The results of `fsck` and the read-back are missing too. These counts are the cluster's own, for 59,640 loaded chunks:

| Time after 400 hosts vanished | Need repair | Below 20 pieces |
| --- | --- | --- |
| 5 s | 26,417 | 51 |
| 10 s, just after the metadata leader and the leading scheduler were killed | 16,923 | 7 |
| 15 s | 10,772 | 0 |
| 20 s | 669 | 0 |
| 25 s | 3 | 0 |

No sample showed an unavailable chunk. Before the outage, connections, probes and heartbeats kept the 794 VMs 13 to 15% busy, of which Wimbrel's processes used 2 points. During repair they were 73 to 79% busy. At least eight VMs had broken links to some peers.
