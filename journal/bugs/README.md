# Bugs

Each file records one bug: its finder, cause, fix, cost and test, or why it is open or refuted. The paragraph after `Status:` gives any qualification. [Known issues](../../docs/known-issues.md) describes the open ones for users.

## Open

- [An abandoned write reverted a later, acknowledged one](bug-abandoned-write-reverts-later-one.md)
- [Chunks are lost when churn exceeds the capacity for repair](bug-churn-beyond-capacity.md)
- [Tests were eased without a recorded reason](bug-eased-tests.md)
- [Early expiry can delete pieces that a running download names](bug-expiry-ignores-downloads.md)
- [No run at 1,000 machines has a checked history](bug-full-scale-unchecked.md)
- [One repair downloaded three sub-blocks too many](bug-repair-adds-a-source-once.md)
- [A host decided how long a transfer waited for it](bug-host-sets-own-hedge-delay.md)
- [Faults push metadata reads above 4 per repair](bug-read-bound-under-faults.md)
- [Repair stalled on slow links](bug-slow-link-stalls.md)
- [Stalling hosts delay the listings of others](bug-stalling-hosts-delay-listings.md)
- [Some durability paths had no test](bug-untested-durability-paths.md)

## Refuted

- [Churn starves the moves of chunks that are concentrated on one provider](bug-churn-starves-moves.md)
- [Nothing is repaired unless two metadata nodes each reach a host](bug-detection-needs-two-observers.md)
- [Silent, lagging and blocked shards hold repair; the order has exceptions](bug-dispatch-holds.md)
- [A metadata node's resident memory keeps growing](bug-metadata-memory-growth.md)
- [Running hosts are marked offline when all links collapse](bug-offline-marks-on-collapsed-links.md)
- [A subscriber that a recovery brings back cannot upload](bug-recovered-subscriber-stays-closed.md)
- [Six delays were seen and not explained](bug-unexplained-delays.md)
- [Uploads are slower while one provider's disks stall](bug-uploads-slow-while-provider-stalls.md)

## Fixed

- [Adoption replaced an intact piece after checking one frame of its copy](bug-adoption-checks-one-frame.md)
- [Adoption skipped hosts that the record names, and quarantined hosts](bug-adoption-skips-recorded-host.md)
- [An outage of all hosts shows them as online, and leaves no incident](bug-all-hosts-shown-online.md)
- [Two acknowledged PUTs that stored nothing](bug-append-key-and-virtual-host.md)
- [The client audit allowed any error in three phases](bug-audit-excuses.md)
- [The client audit ignored rejected conditional writes](bug-audit-ignores-rejected-writes.md)
- [Hosts whose pieces were in a small shard passed audits without a read](bug-audit-skips-small-shards.md)
- [A backup can hold the files of a deleted subscriber](bug-backup-orphans-files.md)
- [An outage of the backup volume expired the trash that its backups needed](bug-backup-outage-expires-trash.md)
- [Hosts failed uploads by confirming pieces with another boot id](bug-boot-id-fails-upload.md)
- [The history checker excused more than the guarantees do](bug-checker-excuses.md)
- [The history checker accepted failed writes, starvation and a false `safe`](bug-checker-lacks-rules.md)
- [The checker trusted a host's `defers_routine_repair`](bug-checker-trusts-deferral.md)
- [The checker undercounts repair reads after a leader is killed](bug-checker-undercounts-reads.md)
- [One faulty worker ends a chunk's repair](bug-checksum-mismatch-ends-repair.md)
- [The worst chunk stays on a worker that cannot reach its hosts](bug-chunk-stays-on-failing-worker.md)
- [A slice for a closed socket kept its segment open](bug-closed-socket-leaks-segment.md)
- [A JVM that had run a temporary cluster could hang at its exit](bug-cluster-cleanup-hangs.md)
- [Compaction deleted intact pieces after a temporary read error](bug-compaction-deletes-unreadable-pieces.md)
- [A copied backup made a new volume pass for the lost one](bug-copied-backup-replaces-volume.md)
- [A copy below the mount point passes for the backup volume](bug-copy-below-mount-point.md)
- [A copy to another key failed if its source was overwritten](bug-copy-fails-after-overwrite.md)
- [One corrupt metadata block reached every backup and new replica](bug-corrupt-table-spreads.md)
- [A chunk with a damaged key counted as healthy](bug-damaged-key-counts-as-healthy.md)
- [A damaged Raft log record silently shortened the log](bug-damaged-raft-log.md)
- [A damaged chunk record was read as a deleted one](bug-damaged-record-reads-as-absent.md)
- [A lost chunk kept a dead provider registered, which stopped uploads](bug-dead-provider-blocks-uploads.md)
- [Deleting keys with many slashes stopped a shard](bug-deep-keys-stop-shard.md)
- [A delayed copy of an operator's request reverts a later one](bug-delayed-retry-reverts-command.md)
- [The demo marked every host offline](bug-demo-hosts-without-optimizing-compiler.md)
- [An overwrite aborted a long download](bug-download-aborts-after-overwrite.md)
- [Reads of saved files wait for minutes under overload](bug-downloads-wait-under-overload.md)
- [A long-delayed duplicate of a write could apply twice](bug-duplicate-after-eviction.md)
- [The survivor of an earlier recovery overwrote later writes](bug-earlier-recovery-returns.md)
- [Early expiry deleted a chunk's only pieces, and those of backups and downloads](bug-early-expiry.md)
- [One lost disk stopped a group that had removed a voter](bug-empty-disk-among-two-voters.md)
- [`explain` omitted the alert that held a queued chunk](bug-explain-omits-hold.md)
- [`explain` says "healthy" or "does not exist" for paths that wait for repair](bug-explain-wrong-chunk.md)
- [A write whose fsync failed could replace a confirmed piece](bug-failed-sync-replaces-piece.md)
- [Healthier chunks overtake one that keeps failing](bug-failing-chunk-overtaken.md)
- [A large provider that failed all writes failed uploads](bug-failing-provider-fails-uploads.md)
- [Collection's fence rejects slow repairs](bug-fence-rejects-slow-repairs.md)
- [Garbage collection rejected slow uploads](bug-fence-rejects-slow-uploads.md)
- [A few subscribers could exhaust a gateway](bug-few-subscribers-exhaust-gateway.md)
- [A SOFAJRaft follower can get only heartbeats](bug-follower-gets-only-heartbeats.md)
- [A node that led no shard reported unverified hosts](bug-follower-reports-unverified-hosts.md)
- [A host that forged only contributions passed its audits](bug-forger-passes-audits.md)
- [One full disk kept every restarted node from rejoining](bug-full-disk-blocks-restarts.md)
- [No piece moves away from a nearly full provider](bug-full-provider-stops-moves.md)
- [Full providers let acknowledged files depend on a new one](bug-full-providers-waive-spread.md)
- [`gc` waits for 12 hours if a shard fails during the pass](bug-gc-hangs-without-shard.md)
- [A half-closed client lost its download after 10 s](bug-half-closed-client.md)
- [Uploads that clients cannot abort counted toward their limit](bug-hidden-uploads-count-toward-limit.md)
- [One machine could attract whole chunks through its own host list](bug-host-file-attracts-chunks.md)
- [One host could stop all transfers of a gateway or worker](bug-host-holds-link-window.md)
- [`host list` showed a host that defers routine repair as usable](bug-host-list-omits-deferred-repair.md)
- [`host remove` fails while a shard's leader runs the previous release](bug-host-remove-during-upgrade.md)
- [Parts of a request were silently ignored](bug-ignored-request-input.md)
- [Importing a removed host succeeds, but leaves it removed](bug-import-leaves-host-removed.md)
- [An index rewrite erased the pieces that a start could not read](bug-index-rewrite-drops-pieces.md)
- [An intact replica could be stopped as corrupt](bug-intact-replica-stopped-as-corrupt.md)
- [Jitter on a lightly used link lowered its reported rate](bug-jitter-collapses-link-rate.md)
- [Peers without a key could keep the cluster out of a host](bug-keyless-peers-fill-host-connections.md)
- [A large domain left chunks without a margin](bug-large-domain-without-margin.md)
- [A delayed write lowered `Last-Modified`](bug-last-modified-decreases.md)
- [Concurrent listings ended metadata nodes](bug-listings-exhaust-metadata.md)
- [The scenario loader left placeholder pieces unmarked](bug-loader-leaves-placeholders.md)
- [The Loss view shows "None." while files are unavailable](bug-loss-page-after-refresh.md)
- [The cap per address forced 15 pieces onto one provider](bug-machine-cap-exceeds-provider-cap.md)
- [Manual backups displace scheduled ones](bug-manual-backups-displace-scheduled.md)
- [Two metrics report an empty backlog while it is unknown](bug-metrics-zero-while-unknown.md)
- [`gc --dry-run` counted no missing piece while 66 were lost](bug-missing-piece-count.md)
- [A new shard leader lets workers exceed their budgets](bug-new-leader-bypasses-admission.md)
- [Uploads failed during an outage although enough hosts were writable](bug-outage-fails-uploads.md)
- [A metadata disk filled while a large replica was leaving it](bug-outgoing-replica-counts-as-free.md)
- [A node outside the cluster group did not know its backup volume](bug-outside-node-ignores-volume.md)
- [A small outage takes the time to safety of a large one](bug-overlapping-incidents.md)
- [One partitioned metadata node quarantined healthy hosts](bug-partitioned-node-quarantines-hosts.md)
- [One paused metadata node stops all backups](bug-paused-node-stops-backups.md)
- [A chunk's pieces accumulated on the oldest hosts](bug-pieces-accumulate-on-old-hosts.md)
- [Gateways and workers kept every provider label forever](bug-provider-labels-retained.md)
- [The leader keeps traffic rows for every provider that it ever saw](bug-provider-traffic-grows.md)
- [A gateway without metadata reported itself ready](bug-ready-while-cut-off.md)
- [Terms and epochs could fall after a rebuild with a clock that is behind](bug-rebuild-position-behind-clock.md)
- [`metadata recover` copied a corrupt survivor over an intact one](bug-recover-copies-corrupt-survivor.md)
- [`metadata recover` discarded writes that other replicas held](bug-recover-discards-writes.md)
- [`metadata recover` took an unreadable log for an empty one](bug-recover-drops-unreadable-log.md)
- [The recovery steps omitted the host import](bug-recovery-steps-omit-host-import.md)
- [A recovery without the backup volume revived a revoked key](bug-recovery-without-volume-revives-key.md)
- [A second grant resumed a stuck transfer](bug-regrant-resumes-stuck-transfer.md)
- [Released pieces filled the hosts and blocked repair](bug-repair-blocked-by-garbage.md)
- [Repairs and drains could leave a chunk dependent on one provider](bug-repair-creates-dependence.md)
- [Repair can use the space that uploads need](bug-repair-fills-hosts.md)
- [`repaired_chunks` counts some repairs twice](bug-repaired-chunks-count.md)
- [Each leader change restarted the delay for replacing a dead node](bug-replacement-delay-resets.md)
- [A full disk could stop a replica until its process restarted](bug-replica-stays-failed.md)
- [A scenario's report listed only five violations of each kind](bug-report-omits-violations.md)
- [During an upgrade, `explain` called a draining file healthy](bug-reports-during-upgrade.md)
- [With three nodes, one dead node and one restart stopped every read](bug-restart-beside-dead-node.md)
- [A node's restart cancelled a retirement, and the command still succeeded](bug-restart-cancels-retirement.md)
- [A second restore of one backup issues the same ids](bug-restore-repeats-ids.md)
- [A restore on a node that missed a revocation makes the key valid again](bug-restore-revives-key.md)
- [A restore with a clock that is behind reuses versions and write epochs](bug-restore-with-clock-behind.md)
- [A restore on four or more nodes could yield an empty shard](bug-restore-yields-empty-shard.md)
- [`metadata retire` reported a lack of space that did not exist](bug-retire-reports-false-error.md)
- [Retried uploads fill the hosts that collection has just freed](bug-retried-uploads-refill-hosts.md)
- [Retried writes collapsed a shard](bug-retries-collapse-shard.md)
- [A repair's retry applies to the chunk that reuses its index](bug-retry-on-reused-chunk-index.md)
- [A chunk whose hosts returned twice counts as blocked](bug-returned-chunk-counts-as-blocked.md)
- [A revoked key worked without a bound](bug-revoked-key-on-isolated-gateway.md)
- [A long PUT that fails on a rotated key leaves its upload open](bug-rotated-key-leaves-upload.md)
- [Scenarios avoided the default threshold, large pieces, full disks and five replicas](bug-scenarios-avoid-defaults.md)
- [A scheduled backup made the mount point pass for the backup volume](bug-scheduled-backup-accepts-mount-point.md)
- [`bench scheduler` fails its own verification](bug-scheduler-benchmark-counts-moves.md)
- [Moved pieces could stay unfound after a restore](bug-search-after-restore.md)
- [A copy onto its own key reverted an acknowledged write](bug-self-copy-reverts-write.md)
- [No trusted machine can be revoked](bug-shared-node-certificate.md)
- [CI could skip tests silently](bug-skipped-tests.md)
- [A slow host was quarantined](bug-slow-host-quarantine.md)
- [A slow metadata leader never got to answer](bug-slow-leader-never-answers.md)
- [Four slow transfers stop a new worker](bug-slow-transfers-stop-new-workers.md)
- [A worker with a slow link holds the worst chunks](bug-slow-worker-holds-worst-chunks.md)
- [A few small repairs raise a worker's budget by half](bug-small-repairs-inflate-budget.md)
- [Reads of saved files fail in the one-hour soak](bug-soak-reads-fail.md)
- [A paused scheduler grants from its old queue](bug-stale-grant-after-pause.md)
- [A host admitted a full window for each flow that stalled](bug-stalled-flows-keep-large-window.md)
- [Stalled requests exhausted a small gateway's heap](bug-stalled-requests-exhaust-heap.md)
- [Stalled requests of one subscriber starved others](bug-stalled-requests-starve-others.md)
- [A stalled shard held the memory of other shards' requests](bug-stalled-shard-holds-gateway-memory.md)
- [The startup check waited for dead voters, and deposed working leaders](bug-startup-check-waits.md)
- [The read counts in `status` fall when a metadata node restarts](bug-status-reads-fall.md)
- [A streaming copy's uploads wait for the slots of its own downloads](bug-streaming-copy-waits-for-slots.md)
- [Deleting a subscriber ignored its open uploads](bug-subscriber-delete-ignores-uploads.md)
- [`health` omitted files with surplus pieces](bug-surplus-hides-entries.md)
- [Ten pieces on fewer than ten hosts did not rebuild a chunk](bug-two-pieces-on-one-host.md)
- [Unchecked pieces made `status` say safe, and justified releases](bug-unchecked-pieces.md)
- [A restore revived a key that was revoked while the backup volume was unmounted](bug-unmounted-volume-revives-key.md)
- [`metadata status --wait-s` succeeded without a replica](bug-unopened-replica-invisible.md)
- [A committed subscriber deletion was reported as a failed rotation](bug-unrecorded-subscriber-deletion.md)
- [The manual misstated when the feature level rises](bug-upgrade-order-undocumented.md)
- [An acknowledged upload could depend on one provider](bug-upload-depends-on-one-provider.md)
- [Uploads exceeded the provider cap although hosts within it answered](bug-upload-exceeds-provider-cap.md)
- [Uploads failed a minute after a partition had ended](bug-upload-fails-after-partition.md)
- [Uploads put 99% of their pieces on 60% of the hosts](bug-uploads-use-few-hosts.md)
- [A backup that waited for a leader was written below the mount point](bug-waiting-backup-accepts-mount-point.md)
- [One waiting copy delayed other subscribers by 10 s](bug-waiting-copy-delays-others.md)
- [A waiting copy sent no keep-alive](bug-waiting-copy-sends-nothing.md)
- [A write error at the end of a segment stopped all writes of a host process](bug-write-error-at-log-tail.md)
- [A write that waited for a host's memory was taken for a silent host](bug-write-waits-for-host-memory.md)
- [A document of empty elements exceeded its memory reservation](bug-xml-exceeds-reservation.md)
