# Moving replicas between metadata nodes

## Problem

Placement was a function of `metadata_nodes`. Adding a node moved most groups, and needed a restart of every process. It also ignored sizes: with Zipf-sized subscribers in 48 shards on 16 nodes, the fullest node gets over 1.5 times the mean (`PlacementPlannerTest`).

## Options

| Option | Verdict |
| --- | --- |
| Rendezvous hashing over a replicated node list | Not built. It moves little, but cannot see that one shard is five times the mean. |
| Moving subscribers between shards | Not built. Piece keys and epochs contain the shard id, and the largest subscriber alone is most of the imbalance. |
| A placement record in the cluster group, changed by greedy steps | Chosen. The fullest node has under 1.2 times the mean in that test, and 1.08 times the mean disk use at full size. |

Each node keeps a copy of the record and answers for it without a leader, because the cluster group itself can move.

## The startup check

- It already took its voters from the most advanced log, so it follows a move. `diskFromBeforeMoveAndLaggingNewVoterNeverFormMajority` starts a disk from before a move together with the removed voter.
- A new replica waited for every voter, so it could never replace a dead one. A replica that no answer names as a voter now skips the check while a leader has a majority.
- Three empty disks could create an existing shard anew. No group is created once any node has seen a committed placement.
- A sole node that grew by command alone would elect itself after a rollback. It must list its peers in its configuration first.

## What the full-size run found

| Defect | Evidence | Change |
| --- | --- | --- |
| SOFAJRaft grows its snapshot read buffer by 1 KiB at a time | 20% of a leader's CPU profile; a follower was still behind 3 minutes after its transfer began | `jraft.byte_buf.size` equals the block size. The same follower then received 3.1 GiB in under 45 s. |
| One 1 MiB block per round trip | 5 GiB took about 170 s under repair load | Blocks of 8 MiB. Not measured alone; afterwards 11 smaller replicas moved in 45 s. |
| A shard that did not answer weighed nothing | 23 needless moves after a restart | No balancing unless every size is known. |
| With the new node at its limit, the planner made second-best moves | 8 of 10 moves did not involve the new node | It waits for the best target. |
| Two snapshots can truncate the log that a slow replica still needs | A follower of the largest shard needed a new snapshot at least twice, and once filled its disk | Snapshots are deferred while a peer receives entries from before the last one. Not measured alone, and no test forces it. |

Deferring costs replay time: a leader killed during a long transfer took 23 s to replay that shard, while all others led within 12 s of the start.

No fsck finished after these moves, and the run [was not repeated](control-plane-throughput.md#full-size-with-one-namespace).
