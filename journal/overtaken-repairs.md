# Started repairs that worse chunks overtake

## Problem

An outage is detected in several batches. The chunks that start after the first have 19 pieces, and the later batches reveal worse ones. Links served the lowest health first, so those early repairs received nothing for 30 to 50 s. In a run on 20 host machines without any fault, 265 leases expired that way. Each such chunk was then granted again, and downloaded twice.

## Options

| Option | Assessment |
| --- | --- |
| No expiry while worse chunks wait | Not built. A started chunk would hold its slot for as long as the emergency lasts, which violates `no_stall`. |
| Cancel the overtaken transfer | Not built. It has most of its frames, so that wastes as much as a second attempt. |
| Return the grant, and keep the shard's lease | Not built. A slow worker could not tell a worse chunk from its own, returned one. |
| Raise the priority with age | Not built. Every step is a frame to each of 18 hosts, and one more rule that counters another. |
| One priority for all chunks at risk | Not built. Under [churn](sustained-churn.md), a chunk at 11 would wait for seconds behind one at 19. |
| **One priority from 15 to 19** | Chosen. |

The scheduler already starts chunks worst first, and the hosts' queues hold a few seconds of work. So the order of the links matters only for a chunk that may be lost within seconds. Chunks below 15 still overtake, but an outage of a fifth of the hosts leaves only seconds of such work.

## Results

`wimbrel bench links --workers 4 --chunks 3000 --offline-hosts 24 --second-offline-hosts 10`, in which a second outage follows 15 s after the first. Semicolons separate seeds. Both rows have the rejected [estimate of downloads](repair-concurrency.md#the-first-estimate), and neither has the later correction of the hosts' penalty for overtaken requests.

| Links serve chunks at risk | Time to safety, s | GiB until full health |
| --- | --- | --- |
| By health | 61.6; 52.9 | 68.2; 67.2 |
| **By age from 15 up** | 44.9; 44.2 | 65.0; 65.1 |

Under simulated churn of 2,500% per hour, the worst health of four seeds was 13, 10, 12 and 12 before, and 12, 11, 11 and 12 afterwards. Neither lost a chunk.

## The larger cost: honest hosts were penalized

An overtaken request is late, and its host's backlog is shorter than its age, so the [replacement rule](request-replacement.md) blamed the host. A penalty of 2 makes a source 5.7 times dearer, and lasts about 30 s. With 20 to 60% of the hosts penalized, no plan of 17 sources could win, and the emergency ran on whole pieces. The link simulation had never shown this, because it detected all hosts at once. With 15% of them detected 0.8 s early, it did; 2% of slices delayed as by a TCP loss changed nothing.

Time to safety in seconds, for [the emergency of 140 hosts](shared-host-links.md#decision), seed 1:

| Variant | A link per host | A link per 14 hosts |
| --- | --- | --- |
| Detection in one batch | 32.6 | 30.0 |
| In two batches | 42.8 | 44.3 |
| No penalty at all, which lets hosts lie | 34.1 | 31.9 |
| No blame if the host's backlog has doubled | 36.5 | 30.9 |
| No blame if the median candidate's has doubled | 37.3 | 30.7 |
| No blame while most of the repair's requests are pending | 34.2 | 29.8 |
| Either of those two, if the host admits a backlog (b510a776) | 33.6 | 30.6 |
| That, and one priority from 15 up | 31.6 | 29.1 |
| **One priority from 15 up alone** | 31.8 | 29.0 |

The last two rows come from a later build, and their second column includes the delayed slices. The exception in b510a776 took the run on 20 host machines from over 85 s to 55.6 s. It was removed once the shared priority had removed the cause.
