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

## The baseline against `ce8a880`

The two commits ran alternately, three times each, on one 32-core VM. `git show 02765df:docs/benchmarks.md` has the method and every run of `ce8a880`. The baseline's `critical-backlog` had a `duration_s` of 170 instead of 75. A ratio is the median of `ce8a880` divided by the baseline's, over the runs that gave a value.

| Measure | Baseline, each run | `ce8a880`, median | Ratio | Ranges overlap |
| --- | --- | --- | --- | --- |
| `mass-outage`: time to safety, s | 10–15; 20–25; 15.8 | 4.3 | 0.27 | no |
| Read p99, ms | 1,258; unknown; 1,081 | 211 | 0.18 | no |
| CPU, s | 240; unknown; 244 | 219 | 0.90 | no |
| Chunks repaired | unknown; unknown; 87,230 | 167,612 | 1.92 | no |
| `critical-backlog`: time to safety, s | 100–105; 105–110; 100–105 | 55–58 | 0.52–0.58 | no |
| `bandwidth-bound`: time to safety, s | 44.6; 43.8; 43.9 | 45.2 | 1.03 | yes |
| Detection, s | 3.5; 3.8; 3.7 | 3.5 | 0.95 | no |
| Drain, s | 52.3; 51.6; 51.6 | 53.0 | 1.03 | yes |
| Read p99, ms | 4,102; 3,066; 3,181 | 2,024 | 0.64 | no |
| CPU, s | 300; 292; 286 | 210 | 0.72 | no |
| `bench scheduler`: chunks/s | 48,493; 44,638; 48,207 | 51,118 | 1.06 | yes |
| `bench health`, 30 million chunks: outage, ms | 647; 730; 766 | 468 | 0.64 | no |
| One host, ms | 20.1; 21.3; 19.8 | 22.7 | 1.13 | yes |
| Memory, MiB | 582; 581; 585 | 602 | 1.03 | yes |
| `bench repair`: chunks/s, first round | 74; 70; 65 | 109 | 1.55 | no |
| Chunks/s, second round | 85; 68; 95 | 62 | 0.73 | yes |
| CPU s per rebuilt GiB | 13.6; 16.0; 12.5 | 10.3 | 0.75 | no |
| `bench codec`: 10 to 8, out of cache, GB/s | 1.41; 1.18; 1.37 | 1.47 | 1.07 | yes |
| `bench client`: 4 KiB PUT/s | 835; 729; 854 | 676 | 0.81 | yes |
| 4 KiB GET/s | 2,422; 2,025; 2,253 | 1,681 | 0.75 | no |
| 1 MiB PUT/s | 257; 220; 245 | 237 | 0.97 | yes |
| 1 MiB GET/s | 744; 605; 638 | 790 | 1.24 | no |
| 16 MiB PUT/s | 14.5; 13.6; 12.7 | 8.2 | 0.60 | yes |
| 16 MiB GET/s | 42.5; 36.3; 36.5 | 61.9 | 1.70 | no |

Timeouts of 251 to 293 s ended the baseline's first two `mass-outage` runs and all its `critical-backlog` runs before a report. Their times to safety are ranges from the progress lines, which show cached health every 5 s. Its four complete scenario runs passed, with no lost chunk and no client error; the complete `mass-outage` run detected the outage in 3.5 s and did not drain. Every `bench` run was verified.

- Time to safety improved in the two scenarios with tiny pieces, and not where bandwidth is the limit.
- **4 KiB GETs regressed** by a quarter, and were slower in every run. The cause was not investigated.
- The medians of second-round repair and of 4 KiB and 16 MiB PUTs also fell, with overlapping ranges. The commits reach each benchmark at different times, so they did not have the same concurrent load: `bench repair` and `bench client` overlapped for 10 to 17 s at the baseline, and 24 to 38 s at `ce8a880`. These runs cannot separate that from a regression.
- Part of the lower CPU cost of `bench repair` is in the benchmark, which [polls less often](repair-throughput.md).

