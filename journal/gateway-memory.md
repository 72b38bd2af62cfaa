# Sharing a gateway's memory

[Download admission](download-admission.md) later replaced the default budget, the abort of stalled downloads and the limit of 1,024 records.

## Problem

A large transfer holds a 7.5 MiB chunk while it waits for its client. The budget served requests in arrival order, so 34 stalled uploads of one subscriber filled the default 256 MiB until the 75 s idle timeout, and every other large transfer failed with `SlowDown`. The same subscriber could take all 4,096 request slots.

## Options

Only the chosen rules were built. `LimitsTest` checks them with sockets that withhold bodies or stop reading.

| Option | Assessment |
| --- | --- |
| A shorter idle timeout | Fails paused clients although memory is free, and one byte per period defeats it. |
| A fixed quota | With 60,000 subscribers and 34 chunks it is either below one chunk or no protection. |
| A share of three times the free memory (chosen) | One subscriber gets 75%, the next 75% of the rest. About four can still fill the budget. |
| Minimum progress, enforced by waiters (chosen) | Closes that gap within 10 s, and fails nobody while memory is free. |
| Store a stalled upload's partial chunk, and drop a stalled download's buffers | Fails no request, but needs a resumable body decoder, and turns slow uploads into many small chunks. |
| Spool to disk | Puts plaintext on the disk of a stateless process. |

Slow clients above the minimum progress still hold a chunk each: at 1 MB/s per client, the default budget carries 34 MB/s.

## Deadlock

One budget for everything would deadlock: an upload holds its plaintext while it waits for encoding memory, and a copy holds read buffers while it waits for write buffers. So client buffers and transfer memory are separate halves, always taken in that order; transfer memory is released without the request's participation; and a copy reserves both directions at once.

A 64 KiB range used to reserve the memory of a degraded read of its whole chunk, which allowed 11 at once. Reserving a little transfer memory and raising it on demand would deadlock when all readers need more. Its frames are therefore charged to the client half, and it asks for transfer memory only when it must reconstruct.

## Chunk records

A download held up to 1,024 records outside every budget. A parsed record takes 360 bytes with 30 pieces and 560 with 64, so 4,096 downloads could hold 1.5 GB. Only the last option was built.

| Option | Assessment |
| --- | --- |
| Always small pages | An overwrite would abort every download above 240 MiB instead of 7.5 GiB. |
| Wait for a page's memory | A page is held for minutes, so further downloads would fail with `SlowDown`. |
| Reserve before the first look-up | The size is unknown then, so every small GET would reserve 512 KiB. |
| Charge the plaintext half | A request would wait for a buffer while it holds memory of that budget, which can deadlock. |
| 32 records without a reservation, and up to 1,024 from the listings' spare memory (chosen) | Never waits. A file above 32 chunks costs one more look-up. Without spare memory, an overwrite aborts its download sooner. |

In `LimitsTest`, 20 stalled downloads had fetched 20,480 records before the change. The test now bounds them at 3,328.

## Shutdown

Jetty's graceful stop closed the port at the moment that readiness failed, so a load balancer could learn of it only from failed requests. It also lowers the idle timeout of running requests to 1 s. The gateway now fails readiness first, and keeps its idle timeout. A fixed wait would add 10 s to every stop of a local cluster, so it applies only after a recent probe.
