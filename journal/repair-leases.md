# Repair leases

## Problem

A repair read its record to begin, and again for each commit, so a staged repair used all 4 reads. To leave room for faults, each worker [earned its reads](bug-read-bound-under-faults.md) by committing. A new worker therefore began with four repairs, and only some repairs could stop at safety. Further rules countered that throttle: records that travelled between workers and the scheduler, retries on the worker, permits for early commits, and a higher link class for stalled workers.

With the product-matrix code, this was the whole gap. In its first run of `outage-400`, the median grant came at 7.9 s and safety at 12.6 s, against 3.2 s for the downloads.

## Design

The shard leader holds each started repair's record from its first begin to its final commit. Every applied change updates it under the shard's lock, and a commit uses it unless the uncommitted batch has changed that chunk. Followers read their stores, so the log is unchanged. A repair costs one read, or two in two stages. A retry is then an ordinary grant, and the worker has [one state machine](../docs/scheduling.md#leases).

| Reads per repair | Before | After |
| --- | --- | --- |
| Transfers that fail for five simulated minutes | At most 3.5 | 1 |
| Workers killed eight times | 2 | 1 |
| Worst of 3,000 simulated fault seeds | Not measured | 1.16 |
| `critical-backlog`, where nearly every repair is staged | Not measured | 1.80 |

We first [rejected this as a cache](repair-retries.md). But the same record was already free in the scheduler's memory, and an entry ends with its repair: a second stage reads again.

## The gate

Returning hosts and a new leader still waste the read of every running repair.

| Option | Result |
| --- | --- |
| No gate | Three cases of `InterruptedRepairsTest` fail: 33, 134 and 104 reads, against 32, 80 and 16. |
| A gate for every chunk | Not built. It is the old ramp-up, in another process. |
| Credit from the replicated counters | Not built. They count adoptions as commits, and an upgraded shard would inherit a debt. |
| Refusing begins | Not built. Granted chunks would wait on workers, as a second backlog. |
| Refills of safe chunks need credit, or one of 8 tokens | Idle workers beside slow ones counted as fast, so leases expired among equally slow workers. |
| **The same, with 4 tokens per worker** | Chosen. Chunks at risk always pass. |

So an outage whose hosts return before any commit can still exceed the bound, by its chunks at risk. [No design avoids that](bug-read-bound-under-faults.md#what-remains), and we prefer safety to the ratio. The gate also keeps a new shard's queue short, which hid the FIFO and unbounded-queue variants from the checker until they opened it.

## Expiry does not cancel

Slow transfers were [cancelled](bug-slow-worker-holds-worst-chunks.md), because a second attempt beside the first cost too many reads. A chunk that was slow everywhere then took three times as long, and a repair could not move after an early commit. Now the first transfer continues, and both of those expected failures pass. The cost is one further transfer per expiry, whose timeout doubles each time.

The first version returned a grant whose chunk the same worker was still transferring. With one worker left, that made 76 grants for one chunk. Such a grant then resumed the transfer, which [let a stuck one stall its chunk](bug-regrant-resumes-stuck-transfer.md).

In that run, about 50 leases expired together although every worker was equally slow, and their second attempts loaded the saturated links further. A worker's speed came from its finished repairs, which are the short ones. It now also counts the mean age of the running ones.

A granted chunk could also [wait a minute behind worse ones](bug-churn-beyond-capacity.md) on every link, while it counted as started. Its lease now expires after 30 s if a worse chunk is queued, and confirmed pieces are committed every 5 s. `WorkerTest.leaseExpiresAfterThirtySecondsIfAWorseChunkWaits` fails without the first rule.

## Failover

A new leader used to refuse every begin for 1.5 s, until it knew the running repairs. Renewals are now retried during the election, so it begins at once. If a grant overtakes a renewal, the repair runs twice.

## Mixed versions

A worker stages and renews only if the shard's answer says that it leases records. An old worker's retries fail at a new shard after 15 s, and return to the scheduler. A new worker pays an old shard one read per attempt, so metadata nodes are upgraded first.

## Wrong guess

We expected the lease table alone to shorten every outage. It made a small one slower, because earned reads had hidden [a limit that was too deep](repair-concurrency.md).