## The baseline against `02765df`

Again three alternating runs on one 32-core VM. `git show b88b559:docs/benchmarks.md` has the method and every run of `02765df`. The baseline had a 250 s timeout, and a `duration_s` of 125 for `critical-backlog`. A dash is a run without a result.

| Measure | Baseline, each run | `02765df`, median | Ratio |
| --- | --- | --- | --- |
| `mass-outage`: time to safety, s | 15–20; 10.6; 10–15 | 4.8 | 0.32–0.45 |
| Read p99, ms | –; 584; – | 244 | 0.42 |
| CPU, s | –; 244; – | 204 | 0.84 |
| Chunks repaired | –; 119,357; – | 204,897 | 1.72 |
| `critical-backlog`: time to safety, s | 80–85; 70–75; 85–90 | 37.3 | 0.44–0.47 |
| `bandwidth-bound`: time to safety, s | 43.9; 43.2; 44.0 | 41.1 | 0.94 |
| Drain, s | 51.9; 50.7; 51.5 | 48.6 | 0.94 |
| Read p99, ms | 3,133; 3,518; 3,518 | 1,892 | 0.54 |
| CPU, s | 289; 267; 292 | 196 | 0.68 |
| `bench scheduler`: chunks/s | –; –; 60,837 | 69,271, one run | 1.14 |
| `bench health`, 30 million chunks: outage, ms | 761; 726; 685 | – | |
| `bench repair`: chunks/s, first round | 21; 63; 53 | 75 | 1.41 |
| Chunks/s, second round | 31; 79; 78 | 148 | 1.90 |
| CPU s per rebuilt GiB | 22.0; 15.1; 15.0 | 6.14 | 0.41 |
| `bench codec`, out of cache, GB/s: 10 to 2 | 7.42; 6.33; 4.73 | 7.44, one run | 1.18 |
| 10 to 8 | 1.76; 1.73; 1.31 | 3.06, one run | 1.77 |
| 10 to 20 | 0.66; 0.69; 0.60 | 1.28, one run | 1.94 |
| `bench client`: 4 KiB PUT/s | 949; 907; 800 | 1,235 | 1.36 |
| 4 KiB GET/s | 2,491; 2,346; 2,287 | 3,407 | 1.45 |
| 1 MiB PUT/s | 275; 264; 238 | 334 | 1.27 |
| 1 MiB GET/s | 708; 768; 692 | 1,120 | 1.58 |
| 16 MiB PUT/s | 15.2; 13.9; 14.2 | 20.4 | 1.43 |
| 16 MiB GET/s | 44.2; 41.4; 39.1 | 109 | 2.65 |

The timeout ended five of the baseline's scenario runs before a report, so they are unchecked. Their ranges start at the last progress line with an unsafe chunk; in `mass-outage`, those lines showed only 1 and 7 chunks. The other four passed. In four of six runs, `bench scheduler` found no free port range. `bench repair` now makes about 3,000 repairs per round and measures a roofline, so its workload differs from the baseline's. It took about 160 to 170 s, which left too little of the timeout for `bench codec` and `bench health`.

No measure in the table regressed against the baseline. `ce8a880` ran on another VM with a different grouping, so these comparisons with it are weaker:

- **Read p99 in `critical-backlog` regressed**, from 201–334 ms to 356–2,449 ms. The cause was not investigated.
- Three medians are worse, with overlapping ranges: `mass-outage` time to safety (4.3 to 4.8 s), its read p99 (211 to 244 ms), and first-round repair (109 to 75 chunks/s).
- The baseline's own `critical-backlog` was about 20 s faster this time, so part of the gain from 55–58 s to 37 s is not due to the code.
- The regression of 4 KiB GETs is gone.

## The baseline against `30aa3a3`

Three alternating runs on one 32-core VM. `docs/benchmarks.md` at commit e5e0eef has the method and every run of `30aa3a3`. The baseline's `critical-backlog` had a `duration_s` of 130. With a network namespace for each group and a 520 s timeout, every run completed, and passed or was verified. `bench repair` has the same workload on both commits again.

