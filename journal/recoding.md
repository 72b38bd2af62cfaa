# Recoding stored chunks

## Problem

Chunks of earlier releases keep the Reed–Solomon code, so a cluster gains nothing from the product-matrix code until its data is rewritten. Conversion moves 4 bytes per stored byte, must never delay a repair, and cannot keep state for 300 million chunks.

## How the work is scheduled

Only the last option was built; the others failed on paper.

| Option | Verdict |
| --- | --- |
| Workers fetch chunks from the shards while they are idle | It needs a second concurrency limit, memory budget, bandwidth limit and epoch lease. An idle worker also does not know that no chunk waits. |
| Request a move, as rebalancing does | The chunk would wait at its own health, so a recoding at 28 would precede a drain at 30. Its mark and lease would also hide the chunk from repair if it then lost pieces. |
| Offer the chunk at rank 63, above every health, with separate marks and no lease | Chosen. The scheduler needed no change: it orders, evicts, limits and pauses these grants like any other. |

A repair can therefore run beside a recoding. Whichever commits second has no effect: the swap compares the whole record, and a repair compares the chunk id.

- **The chunk index stays,** so files, open uploads and ETags need no update. A copy rewrites its bytes, so no chunk has two owners.
- **The target is a replicated setting.** With each leader's own configuration, a failover could have reversed the direction.
- **Memory and reads.** A shard holds 512 candidates, and reads at most 2,048 records per 100 ms. A chunk costs three reads: scan, begin and swap. A new leader continues at the last swapped index. Without work, passes average under 200 reads per second.
- **Progress is sampled,** from 4,096 records per shard. An exact counter would first need a full scan of the older chunks. Only a complete pass without a finding, or a table that small, reports `finished`.

## Speed

200 chunks of 7.5 MiB, 60 hosts and 3 workers on 8 cores of a shared machine. One run each. Times count from the first grant.

| Links | 50% | 90% | All | Limit |
| --- | --- | --- | --- | --- |
| Those of `wide-area/one-machine.json`, with one client read per second | 28.5 s | 45.8 s | 50.1 s | 42.9 s: 4.74 GB of new pieces over 883 Mbit/s |
| Loopback | 3.5 s | 5.2 s | 5.5 s, or 273 MiB/s | Not established |

No attempt failed. Recoding has not run at full size.

## A wrong guess: dropping recodings in an emergency

The first version ended a worker's recodings when it began a chunk at risk, to free their links and memory. On the same links, 21 of the 60 hosts went offline about 6 s after recoding began. It converted to Reed–Solomon, so that a converted chunk could only slow the repair.

| Variant | Time to safety in alternating runs |
| --- | --- |
| No recoding | 12.1, 21.3, 15.5 s |
| Recodings dropped | 12.9, 11.1, 13.3 s |
| Recodings continue | 11.3, 12.7, 11.5 s |

The machine was overloaded during the later runs, which probably explains the first row. Dropping showed no gain, because link priorities and reserved slots already protect urgent repairs. It was removed; commit 9bdbfdec has it. Workers that are short of memory were not measured.

## A wrong guess: pausing on recorded space

The first version paused when the hosts' records showed under 20% free. They are updated every 15 s. On 60 hosts of 110 MiB, with room for about 35 chunks above that level:

| Rule | Recoded | Attempts without a swap |
| --- | --- | --- |
| Recorded space alone | 58 | 21 |
| Each shard also reserves its share, until 20 s after an attempt | 36 | 0 |

Hosts fill unevenly, so 28 repairs followed the second run, probably moves of rebalancing. Old pieces stay for `trash_retention_s`, so a cluster that is 60% full converts a third of its data in each such period.

## Faults

- **Data of release c54e3a56.** The cluster was stopped and started with this build. Eight processes were killed, 8 hosts went offline, and collection ran without a grace, while 618 chunks were recoded. All 2,751 reads, overwrites and copies succeeded, with the right bytes. A download of 200 MiB ran throughout, an open multipart upload completed afterwards, and ETags and modification times stayed.
- **A checked scenario** had 2,000 chunks, client traffic, killed, paused and partitioned processes, an empty metadata disk, and offline and corrupt hosts. It recoded 1,947 chunks in 2,240 grants, and every guarantee held. Both runs preceded the two changes above.

To recode during a scenario, load it with `config.erasure_code=reed_solomon`, and run `repair recode start` with a copy of its `cluster.json` that names the other code.
