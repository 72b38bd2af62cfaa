# Control RPC, trust and the scheduler lease

The single certificate is superseded by [node certificates](node-certificates.md), and the lease's timing by [fast failover](fast-failover.md).

## Transport

| Option | Assessment |
| --- | --- |
| One framed protocol of our own for pieces and control | Not built. It would need its own deadlines, TLS handling, flow control and stubs. |
| gRPC for both | Not built. Repair sends over 100,000 piece requests per second on 5,000 connections per process. |
| gRPC for control, our own frames for pieces (chosen) | Control calls carry batches, so their fixed cost is shared. |

The fixed cost was larger than assumed. With batches of 64 repairs, RPC threads took 29% of a metadata node's CPU, more than its state machine's 22%. [Larger batches](request-batching.md) removed about a third of that node's total.

gRPC's reconnect backoff grows to two minutes and has no public setting, so a task resets it twice a second.

## One certificate

Superseded by [node certificates](node-certificates.md).

Every trusted role holds the master key, so certificates per role would separate nothing. All roles share one certificate with a fixed name, which lets a worker on any machine join by starting, with hostname verification still on. The cost is that a single machine cannot be revoked.

A process with another master key or erasure code would write unreadable chunks, and a worker with it would report every intact piece as corrupt. Each call therefore carries a description of those settings, and servers reject a mismatch.

## Lease

Writing each renewal to the Raft log was rejected: a log entry has no monotonic time that another replica could use. The cluster leader keeps the expiry in memory and confirms each renewal with ReadIndex. A new leader assumes that the lease was renewed when it was elected. Only changes of holder and of shard minima are replicated. With a 4 s lease and a 0.4 s margin, commits resumed 4.5 to 4.7 s after the scheduler leader was lost.
