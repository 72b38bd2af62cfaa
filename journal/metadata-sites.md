# Metadata across sites

## Problem

Pieces survive the loss of two thirds of their hosts, but placement knew nothing about where metadata nodes are. Even across three sites, a group could have its majority in one.

## Design

| Question | Chosen | Not built |
| --- | --- | --- |
| Where a site is recorded | In the placement record, filled from `metadata_sites` | A node that reports its own site: a change needs restarts, and a dead node reports nothing. |
| Five nodes, three in one site | Three replicas, one per site | Five replicas, which that site's loss would stop |
| A dead node without a replacement in a site with room | Its replica stays | Moving it anyway, which gives one site a majority |
| A restart while a site with two of five voters is gone | One dead voter is removed after `metadata_replacement_delay_s`, so that the startup check lacks only one answer | Removing both, which leaves one site two of three |

The removal has a cost: if a second site fails before the first returns, the two remaining voters of four wait for it, although three of five could have served. `OldDiskModel` now removes voters of five and adds them to four, and lost no entry in 3,000 runs for each size.

Intermediate states need the rule too. A group of three that received only one of its two new replicas had two of four voters in one site. The planner now places both or neither, and the leader makes them voters together.

**The first planner failed its randomized test.** It took the limit per site from the intended size of five, so a group that still had three could replace a dead node with a second one in a site. The limit now follows the actual size.

## Measurements

Local processes on 8 cores of an AMD EPYC VM with a load average of 50 to 120 on 32 cores. Five metadata nodes in three sites, each with a scheduler, a worker and a gateway. Every response between sites is delayed by the whole 40 ms, and requests are not. The checker passed every run.

Alternating runs:

| Measure | 0 ms | 40 ms |
| --- | --- | --- |
| Time to safety in `replay/local-400-sites.json` without its site fault, s | 10.6; 11.2; 11.9 | 10.6; 12.3; 12.0 |
| Small upload without link limits, median, ms | 40; 38; 46 | 212; 207; 224 |
| The same, p99 | 410; 444; 424 | 592; 454; 625 |
| Small read, median | 51; 45; 52 | 115; 111; 123 |

An upload pays about four round trips: its write epoch and its commit each travel to the leader and to a majority.

With a site lost 4 s into that outage, time to safety was 10.7 s after a kill, and 14.1 and 13.7 s after a partition.

An earlier form of `site-loss.json`, whose second outage had 8 hosts, had four faults in one run. Seconds:

| Site of | Fault | Longest gap between grants | Between commits | Slowest request at another gateway |
| --- | --- | --- | --- | --- |
| Cluster leader | Kill | 1.4 | 0.4 | 5.0 |
| Leading scheduler | Partition | 3.5 | 2.0 | 5.0 |
| Cluster leader | Pause | 1.8 | 1.1 | 3.5 |
| Cluster leader | Partition | 1.2 | 1.4 | 5.0 |

No request at another gateway failed. The longest gap between grants in any run was 3.8 s. The second outage began 1 s before the pause, and took 6.7 s to detect, because a new leader gives each host 3.5 s. It put more chunks at risk than the run could repair, so the file now has 3 hosts.

## Not shown

No run used real distance, and a site that is cut off also loses its hosts. By calculation, the flow-control window of 4 MiB limits one snapshot transfer between sites to 100 MB/s.
