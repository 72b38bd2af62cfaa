# Journal

One file per decision, with its options, numbers and mistakes. Older entries describe the code of their time, and a superseded one begins with a link to its successor.

[Bugs](bugs/README.md) lists every bug by status. [The promise table](promise-checks.md) has the latest check of each promise.

## Health and scheduling

- [Applying host events to 300 million chunks](health-updates.md)
- [Scheduling protocol](scheduling-protocol.md)
- [Staged repair](staged-repair.md)
- [Bounding the reads of failed repairs](repair-retries.md)
- [The repair threshold when hosts return](repair-threshold.md)
- [Pieces on hosts that return](returned-pieces.md)
- [Pieces concentrate on fast hosts](piece-concentration.md)
- [Spreading chunks over providers](provider-spread.md)
- [Repair leases](repair-leases.md), which supersede the read rules of staged repair and of failed repairs
- [Repair concurrency](repair-concurrency.md)
- [A margin above safety](safety-margin.md)
- [Stopping at safety under sustained churn](sustained-churn.md)
- [Keeping spare indexes free](spare-indexes.md)
- [Making room on full hosts](rebalancing.md)
- [Control-plane throughput](control-plane-throughput.md)
- [Control messages of many workers](control-messages.md)
- [A timed pause for planned maintenance](timed-pause.md)
- [Recoding stored chunks](recoding.md)
- [Idle workers and the tail, on 5,000 hosts](dispatch-at-full-size.md)

## Transfers and coding

