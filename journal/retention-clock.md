# The time that ends a retention

## Problem

A shard's only time was the wall clock of the leader that proposed a command. A leader whose clock is a year ahead would end every compliance retention, and expire every object that a lifecycle rule covers. Deletion cannot be undone, so both must err toward keeping data.

## Options

These were compared on paper. `ObjectLockTest` and `LifecycleTest` inject each failure into the chosen one.

| Option | Failure |
| --- | --- |
| The leader's wall clock | One forward jump ends everything. |
| The median of the replicas' wall clocks | They share a time server, or one machine. |
| One shard clock that follows the wall clock at a bounded rate | If it may catch up after downtime, a jump shortens every retention by that rate. If not, all past downtime delays every future retention. |
| Refusing deletions after a detected jump | A jump looks like downtime, so an operator must confirm each restart, and that command can shorten a retention. |
| **The wall clock, and a deadline in elapsed time per version** | Chosen. Only downtime during a retention extends it. |

## Design

Each command carries the leader's term and monotonic clock, and an idle leader proposes one per second. The shard adds the intervals between readings of one term. A retention ends when the wall clock has passed its date, and that sum has grown by its duration.

- **The state machine does the sum.** In the first design the leader sent its own total. A command that is delayed across two elections could then add time from before a retention began. Readings of an older term are now ignored.
- **One step adds at most 5 s,** because a monotonic clock can jump too, in a migrated or resumed machine.
- **The duration comes from the client's clock.** With the leader's, a clock that is 29 days ahead would turn 30 days into one. The gateway takes the earlier of its own time and the signed `x-amz-date`; for a presigned URL, only its own. A default retention is a duration already.
- **A restore** returns the sum and the deadlines to the same earlier state.

Lifecycle rules use the third option, at 1.01 times the real rate. They promise no exact time, and objects from before the upgrade have no deadline. The first rate was 2, and [an independent check](version-audit.md) saw objects with a lifetime of 120 s deleted after 80 s. Now a jump takes at most 1% of a lifetime, but the delay from a day of downtime takes 100 days to vanish. A write under a clock that jumped back ages from the shard's time.

## Measurement

On a local cluster, a client retried the deletion of a version with 20 s of compliance retention every 0.1 s. It succeeded 0.26 s after the date. With each of the three metadata nodes killed in turn during the retention, it succeeded 0.15, 1.39 and 0.70 s after it.

A first run showed a deletion 0.14 s early. The script was wrong: boto3 drops the fraction of a second from the date that it sends.

## Limits

- Time without a leader does not count, and each failover loses up to two more seconds. A cluster that is stopped for a week keeps its locked versions a week longer. A single PUT extends its explicit retention by up to its own duration.
- A default retention that is set while the leader's clock is ahead lasts until that later date.
- NTP can slew the monotonic clock. That shortens a retention only if the wall clock is ahead too, and by at most the slew rate.
- An operator can still remove locked versions, by restoring an earlier backup or by destroying disks.
