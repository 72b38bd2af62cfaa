# Six delays were seen and not explained

Status: refuted

It is refuted as broken guarantees; the causes remain unconfirmed.

Found by a review of the journal (a model).

## A priority inversion of 16.5 s

[One run](../fault-campaign.md) with five metadata nodes had it, against a limit of 60 s. Its history was not kept. The suspect was a 15 s partition of a metadata node from the scheduler, so the risk was an inversion that grows with the partition.

One run with five nodes, churn and four host outages partitioned the metadata leader from the scheduler for 15 s, and then for 100 s while the leading scheduler was paused. Its longest inversion was 0.445 s, by a checker that [excuses such a fault for only 20 s](bug-checker-excuses.md). In 300 simulated seeds with 123,945 grants, it was 3.28 s.

## The other five

These are slowness that no guarantee bounds, and were not run again.

- [Piece reads of a new gateway](../start-up.md) timed out on two cores, and [no replica moved](../replica-placement.md) to a node that was added within 1 s of its start. Each was seen once, and has a fix whose cause was inferred.
- [A moved leader](../full-size-verification.md) was unreachable for 5 s. A metadata call waits 20 s.
- [No grant follows for 7 to 8 s](../emergency-run.md) after both leaders fall silent. Repair may be delayed.
- [Read p99 in `bandwidth-bound`](../cpu-bound-repair.md) rose from under 3 s to between 7 and 11 s.
