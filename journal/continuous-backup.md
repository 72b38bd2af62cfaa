# Shipping the logs between full backups

## Problem

With every metadata node destroyed, a restore lost up to six hours of acknowledged files, and `loss` reported nothing. The goal is 10 s, without slowing repair, and without depending on the target's availability.

## Options

These were compared by analysis; only the last was built.

| Option | Why not |
| --- | --- |
| Frequent incremental snapshots | Each needs a flush and a health checkpoint, and compaction rewrites files that have not changed. |
| Acknowledge a write after the target has it | A hanging target stops the cluster. |
| Each leader ships its own log, and a restore cuts by time stamps | The cut is only as consistent as the clocks, and there are four writers and positions to fence. |
| A spool on each node | It fills the disk while the target hangs, and duplicates the Raft log. |
| **The cluster group's leader pulls all logs** | Chosen. The Raft log is the only buffer, and the apply path has no new code. |

## Decisions

- **A cut** is one index per group: ReadIndex on the shards, then on the cluster group, so that every host and subscriber that a shard names exists. The reverse dependency, a deleted subscriber or removed host, discards the cut. Requiring an unchanged cluster version instead would starve the backup during an outage.
- A shard without a leader keeps its old index. The others are still shipped, and the reported time stays behind.
- Segments are immutable, and named by log index. A deposed leader can only repeat committed entries, so there is no lock and no conditional write.
- A truncated log starts a new chain and a full backup. That is also how a restore or recovery is noticed, so neither has code for it. A leader defers snapshots for the shipper as it does for a slow follower, up to 16 times 64 MiB.
- A restore chooses the backup that *reaches* the latest time. The first draft took the newest, but a manual backup that starts before its chain would have hidden all later logs.
- An export saves a snapshot, so two manual backups in a row would truncate unshipped entries. An export now waits up to 5 s for the shipper.
- The first host registration waits for the target to be adopted. A limit of 5 s failed a cluster start at a load average of 400, so that wait now outlasts the retries of its caller.

## Results

One run of `ContinuousBackupIT`, with six clients on real processes and other builds on the same cores. Every write acknowledged before the reported time was read back.

| Target | Earlier fault | Reached, before the loss | Lost writes |
| --- | --- | --- | --- |
| Directory | The first node was killed | 2.0 s | 244 of 1,311 |
| SeaweedFS 4.18 | The server was paused until the alert | 0.4 s | 107 of 3,163 |

`bench scheduler --chunks 600000` on 8 cores, alternately, with a directory:

| | Commits/s | Metadata CPU µs per repair |
| --- | --- | --- |
| Before | 31,615; 34,754; 32,578 | 150; 140; 141 |
| With shipping | 34,089; 31,609; 32,770 | 146; 158; 154 |

The mean rate fell by 0.5%, which is within the noise; CPU time rose by about 6%. Segments were 2.0 to 2.6 s apart during repair, and up to 5.3 s during the bulk load. The logs of the whole run were 319 MB, and needed no second chain.

Replaying them took 33 to 34 s while the reader waited for each block, because a segment holds one group after another. With 128 MiB of read-ahead it took 19 to 22 s. That is about 60,000 chunk creations or repairs per second, so six hours at 10,000 commits/s would take an hour. Nothing starts a backup early to bound that.

## Rules in detail

These are the rules and constants at `f45696f3`. [The manual](../docs/backup.md) explains the model.

- Raft terms and log indexes jump to the wall-clock time, or beyond the target's highest index if the clock is behind, so epochs and versions exceed every earlier value. Host and subscriber ids skip 100,000.
