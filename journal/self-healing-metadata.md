# Metadata groups that survive a dead node

## Problem

A restarted replica asks every voter before it takes part, because its disk may be an old copy. With one of three voters dead, a second restart therefore stopped the group until an operator ran `metadata recover`, and a silent shard holds all repair. `DeadNodeIT` fails on commit `0529017`, which never replaces the dead voter.

Three replicas cannot do better: the restarted and the dead one may have been the only holders of a write. So dead voters are replaced, after 120 s so that a restart moves nothing, and larger clusters use five replicas.

## The model

`OldDiskModel` runs abstract Raft with joint consensus behind the production `StartupRules` and `SuspendedVoters`. Requests are lost, delayed and repeated; replicas restart and roll back, one rollback at a time; Raft steps run between the calls of a check. It does not model snapshots or empty disks, whose old id is a voter that never answers. `-Draft.model.runs` sets the number of runs in `OldDiskModelTest`.

| Startup check | Voters | Runs | Runs that lost a committed entry |
| --- | --- | --- | --- |
| None | 3 | 50,000 | 27,903 |
| None | 5 | 50,000 | 13,141 |
| Without one voter, which is suspended | 3 | 50,000 | 3,669 |
| Without one voter, no suspension | 5 | 50,000 | 11 |
| Suspension, but the fence from the answers before it | 5 | 50,000 | 5 |
| **Production** | 3 | 300,000 | 0 |
| **Production** | 4 | 50,000 | 0 |
| **Production** | 5 | 200,000 | 0 |

Asking three of four peers intersects every *completed* majority, which looks sufficient. It misses a majority in progress: the silent leader holds the rolled-back replica's acknowledgement, gets one more after the check, and commits an entry that the other three can then overwrite. With uniformly chosen faults, 3,000 runs did not find this, so faults now prefer the two ends of the last accepted request.

Two ways to end a suspension were rejected by analysis. Merging the voter's position into one replica's fence leaves the other replicas without it. Raising the fence's term would depose a healthy leader whenever the voter returns. A term limit for that one sender needs no coordination and no stored state.

## Faults in the previous rule

The earlier model had fixed voters. With replacements, the unchanged rule for three voters lost an entry in 2 of 50,000 runs, and after the first two fixes in 1 of 200,000. Automatic replacement would have made all three more likely, because it leaves removed voters that return.

| Fault | Rule |
| --- | --- |
| A rolled-back replica was elected under its old configuration, by its own vote and that of a removed voter without a fence. | A candidate must reach its own fence. |
| A check passed among replicas whose logs all named the old voters, although one fence showed that a longer log existed. | Some answer's log must reach every fence. |
| A leader that was removing itself was no longer asked, but still counted the lost acknowledgement. | Such a leader confirms no write or read. |

The model does not cover the wiring. Suspension at first had no effect, because the RPC service bypassed the method that checks it; `leaderThatMissesStartupCheckLeadsOnlyInLaterTerm` found that.

## Cost of five replicas

`wimbrel bench scheduler --chunks 1000000 --hosts 100 --shards 4 --metadata-nodes 5 --metadata-replicas R --seed S`, control plane only, alternating, on an otherwise idle 8-core VM. Every run verified.

| Seed | Replicas | Metadata CPU per repair | Peak RSS of a metadata node | Chunks/s |
| --- | --- | --- | --- | --- |
| 11 | 3 | 140 µs | 913 MiB | 35,901 |
| 11 | 5 | 194 µs | 1,199 MiB | 28,957 |
| 12 | 3 | 135 µs | 892 MiB | 38,575 |
| 12 | 5 | 202 µs | 1,225 MiB | 28,851 |
| 13 | 3 | 140 µs | 905 MiB | 37,289 |
| 13 | 5 | 190 µs | 1,221 MiB | 30,453 |

CPU time rose by 39%, 49% and 36%. Two earlier pairs, with 300,000 chunks on an overloaded machine, had shown only 28% and 8%. These short runs include the compilation in five JVMs on both sides, and almost no compaction, so plan for up to 5/3 at full size, as for disk space.

Five is the default on five or more nodes. More nodes can supply the capacity, whereas with three replicas a second restart before the replacement stops repair until an operator acts.

## Rules in detail

These are the rules and constants at `f45696f3`. [The manual](../docs/replication.md) explains the model.

A group that one more fault would stop removes a dead voter, even if no node can replace it: one of three, or one of two dead among five. The majority keeps its size, but the others can then restart. That happens after `metadata_replacement_delay_s`, and in a group of three about 3 s after the voter's process or replica has stopped. Until the removed replica has caught up again, `wimbrel metadata status` shows its phase as `changing`, and no other node should be stopped.

- **With an existing disk,** a node cannot tell whether that disk is an old copy. So it first agrees with its peers on their most advanced log position, and none of them votes for a candidate behind it.
- **With a damaged table file,** a replica raises `metadata_replica_failed` at the first failed read. It passes leadership to an intact voter, and stops while the group does not need its vote. After a temporary I/O error it returns by itself. Snapshots are verified: no backup inherits the damage, and another replica does only if no intact voter can lead.
- **With a damaged log,** a replica notices that it has lost synced entries, and catches up like an old disk. If damaged logs, with missing voters, make up a majority, the group waits for a recovery.

That check tolerates one old, empty or damaged disk per group at a time. Of five voters one may be missing, unless the others still follow it as their leader; of three, none. If more are missing and not yet [removed](../docs/replication.md#placement), the restarted replica waits for their return or a recovery, because they and its own disk may have been the only holders of a write.
