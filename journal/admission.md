# One admission rule for a gateway

## Problem

One subscriber's small PUTs raised the others' median GET from 5 ms to hundreds. Three known issues had the same shape: idle connections were unlimited, a client's downloads could take the slots of its own uploads, and stalled downloads kept their memory while others waited.

All figures are single runs on 8 cores of an AMD EPYC VM whose other cores were busy. They held the clients and a cluster of 100 hosts. Objects have 4 KiB.

## Where the time went

Median milliseconds of another subscriber's requests, at c54e3a56:

| PUTs in flight | PUT/s | Gateway only (GetBucketLocation) | With the shard (HEAD) | With hosts (GET) | GET from the gateway's cache |
| --- | --- | --- | --- | --- | --- |
| 0 | | 1.6 | 4.2 | 5.4 | 4.1 |
| 16 | 821 | 1.7 | 4.6 | 6.7 | 5.1 |
| 64 | 1,481 | 1.7 | 5.3 | 15 | 6.1 |
| 256 | 2,196 | 1.8 | 16 | 32 | 7.3 |
| 1,000 | 2,827 | 1.8 | 12 | 230 | 12 |

A GET waited in the piece path: its 10 requests queue behind 30 for each PUT, in the gateway's I/O threads and the hosts' connections. Memory admitted all PUTs at once, because each needs about 40 KB. The shard, where subscribers already take turns, added about 10 ms.

## Limiting small writes

| Option | 1,000 in flight: PUT/s; GET ÷ quiet GET | Assessment |
| --- | --- | --- |
| Reads first in the I/O threads | Not built | The queue would move to the hosts, and other subscribers' PUTs gain nothing. |
| A fixed limit | Not built | 16 suits loopback, but allows 100 PUT/s at 160 ms. |
| A limit from the minimum latency | Not built | With hosts at 20 to 160 ms, the minimum is far below the usual latency, and the limit would collapse. |
| An adaptive limit on piece writes: 16 guaranteed, 1.5 times the base latency | 3,021; 36 | **A bug:** writes that started just before a burst counted as unloaded, so every measurement raised the base. |
| The same, fixed | 2,451; 3.7 to 4.7 | The cores were 83% busy, so a short queue is not enough. |
| 16 guaranteed, 1.2 times | 2,116; 3.3 to 3.5 | |
| 8 guaranteed, 1.5 times | 1,682; 2.5 to 3.1 | |
| The same, with one flush per call instead of per batch, as before | 1,349; 2.9 to 3.3 | So batching alone gains 25%. |
| **8 guaranteed, 1.25 times, up to the commit** | 955; 1.5 to 1.7 | With 64 in flight, 1.8 to 2.4. Empty objects, which reach only the shard: 3,394; 1.7 to 2.5. |

Ranges cover two reading subscribers. The chosen limit costs a flooding subscriber two thirds of its rate on this machine, so it applies only while another subscriber is active. `LatencyLimitTest` simulates round trips of 5 ms to 2 s.

A slot is taken after the body is verified. Otherwise a client could withhold its trailer, and so set the base latency.

Not limited: floods of reads and deletions, and a flood through a gateway that serves nobody else.

## The known issues

`FairQueue` now orders the waiters for request slots, small writes and memory. It replaces `RequestSlots` and the turn numbers and accounts of `MemoryBudget`.

| Issue | Chosen | Rejected |
| --- | --- | --- |
| Idle connections | Close the one that has been idle longest | Refusing new ones, with which peers without a key could exclude clients |
| Streaming copies | A subscriber's downloads and its other requests are separate owners, and the last eighth of the slots is not for downloads | Two pools, which halve a gateway that only restores |
| Waiting downloads | A new download preempts one that has waited 10 s for a chunk, newest first, and never the older half | Preempting any, which under overload discards the transfers that are about to finish; [memory reserved for trials](bugs/bug-downloads-wait-under-overload.md#rejected-options) |

Preemption is tested with in-memory hosts only. It adds no bandwidth: while demand exceeds the links, some downloads still wait.

Slots were not made a `MemoryBudget`. Its share is proportional to what is free, which [few subscribers exhaust](bugs/bug-few-subscribers-exhaust-gateway.md), and it scans all waiters for each grant.
