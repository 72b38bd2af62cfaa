# Time without a metadata leader

[fast-failover.md](fast-failover.md) has since shortened the election after a silent leader.

## Problem

A shard without a leader stops its clients and holds repair dispatch. A short election timeout would shorten that, but lets a stall on an overloaded machine depose a healthy leader. The timeout stays at 2 s; shorter ones were not measured.

## Changes

Write outage from `wimbrel bench failover --rounds 2`, three runs per row, on an 8-core AMD EPYC VM. The first two rows alternated. The third ran later on a newer build, whose nodes also started faster, so its SIGKILL figure is not comparable.

| Version | SIGKILL, 12 trials | SIGSTOP, 6 trials |
| --- | --- | --- |
| Library timeouts only | 2.37–3.71 s | 3.43–6.93 s |
| Early election | 0.68–1.13 s | 3.46–6.95 s |
| Early election and `LeaderWatch` | 0.53–0.80 s | 2.32–3.33 s |

**Early election.** A refused connection, unlike silence, shows that the leader's process is gone. When a majority has heard nothing for 400 ms and no voter merely times out, the most advanced replica starts an election at once. The same rule elects the first leader after a start.

**Wrong guess.** The SIGSTOP outage looked like election time, but every trial took either 3.5 s or 6.9 s: one or two client attempt timeouts on the paused node. Now a call that has waited 1.5 s asks the other nodes every 250 ms, and moves when one reports that it leads.

## A leader that only its peers reach

The promise audit separated one metadata node from the gateways only. It kept its leadership, so every request to its shards failed for the whole partition, with two of three replicas and all pieces reachable. The history checker had always excused that case.

| Option | Assessment |
| --- | --- |
| Followers serve reads after ReadIndex | Not built: uploads and repair would still stop. |
| Clients ask for a leader transfer | Not built: two clients with different partitions would move the leader back and forth. |
| Another node relays the call | Chosen. It covers every unary method, and the leader handles the call as before. |

A process probes a node that timed out, directly and through two others, and relays only while the direct probe fails. One run each of `scenarios/variants/leader-partition.json`, a 45 s partition during the loss of a third of the hosts, on a busy 8-core machine:

| | Failed requests of 653 | Read p99 | Longest time without a repair commit |
| --- | --- | --- | --- |
| b88b559 | 73 | 20.4 s | 46.3 s |
| With relays | 0 | 8.7 s | 3.7 s |

## Open

An idle metadata process with four groups and 30 hosts, 30 to 50 s after the cluster became ready, had 81 to 101 threads, 376 to 392 MiB resident, and used 18% to 27% of a core. That CPU was not profiled; it includes compilation, host probes and audits as well as Raft.
