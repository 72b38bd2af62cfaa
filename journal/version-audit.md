# Audit of versions, locks, key rights and bills

A model that wrote none of these features listed their promises, and extended `scripts/audit` to check them on real processes. It found one lost write, one wrong answer and one destructive failure; all three are fixed. The [promise audit](promise-audit.md) covers the rest of the system.

## Method

Beside the audit's eight clients, four more use a bucket with Object Lock and a lifecycle rule (a day lasts 20 s), and one whose versioning they enable and suspend. They run through every fault phase, on two gateways, without retries. `version_rules.py` checks their record, and `test_version_rules.py` shows each rule failing on a faulty record.

A linearizability search does not suit versions, because the state is a list that grows. Version ids and unique ETags identify every write, so each rule compares intervals instead. That is sound but not complete: two reads may disagree about the order of two overlapping writes unnoticed. An append key's PUT needs no new rule: it is a write that requires an absent key, and joins the existing search.

Scenarios never enable versioning or lifecycle rules, so the history checker is unchanged, and does not cover them.

## Promises

| Promise | Rule of the record, or check |
| --- | --- |
| An acknowledged version keeps its bytes until it is deleted, and then stays absent | `lost_version`, `unwritten_version`, `returned_removed_version` |
| The newest version is current; listings are complete and ordered; ids are unique, also after a restore | `stale_current_version`, `misordered_listing`, `repeated_version_id` |
| A write follows the versioning state that it races with, or the previous one | `ignored_versioning_state` |
| Nothing shortens a compliance retention; only a bypass ends a governance retention, and only its removal a legal hold | `removed_locked_version`, `weakened_lock`, `refuse_subscriber_deletion` |
| A lifecycle rule removes no version early, outside its prefix or under a lock | `lost_version`, `removed_locked_version` |
| Old versions are reported, repaired, recoded, kept by collection and restored | `repair_old_version`, `recode_chunks`, `restore_versions` |
| An append key replaces and deletes nothing | `exceeded_rights`, linearizability, `confine_append_key`, `overtake_with_append_key` |
| Read, prefix and bucket keys stay within their rights | `exceeded_rights`, `confine_restricted_key` |
| Gateways agree about a subscriber's buckets | `recreate_bucket` |
| Usage counts versions and parts exactly, and racing writes do not exceed a quota | `enforce_quota`; a recount after the phases and after a restore |
| Nothing is billed twice | `bill_once`; a comparison with the sent requests after the phases and after a restore |

## Runs

All ran on a shared machine of 32 cores, with 90 hosts and a load average of up to 515. A *version event* is one entry of the second record.

| Run | Build | Seed | Phases; checks | Operations; version events | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | f8e26758 | 1 | None; the seven of `account_checks.py` | 5,439; 393 | **Failed:** faults 1 to 3, and two keys without a linearization |
| 2 | f8e26758 | 1 | `damage_hosts`, `recode_chunks`, `pause_roles`, `kill_all_processes`, `replace_metadata_disks`; `restore_backup` with versions | 46,044; 33,322 | **Failed:** six keys without a linearization. No version rule failed. |
| 3 | db0fae2d | 2 | `pause_roles`, `kill_all_processes`; `report_loss`, `repair_old_version`, `restore_versions` and the three failed checks | 12,859; 11,692 | **Failed:** fault 2 only |
| 4 | 6761645b | 3 | The upgrade from c54e3a56; `recreate_bucket` | 125,163; 525 | Passed. Afterwards the usage equalled the listing: 4,101 files and 1,385,023,142 bytes. |
| 5 | 6761645b | | A separate script: a gateway crash, and clock jumps | | Retention held; three open faults |
| 6 | bc90e44f | 4 | `leave_ten_pieces`, `move_metadata`; `confine_append_key`, `enforce_quota` | 20,018; 10,006 | Passed |

The keys without a linearization are attributed to fault 1, because none remained after its fix; they were not traced one by one.

In run 5, libfaketime moved the wall clock of all metadata processes by -2 hours, +3 days and +20 hours, and each was killed and restarted while it was 3 days ahead. At every step, deleting, clearing or weakening an explicit or default compliance retention was refused.

## Faults

1. **An append key displaced a full key's PUT,** which had started earlier, and which then succeeded without effect. Fixed in 6372c572.
2. **A gateway answered 404 from a deleted bucket** whose successor had the object, after a pause of under a second. Fixed in 00794754.
3. **A refused `subscriber delete` removed the empty buckets,** with their lock configuration, if only delete markers were current in another bucket. Fixed in db0fae2d.

Open:

- **A forward clock jump of up to a day is billed.** 25 s at +20 hours added 42 million byte-hours for 2 MiB. Billing then pauses until real time catches up, so the excess remains only for data that is deleted meanwhile. `BillingTableTest` has the expected failure.
- **The PUT of a crashed gateway keeps its quota for a day.** 220 MB of a 250 MB PUT counted toward a quota of 300 MB, no listing showed them, and the retry got `QuotaExceeded`. `OwnerTableTest` has the expected failure.
- **A forward clock jump expires objects early,** after as little as half of their lifetime: objects with 120 s were gone after 75 and 80 s. [The rate of catching up](retention-clock.md) has since been lowered from 2 to 1.01; only a unit test checked that.

## Not checked

- Partitions between trusted processes: the audit only pauses them.
- Versions in the phases `drain_hosts`, `lose_metadata_nodes` and `restart_in_turn`, and all phases and checks in one run.
- Versions while hosts are low on space, beyond hosts that refuse pieces, and in a restore with `--until`.
- Conditional deletes under faults, subscriber states, hosts' bills, the access log, and the fairness of admission.
