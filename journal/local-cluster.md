# Running and faulting a cluster on one machine

## Compiler time

A local cluster has 9 to 16 JVMs that compile the same gRPC, Netty and protobuf code. Thread CPU times from `/proc` in a 42 s scenario on a loaded 8-core VM:

| Process | Total | Optimizing compiler | Baseline compiler |
| --- | --- | --- | --- |
| metadata | 32.8 s | 9.7 s | 3.8 s |
| scheduler | 12.1 s | 3.1 s | 1.8 s |
| worker | 15.1 s | 5.9 s | 2.1 s |
| gateway | 17.3 s | 6.8 s | 2.5 s |
| host | 11.9 s | 4.9 s | 1.1 s |

So compilation was 40 to 55% of a short run. The first demo took 36 s on an idle 8-core AMD EPYC VM, but used 233 CPU seconds, which cannot fit in 90 s on 2 cores. Two changes together brought it to 159 CPU seconds and 83 s on 2 cores of a loaded VM (one run; they were not measured separately):

- `ClusterOptions.withShortLifetime` turns off the optimizing compiler in metadata, scheduler and host processes. Workers and gateways keep it, because AES-GCM and the Vector API depend on it. Scenarios and benchmarks do not use the option.
- The demo loads 10,000 chunks instead of 20,000.

A worse run, on 2 virtual CPUs while two scenarios used the other 6, took 120 s.

Later the loader's batches grew to 16 threads of 768 chunks. On 2 virtual CPUs the demo then took 99 s and 104 s, and failed once in three runs: hosts of the saturated process were marked offline, and a shard refused a file. The loader now uses 3 threads below 8 cores and repeats a refused batch, and the demo loads 6,000 chunks. On separate VMs it took 24, 27 and 29 s on 8 cores. On 2 virtual CPUs, six of seven runs took 71 to 87 s; the seventh, on the slowest VM, had not finished after 105 s.

With so few chunks, repair kept pace with detection on 8 cores and no backlog was visible. The demo therefore pauses repair until every outage is detected, and says so.

## What the demo has to load

An 8% outage takes a complete chunk below 20 pieces with a probability of about 1 in 100,000, so a demo with freshly uploaded files alone has nothing urgent to repair. It therefore adds chunks with steady-state health.

## Partitions

Proxies would double the sockets and copies of 5,000 hosts, and firewall rules need root and cannot tell loopback processes apart by role. Instead each node's gRPC interceptors and host connections consult a memory-mapped table that the launcher writes. A control RPC could not change the state of a paused process; the table can, and it survives a restart. The cost is fidelity: handshakes still succeed, and a call that lost a message fails when the partition ends instead of being retransmitted.

## Cleanup

A shutdown hook does not run after SIGKILL, and nodes that watch their parent cannot react while a scenario has paused them. A small separate process therefore waits for the end of a pipe from the launcher, then kills the nodes and deletes their data. Processes are identified by boot id and start time as well as pid, so a reused pid is never signalled.

## Mistakes found by running unusual scenarios

- Selecting `worst_chunk` took 3.4 s among 200 unavailable chunks. A host process was paused meanwhile, and the event silently affected no host. The selection is now confirmed under the lock that process faults take, and repeated if it changed.
- Jackson calls a record's constructor before it reports unknown keys, so `"at"` for `"at_s"` was reported as a missing key, without naming the misspelling. Keys are now checked first.

## Ports

Concurrent clusters failed to bind in three ways. A cluster reserved 32 spare ports, so its 33rd joining host took a port of the next cluster, which was unbound while that cluster's node started or was killed. The test for a free port binds it, which could itself fail the holder's bind. And the stored-data test needs the fixed ports of its archives. Now every port is locked before it is tested, a joining host locks its own, and a test with fixed ports waits for their lock. A cluster of `cluster start` holds locks only while a command runs, so it can still lose a port while its processes are down. Moving it to other ports was rejected, because the Raft configurations contain the addresses. A resume instead tests every port of its stopped nodes before it starts any, and names the first that is taken.

## Class data sharing for nodes: rejected

CPU seconds of the nine nodes until 2 s after `cluster start --hosts 40` returned, one run each on a loaded 8-core VM:

| Node options | CPU |
| --- | --- |
| Default | 84 |
| Baseline compiler only | 63 |
| A static class data archive of 10,000 classes | 66 |

I expected class loading to be most of a start; it is a fifth. The archive takes 19 s to write after every build and needs a class list from a training run, which would cost the demo more than it saves. Most integration tests use `withShortLifetime` instead.

## Duration of the tests

One run per cell. The 8-core times are Maven's, with lint, on a machine that other builds may have shared; the second includes downloads into an empty repository. The 2-core runs omit lint and the browser test.

| | 8 cores | 2 cores |
| --- | --- | --- |
| One class at a time | 22:03 | 41:03 |
| Short-lived clusters in six more classes | | 36:33; 38:08 on a later commit |
| Also four modules and three classes at a time | 12:46 | Not enabled |

The first 2-core run found a defect. Piece reads of a cold, overloaded gateway timed out, and its retry aborted every GET whose key had been overwritten meanwhile. The retry now uses the record that it holds. The cause of the timeouts is unknown; the scenario passed in the three later test runs.
