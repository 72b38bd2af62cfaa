# Early expiry deleted a chunk's only pieces, and those of backups and downloads

The handling of trash that a backup needs is superseded by [the earliest restorable time](../earliest-restorable-time.md).

Status: fixed

Found by reviews of the journal and of the code (models). Each case was reproduced with a real shard and real hosts in one process.

## How it showed, and the causes

1. After a restore, a low host's trash of an existing chunk was deleted at once, although the restored record named pieces that no longer existed. The passes waited for all hosts to be reconciled, but an overdue host counted as reconciled.
2. Any host below 2.5% free, by its own claim, lost trash that a retained backup needed, even while the other hosts were empty and nothing needed repair.
3. Without a backup, the trash of a deleted file was deleted at age 0, while a download still read it.
4. After the first fix of case 2, a backup still lost whole files while chunks were at risk and space was short everywhere.

## Fix

1. The wait is gone. Each chunk is judged by its live pieces on hosts that this leader has listed and audited. Its trash is deleted only if there are 20 of them, or the same index is among them. A host that stalls therefore holds back only the chunks that depend on it.
2. Needed trash is deleted only while a chunk is at risk and fewer than 20 hosts have space. With 20 targets, repair can make every chunk safe.
3. From feature level 3, gateways report the age of their oldest download, and younger trash stays.
4. Even then, only redundancy goes. The pass lists all hosts, and deletes a piece only if enough checked hosts list lower indexes of its chunk: one more than the worst chunk at risk has, and at least 15. A host counts for one piece of a chunk, so it takes six lying or failing hosts to lose it. The search for the oldest trash is gone.

Deleting the indexes from 20 without a listing, the first step of the earlier fix, is not safe: space is short when many hosts are gone, and fewer than 10 of the lower indexes may remain. Never deleting needed trash was rejected too: a chunk with 11 pieces would wait for up to two days beside deleted ones with 30. Taking pieces from healthy saved chunks was not built; it frees at most 2 of 30 before they need repair themselves.

On real processes, 45 full hosts held about 140 files. One in 20 was deleted after a backup, 15 hosts were killed, and the backup was restored. Before the fourth fix, 8 files were unreadable; with it, none. The least healthy remaining chunk had 18 pieces before, and 15 with the fix. Each build ran once.

A tester of the fourth fix (a model) found three faults in it by reading. Its pass over all hosts also deleted trash and surplus pieces on hosts with ample space; those are now only listed. And the lowest 15 indexes could depend on one provider; a chunk now keeps 10 outside each, if it had them. `keepsAllTrashOnHostsThatAreNotLowOnSpace` and `keepsAPieceThatTheChunkNeedsWithoutItsLargestProvider` failed without these corrections.

The third was that a copy trashed long before its chunk's deletion counted as kept, but expires before the backups that need the chunk. Six such copies among the lowest 15 indexes lost it. Nodes now report the ages of all their backups, also of one that is being written, and dry runs bisect each host's trash between those ages. A piece justifies another's deletion only if every backup that retains the other retains it too. The ages are exact only to 25 s, so expiry keeps trash for 25 s longer.

Two other fixes were considered. Keeping the 15 newest pieces needs no backup ages, but two passes that measure slightly different ages could delete each other's kept pieces. Trashing the kept pieces again would hold their space for two more days, and for ever if a host only pretended to delete its excess.

A running download of a deleted file knows only the pieces of its record. It can still end with an error if most of the kept pieces are replaced copies; a restore adopts those.

That tester's scripts `expiry_on_empty_hosts.py` and `expiry_keeps_backup.py` each passed once on 2d4cf5dd, and once with this fix. In the second, 100 deleted files were reduced to 15 to 19 pieces, and all were readable after the restore, also without one provider. Neither script creates stale copies.

## Cost

On nearly full hosts, the trash that a backup needs now also delays the repair of safe chunks, and once its redundancy is used that of chunks at risk, until the backup is deleted or hosts are added. No rule avoids that: space that cannot hold both must either delay a repair or lose a file. One long download holds back all newer trash of deleted chunks in its shard, and such trash always stays for 20 s. A pass needs up to 55 MB more. While a metadata node does not answer or runs 905709d, its backups are unknown, and no needed trash gives up redundancy.

## Tests

`SpaceReclamationTest.keepsTheOnlyPiecesOfAChunkAfterARestore` and `keepsTheTrashOfARunningDownload` failed on the old code; the first lost the piece when hosts were overdue. `EpochLeasesTest` and `SlowRequestTest` cover the gateways' reports.

The first replaces a test that asserted the wait itself; it makes the same checks of the pieces, and adds overdue hosts.

`BackupTrashRetentionTest` covers cases 2 and 4, and restores the backup. Its `keepsTrashThatABackupNeedsWhileChunksAreAtRisk` was the expected failure of case 4. It replaces the test of oldest-first deletion, which required the loss, and keeps that test's checks of the delay and the alert.

`countsNoPieceThatWasTrashedBeforeItsChunkWasDeleted` was the expected failure of the stale copies. It had no backup between the copy's replacement and the deletion, and without one both expire together. It now has one, and fails if the trash ages are ignored. `BackupAgesTest` covers silent and older nodes.
