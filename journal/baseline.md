# The baseline

The baseline is the commit in `benchmarks/BASELINE`: the first one on which all five roles, the five benchmarks and the history checker ran together. Nothing in it had been tuned against the scenarios.

Each figure is from three runs, one on each of three 8-core AMD EPYC VMs. The VMs shared their hosts with other tenants and lost up to 45% of their CPU time to them, which explains most of the spread.

| Scenario | Time to safety, s | Detection, s | Drain, s | Read p99, ms | CPU, s |
| --- | --- | --- | --- | --- | --- |
| `mass-outage.json` | 11.8, 11.2, 11.3 | 3.4, 3.4, 3.3 | 84, 69, 63 | 841, 509, 558 | 727, 653, 572 |
| `critical-backlog.json` | 165, 103, 131 | 3.8, 3.9, 3.8 | not reached, 121, 156 | 9,011, 4,923, 6,615 | 1,264, 958, 1,152 |
| `bandwidth-bound.json` | 46.5, 45.2, 44.8 | 3.5, 3.9, 3.5 | 54, 53, 52 | 3,478, 3,639, 3,009 | 381, 401, 368 |

All nine runs passed the history checker, lost no chunk, had no client error and no `fsck` mismatch, and took 2.0 metadata reads per repair.

| Benchmark | Chunks/s | CPU s per rebuilt GiB |
| --- | --- | --- |
| `bench repair`, 10-of-14, 2 lost, 1 MiB pieces | 79, 79, 85 | 38, 40, 38 |
| Same, 4 KiB pieces | 9,011, 8,824, 9,683 | 102, 111, 100 |
| `bench repair`, 10-of-30, 8 lost | 47, 45, 42 | 19, 20, 21 |
| `bench scheduler`, control plane only | 40,711, 37,142, 39,871 | |

`bench health` at 300 million chunks, one run: 2,452 ms from the outage to the first refill, 86 ms for one host, 1.98 GB.
