# An independent check of piece format 2, leases and failover

A model that wrote none of this code read it, and then tried to make it lose data or answer wrongly. It found no such bug. All runs used one busy machine, so they say nothing about speed.

## Promises

| Promise | Evidence |
| --- | --- |
| A read returns the written bytes or an error, and one key is linearizable | Waves, audit, scenarios, transfer runs |
| A file is readable from any 10 pieces, rebuilt and spare ones included | Waves, transfer runs |
| An upload succeeds only with 20 confirmed pieces, and 10 outside any provider | Waiting uploads, scenarios; see the second finding |
| Of two overlapping writes the later prevails, also while the earlier waits for repair | Waiting uploads |
| No good piece is replaced or reported, by a spare piece or by a move | Scenarios, transfer runs |
| A lease equals the stored record | `LeasedRecordsTest`, `fsck` after the runs on processes |
| `priority_order`, `bounded_queue` and `bounded_reads` hold across failovers and expired leases | Scenarios |
| A pooled buffer is released once, and not used afterwards | An instrumented pool |
| A chunk key encrypts one content; copies and parts keep their code and key | Reading, and the copies and multipart uploads of the waves |

## Runs

**The instrumented pool** replaced `PieceBuffers` in the runs on processes, except in the second gateway, and in the transfer runs. It overwrites each released buffer, and reports a second release or a later write. It reported nothing; the first scenario's logs were deleted before they were searched.

**Waves.** The clients of `scripts/audit` sent PUTs, multipart uploads, copies, deletions and whole and ranged GETs without retries. Most chunks had format 2, and 13 fixed files had lengths at the limits of the format and of its frame counts. Each wave took up to 45% of the hosts: two turned corrupt, two lost their pieces, and the rest went offline. Chunks kept as few as 10 pieces. As many hosts joined, and two or three workers, schedulers and metadata nodes were killed or paused for 8 s. Collection ran throughout. At the end, four chunks were read whole and in 11 ranges from exactly 10 pieces, spare ones first.

| Commit | `piece_bytes` | Links | Waves | Actions | Failed | Most spare pieces of a chunk | Most among the final 10 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| e56d3311 | 150,001 | Unlimited | 3 | 1,584 | 0 | 6 | 0 |
| 05e9d76c | 150,001 | 4 Mbit/s | 7 | 3,181 | 0 | 9 | 8 |
| 18fcd812 | 786,432 | 21 Mbit/s | 4 | 278 | 0 | 9 | 7 |
| 18fcd812 | 70,001 | 1.9 Mbit/s | 8 | 3,752 | 0 | 9 | 9 |

No byte was wrong, every history was linearizable, and `fsck` found no mismatch.

The first run hardly tested spare pieces: on unlimited links, repairs mostly chose ten whole pieces. A test of spare pieces needs limited links.

In the second run's last wave, the script waited 140 s in vain for every chunk to have 28 live pieces, 22 of them on hosts that never had a fault. The cluster had reported safety after 20 s, and logged no alert for blocked or unavailable chunks in that wave. The script wrongly counted new pieces on the 14 hosts that had once lost theirs as bad. That is the probable cause, but the chunk was not recorded. With the count corrected, 12 further waves ended.

**Waiting uploads** (05e9d76c). With two providers and repair paused, four PUTs held back their trailers, and one multipart upload its completion, until one provider was offline. One metadata node was then killed and another paused. No waiting request was answered, and none of their content was visible, until repair resumed. Then:

- the plain PUT, and two concurrent completions through different gateways, succeeded with 30 live pieces
- a deletion and an empty PUT that had started later prevailed over two waiting PUTs
- the PUT whose client had disconnected left neither a file nor an upload
- the saved files were readable from the other provider alone once it returned

**Scenarios** (05e9d76c). Both passed, with no client error.

| Scenario | Faults | Repaired chunks | Expired grants | Reads per repair | Longest inversion |
| --- | --- | --- | --- | --- | --- |
| `rebalancing-faults.json` with 64 KiB pieces | 18 of 56 hosts offline, corrupt and wiped hosts; a killed worker; a partitioned scheduler; metadata leaders paused, partitioned and restarted on an old disk | 1,678 | 23 | 1.16 | 0.04 s |
| Slow links, 160,000-byte pieces | Outages of 25 and 28 hosts, corrupt and very slow hosts; paused and partitioned workers; killed and paused schedulers; metadata leaders partitioned, paused and restarted on an empty disk | 252 | 83 | 1.84 | 0.11 s |

The first started on hosts sized to be over 85% full, but its rebalancing moves were not counted apart from repairs.

**The audit** (103bd676) ran with 90,001-byte pieces: its first six phases, and the checks `assemble_parts`, `complete_chunk`, `repair_open_upload` and `restore_backup`. It found no violation in 25,131 successful actions. `repair_open_upload` took 354 s, because a completion now waits 5 minutes for repair before it fails.

**Transfer runs** (18fcd812). 240 seeds ran the production read and repair paths over in-memory hosts, with 7 waves each. A wave left 10 to 19 random pieces; the other hosts were offline, or silent, unreachable, corrupt, truncating, stalled or without the piece while they counted as live. All 13,440 reads were exact, and all 1,680 first repair attempts completed, 564 of them from exactly 10 pieces and 212 with spare targets. None replaced or reported a good piece.

**`LeasedRecordsTest`** compares a replica that holds leases with one that holds none, across batches, index reuse, terms and snapshots. It passes, and fails with each of four injected faults: using a lease of a chunk that changed in the batch, keeping one after a deletion, not updating one, and keeping the table across terms.

## Findings

1. `PriorityCheck` drops a violation if the scheduler reports its grant as withdrawn, and `GrantCheck` did not test that no worker accepted such a grant. This was found by reading. The scheduler sends no withdrawn grant.
2. An upload whose pieces were confirmed before a provider's outage succeeds during it, with all 30 live pieces at the other provider. The offline provider's 15 stay recorded, as for a file that was saved just before the outage. The manual said only that such an outage stops uploads.

## Changed tests

Every removed or changed assertion from c54e3a56 to cf9f7e75 was compared with its replacement. Apart from the first finding, these are less strict:

| Test | Change | Assessment |
| --- | --- | --- |
| `WorkerTest.finalCommitOmitsWhatTheEarlyOneApplied` | Deleted | It saved a read, which leases made unnecessary. A final commit now always repeats the early one's reports. By reading, that can mark an overwritten piece unreadable again if the repeated replacement is dropped. The piece stays recorded. |
| `FailedRepairsTest.claimDelaysAnotherGrantUntilItEndsOrExpires` | Its successor does not require that a new leader delays grants | A second attempt can begin until the first renewal arrives. It wastes a transfer. |
| `AttainableCapTest.chunkAtFullProviderIsMisplaced` | An expected failure, deleted | The cap is unchanged. `RebalancerTest` covers the outcome, from level 4 and with host roles that the test assigns. |
| `FailedWriteCheck` | Excuses refusals that full providers cause | It follows the new documented refusal. |
| `SchedulingDefects` | Two faulty variants run with the read gate open | The gate hid their defects, so small scenarios test the queue's order and bound less than before. |

## Not checked

- Power loss, several machines, and more than about 1,500 chunks.
- A rolling upgrade from an earlier build, and `piece_bytes` above the default.
- The field arithmetic, the kernels and the fingerprints' error bound, beyond the bytes that reads returned.
- The balance planner, and whether a move makes a chunk depend on one provider, beyond reading the move rules.
- Clock drift and the timing of early elections; eviction from a full lease table.

The scripts of the waves, the waiting uploads and the transfer runs are not in the repository.
