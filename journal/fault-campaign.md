# Fault campaign

Every run used real processes, `wimbrel scenario run` and the history checker, on an 8-core AMD EPYC VM. The VMs are shared and their speed varies by up to a factor of two, so compare times only roughly.

## Final results, commit 6641463

One run per VM. Each cell lists the file's own seed, seed 101, and seed 102 with `"config": {"gc_interval_s": 20}`. All 21 runs passed, with every `checked` count above 0, at most 1,000 queued chunks, no lost chunk, no `fsck` mismatch and no failed read-back. In the two largest scenarios the read-back is a sample of about 14,500 files.

| Scenario | Time to safety of the first outage (s) | Drain (s) | Longest inversion (s) | Most reads per repair | Failed client requests |
| --- | --- | --- | --- | --- | --- |
| `mass-outage` | 4.8, 6.2, 4.8 | 114, 129, 69 | 0.13 | 2.00 | 0 |
| `critical-backlog` | 71.8, 66.1, 70.3 | 82, 78, 82 | 0.28 | 2.00 | 0 |
| `bandwidth-bound` | 41.8, 42.2, 43.2 | 50, 50, 51 | 0.13 | 2.00 | 0 |
| `stale-health` | 8.7, 7.0, 7.8 | not reached | 0.06 | 2.00 | 0 |
| `host-scarcity` | 88.0, 88.3, 88.0 | 90, 89, 89 | 0.03 | 2.01 | 456, 395, 422 |
| `process-faults` | 4.2, 5.0, 3.9 | 67, 37, 84 | 0.09 | 2.00 | 317, 327, 344 |
| `restart-faults` | 4.4, 4.2, 4.4 | 49, 49, 105 | 0.10 | 2.01 | 0 |

- `critical-backlog` missed its 60 s target in all three runs.
- `host-scarcity` keeps half the hosts full until 87 s after the outage, and `process-faults` kills every host process, so requests fail in both.
- In `stale-health`, the 11-piece chunk started 0.05 to 0.25 s after it became the worst and had 20 pieces after 4.2 to 6.0 s, while over 43,000 chunks still waited and at most 1,435 were started.
- The longest time without a commit was 4.6 s after losing the scheduler leader, 3.2 s after pausing or killing one metadata node, and 14.1 s after killing all three for 5 s.

Also passed: `contended-keys`, `disk-faults`, generated seeds 1 to 20 (75 s each), and generated seeds 117, 217, 511, 518 and 801 to 804 (200 s each).

**Failed: `variants/25-writable-hosts`**, on `bounded_reads`, with 13 reads and no committed repair. No repair is possible in that scenario, and 13 attempts failed before the shards knew that all the other hosts were full. The 63 grants that ended as blocked read nothing. The ratio includes failed attempts, so one such attempt violates it in a run without repairs. The check was not relaxed. Since commit 5b6e2f7 a shard with few hosts and no recent commit probes them before it reads a record, and the scenario passes with no read. Having the gateway report full hosts was rejected, because that report would race with the first grant.

Generated seed 1005 with 2 MiB pieces later failed the same check, with 5.3 reads per repair. A killed host process refuses connections, so each chunk failed and was read again several times before detection. Suspending the chunk at the shard would have stopped all healthier chunks meanwhile. Since commit 6475f05 the worker holds the failed repair until detection instead; one rerun gave 2.6.

## What the earlier rounds found

The seven files on three seeds and 20 generated scenarios of 75 s passed at the first attempt. Expecting that this left little to find was a wrong guess: 5 of the first 48 generated runs of 200 s failed.

| Seed | Symptom | Cause | Change |
| --- | --- | --- | --- |
| 518 | No commit for 40 s | The scheduler leader was partitioned from the workers only. It reached every shard, so it kept its lease. | A leader with a backlog and no worker for 8 s yields to a standby. The stall fell to 8.0 to 10.5 s in three runs. |
| 117, 217 | "A repair was committed, but no worker began one" | Reconciliation adopts spare pieces of unavailable chunks, and recorded no event for it. | A new event names the piece. The checker exempts only that piece, and does not count it as a repair. |
| 511 | 4.3 reads per repair | The previous change removed adoptions from the denominator, but their commits still counted as repair reads. | Those reads count as reconciliation: 2.1 to 2.2 in three runs. |
| 413, with 5 metadata nodes | `hosts_join` failed | The runner listed the running host processes twice, and a fault came in between. | It lists them once. |

