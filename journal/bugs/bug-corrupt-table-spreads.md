# One corrupt metadata block reached every backup and new replica

Status: fixed

Found by the tester of metadata replication (a model). With one damaged block on the leader, 33 of 200 GETs got 503, and no alert named it. The rest is from reading.

## Cause

A snapshot consists of hard links to RocksDB's table files, which were copied without a check. A leader with one bad block answered some reads with errors, and kept leading. Each backup and each new replica inherited the block, until the last intact backup had expired.

## Fix

The store remembers a failed read. The sender of a snapshot verifies it: a backup fails and continues from the next leader, and a replica receives no file before the check has passed. A corrupt replica stops while intact voters have a majority. Otherwise it runs, and passes leadership to an intact voter.

## Mistakes in the first fix

The tester of this fix (a model) saw the first case end with 3 failed GETs and a new leader after 2 s, and found these.

- A corrupt replica sent no snapshot even if it was the only copy, as after a recovery or the restore of an earlier backup. The shard then never started. It now sends one if no intact voter can take over, and a recovery prefers an intact survivor among equally advanced ones.
- Only tables were verified, but a snapshot also copies the manifest. With one damaged byte there, backup and restore succeeded, and none of 200 files was readable.
- A leader that found its damage while it added a replica led for 47 s, until the tester paused it. SOFAJRaft refuses a transfer during a change of voters, so it now steps down. The first test had missed that, because the library does not wait for a replica that lacks under 1,000 entries; with more, it failed.
- An unreadable sector did not count as damage. That correction has no test.
- A corrupt replica stopped although the old half of a joint configuration needed it. It now stops only while an intact voter leads without it (`GroupSurveyTest`, which failed without that).

The test of the first showed another: the corrupt replica stopped in favour of voters that could not be elected yet.

A second tester (a model) reran those cases. All passed, except that the recovery left 33 of 200 files unreadable beside an intact survivor. That tester found three more mistakes, whose corrections have no test of their own. That leader first restarted instead of stepping down, and its startup check then waited for a lost voter; the script that showed it has since passed twice. A truncated table failed the size check without counting as corruption. The permission to send corrupt state outlived the corruption. A later review found that the fix [stopped intact replicas](bug-intact-replica-stopped-as-corrupt.md).

## Rejected

- Verifying at the receiver. SOFAJRaft has deleted the previous snapshot by then, so one bad replica would become two. It would also refuse a whole earlier backup for one block.
- Stopping every corrupt replica. A group that had already copied the block to all replicas would lose access to its intact records.

## Cost

A snapshot is read twice, and a new replica waits for the first read. A group whose replicas are all corrupt writes no backup. Damage that nothing reads stays unknown until a snapshot is sent or [a recovery verifies it](bug-recover-copies-corrupt-survivor.md). A corrupt leader also sends its state while the only intact voter is briefly unreachable. An operator still has to empty the node.

## Tests

`MetadataStoreTest.everyReadReportsCorruptBlock`, which also showed [a second bug](bug-damaged-record-reads-as-absent.md). `RaftRuntimeTest.emptyReplicaReceivesSnapshotOfIntactVoterInsteadOfCorruptLeader` and `corruptSnapshotFailsItsExportAndStopsOnlyAReplicaThatIsNotNeeded`. Each failed with its part of the fix disabled, and so did `GroupRecoveryTest.corruptSeedReachesOtherReplicasBecauseItIsTheOnlyCopy` and `MetadataStoreTest.verificationChangesNoFileAndReportsDamagedManifest`.
