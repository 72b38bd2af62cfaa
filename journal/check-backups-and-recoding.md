# Independent check of continuous backup, recoding and the upgrade

A model that wrote none of the code tried to make these features lose data or answer wrongly. **It found no fault** in nine restores and one rolling upgrade. Each run was made once, on a shared machine with a load average of up to 450 on 32 cores, so no time here is a benchmark.

## Promises

| Promise | Run |
| --- | --- |
| A restore has every write that was acknowledged before the time that it reports, and loses at most `backup_lag_s` (10 s). | 1, 3, 4 |
| `--until` restores no later write, and refuses times before the earliest restorable time. | 1 to 4; refusal in 3 |
| Restored files read back: pieces return from the trash, and moved ones are adopted. | 1 to 4 |
| Rotated keys stay revoked. A subscriber that was deleted since returns with its files and no known key. | 1 to 4; deletion in 2 |
| Under space pressure the earliest restorable time advances, with an alert, and later states stay readable. | 3 |
| Recoding changes no file, survives crashes, pauses without space, and leaves earlier backups restorable. | 1 to 4 |
| Backups from before feature level 4 stay restorable. | 4 |
| Clients and repair work in every mix of builds during an upgrade. | 5 |
| Repair stays exact with corrupt hosts, and with killed or paused workers. | 1, 2 |
| A forged contribution counts as a corrupt piece. A silent worker's lease expires after 2 s. Commits can ride on renewals. | Not observed directly |
| `repair pause --above-health`, caps for regions and subnets, and surviving the loss of a site | Not checked |

## Method

Runs 1 to 4 used a temporary script on top of `scripts/audit/cluster.py`: real processes, three metadata nodes, a directory as the target, and pieces of 64 KiB. Six clients of three subscribers put, overwrote, copied, deleted and read 84 keys of up to three chunks, without retries. Three more downloaded files of 21 chunks slowly, for 20 s each. `gc --grace-s 2` ran about every 20 s. Gateways wrote Reed-Solomon chunks in runs 1 to 3, so that recoding always had work.

Each key had one writer. A read had to return a value that the record allowed during that read, and a failed write could take effect at any later time. Before each restore, all metadata nodes were killed and their disks deleted. Afterwards, every key had to have a value from between the reported time and the requested one, the listing had to agree, and every earlier access key had to be refused.

## Runs

| Run | Commit | Faults | Result |
| --- | --- | --- | --- |
| 1 | `17c1618c` | 60 hosts. While 346 chunks were recoded, two workers and two metadata nodes were killed, a worker, a scheduler and a metadata node paused for 6 s, and 10 hosts went offline. Then a restore of the latest state, more writes, a restore to before recoding, and one forward to the middle of recoding, with collection between them. | 1,487 requests, no violation. The first restore reached 0.7 s before the loss. |
| 2, first attempt | `17c1618c` | | The cluster did not start, because another had reserved its ports. |
| 2 | `2d9481dd` | 90 hosts. Kills during recoding. After the time to restore, 3 hosts turned corrupt, and 57 went offline in four waves, with 894 repairs and two more kills. The rest was recoded, half of the keys deleted, and the trash collected. A subscriber was deleted, and its name reused. | 350 requests. All 104 files read back from the 33 remaining hosts at the first attempt. Neither key of the reused name was accepted. **The script failed** at one further file; see below. |
| 3 | `0dd3aa77` | 40 production hosts of 32 MiB and one emulated host, filled by overwrites and recoding until uploads got 503. The process of the 40 and a metadata node were killed. A restore to 1.5 s after the earliest restorable time, more writes, and a restore of the latest state. | 1,750 requests, no violation. Recoding paused, the time advanced at least twice, and an earlier `--until` was refused with status 2. The last restore reached 1.6 s before the loss. |
| 4 | `c54e3a56`, then `0dd3aa77` | A backup and a rotation on the release, an upgrade of all processes at once, and recoding. Restores of the latest state, of the release's backup, and of the writes after that. | 589 requests, no violation. The restores of the latest state reached 0.7 and 2.1 s before the loss. |
| 5 | `c54e3a56`, then `2d9481dd` | `python3 scripts/audit --output-dir DIR --upgrade-from RELEASE/wimbrel --seed 132 --base-port 17300 --phases --checks` | 61,975 successful actions on 3,052 keys, no violation. All 154 failures were 503s that a recorded outage explains. Every mix of builds repaired its outage. |

`fsck` found no mismatch in any run.

**The failure in run 2** was a wrong expectation. The deleted subscriber's file had been deleted before the four waves, so nothing repaired it, as [the manual](../docs/backup.md#what-a-restore-changes) says. It had 7 reachable pieces: its read got 503, and `files --unavailable` listed it alone. It read back exactly when the hosts returned. The run's last collection and read-back did not take place. The restore had reported `trash_expired: false`, which says nothing about hosts that were lost since.

**Not explained in run 3:** six copies got `NoSuchKey`. The script also copies from keys that exist only if a failed write took effect, and only this run had many failed writes. But it did not record the sources, so that cause is unconfirmed. No read disagreed with the record.

## Changed tests

The review read the changed and deleted tests from `168161c2` to `560ee4d3`, and ran none. It found no limit, seed or workload that was relaxed to hide a failure.

| Change | Finding |
| --- | --- |
| `KnownBackupsTest`, `BackupAgesTest` and `BackupLockFileTest` deleted; `PrivateKeyDirectoriesTest` reduced | Their mechanisms were replaced. Unmounted, copied and unreadable targets and abandoned partial files have new tests, and two expected failures became ordinary tests. A revocation no longer needs a majority of private directories, so that test has no successor. |
| `BackupTrashRetentionTest` | Rewritten for the new policy. The old one kept deleted files restorable while it freed their excess pieces; the new one gives up the window, with an alert. |
| `SpaceReclamationTest` | **Less strict:** three assertions that `trash_expired_early` is not raised are gone, because the alert moved. `LogShippingTest` asserts that it is raised. A search for its name found no test that it stays off, or clears. |
| `PieceAdoptionTest` | **Narrower:** with two pieces on one host, it now checks the offered record and commits the repair itself. Before, the maintenance jobs recovered the chunk. |
| `ChunkRecoderTest` | One test was deleted with its behaviour: a recoding no longer ends when a chunk at risk arrives. |
| `SchedulerTest`, `FailedRepairsTest`, `WorkerTest` | They follow the expiry of 2 s and the second transfer, with bounds at least as tight. |
| `RaftRuntimeTest` | One test moved unchanged to `DeadVoterTest`. |
| The `STOPPED_SCHEDULER` injector (`b5882fda`) | It caps refills, so that the defect applies. The expected violation is unchanged. |
| The loss test of `DashboardIT` (`736d1cea`) | Its setup makes the truncated ranking certain. No assertion changed. |
| `LeaseArbiterTest` (`6ee5e811`) | A refusal 4 s after a renewal became a refusal at 3.299 s and a takeover at 3.3 s. That matches the documented lease of 3 s, and fixes both sides. Leases of older builds keep 4.4 s. |

## Not checked

- A bucket as the target, a target that hangs or is unmounted, damaged segments, and `metadata recover`.
- Trash that expires by `trash_retention_s`, and a crash during a restore or before the next full backup.
- Multipart uploads, range reads, ETags and a gateway's crash during recoding; recoding back to Reed-Solomon.
- `priority_order` and the bound on metadata reads, because only the clients' record was checked.
- Whether the repairs of run 2 used computed contributions, and whether any commit rode on a renewal: there were only two workers.
- Partitions, and commits after `0dd3aa77`.
