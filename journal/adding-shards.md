# Adding shards to a running cluster

## Problem

Every process read `shard_count` from its configuration, and the layout check rejected any other value. Three rules also assumed a fixed count:

- No Raft group is created once a placement is committed, so that empty disks never replace a group.
- A shard that has never reported holds all repair at health 0.
- A log cut has one index per group, and a restore needs a snapshot of each.

The options below were compared by analysis; only the chosen ones were built.

## Decision

An addition is two placement changes. The first appends *pending* groups, which their three placed nodes create. The second, once each has a leader and the host table, makes them active and raises the shard count in the cluster version, which every role already polls. The placement balancer performs the second, so any leader continues it.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where the count lives | In the cluster version, derived from the placement | Only in the placement: a restore discards that. In the layout check: every process would need a restart. |
| When subscribers may use a shard | After a second change | At once: a shard without a leader or host table would fail uploads and stop repair. |
| The scheduler's shard list | Grows within the term, with a seeded empty report | A new term: it discards the queue and every grant. |
| Shipped logs | The chain continues, and a segment names the start index of each new group | A new chain: no shard's writes are protected until the next full backup is complete. A snapshot inside the segment: it is later than the cut, so it may name subscribers that the cut lacks. |
| A new group's first log index | The wall-clock time, as after a restore, recorded in the placement | 1: after a restore to an earlier time, a shard id can be added again, and its write epochs would be below those of the pieces that its predecessor left on the hosts. |

The first idea was to let one node build the empty snapshot at a position of its choice, as a restore does. But an old copy of that node's disk could then build it again, at a later position than the real log, and replace the shard with an empty one. With the position in the placement, every initial voter builds the same snapshot, and a repetition is only an old replica. The same number lets a restore replay the shard from an empty state.

A cut during which the count changes is discarded, and a full backup copies the new shards and the cluster group again. So the cluster state of either never counts a shard that it lacks.

## Limits

- A pending group needs all three of its nodes, as a new cluster does. Placing it again elsewhere would allow two sets of initial voters, so a node that is lost for good during those seconds needs a replacement at its address.
- Two additions within one segment lose the first start index, which starts a new chain.
- Host uptime stays recorded in the initial shards, so that no two shards measure one host while the count changes.
