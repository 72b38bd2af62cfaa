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

## A disk filled again

Before [the next full-size run](full-size-verification.md), nodes began to report free space and replica sizes, and the planner to keep a disk reserve (`18df9f8`). Estimating bytes from chunk counts was rejected, because file attributes and compactions change the ratio. A disk of 23 GiB filled nevertheless.

| Time after `metadata add` | Event | Free on the source |
| --- | --- | --- |
| 3 s | The shard of 45 million chunks starts to move from its leader to the new node. The source now looks underloaded, and is assigned four small replicas within 40 s. | 12.2 GiB |
| 197 s | The snapshot has arrived. The new replica answers `EBUSY` while it applies the log. | 4.2 GiB |
| 221 s | The new replica is saving its own snapshot. The leader has truncated its log, and starts a second transfer. | 3.2 GiB |
| 396 s | The source's replicas begin to stop. Another voter leads, and starts a third transfer. | 0 |
| 538 s | The new node leads the shard. | 0 |

| Defect | Change |
| --- | --- |
| The reserve covered only the replicas planned for a node. An outgoing replica also grows, because the transfer retains a snapshot while repairs rewrite the tables. | Outgoing replicas count until they are deleted (`cce995d`). By calculation, the source would have received none of the four. |
| A peer counted as catching up for only 10 s after an accepted append. That this allowed the truncation is inferred from the logs. | An `EBUSY` answer counts too (`c27f252`). |

Both have unit tests, and neither was run at full size. Moving replicas off the full node did not help: the first such move began 60 s before the disk was full, because the space of the outgoing shard counted as about to be freed. Groups with a failed replica are not balanced, so the node had to be retired. The first remains; the second is [fixed](#filling-a-disk-on-purpose). fsck found no mismatch afterwards.

With both changes, [four moves of shards with about 30 million chunks](benchmark-runs.md#moving-large-shards-under-load) completed under load. That cluster had no small replicas, so it did not exercise the first change.

## Received snapshots were retained

In that run, the disk use of a node that had received two shards grew from 13 to 21 GiB in six minutes, and fell to 10 GiB at a restart. SOFAJRaft 1.4.1 never closes the reader of a snapshot that it installs successfully, so its reference count keeps the directory. The hard links then retain every file that compactions replace. This probably helped to fill the disk above, whose node had received four replicas. The driver now closes that reader. `RaftRuntimeTest` waits for the directory's deletion, and fails without the change.

## Filling a disk on purpose

A full node needed a manual retirement, and the commands waited without end. Commit `e09d7e6` replaces a replica that has failed without disk space, and ends the commands after 2 minutes without progress.

| Option | Verdict |
| --- | --- |
| Replace every failed replica | Not built. Other errors can end with a retry after 10 s, and a move copies gigabytes. |
| Let the replacement use a target's reserve, as a retirement does | Not built. One full disk would fill the next. |
| A fixed timeout for the commands | Not built. One snapshot took 190 s at full size, and a change can move dozens. |
| Count any change of the received bytes as progress | Only while there is no error, because a transfer that does not fit restarts forever. |

One run on a loaded 8-core machine used 1.5 million chunk records in 3 shards, about 1,100 repairs/s from `bench scheduler workers`, and a fourth node on a tmpfs of 1,200 MiB. The fourth node and the commands had `f1b2fdf` from step 4 on; everything else ran `67ea86c`.

| Step | Result |
| --- | --- |
| 1. Add the fourth node | Returned after 13 s and three moves |
| 2. Fill its disk | Its three groups had other voters within 20 s |
| 3. Retire the first node | Exited with status 1 after 120 s, naming the failed replica and each group that had no target |
| 4. Free the disk, restart that node, repeat the command | Returned after 24 s |
| 5. Fill the disk again, with three members | The replicas of the cluster group and of one shard failed |
| 6. Add the first node | Both were replaced within 7 s; returned after 19 s |
| 7. Free the disk | The node deleted them within 6 s, without a restart, and received three shards again |

The first three nodes began with 551 to 552 MiB each, and none exceeded 647 MiB in samples 3 s apart. fsck found no mismatch after 547,000 repairs. No transfer was long enough to be repeated, so this does not replace a run at full size.

**Step 2 found a defect.** A node records a replica's retirement before it deletes the files, and could not write that record. It kept 323 MiB and retried ten times per second. It now closes the log first, which frees about 20 MiB of preallocated space (`f1b2fdf`). In step 6 that deleted both running replicas although the disk was being refilled every 0.4 s. The two failed ones had closed their logs earlier, and waited for step 7. A full node still logs its failure to save the placement four times per second.

## Adding a node that has just restarted

`MetadataMembershipIT` failed once: no replica moved to a node that was added within a second of its start. The command's output was not kept, and six repetitions passed. By the logs' timing, the leader's channel to that node had not reconnected, so its check failed at once. The check now waits up to 3 s for the channel. This cause is inferred, and was not reproduced.