| Measure | Baseline, each run | `30aa3a3`, median | Ratio | Ranges overlap |
| --- | --- | --- | --- | --- |
| `mass-outage`: time to safety, s | 17.0; 8.4; 16.8 | 3.9 | 0.23 | no |
| Read p99, ms | 1,669; 852; 1,199 | 192 | 0.16 | no |
| CPU, s | 241; 243; 244 | 191 | 0.79 | no |
| Chunks repaired | 69,431; 103,621; 86,798 | 149,671 | 1.72 | no |
| `critical-backlog`: time to safety, s | 103.0; 85.9; 96.9 | 31.4 | 0.32 | no |
| Drain, s | 119.0; 98.1; 110.3 | 37.6 | 0.34 | no |
| Read p99, ms | 3,940; 4,956; 6,279 | 440 | 0.09 | no |
| CPU, s | 869; 745; 798 | 311 | 0.39 | no |
| `bandwidth-bound`: time to safety, s | 44.0; 44.3; 45.1 | 41.5 | 0.94 | no |
| Drain, s | 51.8; 51.7; 53.7 | 49.3 | 0.95 | no |
| Read p99, ms | 2,212; 3,379; 3,013 | 2,232 | 0.74 | yes |
| CPU, s | 287; 252; 251 | 175 | 0.69 | no |
| `bench scheduler`: chunks/s | 55,634; 64,682; 61,822 | 68,659 | 1.11 | no |
| `bench health`, 30 million chunks: outage, ms | 505; 576; 657 | 128 | 0.22 | no |
| One host, ms | 23.6; 20.3; 22.6 | 19.7 | 0.87 | yes |
| Memory, MiB | 581; 576; 599 | 379 | 0.65 | no |
| `bench repair`: chunks/s, first round | 25; 63; 54 | 55 | 1.02 | yes |
| Chunks/s, third round | 110; 101; 39 | 45 | 0.45 | yes |
| CPU s per rebuilt GiB | 10.2; 11.8; 15.5 | 8.7 | 0.74 | no |
| `bench codec`, out of cache, GB/s: 10 to 2 | 7.88; 7.57; 5.72 | 8.05 | 1.06 | yes |
| 10 to 8 | 1.14; 1.74; 1.78 | 2.54 | 1.46 | no |
| 10 to 20 | 0.34; 0.65; 0.67 | 1.13 | 1.74 | no |
| `bench client`: 4 KiB PUT/s | 767; 807; 717 | 894 | 1.17 | yes |
| 4 KiB GET/s | 2,048; 2,263; 1,797 | 3,538 | 1.73 | no |
| 1 MiB PUT/s | 262; 263; 235 | 263 | 1.01 | yes |
| 1 MiB GET/s | 736; 651; 585 | 915 | 1.40 | no |
| 16 MiB PUT/s | 13.4; 12.8; 13.4 | 15.6 | 1.17 | no |
| 16 MiB GET/s | 37.0; 43.2; 39.4 | 94.3 | 2.39 | no |

**The median rate of `bench repair` is below the baseline's.** Each commit's runs differ by a factor of three to five. The two slow rounds of `30aa3a3` used only about 2 of their 8 cores, so they probably waited for the disk, which three scenarios shared. These runs cannot exclude a regression.

`02765df` ran on another VM, so these comparisons with it are weaker:

- `mass-outage` repaired fewer chunks in its 30 s: 150,000 instead of 179,000 to 221,000. Its time to safety fell from 4.8 to 3.9 s.
- The PUT medians fell by 21 to 28%, and those of large and range GETs by 14 to 28%. CPU per rebuilt GiB rose from 6.1 to 8.7 s, with much shorter rounds. The causes were not investigated.
- The regression of read p99 in `critical-backlog` shrank: its median fell from 1,633 to 440 ms.