After these changes, 10 reruns and 10 new seeds passed. The longest inversion in any round was 16.5 s (seed 415 with 5 metadata nodes), against a limit of 60 s.

That inversion remains unexplained, and its history was not kept. Eleven reruns on commit 2571f7b gave at most 0.41 s. A run that repeated the seed's events from 113 to 136 s nine times gave 0.39 s; they include a 15 s partition of a metadata node from the scheduler, the unconfirmed suspect. Three of the reruns failed `durable_upload` with read timeouts, in separate clusters at the same moment, while four clusters overloaded one VM.

## Generated scenarios with large pieces

29 runs of 120 or 200 s used seeds from 1001 to 1037, pieces of 64 bytes to 2 MiB, three or five metadata nodes, and commits from 71a21a8 to f155782. 26 passed, and the longest inversion was 0.93 s. The other three failed only `bounded_reads`:

| Seed | Piece | Reads per repair | State |
| --- | --- | --- | --- |
| 1005 | 2 MiB | 5.3 | 3.2 after commit 6475f05 |
| 1007 | 256 KiB | 5.2 | 2.8 after commit 6475f05 |
| 1037 | 2 MiB | 4.3, from 129 reads and 30 commits | Failed after that commit; fixed by [retries without reads](repair-retries.md) |

A rerun of [seed 1037](../scenarios/random-1037.json) on commit 5a9366d and an overloaded machine made 79 reads for 12 commits, or 6.6 per repair. The scenario has about 20 chunks, and kills all four host processes within 13 s. All 32 failed attempts ended in the 24 s after the last kill, in rounds 3 to 4 s apart, and each attempt read the record again. Nothing bounded the attempts per chunk.

### After retries without reads

| Commit | Scenarios | Result |
| --- | --- | --- |
| 6547da7, 70d8fdd, 8b639a8 | Generated seeds 2001 to 2014, 120 to 200 s, with pieces of 64 bytes to 768 KiB | All 14 passed, with at most 2.37 reads per repair and an inversion of 0.53 s. |
| 9757647 | One metadata node partitioned for 45 s from gateways, schedulers, workers, and then from those and the hosts | Passed; the longest stall was 1.75 s. |
| 9757647, 8b639a8, f89f84e | `contended-keys` with seed 3001 | **Failed on 8b639a8**, on a shared VM: 31 `durable_upload` violations. A gateway resumed after 130 s, and refused 52 of the accumulated requests with `SlowDown`. Since f89f84e such requests wait. The other two runs passed, so the last one alone does not prove the fix. |
| f89f84e | Seed 1037 | Passed, with 2.69 reads per repair. |

## Soaks

A [soak](../docs/scenarios.md) is a long generated scenario: `wimbrel scenario generate --seed N --duration-s 3600`. These passed, seed 9201 on an 8-core AMD EPYC VM and the others on a 4-core one.

| Seed | Production code | Duration | Piece | Repairs | Longest inversion | Reads per repair |
| --- | --- | --- | --- | --- | --- | --- |
| 9001 | 2571f7b | 3,600 s | 512 B | 231,821 | 0.30 s | 2.05 |
| 9003 | 385e91d | 1,620 s | 140,000 B | 8,099 | 0.17 s | 2.17 |
| 9201 | f89f84e | 3,600 s | 512 B | 140,042 | 0.31 s | 2.20 |
| 9401 | e5e0eef | 2,400 s | 2,048 B | 81,932 | 0.85 s | 2.24 |
| 9502 | 94178a1 | 3,600 s | 64 B | 261,792 | 0.76 s | 2.10 |

