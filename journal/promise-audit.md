# Promise audit

A model that wrote none of the production code checked the promises of the design, the README and the docs. Clients saw no wrong byte, stale read or lost acknowledged write, and commit f89f84e passed a [one-hour soak](fault-campaign.md#soaks). `bounded_reads` can still be [exceeded](repair-retries.md#what-remains).

## Method

| Source | Independent of the testkit | What ran |
| --- | --- | --- |
| Audit | Yes | [`scripts/audit`](../docs/guarantees.md#client-audit): eight boto3 clients on two gateways, through eight fault phases and six single checks on one machine, and through [power losses and partitions](power-loss.md) on ten |
| Once | Yes | Single checks through boto3 and the command line on commit 5a9366d, with a script that is not in the repository |
| Checker | No | [Generated scenarios and soaks](fault-campaign.md#generated-scenarios-with-large-pieces) on new seeds, for what clients cannot observe |

The audit records each request and response, compares every byte read, and searches each key's history for a linearization. The search can fail: in every run it rejected all 12 contended keys once their reads were moved 5 s later.

| Commit | Successful actions | Operations checked | Violations |
| --- | --- | --- | --- |
| 71a21a8, without replica moves | 33,466 | 49,423 | 0 |
| 665de82 | 15,437 | 22,887 | 0 |
| 5a9366d, `--seed 31 --piece-bytes 140000` | 44,210 | 66,220 | 0 |
| 6547da7, `--seed 42` | 43,318 | 63,338 | 0 |
| 8b639a8, `--seed 43`, five phases | 23,492 | 34,380 | 0 |
| f89f84e, `--seed 52 --piece-bytes 140000` | 39,114 | 56,201 | 0 |

The last run took 680 s on an 8-core AMD EPYC VM. Outside the phase that kills every process, only 17 copies of contended keys failed, with the 503 that a change of the source causes. The last three runs include the single checks.

## Guarantees

| Promise | Source | Result since commit b88b559 |
| --- | --- | --- |
| `durable_upload`: nothing confirmed is lost | Audit, checker | Held, also under power loss. With 19 hosts online, an overwrite got 503 and the old version stayed. |
| `durable_upload`: a file stays readable | Audit, checker | **Violated** twice, and fixed: by a partition between a leader and the gateways, and by a burst above a bucket's concurrency limit. |
| `exact_read`, and linearizable keys | Audit, checker | Held, including ranges, multipart uploads, copies, metadata replacement, conditional writes and listings. |
| `safe_replacement` | Checker | Held. |
| `priority_order` | Checker | Held. |
| `bounded_queue` | Checker | Held. |
| `bounded_reads` | Checker | **Violated** by [one scenario](repair-retries.md#what-remains), with 4.9 reads per repair. The runs of this audit made at most 2.69. |
| No recoverable chunk is lost | Audit, checker | Held. |

## Other promises

| Promise | Source | Result |
| --- | --- | --- |
| A chunk at 10 pieces is readable, returns to 30, and reads from rebuilt pieces alone | Audit | Held. |
| Slow, flapping, full, corrupt and wiped hosts cause no wrong read | Audit | Held, with no failed request. |
| `host drain` and `host remove` lose nothing | Audit | Held. |
| `cluster start` resumes with every file after SIGKILL of all processes | Audit | Held. |
| An old or empty metadata disk loses no write | Audit | Held, with no failed request. |
| Reads and writes continue during `metadata add` and `retire`, which survive a restart | Audit | Held. |
| A rolling restart fails no request behind a load balancer | Audit | Held, with a client that routes by `/-/ready` once per second. |
| Collection deletes no referenced piece, and converges | Audit, once | Held. The final dry run found no garbage or missing piece. |
| Cached health is right | Audit, once | `fsck` found no mismatch. |
| No secret is logged | Audit | Held for the S3 secret key, admin token, master key and host keys. |
| An upload on 20 hosts has health 20, as do its ancestors | Audit | Held. |
| Keys are up to 1,024 bytes of any UTF-8, never normalized, and listed in byte order | Audit | Held. |
| A write with a wrong checksum does not become visible | Audit | Held for MD5, CRC32, CRC32C, CRC64NVME, SHA1 and SHA256. |
| Buckets are isolated; a rotated key stops working; the admin API needs its token; key files have mode 0600 | Audit | Held. |
| Hosts' logs and metadata backups contain no plaintext content or key | Audit | Held. |
| A file below 10 pieces is listed as unavailable, raises an alert, and is repaired when hosts return | Audit | Held. |
| Host logs have the documented format | Audit | Held, by an independent parser. |
| `subscriber delete` requires an empty bucket | Once | Held, also in four races with uploads. |
| A restore returns deleted files from the trash, after all metadata disks are lost | Audit | Held; every key read back. |
| A truncated backup is refused with its cause and exit status 2 | Once | Held. |
| `metadata recover` rebuilds from one survivor | Once | Held. |
| With two survivors, `metadata recover` loses nothing | Checker | Held in one run. |
| Two bad metadata disks at once stop a group and raise an alert | Soak | Held, [by accident](fault-campaign.md#soaks). |

Not checked here: the published times to safety and other performance figures; 300 million chunks; audit detection rates; quotas, memory bounds and fairness between subscribers; `repair limit`, `explain` and `impact`; clients other than boto3; the demo, dashboard, alert rules and systemd units; upgrades from 0.1.0; and a build from a fresh clone.

## Defects

The [library assumptions](library-assumptions.md) were compared with the libraries' source. The production changes from commit 2571f7b to 41f1ae9 were read, except the replica placement planner and most of the admin API and command line. Of the later changes, only those to host writes, leadership checks, the chunk cache, metadata replacement and the relay were read. That reading accepted a [term check](small-requests.md) that the checker then rejected. All of these defects are fixed:

| Defect | Found by | Fix |
| --- | --- | --- |
| A snapshot with a truncated RocksDB `MANIFEST` loaded without an error | Experiment | 5baf185 |
| A kill during a Raft log truncation restored a discarded configuration | Experiment | 5baf185 |
| `subscriber delete` could race with an acknowledged upload | Reading | 5baf185 |
| A shard was created again, empty, if all three of its nodes lost their data | Reading | ad353ea |
| Hosts never closed the connections of vanished clients | Reading | 172629a; not tested under packet loss |
| Urgent repair reads had client priority | Reading | 385e91d |
| Repairs were retried until a killed host process was detected: 5.3 reads per repair | Generated scenarios | 6475f05 |
| Merged histories accepted unconverted logs and an unbounded clock error | Reading | 6842200 |
| The checker missed the end of a corruption fault | Soak | 9700850 |
| The checker took a worker's commit for an adoption | Soak | 4e03f86 |
| A leader that only its peers could reach made its shards unavailable, and the checker excused it | Partition on ten machines | e826ce8, 9757647 |
| `worker_failing` stayed active while nothing needed repair | Power loss | f711e35 |
| A resumed gateway refused accumulated reads with `SlowDown` | `contended-keys` with seed 3001 | f89f84e |

An earlier audit, up to commit 6641463, found these by reading:

| Defect | Fix | Regression test |
| --- | --- | --- |
| `host remove` checked safety and removed in two steps. Three concurrent commands removed all 30 holders of a chunk. | The removal carries the host event sequence of its check, and is checked again if another removal came later. | `HostRemovalIT` |
| The search for moved pieces ran only when the count of unavailable chunks rose. A chunk that became unavailable while another was recovered stayed unreadable until the next collection pass. | A pass that adopts pieces is followed by another search. | `GarbageCollectionTest` |
| Adoption rewrites a piece, which a host at capacity refused. That also ended the host's collection pass. | An overwrite needs no capacity. A full file system still refuses it. | `PieceProtocolTest` |
| The history checker accepted a commit without a grant for any chunk, if an adoption event named the piece. | The chunk must have been unavailable by the checker's own count. | `SafeReplacementTest` |
