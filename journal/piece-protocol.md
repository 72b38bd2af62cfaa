# The piece protocol

## Problem

A backlog of 300,000 repairs is 6.6 million small requests over 5,000 connections, on 8 cores shared with everything else. Real pieces are near 1 MiB. Requests and acknowledgements must be authentic, and pieces are already encrypted.

## Authenticating a write

The first idea was to authenticate a header that carries the payload's CRC. That is wrong: anyone on the path can change a payload and keep its CRC, and the host would acknowledge a useless piece. So the tag covers write payloads. Read payloads need none, because the reader opens the sealed piece.

CPU per tag, from a standalone JDK 25 probe on a loaded 8-core VM, three alternating rounds after one of warm-up:

| Method | 281 B | 1 MiB |
| --- | --- | --- |
| HMAC-SHA256 | 0.45–0.55 µs | 658–694 µs |
| GMAC (payload as associated data) | 0.43–0.87 µs | 277–387 µs |
| AES-GCM in 12 KiB steps, ciphertext discarded | 0.47–0.65 µs | 93–103 µs |

Encrypting and discarding the result is three times faster than not encrypting. Small messages cost the same in all three, so one method serves all sizes. TLS was not measured: it would also encrypt the reads, 10 of a repair's 18 transfers, and needs a public-key handshake per connection.

## Where the time goes

`TransportBenchmark` gives the figures in docs/hosts.md. In a CPU-time profile with 5,000 hosts, socket writes took 37% of the samples and socket reads 7%; the index look-up and `pread` took 2% each.

The dispatcher takes all submitted calls before it flushes, on the guess that load would form batches by itself. That holds only with many calls per host:

| Reads in flight per host | CPU per read, both ends |
| --- | --- |
| 0.4 (5,000 hosts) | 55 µs |
| 4 (5,000 hosts) | 29–31 µs |
| 200 (100 hosts, so also fewer cache misses) | 11 µs |

The number of requests that share a system call therefore matters more than any cost inside a request. Memory-mapped reads were dropped for that reason: they could save at most the 2% of `pread`.

## Other choices

- Sequence numbers are explicit and may have gaps. A write that is cancelled while it is being copied is then simply not sent, so the caller can reuse its buffer at once.
- `CANCEL` costs a frame, but without it a hedged request would still use a slow host's bandwidth.
- Timeouts use one timing wheel per event loop, with 17 ms ticks and no object per request.

## Not explained

A 1 MiB write cost 3.3–9.2 ms of CPU on two VMs, against about 0.7 ms computed for TCP, tags and CRC. A profile with kernel frames was flat: kernel spin locks 17%, the AES-GCM intrinsic 4%, AES-GCM before its compilation 4% (1.8 s once per process), and copies and zeroing about 7%. So the copies are not the cause, and the rest of the gap is open.

## Short frames

With 5,000 connections a cipher's state is never in the cache, and an AES-GCM tag cost about 1 µs, four times per request. Version 3 uses SipHash-2-4 with a 128-bit tag up to 512 bytes of payload. In profiles of `critical-backlog.json`, tags fell from 6.4% of all samples to 3.1%, at a higher request rate. One tag per flush was not built: the receiver would have to buffer unauthenticated frames.

## Cost per request

`TransportBenchmark`, as recorded in commit 21cb7d6. CPU time covers both ends. Ranges are over the two or three rounds after warm-up, with every request sent at once, on an 8-core AMD EPYC VM with up to 45% CPU steal.

| Hosts | Piece | In flight | Reads/s | CPU per read | Writes/s | CPU per write |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 281 B | 20,000 | 127,000–141,000 | 29–31 µs | 99,000–114,000 | 39–43 µs |
| 5,000 | 281 B | 2,000 (one round) | 71,000 | 55 µs | 52,000 | 69 µs |
| 100 | 281 B | 20,000 | 323,000–367,000 | 11 µs | 264,000–382,000 | 12–14 µs |

Commit 94178a1 did not reproduce the first row. One run with 5,000 hosts, 300,000 pieces and client priority was stopped after its second round, which made 46,000 reads/s at 49 µs and 41,000 writes/s at 69 µs. The cause was not investigated.

With background priority, commit 9cb5d4b made a constant 22,000 to 23,000 requests/s at 19 to 23 µs on a loaded machine, which is consistent with the [flush limit](request-batching.md). The benchmark therefore uses client priority.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/hosts.md) explains the model.

A host accepts 4,096 authenticated connections with 4,096 open requests each. A process keeps 4,096 unauthenticated ones, and closes the oldest for a new one. A host closes a connection after 30 s without authentication, 30–60 s of silence inside a payload (12 s while other writes wait for memory), or 120 s without acknowledgements. Large writes may buffer a sixth of the heap (16–256 MiB), and small ones as much again; beyond that they wait in priority order. A quarter of that memory is reserved for clients and chunks at risk. The index takes 38–57 bytes of memory per piece.
