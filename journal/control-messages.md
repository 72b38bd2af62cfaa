# Control messages of many workers

## Problem

With 133 workers and 10 shards on 500 machines, five metadata nodes of 4 cores were 76 to 87% busy at 3,000 to 6,000 repairs per second. The links needed 12,000. Batches were sized for a few workers with thousands of repairs each. Here a worker had about 100, spread over all shards, so nearly every repair had its own messages.

| Per second, in the busiest 5 s | Measured | Bound afterwards, computed |
| --- | --- | --- |
| Polls with grants | 1,918, with 2 grants each | About 450 |
| Begins | 1,934 | One per poll and shard in it |
| Commits | About 2,800, by the workers' events | 2,660 with the renewals, at any rate of repairs |
| Lease renewals | 2,660, computed | |
| Applied log entries | 1,247 | 200 |

## Options

| Option | Assessment |
| --- | --- |
| One call per metadata node | Not built. It halves the calls, and routes around the shards' leaders. |
| Each worker keeps to one shard | Not built. It would divide commits and renewals by ten, but backlogs are uneven, and the queue would need quotas to keep a chunk from being passed over. It is the next step if calls remain the limit. |
| Renew leases only after a failover | Not built. A worker does not notice a new shard leader soon enough. |
| **Workers wait in proportion to their number** | Chosen: 5 ms per worker for a commit, and half as long for a poll. The wait is at most a quarter of a repair, and shrinks with the running transfers, so the last chunks of an outage do not wait. |
| **A renewal takes the waiting commits along** | Chosen. |
| **A shard merges commits for 50 ms** | Chosen. Fewer calls alone would not have reduced the entries, of which two are in flight whenever any commit waits. |

Rarer polls exposed a limit: a worker got at most its share of the *queued* chunks at risk, which is 7 of 1,000. The share now counts the whole backlog.

## Results

`wimbrel bench links --hosts 400 --workers 11 --chunks 4000 --offline-hosts 120`, with the waits of 132 workers. The counts run until full health. Semicolons separate seeds.

| | Time to safety, s | Polls | Begins | Commits and renewals |
| --- | --- | --- | --- | --- |
| Renewals carry commits | 16.1; 16.2 | 8,740; 8,755 | 3,144; 3,200 | 6,694; 6,763 |
| Workers also wait | 16.2; 16.2 | 3,190; 3,166 | 1,477; 1,482 | 3,513; 3,575 |

`bench scheduler --workers 134 --shards 10 --worker-slots 130`, patched so that a transfer takes 1 to 3 s, ran once each on 8 cores of a machine whose load exceeded 300. Both runs reached about 5,200 repairs per second.

| CPU per repair, µs, with warm-up and probes | Metadata | Scheduler | Workers |
| --- | --- | --- | --- |
| Without the three changes | 959 | 106 | 435 |
| With them | 821 | 102 | 368 |

**That is far less than the messages fell,** and the changes were not measured apart. A later profile was flat: applying 23%, handlers 24%, network threads 16%, compilation 13%, the Raft log 8% and failure detection 8%. With instant transfers the benchmark does not gain, because nothing waits.

## A silent worker

A worker that died near the end of an outage delayed safety by 4.5 s, on 20 host machines. Its grants now expire after 2 s instead of 5, and its leases after 1.5 s instead of 4, so that the next grant finds them free. A false expiry costs a second attempt only if both the scheduler and the shard miss the worker. In the first 20 s of `critical-backlog`, with saturated cores, none of 102,611 grants expired.
