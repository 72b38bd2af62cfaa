# Journal

One file per decision, with its options, numbers and mistakes. Older entries describe the code of their time: [link scheduling](link-scheduling.md) replaced the flow control of the entries on hedging, ramp-up, request batching and restore latency.

- [The baseline](baseline.md)
- [Benchmark runs](benchmark-runs.md)
- [Control-plane throughput](control-plane-throughput.md)
- [Control RPC, trust and the scheduler lease](control-rpc.md)
- [Following the deployment guide on six machines](deployment-trial.md)
- [Detecting outages of any size, on saturated links](detection-thresholds.md)
- [Faults and histories on many machines](distributed-faults.md)
- [Admitting downloads that can finish](download-admission.md)
- [The erasure kernel and the piece buffers](erasure-kernel.md)
- [Host failure detection](failure-detection.md)
- [Fault campaign](fault-campaign.md)
- [Feature levels](feature-levels.md)
- [Verifying the control plane at full size](full-size-verification.md)
- [Sharing a gateway's memory](gateway-memory.md)
- [Applying host events to 300 million chunks](health-updates.md)
- [Hedging, host selection and early completion](hedging-and-host-selection.md)
- [The history checker](history-checker.md)
- [Recording histories across killed processes](history-recording.md)
- [A full host on a hard disk](host-index.md)
- [The host's store](host-store.md)
- [Incident history, traffic and capacity](incident-history.md)
- [JVM settings of servers](jvm-settings.md)
- [Revocations that survive a restore](key-revocation.md)
- [Deleting a large file](large-file-deletion.md)
- [Library assumptions](library-assumptions.md)
- [Link emulation](link-emulation.md)
- [Link scheduling](link-scheduling.md)
- [Running and faulting a cluster on one machine](local-cluster.md)
- [The loss report](loss-report.md)
- [Audits and garbage collection](maintenance.md)
- [Real pieces on many machines](many-machine-runs.md)
- [Time without a metadata leader](metadata-failover.md)
- [One mechanism for recovery and restore](metadata-restore.md)
- [Operator commands and the dashboard in an outage](operator-interface.md)
- [Comparing with the peers on two machines](peer-comparison.md)
- [The AES-GCM provider](piece-cipher.md)
- [The cost of moving pieces](piece-path-cost.md)
- [The piece protocol](piece-protocol.md)
- [Power loss, one-way partitions and clock steps on ten machines](power-loss.md)
- [Promise audit](promise-audit.md)
- [Spreading chunks over providers](provider-spread.md)
- [Embedding SOFAJRaft](raft-integration.md)
- [The first repairs of an outage](repair-ramp-up.md)
- [Bounding the reads of failed repairs](repair-retries.md)
- [The repair threshold when hosts return](repair-threshold.md)
- [Repair throughput](repair-throughput.md)
- [Moving replicas between metadata nodes](replica-placement.md)
- [Repairing 300,000 tiny chunks in a minute](request-batching.md)
- [Restore latency during an outage](restore-latency.md)
- [Pieces on hosts that return](returned-pieces.md)
- [S3 front end: S3Proxy or handlers on Jetty](s3-front-end.md)
- [S3 throughput](s3-throughput.md)
- [Scaling repair from 10 to 200 machines](scaling-out.md)
- [Scheduling protocol](scheduling-protocol.md)
- [Metadata groups that survive a dead node](self-healing-metadata.md)
- [Shard state machine](shard-state-machine.md)
- [Deterministic simulation](simulation.md)
- [Small S3 requests](small-requests.md)
- [Trash that blocks repair](space-pressure.md)
- [Staged repair](staged-repair.md)
- [Start-up and JVM options](start-up.md)
- [Replacing every piece several times](sustained-operation.md)
- [Independent review of changed fault tests and the transfer path](test-review.md)
- [What a host controls](untrusted-hosts.md)
- [Wide-area runs](wide-area-runs.md)
