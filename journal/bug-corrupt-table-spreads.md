# One corrupt metadata block reached every backup and new replica

Status: fixed

Found by the tester of metadata replication (a model), by reading.

## Cause

A snapshot consists of hard links to RocksDB's table files, which were copied without a check. A leader with one bad block answered some reads with errors, and kept leading. Each backup and each new replica inherited the block, until the last intact backup had expired.

## Fix

The store remembers a failed checksum. The sender of a snapshot verifies its tables: a backup fails and continues from the next leader, and a replica receives no file before the check has passed. A corrupt replica stops while intact voters have a majority. Otherwise it runs, and passes leadership to an intact voter.

## Rejected

- Verifying at the receiver. SOFAJRaft has deleted the previous snapshot by then, so one bad replica would become two. It would also refuse a whole earlier backup for one block.
- Stopping every corrupt replica. A group that had already copied the block to all replicas would lose access to its intact records.

## Cost

A snapshot is read twice, and a new replica waits for the first read. A group whose replicas are all corrupt writes no backup. Damage that nothing reads stays unknown, and a restart forgets it until the next read. An operator still has to empty the node.

## Tests

`MetadataStoreTest.everyReadReportsCorruptBlock`, which also showed [a second bug](bug-damaged-record-reads-as-absent.md). `RaftRuntimeTest.emptyReplicaReceivesSnapshotOfIntactVoterInsteadOfCorruptLeader` and `corruptSnapshotFailsItsExportAndStopsOnlyAReplicaThatIsNotNeeded`. Each failed with its part of the fix disabled.
