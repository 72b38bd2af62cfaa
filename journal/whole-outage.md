# The whole outage of 1,000 hosts at 2 PB

## Problem

That outage puts 16.3 million of 300 million chunks at risk, and no test cluster can store them. The target is safety within 75 minutes, on the reference links, with clients on a tenth of them. Meanwhile 2% of the hosts leave per hour, and nine in ten of those return after 20 minutes at the median.

## Control plane

Both runs shared a 32-core VM with load averages of 20 to 90, so their times are upper bounds. All 300 million records did not fit on its disk, so the real processes ran one shard of ten.

```sh
wimbrel bench scheduler --chunks 30000000 --shards 1 --metadata-nodes 1 --offline-hosts 1000 --workers 134 --max-duration-s 150
wimbrel bench health --chunks 300000000 --files 40000000 --hosts 5000 --offline-hosts 1000
```

| One shard, one replica, 6 cores | Result | Bound |
| --- | --- | --- |
| Repairs that stop at safety | 7,000/s | About 600/s keep the links busy |
| Metadata reads per commit | 1.00 | 4 |
| Queued chunks; overtaken chunks | 988; 0 | 1,000 |
| Peak resident memory of the scheduler; of the metadata node | 223 MiB; 3.2 GiB | Heaps of 128 MiB and 3 GiB |
| Detection and the shard's update | 5.6 s | |
| Disk | 6.9 GB | |

`fsck` found no mismatch. **The run ended before safety,** after 1.05 million of about 1.63 million repairs. A longer one was stopped when the machine's load left it 3,500 repairs/s. With 1 million chunks and three replicas, safety took 7.2 s, and the backlog then drained at 44,000 repairs/s.

The health index ran at full size, without Raft or RPC. That benchmark loads 26 to 30 pieces per chunk, so 34 million chunks were at risk. The first refill followed the outage by 2.2 s, with 1.79 GiB after a collection, and the recount matched. With no heap limit, peak memory including the load was 14.4 GiB.

## Transfers

`wimbrel bench outage` repairs a sample of the chunks on 5,000 hosts, worst first, with the production `planRepair`, `RepairCosts` and `StagingRule`. Links are FIFO queues with exactly known backlogs. Disks, processors, protocol bytes and failed requests cost nothing, and clients only shrink the links. Host events are accelerated by the sampling factor.

The first version ran until no chunk was at risk. Departures then came faster than one repair ends, so seeds gave 85 and 116 minutes. Host events now stop once every chunk at risk has started. The last wave still adds about 2 minutes at 3 million chunks.

Minutes to safety, without detection; semicolons separate seeds:

| Conditions | 3 million chunks | 12 million |
| --- | --- | --- |
| No churn, no clients | 47.5 | |
| Clients only | 52.8 | |
| **The target's, with churn beginning at the outage** | 82.1; 76.8 | **79.6; 75.5; 67.1** |
| Churn also before it, so hosts are already about to return | 68.5; 68.3 | 67.7 |
| Those two rows, with 80% of the links instead of 90% | 92.4; 88.6, and 76.8; 77.4 | |

The mean is 74 minutes, with uplinks 97 to 99% busy, so the target is met only on average and on ideal links. Churn adds 6 to 11 million repairs to the 16.3 million. The fluid model's [86 minutes](safety-margin.md) assumed pieces 18% too large.

**Real processes are slower.** For `replay/local-1000.json` the simulation needs 7.0 to 7.1 ms per chunk, or 21.5 s. [The real run](outage-replay.md#local-runs) took 28.4 s after detection, with both leaders killed and on busy cores. So the last row is the likelier one. For `replay/outage-1000.json` the simulation predicts 41 s after detection:

```sh
wimbrel bench outage --hosts 4998 --chunks 4400000 --sample-chunks 4400000 --piece-bytes 335872 --link-fraction 0.5 --churn-percent-per-hour 3
```

### Policies

Each row is a temporary change of the simulation, with 3 million chunks.

| Policy | Minutes | Verdict |
| --- | --- | --- |
| Production; equally healthy chunks in random order | 82.1; 76.8 | |
| **Equally healthy chunks in the order in which they fell** | 77.1; 71.4 | Gains 6%: a chunk that fell late often recovers when its host returns. Not built, because the health tree keeps no age. |
| One more piece than safety needs | 103.2; 105.1 | Rejected |
| Plans with a further piece count as 15% cheaper | 82.0; 76.0 | No gain |
| The same, 35% | 83.6; 79.7 | Rejected |
| The fastest of 16 targets instead of 4 | 81.8; 76.0 | No gain |

## Larger outages

One seed, with 600,000 and 400,000 chunks. The destroyed chunks are the exact expectation for independent placement. No sampled chunk was lost later, which a sample resolves only to 500 or 750 chunks.

| Offline hosts | At risk | Destroyed | Hours without churn | With churn, earlier rule | **With churn** |
| --- | --- | --- | --- | --- | --- |
| 1,000 | 16.3 million | 7 | 0.9 | 1.2 | 1.2 |
| 1,500 | 110 million | 6,100 | 8.0 | 35.3 | 18.5 |
| 2,000 | 234 million | 491,000 | 26.7 | 81 million at risk after 48 | 48.1 |

The [earlier rule](sustained-churn.md) completed every chunk once one host in 20 had left, which ordinary churn reaches after 2.5 hours. Subtracting the returns only postponed that, and took 36.3 hours. Staging now continues while a backlog of over 100 chunks per host shrinks. That rule ran only in this simulation and a unit test, because no scenario has such a backlog.

The hosts' space is not modelled. After the loss of 1,500 hosts of 1.6 TB, the others cannot hold 30 pieces of every chunk.
