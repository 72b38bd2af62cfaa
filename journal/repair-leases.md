# Repair leases

## Problem

A repair read its record to begin, and again for each commit, so a staged repair used all 4 reads. To leave room for faults, each worker [earned its reads](bugs/bug-read-bound-under-faults.md) by committing. A new worker therefore began with four repairs, and only some repairs could stop at safety. Further rules countered that throttle: records that travelled between workers and the scheduler, retries on the worker, permits for early commits, and a higher link class for stalled workers.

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

So an outage whose hosts return before any commit can still exceed the bound, by its chunks at risk. [No design avoids that](bugs/bug-read-bound-under-faults.md#what-remains), and we prefer safety to the ratio. The gate also keeps a new shard's queue short, which hid the FIFO and unbounded-queue variants from the checker until they opened it.

## Expiry does not cancel

Slow transfers were [cancelled](bugs/bug-slow-worker-holds-worst-chunks.md), because a second attempt beside the first cost too many reads. A chunk that was slow everywhere then took three times as long, and a repair could not move after an early commit. Now the first transfer continues, and both of those expected failures pass. The cost is one further transfer per expiry, whose timeout doubles each time.

The first version returned a grant whose chunk the same worker was still transferring. With one worker left, that made 76 grants for one chunk. Such a grant then resumed the transfer, which [let a stuck one stall its chunk](bugs/bug-regrant-resumes-stuck-transfer.md).

In that run, about 50 leases expired together although every worker was equally slow, and their second attempts loaded the saturated links further. A worker's speed came from its finished repairs, which are the short ones. It now also counts the mean age of the running ones.

A granted chunk could also [wait a minute behind worse ones](bugs/bug-churn-beyond-capacity.md) on every link, while it counted as started. Its lease now expires after 30 s if a worse chunk is queued, and confirmed pieces are committed every 5 s. `WorkerTest.leaseExpiresAfterThirtySecondsIfAWorseChunkWaits` fails without the first rule.

## Failover

A new leader used to refuse every begin for 1.5 s, until it knew the running repairs. Renewals are now retried during the election, so it begins at once. If a grant overtakes a renewal, the repair runs twice.

## Mixed versions

A worker stages and renews only if the shard's answer says that it leases records. An old worker's retries fail at a new shard after 15 s, and return to the scheduler. A new worker pays an old shard one read per attempt, so metadata nodes are upgraded first.

## Wrong guess

We expected the lease table alone to shorten every outage. It made a small one slower, because earned reads had hidden [a limit that was too deep](repair-concurrency.md).

## Rules in detail

These are the rules and constants at `5276076d`. [The manual](../docs/scheduling.md) explains the model.

A worker first uploads and commits the pieces that make a chunk safe. While more than two chunks per worker are at risk, the repair stops there, and a later one completes the chunk. If they could fill a quarter of the workers' slots, no safe chunk starts until none is at risk, or 10 s have passed since the last one started. Once one host in 20, and at least 8, have left one by one during an emergency, stopping at safety would only repeat the work, so every repair completes its chunk, unless a backlog of over 100 chunks per host has shrunk meanwhile.

A worker's repair begins, transfers and commits; `RepairState` lists every transition. A failed attempt returns its grant within 2 s, and a retry is a new grant, at the chunk's old priority. During a transfer, the worker commits confirmed pieces every 5 s.

A lease **expires** when its worker is silent for 2 s, or has committed nothing of the chunk for three times as long as fast workers need per repair. That timeout is at least 10 s, and doubles with each expiry. It is 30 s while a less healthy chunk waits, and 2 s, once, for the last tenth of an emergency's running repairs. The next grant, to another worker if possible, starts a new transfer, and the first continues until one of them has committed. That is harmless, because a commit applies only to unchanged locations. A worker most of whose leases expire gets no grants for up to 30 s.

- **Throughput.** It starts with its share of 1.5 s of work for every host, and adds slots as fast as repairs finish. Chunks at risk have their own slots, which also grow at the rate that the hosts report, up to 10 s of work or three repairs per host. They overtake other repairs on [every link](../docs/transfers.md).