- Seed 9502 ran once, as generated, on a VM that was 22% idle. It had 852 events and 126,264 client requests, of which 31,532 failed. No read failed while its pieces, gateway and metadata were reachable. No chunk was lost, all 18,615 files read back, `fsck` found no mismatch, the longest stall was 7.1 s, and no node exceeded 759 MiB. Seed 9501 on 27bb01f was stopped unchecked after 11 minutes, because a fix followed.
- Seed 9201 ran once, as generated, on a VM that was 68% idle. It had 832 events and 79,236 client requests, of which 15,477 failed; the events include faults of every gateway, host process or metadata node at once. No read failed while its pieces, gateway and metadata were reachable. No chunk was lost, all 14,996 files read back, `fsck` found no mismatch, and the longest stall was 4.25 s.
- The [snapshot fix](replica-placement.md) of 46cc8ca came after that soak. It passed seed 9301 with `--duration-s 900`: 38,564 repairs at 2.63 reads each, and all 6,919 files read back. `scripts/audit --seed 9302` ran beside it and found no violation in 58,519 operations.
- Seed 9401 sampled every process each 20 s. From the first five minutes to the last, peak RSS went from 527 to 581 MiB for metadata nodes and from 385 to 465 MiB for host processes, and stayed within 6% for the other roles. Thread counts were stable. Descriptors grew with the 270 hosts that joined, to at most 1,702. Processes were killed often, so a slow leak would not show. Seed 9402 then passed 540 s on cd8b99e.
- Seed 9001 had 820 events and 61,422 client requests, of which 14,056 failed during faults. No chunk was lost, all 22,618 files read back, and `fsck` found no mismatch. The history took 891 MB, the nodes 2.0 GB, and the check about 2 minutes with a 1.5 GiB heap.
- Seed 9003 searched for leaks, so it paused processes instead of killing them, except schedulers. Netty's leak detector reported nothing and thread counts were stable. Peak RSS was 1,747 MiB for a gateway and 1,357 MiB for a worker.

The generator assumes that a metadata node recovers within 15 s. A soak of seed 9102 broke that assumption on a machine with a load average of 50: a node with an old disk was still starting when the next event emptied another node's disk. All groups stopped and raised `metadata_replica_waiting`, as documented, and the run was abandoned. In the rerun of seed 1037, all nodes restarted before an emptied one had rejoined, with the same effect. After `wimbrel metadata recover`, all its files read back.

**Failed: the soak of commit 5a9366d.** It was seed 9102 cut to 2,880 s, with only two old or empty metadata disks. It ran on 4 shared cores of an 8-core machine whose load average was 60 to 67 in the first 9 minutes. In 124,915 repairs and 49,240 client requests, of which 19,574 failed, no read was wrong and no chunk was lost. All 15,248 files read back, the longest inversion was 0.75 s, and a repair took 2.29 reads.

| Violations | When | Cause |
| --- | --- | --- |
| 143 of `durable_upload` | Three bursts in the first 481 s | Reads got 503 because no metadata leader answered for 20 s. The first of them began at 17 s, before any metadata fault, and calls between running metadata nodes failed too. |
| 1 of `no_stall` | 273 s | It coincides with the second burst. The longest stall was 36.8 s. |
| 1 of `consistent_history` | 2,836 s | A [checker defect](history-checker.md#mistakes), since fixed. |

**Rerun on an idle VM.** The same file ran with commit b88b559, which differs in four source files, on an 8-core VM that was 63% idle. It had no `durable_upload` violation, and its longest stall was 12.0 s, which confirms overload as the cause. It made 267,778 repairs at 2.30 reads each, and all 15,248 files read back. That commit's checker failed it with two false `consistent_history` violations; the corrected checker passes the same history.

## Observed and not changed

- While half the hosts were paused in seed 511, one reconciliation pass adopted 9,844 pieces, each read and rewritten. That is safe, but wasted if the hosts return.
- A host process that was saturated on 2 cores had about 200 of its 500 hosts marked offline for up to 6 s; see [local-cluster.md](local-cluster.md).
