# Scheduling protocol

[Repair leases](repair-leases.md) supersede its handling of started repairs.

## Problem

One scheduler must start chunks in global health order, with a queue of 1,000, while any message can
be lost and any process can pause. Inversions must stay under 2 s without process faults.

## Decisions

Only the chosen side of these was built, so the reasons are arguments, not measurements.

| Question | Rejected | Chosen, and why |
| --- | --- | --- |
| Transport | Streams with pushed reports | Unary polls, one outstanding per peer. A reconnecting stream needs the same loss recovery anyway. Two sequence numbers per poll provide it, and batches grow with load by themselves. It costs up to 100 ms of delay and about 12 idle polls per second per shard. |
| Marks | Separate queued and started marks, renewed one by one | One kind, owned by the scheduler and dropped per session. The shard never needs to learn of a grant, so no message can race with one. |
| Shard failover | Reinstall started marks at the new leader | Allow duplicate grants. The scheduler does not know chunk ids, so a reinstalled mark could hide a new chunk at a reused index. |
| Host event | Discard the shard's whole queue | Recheck queued healths in every poll. That also covers piece reports and deletions. |
| Shard behind on host events | Stop after 45 s | Stop after 1 s. A lagging shard would otherwise allow a 45 s inversion with no process fault. |
| Second observer of a transport error | Another worker | The shard leader, so that a cluster with one worker also makes progress. |

## Blocked chunks

| Version | Result |
| --- | --- |
| Read the record at begin and compare its hosts with the accepting hosts; reread only after a host starts accepting | 2.09 reads per repair in `host-scarcity.json`, which looked sufficient. The simulation then found 5.4 (2,914 reads, 541 repairs): a flapping host made the shard reread 259 blocked chunks at each return. |
| Look the chunk up in the accepting hosts' posting lists | No read: 2.00 reads per repair in the same scenario. The lookup runs only when a chunk has at least as many live pieces as there are accepting hosts. |

## Measurements

The state machine alone, driven in one thread by an uncommitted harness with 1,000 fake workers and 32
fake shards, without RPC or serialization, made 2.8, 3.0 and 2.8 million grants per CPU second on a
loaded 8-core VM. With the maximum of 250,000 started chunks the JVM used 42 MiB of a 128 MiB heap. A
`TreeSet` is therefore fast enough for the upload heap, and no bucket queue was written.

Longest gap between repair commits, one run each of `process-faults.json` and `restart-faults.json`
on an 8-core AMD EPYC VM that also ran the simulation:

| Fault | Gap |
| --- | --- |
| Scheduler leader partitioned | 4.4 s |
| Scheduler leader paused | 4.6 s |
| Metadata leader paused | 2.4 s |
| One metadata node killed | 0.7 s, 0.2 s |

## A prompt start is not enough

In an early `stale-health.json` run the 11-piece chunk started 0.16 s after it became the worst, and
was safe only after 27 s. The outage was committed in several host events, so the chunk was granted at
health 24. That attempt took 24 s and rebuilt 6 pieces; a second one took 2.6 s. A started chunk cannot
be granted again, so the fix was in the transfer: it stops using hosts that go offline meanwhile, and
also rebuilds their pieces. On seeds 2 and 12 the chunk then started after 0.10 and 0.13 s and was safe
after 4.0 and 2.8 s, with at most 1,405 chunks started at once.

## The bandwidth limit

A grant was first charged the mean of recent repairs. After a few 7-byte files, `repair limit 1` then repaired 98 chunks of 700 kB in under 21 s, and the resulting debt would have stopped all repair for minutes. Since `b92f3a5` a grant is charged as a full chunk and refunded with its outcome. The cost is that a backlog of small chunks does not reach the limit.

## Rules in detail

These are the rules and constants at `5276076d`. [The manual](../docs/scheduling.md) explains the model.

The leading scheduler holds a [lease](../docs/failover.md#the-scheduler) from the cluster group. If that expires, it discards its queue, and a standby refills its own from the shards. A leader also yields when it appears to be partitioned from shards or workers. Running repairs still commit, and a second grant of their chunks backs off.

A paused process starts nothing stale: the scheduler checks its lease again after it has chosen a grant, and a worker drops a grant that it has not begun 5 s after asking for it.
