# The first wave of an outage

Extends [choosing a repair's plan](repair-plans.md).

## Problem

The replayed outage of 400 hosts took 13.8 s at full size. Its first 15,000 repairs downloaded 7.9 pieces each, and its later ones 2.7, while the slow uplinks were idle. A tenth of that run, on 36 host machines, took 9.1 s and showed the same. There every worker traced its surveys and requests.

1. All 1,850 repairs of the first wave began within 0.5 s. The nearest hosts answered first and had 200 ms of backlog by then; the distant, slow ones reported none.
2. A source's cost is proportional to its backlog, so an idle slow link was cheaper than a fast one with 200 ms. A plan can skip one of 19 sources, and skipped a fast one. Repairs sent 1.9 requests to slow hosts instead of the necessary 1.0.
3. A second later the slow hosts reported 8 s of backlog. Their queued requests were withdrawn together, 547 of 862 in the sample, and replaced by whole pieces. The slow links went idle again.
4. Over a tenth of the fast and medium hosts had not measured their rate, because no burst had built a queue. They counted as the second slowest host, so routine repair avoided them, and they stayed unmeasured.

The uploads, which we had suspected, took 0.2 s.

## Options

The link simulation with 280 hosts and 1,660 chunks at risk. Cells are the mean time to safety of three seeds, in seconds, with 2 s of detection. On *shared* links 14 hosts use one scheduler, as on the host machines.

| Option | Shared links | Own links |
| --- | --- | --- |
| None | 6.83 | 6.40 |
| Withdraw a queued request with a probability that leaves the tolerated backlog | 6.78 | 6.42 |
| Add 0.3 s to every backlog | 6.13 | 6.45 |
| Add 1 s | 6.05 | 6.58 |
| Add 1 s times the share of the worker's repairs that have just begun | 6.00 | 6.40 |
| The same with 3 s | 6.00 | 6.60 |
| Count every backlog as at least 0.5 s | 5.92 | 6.48 |
| *After a change to the scheduler:* none | 6.62 | |
| **At least 0.25 s** | 5.97 | 6.33 |
| The same, with 2 instead of 3 repairs per host | 5.92 | |
| The same, with 5 | 6.47 | 6.45 |

The minimum of 0.25 s leaves steady backlogs alone, and needs no state. It moved the simulated `outage-400`, `outage-1000`, `skewed-links`, a tenth of the emergency, and Reed–Solomon by at most 0.15 s. It applies only to chunks at risk: routine repair keeps short queues, and would stop using the slow links.

[An earlier model](repair-plans.md#what-did-not-help) had found no gain in a base backlog. It had one link per host, where there is none.

A host of unknown rate now gets the lower quartile of the known ones. The simulation measures every link at once, so only real machines show this.

## On 36 host machines

504 hosts, of which 40 vanish during routine repair; 2,920 chunks at risk; `plan_limit_s` 5.2. In the order of the runs; the first is from an earlier cluster and build. Every history passed its checks.

| Build | Time to safety, s | Detection, s | Pieces downloaded per chunk at 19 |
| --- | --- | --- | --- |
| Neither change | 9.1 | 2.7 | 5.1 |
| Both | 7.4 | 2.6 | 3.4 |
| Neither | 9.6 | 2.4 | 6.0 |
| Both | 8.3 | 2.4 | 3.8 |
| Only the quartile | 8.9 | 2.4 | 4.7 |
| Both | 8.3 | 2.4 | 4.5 |

In the last run, a quarter of the slow hosts' answers missed the first wave's surveys, which end after 400 ms. Each missing answer costs a sub-block from every other source. So a chunk at risk now waits up to 800 ms. A third cluster, whose processors lacked AVX-512, ran a build near 445e3eb0 with both timeouts:

| Survey timeout, ms | Time to safety, s | 90% safe, s | Detection, s | Pieces downloaded per chunk at 19 |
| --- | --- | --- | --- | --- |
| 800 | 8.2 | 7.4 | 2.5 | 4.0 |
| 400 | 8.8 | 8.3 | 2.5 | 4.1 |
| 800 | 7.5 | 7.0 | 2.6 | 3.5 |

That is little evidence, since runs with 400 ms ranged from 7.4 to 8.8 s. We chose 800 ms because the slow links were least used at full size, where more queries arrive together. It costs 400 ms to a repair with a source whose failure is not yet detected.

None of this has run on 5,000 hosts.

## On one machine

Alternating runs on an idle VM, three scenarios at once on 10 or 11 cores each. The newer build also has the [changes to the scheduler](dispatch-at-full-size.md). The runs were shortened to 20, 32 and 42 s, and all passed.

| Scenario | d0f2f515, s | 84814af0, s |
| --- | --- | --- |
| `outage-400` | 8.4 (preempted); 7.8; 7.9 | 7.4; 7.2; 7.8 |
| `outage-1000` | 22.9 (preempted); 22.2; 22.8 | 22.2; 21.6; 22.5 |
| `skewed-links` | 31.0; 30.8; 31.1 | Over 32; 30.5; 30.9 |
