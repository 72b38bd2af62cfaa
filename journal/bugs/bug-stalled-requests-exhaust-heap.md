# Stalled requests exhausted a small gateway's heap

Status: fixed

It is fixed; [admission](../admission.md) later limited idle connections.

## Symptom

Found by the tester of the clients (a model) on df94df09. Three subscribers opened about 3,000 TLS downloads of 131 to 160 kB and stopped reading. Gateways with heaps of 352 and 512 MiB ended with `OutOfMemoryError`, or collected garbage continuously.

## Cause

Every heap admitted 4,096 running and 4,096 waiting requests, whose HTTP buffers, TLS buffers and stacks are outside every budget. Heap histograms showed 106 KiB per stalled TLS download, and 23 MiB for an idle gateway.

## Fix

A gateway has one slot per 256 KiB of the heap that its budgets and 48 MiB leave, from 32 to 4,096. The limits per bucket and on waiting requests follow. Every configuration that started before still starts.

That alone was insufficient. 7,000 stalled TLS uploads still filled the old generation of a 512 MiB heap with 320 MiB, because each rejected request waited for its body without a slot. Only as many requests as there are slots now do so, and the same load leaves 185 MiB.

Rejected: a larger minimum heap, which stops existing configurations; and a limit on connections, with which idle peers without a key could exclude clients and readiness probes. An idle TLS connection takes about 10 KiB for 75 s, so tens of thousands can still exhaust a small heap.

## Cost

- With a heap below 3 GiB, or a `gateway_memory_mib` that leaves less than about 1 GiB, requests wait and get `SlowDown` sooner. 512 MiB admits 554, and 138 per bucket.
- When more uploads than that fail at once, a client may see a reset instead of the error.

## Tests

In `GatewayHeapTest`, 7 cases failed with fixed limits, and `endsFailedUploadsBeyondRequestLimitWithoutTheirBodies` without the second change. The former check arithmetic against the measured sizes, and would not notice a larger buffer. `boundsIdleConnectionsByTheHeap` failed until then.

With the first change, the tester's script passed at 352 and 512 MiB without a full collection. Variants passed at 128, 256 and 1,024 MiB, and with eight subscribers at 512 MiB.
