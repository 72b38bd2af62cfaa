# The history checker

## Problem

The guarantees need evidence that does not depend on the system's own health cache. The checker and
its example tests were written from the guarantees, the event schemas and the scenario runner, before
any health, metadata, scheduler or worker source was read. A large history has 14 million pieces.

## Decisions

The rejected options were rejected by reasoning; none was built or timed.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Linearizability | Verify the commit order as a witness, plus a client-only test for stale and lost values | A Wing-Gong search is exponential in concurrent and indeterminate writes, which a fault on a hot key produces |
| Health | Recount a chunk from its 30 pieces on every change | Incremental counters would repeat the technique under test |
| Oldest less healthy chunk | An ordered set per shard and health, with an entry for each level that a chunk has fallen through | A scan per start is 500,000 chunks times 200,000 starts. One timestamp per chunk lets every further loss reset the time. |
| Host ids and permanent faults | A first pass over the runner's events | One pass: a host can store pieces before its registration is recorded |
| Reachability and blocked chunks | Derived from the injected faults | The scheduler's alerts would let a faulty scheduler excuse itself |
| Faulty variants | Real processes with gRPC interceptors and Class-File API patches | Mutated histories do not show that the recorded events expose a real defect |

## Mistakes

- The first real history gave 23 violations and an inversion of 22.7 s. The checker was wrong: it kept
  the unreadable mark of a replaced piece, and counted 20 where the shard correctly had 25.
- `stale_health` required the target to be the single worst chunk. Detection commits hosts in small
  batches, so the target can start while tied, and the result was `inconclusive`. A tie now counts.
- Hosts partitioned from gateways only were treated as unreachable for every role. That lowered actual
  health and could have excused a stall. Such a partition now excuses read errors only.
- The first FIFO variant passed, with an inversion of 3.3 s. It was not FIFO: the scheduler evicted
  887 queued chunks after the outage, although every refill and report had the same health. Workers'
  results also carry a health, so the variant now rewrites those too.
- A `hosts_corrupt` fault that ended while its host process was down never ended for the checker,
  which could have excused failed reads. The first soak exposed it with a drain time of 2,504 s. After
  the fix, the same history passed with 153 s.
- `host-scarcity` reported `stale_health` as `missed`, although too few hosts accepted pieces for the
  chunk to reach 20. That case is now `inconclusive`.
- Any one-piece commit that had ever been proposed for adoption counted as an adoption, so a worker's
  success appeared to have no commit. In one soak, reconciliation proposed the worker's own uncommitted
  piece 11 ms before the worker's commit; that log entry named many hosts, so it was a worker's batch. In
  another, the proposal was 728 s old. Accepting any commit during the grant would have let an adoption
  hide a false success. The checker now requires a write of that copy after the grant, other than
  reconciliation's own. Tracking those writes took the check of `critical-backlog` from 19 to 24 s, in
  one run each.
- The checker excused failed reads and stalls while a leader reached its peers but not its clients,
  because the system could not survive that. The excuse hid a
  [defect](metadata-failover.md#a-leader-that-only-its-peers-reach), and is removed.

## Observations

- With 19 writable hosts that all held a piece, 63 blocked chunks cost 63 repair reads and no commit.
  The checker reports this as a `bounded_reads` violation: the definition has no allowance for the one
  read that finds a chunk blocked.
- In the periodic-scan variant, the comparison of shard reports failed at 47 s, and `priority_order`
  at 68 s. The longest inversion was 72.9 s.
- The other variants gave 3,704 queued chunks, 32 reads per repair, a stall of 34.8 s, 65 accepted
  grants of a former leader, and 72 wrong reads.
- The corrected FIFO variant reached 72.4 s; the same scenario without the defect reached 0.2 s.
- Without defects, seven of the eight variant scenarios passed. `25-writable-hosts` failed
  `bounded_reads`, with 71 reads of blocked chunks and no commit. Shards were then changed to find
  blocked chunks in the host piece index.
- All ten variants took 274 s on an 8-core AMD EPYC VM that also ran those eight scenarios.

## Speed

`scenario check` with `-Xmx1536m`, on a 1.15 GB history of `mass-outage` and an 8-core AMD EPYC VM.
The two builds ran alternately and wrote identical reports.

| Commit | Three runs (s) |
| --- | --- |
| 2571f7b | 40.6, 40.7, 43.3 |
| f155782 | 22.0, 22.7, 21.1 |

In single profiled runs, parsing lines on other threads took it from 50.6 s to 27.2 s, and an index of
chunks by host to 20.8 s. The factor of 1.9 misses the goal of several times faster. The rest is the
replay, which runs on one thread.

## An unrecorded end of silence

At f89f84e, simulation seed 38809 reported a grant at health 4 while a silent shard held dispatch at 3. A scheduler whose lease resumes withdraws its verdict that a shard is silent. My first guess was that a recent report then lifted the hold; marking that report stale changed nothing.

`ShardPoller` records an unchanged report only if the shard counts as silent. So the shard's next answer, which correctly ended the hold, left no event. Recording the first report after any failed poll changes no decision, and seeds 36,000 to 39,999 then passed.
