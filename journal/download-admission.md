# Admitting downloads that can finish

[Stream windows](stream-windows.md) later replaced the fixed window, and [admission](admission.md) added preemption.

## Problem

In `restore-peak`, 421 of 2,917 requests failed, some after their first byte. A download queued for memory before every chunk, and failed after 20 s. The default budget allowed 17 chunk reads at once; 18 chunks/s of 1.75 s each need 32 on average. A request fetched only four chunks at a time, so a file of six took two rounds.

## Measurement

An in-process gateway, whose chunk reader only waits for a uniformly random time. Poisson arrivals for 90 s; 1,333 files of 1 to 6 chunks of 7.5 MiB, 1.5 on average; Zipf 0.8. One run each, on a shared machine. Reads do not slow each other here, unlike on real links. These runs precede `BacklogLimit`, which at 18 chunks/s allows more than the memory does.

| Reads/s; chunk time | Code; budget | Failed | p50 / p99 | Transfers per chunk requested |
| --- | --- | --- | --- | --- |
| 12; 0.5–3 s | 0529017; 512 MiB | 210 errors, 37 aborts or client timeouts, of 1,113 | 21 / 88 s | |
| | New; 512 MiB | No error, 442 aborts or client timeouts | 18 / 41 s | |
| | 0529017; 2 GiB | 0 | 1.9 / 4.8 s | 1.00 |
| | New; 2 GiB (two seeds) | 0 | 1.8 / 3.0 s | 0.90 |
| 12; 2.5–3 s | New; 2 GiB | 0 | 2.8 / 3.1 s | 0.85 |
| 2; 0.5–2 s | 0529017; 512 MiB | 0 | 1.4 / 3.6 s | 1.00 |
| | New; 2 GiB | 0 | 1.4 / 2.1 s | 0.99 |

The client gave up after 30 s without a byte, and did not count that separately from an abort. The budget removes the failures; no queueing rule makes 512 MiB serve this load. Hence the default is half of the heap, 2 GiB on a machine of 8 GiB. The window of eight chunks, measured only together with sharing, brings p99 down to one chunk's time.

## Options

Only the chosen ones were built.

| Question | Chosen | Rejected |
| --- | --- | --- |
| A stalled client holds memory that others need | Drop its buffers, and fetch them again later. Writes go through a 64 KiB buffer, so that no blocked write refers to a chunk. | Abort it, as [before](gateway-memory.md); or let it keep the memory, which lets a few subscribers block all. |
| When a waiting request fails | Every holder progresses or loses its memory, so it waits. Reads poll for a disconnection; 10 minutes remove abandoned uploads. | A timeout on the queue's progress: downloads that keep their memory for an hour move no queue. |
| Who pays for a shared chunk | Every reader, so any of them may leave first | Only the first, which needs a transfer of the reservation between subscribers |
| An overwrite during a download | Fetch up to 16,384 records before the first byte, into spare memory | Pin the version on the shard, which needs leases and a replicated command; wait for the records' memory, which would queue long downloads for a rare event |

## Overload

Without a timeout, `slow-hosts-4005` showed a new failure: 33 uploads were rejected for an old write epoch. An upload committed its stored chunks only while it received bytes, so it now also commits while it waits.

That was probably not the main cause. With 1 GiB of working memory, the gateway started so many transfers on the slow hosts that uploads took minutes, against a grace period of 60 s. Memory is the wrong limit for hosts' bandwidth. `BacklogLimit` now starts only what the hosts finished in about the last 15 s, plus the working memory of 16 reads. One run each, on a shared machine; the second also has the commits while waiting, and half an hour of unrelated changes:

| `slow-hosts-4005` | Successful uploads of 167 | Old epoch | Read p99 | Gateway's peak resident size |
| --- | --- | --- | --- | --- |
| Limited by memory | 11 | 72 | 271 s | 2,793 MiB |
| With `BacklogLimit` | 94 | 12 | 162 s | 1,090 MiB |

Both pass `durable_upload`. In the second, 58 uploads failed and 5 downloads aborted because the scenario kills a gateway; no other download aborted.