## The baseline against `94178a1`

The same method, except that `bench repair` ran before the four groups. Every run passed or was verified. The baseline's third run waited 297 s for the host's CPUs, against at most 66 s in the others, and did not reach safety in 130 s.

| Measure | Baseline, each run | `94178a1`, median | Ratio | Ranges overlap |
| --- | --- | --- | --- | --- |
| `mass-outage`: time to safety, s | 13.0; 19.4; 21.8 | 3.7 | 0.19 | no |
| Read p99, ms | 1,294; 1,385; 3,019 | 256 | 0.18 | no |
| CPU, s | 242; 248; 255 | 183 | 0.74 | no |
| Chunks repaired | 82,189; 105,339; 40,278 | 163,063 | 1.98 | no |
| `critical-backlog`: time to safety, s | 93.2; 85.5; not reached | 31.7 | 0.34 | no |
| Drain, s | 106.6; 97.3; not reached | 37.2 | 0.35 | no |
| Read p99, ms | 4,272; 4,473; 9,159 | 518 | 0.12 | no |
| CPU, s | 801; 749; 892 | 302 | 0.38 | no |
| `bandwidth-bound`: time to safety, s | 43.4; 43.9; 46.1 | 41.4 | 0.94 | no |
| Drain, s | 51.9; 51.8; 54.0 | 48.4 | 0.93 | no |
| Read p99, ms | 3,215; 3,482; 3,140 | 1,880 | 0.58 | no |
| CPU, s | 279; 263; 331 | 180 | 0.65 | no |
| `bench scheduler`: chunks/s | 57,854; 60,683; 43,863 | 53,005 | 0.92 | yes |
| `bench health`, 30 million chunks: outage, ms | 819; 403; 702 | 135 | 0.19 | no |
| One host, ms | 24.1; 16.5; 20.4 | 17.3 | 0.85 | yes |
| Memory, MiB | 591; 575; 590 | 393 | 0.67 | no |
| `bench repair`: chunks/s, first round | 32; 83; 78 | 146 | 1.86 | no |
| Chunks/s, third round | 58; 111; 39 | 60 | 1.04 | yes |
| CPU s per rebuilt GiB | 15.6; 10.2; 21.1 | 6.7 | 0.43 | no |
| `bench codec`, GB/s: 10 to 2 | 7.37; 7.88; 4.25 | 7.53 | 1.02 | yes |
| 10 to 8 | 1.44; 1.68; 0.83 | 2.52 | 1.75 | no |
| 10 to 20 | 0.69; 0.69; 0.48 | 1.03 | 1.49 | no |
| `bench client`, requests/s: PUT, 4 KiB | 802; 757; 405 | 837 | 1.11 | no |
| GET, 4 KiB | 2,276; 2,423; 1,203 | 3,214 | 1.41 | yes |
| PUT, 1 MiB | 66; 270; 182 | 282 | 1.55 | yes |
| GET, 1 MiB | 658; 613; 625 | 855 | 1.37 | yes |
| Range GET in 1 MiB | 2,170; 2,423; 2,284 | 2,910 | 1.27 | no |
| PUT, 16 MiB | 4.3; 14.7; 14.2 | 4.1 | 0.29 | yes |
| GET, 16 MiB | 30; 38; 52 | 89 | 2.31 | no |
| Range GET in 16 MiB | 888; 927; 1,297 | 2,547 | 2.75 | no |

- **The medians of 16 MiB PUTs and of `bench scheduler` are below the baseline's.** Large PUTs ran at one of two rates, about four times apart, on both commits. Disk stalls are the probable cause; no profile was taken.
- We expected `bench repair` to be steady without the other groups. Its third round was still up to 2.7 times slower than its first, and the two slow rounds used under 3 of their 8 cores. So sharing the disk with the scenarios was not the cause.

## `0529017` against `b3d9575d`, on limited links

