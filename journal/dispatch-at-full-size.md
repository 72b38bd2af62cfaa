# Idle workers and the tail, on 5,000 hosts

## Problem

In [`emergency-500`](full-size-runs.md), grants fell to 1,000 to 1,600 per second after the failover, and most of 126 workers were idle. `outage-400` spent its last 5 s on idle links. The grant, refill and commit events of those runs show four causes.

| Cause | Evidence |
| --- | --- |
| **One expired lease idled its worker.** A worker was passed over for 10 s unless its chunk was granted again, which never happened if the first transfer finished meanwhile. It could also count as slow for 30 s, beside the fastest of 126, without getting new samples. | Each burst of grants, at 12 and at 52 s, was followed 10 s later by 2,700 and 1,400 expiries on about 120 workers. Running repairs then fell from 20,000 to 5,000. |
| **The largest shard finished each health alone.** With a full queue, every refill took the 30 to 60 free entries, whatever its quota. | At 83 s only shard 0 was granted, and its begins took 360 ms instead of 15. |
| **One worse chunk evicted the whole queue.** | A refill of 1,000 brought one chunk at 18 and 999 at 19. |
| **A few slow workers held the end.** | 635 of the 662 late chunks of `outage-400` were on 6 workers. The four that we checked had lost 1.3 to 2 of 3 cores to the hypervisor. |

**Wrong guesses:** the queue's 1,000 entries per round trip, the read gate and a slow shard. The new scheduler granted 22,000 chunks in its first second, chunks at risk always pass the gate, and refills mostly took 3 to 20 ms. `outage-400` granted 18,500 in a second, and then its workers were at [their limit](repair-concurrency.md).

## Changes

- Only the returned chunk avoids its worker. A worker is slow only if most of its grants expire, and it is compared with the fastest tenth.
- A shard's quota bounds its queued chunks, and a refill evicts no more than the shard has at its worst health, or 64. The doubling refill size is gone.
- When no chunk at risk waits, and a tenth of the emergency's concurrent repairs is left, their leases expire after 2 s, once. They go to the less loaded half of the workers.

## Simulation

`wimbrel bench dispatch` runs the production scheduler, workers and shards with the counts of that run. Transfers are one queue of 6,500 repairs per second. A tenth of a burst takes 10 s, as measured, two workers finish only 13 repairs per second, and the scheduler crashes at 25 s. The model has no hosts, so it cannot show why a burst has stragglers. Times are from detection; semicolons separate seeds.

| Build | 302,000 chunks at risk, limit 46.4 s | 29,000, no failover, limit 4.5 s |
| --- | --- | --- |
| Before | 69.8; 56.4; 81.8 | 12.1 |
| **Now** | 50.7; 50.7; 51.1 | 8.4 |
| Without the early expiry | 55.4 | |
| Repeated chunks go to any worker | 53.6 | 11.0 |
| Compared with the fastest worker | 50.7 | |
| Any expiry can make a worker slow | 49.2; 49.4; 49.3 | |

Before, the first seed left 6 to 8 workers busy for its last 25 s. With room for 50,000 repairs per second, both builds grant 19,000 in the first second and then 30,000 to 37,000. The model has no cost per shard, so only `SchedulerTest` shows the gain of the quotas.

The last row is faster, because it excludes the two slow workers. We still count expiries: an excluded worker's last samples are its longest repairs, so on real links it can stay idle for 30 s, and 1.5 s is the smaller loss.

**Two rules for the tail failed.** A timeout of twice a fast worker's duration gave 52.2 and 12.5 s, and scaling it by the fraction of busy workers 12.5 s again. Stragglers on every worker make all of them look busy and equally slow.

None of this has run on 5,000 hosts.
