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