- [The product-matrix code and its kernels](product-matrix-code.md)
- [Piece format 2](piece-format-2.md)
- [One download path for two codes](download-plans.md)
- [Choosing a repair's plan](repair-plans.md)
- [One rule to replace a request](request-replacement.md)
- [Link scheduling](link-scheduling.md)
- [Links that start at full speed](link-start.md)
- [Fixed shares and one reservation](class-shares.md)
- [Slow, new and capped links](other-links.md)
- [The piece protocol](piece-protocol.md)
- [The cost of moving pieces](piece-path-cost.md)
- [Repair where CPU is the limit](cpu-bound-repair.md)
- [Repair throughput](repair-throughput.md)
- [The erasure kernel and the piece buffers](erasure-kernel.md)
- [The AES-GCM provider](piece-cipher.md)
- [Hedging, host selection and early completion](hedging-and-host-selection.md)
- [The first repairs of an outage](repair-ramp-up.md)
- [Repairing 300,000 tiny chunks in a minute](request-batching.md)
- [Restore latency during an outage](restore-latency.md)
- [Start-up and JVM options](start-up.md)
- [Contributions that hosts compute](contributions.md)
- [Started repairs that worse chunks overtake](overtaken-repairs.md)
- [Hosts that share a link](shared-host-links.md)
- [The first wave of an outage](first-wave.md)

## Hosts

- [Host failure detection](failure-detection.md)
- [Detecting outages of any size, on saturated links](detection-thresholds.md)
- [Detection in 2 s](fast-detection.md)
- [The cost of small reads on a host](small-reads.md)
- [Counting corruption early](suspect-host-checks.md)
- [The host's store](host-store.md)
- [A full host on a hard disk](host-index.md)
- [Upgrading a full host](host-upgrade.md)
- [What a host controls](untrusted-hosts.md)
- [Audits and garbage collection](maintenance.md)
- [Trash that blocks repair](space-pressure.md)
- [Regions and subnets as failure domains](failure-domains.md)

## Metadata

- [Embedding SOFAJRaft](raft-integration.md)
- [Shard state machine](shard-state-machine.md)
- [Control RPC, trust and the scheduler lease](control-rpc.md)
- [Time without a metadata leader](metadata-failover.md)
- [Failover of both leaders](fast-failover.md)
- [Sharing write buffers between stores](write-buffers.md)
- [Piece keys keep the shard id](piece-key-ownership.md)
- [Moving replicas between metadata nodes](replica-placement.md)
- [Metadata groups that survive a dead node](self-healing-metadata.md)
- [One mechanism for recovery and restore](metadata-restore.md)
- [Revocations that survive a restore](key-revocation.md)
- [Feature levels](feature-levels.md)
- [Deleting a large file](large-file-deletion.md)
- [Metadata across sites](metadata-sites.md)
- [Shipping the logs between full backups](continuous-backup.md)
- [A backup target that can be verified](backup-target-identity.md)
- [Deleting frees space](earliest-restorable-time.md)
- [Recovery from the backup target and saved credentials](recovery-from-backup.md)
- [Stale backup targets when every metadata node is lost](stale-backup-targets.md)
- [One slow metadata node](slow-metadata-node.md)
- [Adding shards to a running cluster](adding-shards.md)

## S3

- [S3 front end: S3Proxy or handlers on Jetty](s3-front-end.md)
- [S3 throughput](s3-throughput.md)
- [Small S3 requests](small-requests.md)
- [Sharing a gateway's memory](gateway-memory.md)
- [Admitting downloads that can finish](download-admission.md)
- [One admission rule for a gateway](admission.md)
- [Windows that grow with a stream's rate](stream-windows.md)
- [Storing object versions](object-versions.md)
- [The time that ends a retention](retention-clock.md)

## Subscribers and security

- [Several keys and buckets per subscriber](keys-and-buckets.md)
- [Usage and quotas](quotas.md)
- [Billing records](billing-records.md)
- [Node certificates, roles and revocation](node-certificates.md)
- [Rotating the master key and the hosts' secrets](key-rotation.md)

## Operation

- [Operator commands and the dashboard in an outage](operator-interface.md)
- [Incident history, traffic and capacity](incident-history.md)
- [The loss report](loss-report.md)
- [Following the deployment guide on six machines](deployment-trial.md)
- [JVM settings of servers](jvm-settings.md)
- [Measuring the repair load and its bottleneck](repair-load.md)

## Testing

- [Running and faulting a cluster on one machine](local-cluster.md)
- [Recording histories across killed processes](history-recording.md)
- [The history checker](history-checker.md)
- [Where the time of an outage goes](time-reports.md)
- [Replaying a real outage](outage-replay.md)
- [Deterministic simulation](simulation.md)
- [Link emulation](link-emulation.md)
- [Fault campaign](fault-campaign.md)
- [Faults and histories on many machines](distributed-faults.md)
- [Power loss, one-way partitions and clock steps on ten machines](power-loss.md)
- [Promise audit](promise-audit.md)
- [An independent check of piece format 2, leases and failover](check-format-2-and-leases.md)
- [Library assumptions](library-assumptions.md)
- [Independent review of changed fault tests and the transfer path](test-review.md)
- [Faults with pieces large enough for both codes](generated-emergencies.md)
- [Independent check of continuous backup, recoding and the upgrade](check-backups-and-recoding.md)
- [Audit of versions, locks, key rights and bills](version-audit.md)
- [An independent check of revocation and key rotation](eviction-check.md)
- [The bucket and checksum tests of ceph/s3-tests](s3-tests-buckets.md)
- [The version, lock, lifecycle and condition tests of ceph/s3-tests](s3-tests-versions.md)

## Measurements

- [Benchmark runs](benchmark-runs.md)
- [Figures of replaced designs](earlier-figures.md)
- [The baseline](baseline.md)
- [Comparing with the peers on two machines](peer-comparison.md)
- [Wide-area runs](wide-area-runs.md)
- [Real pieces on many machines](many-machine-runs.md)
- [The full emergency on many machines](emergency-run.md)
- [The main job at full size, with Reed-Solomon](full-size-baseline.md)
- [Scaling repair from 10 to 200 machines](scaling-out.md)
- [Verifying the control plane at full size](full-size-verification.md)
- [Replacing every piece several times](sustained-operation.md)
- [The main job at full size, with the product-matrix code](full-size-runs.md)
- [The whole outage of 1,000 hosts at 2 PB](whole-outage.md)
