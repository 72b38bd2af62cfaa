# The read counts in `status` fall when a metadata node restarts

Status: fixed

Found by a tester of the operator's tools (a model): repair reads fell from 717 to 154 while commits rose.

## Cause

`repair_commits` is replicated, but `metadata_reads_by_purpose` was the memory of whichever process led each shard. Their ratio was wrong after any restart or leader change.

## Fix

From feature level 3, each log entry carries the reads that its proposer made since its previous one, and the shard sums them. Reporting the leader's uncommitted reads as well would make the count fall again at a crash. A periodic command was rejected, because audits read all the time, so no shard would ever be idle.

## Cost

About 20 bytes per purpose in an entry. The counts lag until the shard's next write, and a killed leader's last reads are not counted. The history checker does not use them.

## Test

`HealthQueriesTest.successorReportsReadsOfPreviousLeader`. It fails when the status has the replica's own counts.

## The same lead's second part is refuted

One host's reported space cannot falsify `capacity`: `CapacityQuery.fetchHosts` limits each value to the registered capacity, by the same `HostSpace.limitTo` that `ProbeTracker` uses. This is from reading. Within that limit the values are the host's claims, as the manual says.
