# Early expiry deleted a chunk's only pieces, and those of backups and downloads

Status: open where space cannot hold both the trash and the repairs of chunks at risk (expected failure `BackupTrashRetentionTest`), and otherwise fixed

Found by reviews of the journal and of the code (models). Each case was reproduced with a real shard and real hosts in one process.

## How it showed, and the causes

1. After a restore, a low host's trash of an existing chunk was deleted at once, although the restored record named pieces that no longer existed. The passes waited for all hosts to be reconciled, but an overdue host counted as reconciled.
2. Any host below 2.5% free, by its own claim, lost trash that a retained backup needed, even while the other hosts were empty and nothing needed repair.
3. Without a backup, the trash of a deleted file was deleted at age 0, while a download still read it.

## Fix

1. The wait is gone. Each chunk is judged by its live pieces on hosts that this leader has listed and audited. Its trash is deleted only if there are 20 of them, or the same index is among them. A host that stalls therefore holds back only the chunks that depend on it.
2. Needed trash is deleted only while a chunk is at risk and fewer than 20 hosts have space. With 20 targets, repair can make every chunk safe. Indexes from 20 go first on all hosts, because oldest-first removes whole chunks.
3. From feature level 3, gateways report the age of their oldest download, and younger trash stays.

Never deleting needed trash was considered. Chunks at risk would then wait for up to two days of backups, at 1 to 3% churn per hour, to protect files that their owners have deleted. Where the space does not hold both, no rule keeps both, so the saved files win and `trash_expired_early` is raised. In that case a backup can still lose files that were deleted or overwritten after it.

## Cost

On nearly full hosts, the trash that a backup needs now also delays the repair of safe chunks, until the backup is deleted. One long download holds back all newer trash of deleted chunks in its shard, and such trash always stays for 20 s. A pass needs up to 35 MB more.

## Tests

In `SpaceReclamationTest`: `keepsTheOnlyPiecesOfAChunkAfterARestore`, `keepsNeededTrashOnAFullHostWhileRepairHasOtherTargets`, `keepsNeededTrashOnFullHostsWhileNoChunkIsAtRisk`, `deletesTheHighestPieceIndexFirstForAChunkAtRiskInAnotherShard` and `keepsTheTrashOfARunningDownload`. All failed on the old code; the first lost the piece when hosts were overdue. `EpochLeasesTest` and `SlowRequestTest` cover the gateways' reports.

The first replaces a test that asserted the wait itself; it makes the same checks of the pieces, and adds overdue hosts. The test of oldest-first deletion now sets up chunks at risk.
