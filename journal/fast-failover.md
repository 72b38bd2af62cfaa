# Failover of both leaders

This continues [metadata-failover.md](metadata-failover.md).

## Problem

In the run on 500 machines, no repair was granted for 5.1 s after the cluster leader and the leading scheduler were killed. The targets are 2 s, and 4 s if both fall silent.

## Phases

`scenarios/variants/leader-failover.json`, with five metadata nodes, on 8 cores of an AMD EPYC VM that other work kept busy. Seconds after the scheduler's fault; the metadata node's follows up to 0.12 s later. Semicolons separate runs.

| Fault | Version | Cluster leader elected | New scheduler term | First report | First grant |
| --- | --- | --- | --- | --- | --- |
| Kill | c54e3a56 | 0.48 | 5.30 | 5.36 | 5.37 |
| | New | 0.50; 0.58 | 1.03; 1.18 | 1.08; 1.24 | 1.10; 1.29 |
| Pause | c54e3a56 | 2.34 | 7.27 | 7.29 | 7.32 |
| | New | 2.42; 1.92 | 3.48; 3.45 | 3.51; 3.49 | 3.53; 3.52 |
| Partition | c54e3a56 | 2.85 | 7.33 | 7.34 | 7.41 |
| | New | 1.84; 2.31 | 3.56; 3.53 | 3.58; 3.53 | 3.61; 3.61 |

The lease was nearly everything. A new cluster leader assumed a renewal at the moment of its election, and waited 4.4 s from there. Finding the new leader, reports, the refill and the workers' switch took under 0.15 s after the new term. Health needs no rebuild, because followers maintain it.

One run each under harder conditions, in seconds until the first grant:

| Condition | Kill | Pause | Partition |
| --- | --- | --- | --- |
| 24 busy loops on the 8 cores | 2.3 | 13.3 | 3.6 |
| Every RPC response delayed by 40 ms, in a temporary build | 2.55 | 4.7 | 3.85 |

Both runs had exactly one new scheduler term per fault, and no election except after a fault or to return leadership. In both, the metadata node was killed 0.7 to 0.8 s after the scheduler, which the first column includes. The 13.3 s had no standby: the scheduler that had been killed needed 21 s to start. In the 4.7 s the election took 3.1 s, probably because a voter was still starting, which prevents an early election.

## Options for the lease

| Option | Assessment |
| --- | --- |
| A lease of 1 s | Not built. One slow commit would empty the queue, and it would barely meet either target. |
| No exclusive lease, only terms | Not built. Shards and workers do refuse old terms, but two schedulers would overlap after every partition. |
| A refused connection ends the lease (chosen) | It gives the gain after a kill. It needs a new TCP connection, because a gRPC channel can report a refusal from before the holder started. |
| Count an inherited lease from the old leader's last majority (chosen) | The 2 s of the election no longer add to the lease. |
| 3 s instead of 4, with renewals every 0.2 s instead of 0.4 (chosen) | Gains 1.1 s, and up to 0.2 s. One renewal may still time out. |

A renewal succeeds only if a majority receives an append afterwards. That majority shares a voter with the one that elects the successor, so each vote reports how long its voter has had no append. The survey before the election cannot replace this, because the old leader may resume between the survey and the vote. A restarted voter counts from its start, and an older build reports 0; both only lengthen the wait. An older leader grants 4 s, so the wait is 4.4 s until feature level 4.

## The election

SOFAJRaft checks for a silent leader on a random timer of 2 to 3 s, so an election took 2 to 5 s. The early election did not apply, because a silent voter might still lead, and its survey waited 3 s for that voter.

Now the survey waits 0.4 s. If a voter does not answer, the others must have heard no leader for 1.4 s. Together that is the 1.8 s without a majority after which the library's leader steps down by itself, so the stall that a leader survives is about the same. Calling the library's pre-vote on time was not built: all followers would start together and split the vote.

A third of the first elections took 2.3 to 2.4 s. The likely cause is that the decisive survey was timed to the millisecond, and had to be repeated when it was answered faster than the first. It now has a margin of 50 ms, which none of these runs had.

The scheduler's calls time out after 1.5 s, exactly when they would have begun to look for a new leader. They now look after a third of their timeout. This was not measured apart.

## Slow status

In that run `status` took up to 5 s around the end of the emergency. This is still unexplained. One step runs only then: once a shard is safe, each status computes under the shard's lock whether it is safe without its unverified hosts. Leadership also returns to the restarted node at about that time. While a metadata node is silent, `status` waits 3 s for its alerts.

## Reads by clients

The same run reported 22.7 million `client` reads for 50,000 files. They come from loading, not from requests: in `outage-400`, 57,883 of 59,826 preceded the run. The loader sends at most 4 MiB per request, which was one chunk. By the code, such a chunk costs nine reads: five for its append, three scans of its extent, and one for the trace. The report adds up all five replicas. 380,000 chunks thus explain 17 million, and about 22 reads per file and replica the rest. Nothing was changed.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/failover.md) explains the model.

The most advanced voter starts an election when a majority has heard no leader for 0.4 s, if every other voter refuses connections. If one is silent instead, it waits 1.8 s. Otherwise Raft's random timeout of 2 to 5 s applies. A call that has waited for 1.5 s, or a third of its timeout, asks the other nodes for a new leader.

A node is *slow* if its timers fire 5 ms late on average, and three times as late as another's, as when a hypervisor withholds a third of its CPU time. After 15 s its groups move their leadership to other voters, until it recovers.

The leading scheduler renews a lease of 3 s from the cluster group five times a second, and grants nothing without it. A standby takes over 3.3 s after the last renewal. A new cluster leader learns from its voters when that renewal can last have succeeded, so the lease runs out during the election. Below [feature level](../docs/replication.md#feature-levels) 4 it allows 4.4 s, for the leases of older builds.