Seeds 101 to 103, alternating on one idle 32-core VM. The kernel limits 100 hosts to the reference cluster's rates, without latency or loss. 40 hosts fail under 700 chunks of 768 KiB pieces and two restores per second. The limit is 3 s plus one download of each chunk at risk. The driver is not in this repository. No read failed or was wrong, and no running host was marked offline.

| Measure | `0529017` | `b3d9575d` |
| --- | --- | --- |
| Chunks at risk | 453; 467; 482 | 539; 562; 578 |
| Time to safety, s | 25.1; 26.6; 28.3 | 20.4; 21.3; 23.4 |
| Its limit, s | 16.3; 16.6; 17.2 | 18.8; 19.4; 20.0 |
| Time ÷ limit | 1.54; 1.60; 1.65 | 1.09; 1.10; 1.17 |
| Restore p50 during repair, s | 0.73; 0.76; 0.84 | 0.66; 0.56; 0.60 |
| Restore p95 during repair, s | 1.36; 1.45; 1.52 | 1.14; 1.09; 0.93 |
| Restore p95 before the outage, s | 0.69; 0.44; 0.45 | 0.90; 0.42; 0.35 |

Each run has only 83 to 100 restores. **The same outage put about 20% more chunks at risk at `b3d9575d`, with every seed.** The cause was not investigated. With seeds 21 to 23, `2bdb481a` had 534; 518; 541 against 563; 510; 559.

## Repair policies at `b3d9575d`

`wimbrel bench policy`, seeds 101 to 103, with equal detection delays. Each run was verified. A dash means that safety was not reached in 48 hours. No policy lost a chunk in `outage`.

| Policy | `outage`: safety, s | `repeated_outages`: safety, s | Lost | `overload`: safety, s | Lost |
| --- | --- | --- | --- | --- | --- |
| Wimbrel | 39; 31; 30 | 12,987; 14,642; 14,649 | 0 | 36; 37; 35 | 0 |
| FIFO | 9,108; 8,600; 8,582 | 22,580; 23,705; 24,087 | 37; 52; 52 | – | 133; 206; 176 |
| Full scan | – | – | 1,289; 1,431; 1,541 | – | 5,237; 6,463; 6,044 |
| Cached health | 11,768; 12,027; 11,662 | 22,785; 23,480; 23,609 | 101; 106; 151 | – | 47; 121; 102 |
| Three levels | 9,108; 8,600; 8,582 | 21,850; 22,718; 22,796 | 0 | – | 0 |

## The baseline against `b82cf9b3`

A reduced comparison: three alternating runs on one 32-core VM, in which three workloads ran at once on 8 cores each. `critical-backlog` had a tenth of its files and chunks, a `duration_s` of 25 and seeds 101 to 103. `mass-outage` and `bandwidth-bound` did not run. Every `bench repair` run made one pass and was verified.

| Measure | Baseline | `b82cf9b3` | Ratio of medians |
| --- | --- | --- | --- |
| `critical-backlog`: time to safety, s | Over 20; 16.9; 15–20 | 5–10 in each | |
| `bench repair --chunks 150`: chunks/s, first round | 22; 61; 59 | 72; 74; 80 | 1.25 |
| Second round | 46; 88; 82 | 121; 126; 122 | 1.49 |
| Its CPU ms per chunk | 126; 82; 84 | 53; 52; 58 | 0.63 |
| 10-of-14, 30,000 chunks of 4 KiB pieces: chunks/s, first round | 3,231; 4,475; 4,192 | 9,167; 9,400; 10,381 | 2.24 |
| Second round | 8,289; 10,516; 9,312 | 17,958; 17,243; 19,904 | 1.93 |
| Its CPU ms per chunk | 0.86; 0.71; 0.81 | 0.39; 0.42; 0.36 | 0.48 |

**A 74 s timeout ended five of the six scenario runs before their history check**, so their times are ranges from the progress lines. The baseline's second run passed. `b82cf9b3` had advanced less far through the scenario at each timeout, so its start and loading took longer than the baseline's.
