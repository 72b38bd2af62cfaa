# Nothing is repaired unless two metadata nodes each reach a host

Status: refuted

Raised by a review of the manual (a model). This verdict is from reading `FailureDetector` and `SilenceConfirmer`; nothing was run for it.

Chunks that are known to be degraded are still repaired, in order. Only a new outage stays undetected, and `status` then says `unknown`. The brief orders chunks by what the scheduler knows, so no promise is broken.

A lone observer cannot tell a host's outage from its own partition. Audits did trust one, and [quarantined 17 healthy hosts](bug-partitioned-node-quarantines-hosts.md).
