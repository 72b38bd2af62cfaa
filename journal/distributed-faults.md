# Faults and histories on many machines

## A machine failure during a host event

[Seed 9403](../scenarios/distributed/random-9403.json) recorded a machine's failure 28 s late. Host events hold the injection lock while they call host processes, such a call retried for 60 s, and recording the failure needed the same lock.

| Option | Result |
| --- | --- |
| A shorter call timeout | Rejected: the event would fail, and the history would list a fault that some hosts never got. |
| Date the failure from the last heartbeat | Rejected: it excuses 5 s that the checker did not excuse before. |
| **Record without the lock; end a call when its process is silent; apply the rest of the fault on its return** | Chosen. `DistributedScenarioIT` stops a host process at 9.0 s while hosts flap and join, and one run recorded it at 13.8 s. |

That seed's three violations were clock errors of a process that had sent few heartbeats. A node now starts with ten in a row. The checker still grants no tolerance. The seed has not been rerun on separate machines.

## Pauses

No control call may run a command, and a stopped process cannot resume itself. A node therefore arms a kernel timer that sends SIGCONT, and then raises SIGSTOP.

## False violations

- [Seed 4006](../scenarios/slow-hosts-4006.json): the checker stopped following a chunk's hosts at its deletion. It now follows outages, drops and corruption of removed chunks. It ignores their collection, because a read that fails for that reason is a real fault (seed 4001).
- The first run with staged repairs reported a live piece as replaced. Both stages of one repair were in one log entry, and the first made the second a valid move between providers. The checker compared both with the state before the entry, which could also hide two pieces on one host. It now applies the commits one by one.

## A history of full size

Nodes send their logs to the runner in blocks of 128 KiB. To size the merge and the check, a generator wrote the logs of 1,404 processes and 5,000 hosts: 372,000 chunks, 301,658 of them at risk, all repaired, with one event per piece and per grant.

| Events | Logs | `history.jsonl` | `scenario merge`, `-Xmx3g` |
| --- | --- | --- | --- |
| 18.3 million | 1.1 GB | 4.4 GB | 120 s; 226 s of CPU, on a shared 8-core VM |

The expectation was that the history would need a binary format. It does not. The delivery itself has run only with six nodes.

## Rules in detail

These are the rules and constants at `a6fb5b91`. [The manual](../docs/distributed-scenarios.md) explains the model.

Clocks need no synchronization. Each heartbeat's round trip bounds the offset from the runner's monotonic clock, and the merge converts all times to that clock. The report's `clock_error_bound_ms` gives the remaining error. The checker grants no tolerance for it, so it can cause a false violation, and can hide only one that is shorter than two such errors.

The merge exits with status 2 if a log is missing, duplicated, truncated or from another run, if a clock jumps, or if an error bound exceeds 1 s.

To include a failure of a whole machine, such as a power loss or a disconnected network, give `process_kill` the selection `silent`, and cause the failure yourself after `at_s`. The event waits until `count` processes of its role have missed five heartbeats or restarted, records the fault, and treats them as killed. That takes 1 s, or 5 s for workers and host processes; the checker excuses nothing in that interval. The run fails if no process becomes silent. Event logs are not synced, so `--event-dir` must survive the failure.

Hosts on a failed machine get the rest of a host event when their process returns.

All control calls use the cluster's mutual TLS, and none runs a command. The hosts of a process have one link scheduler, unless their class has a rate or a latency.
