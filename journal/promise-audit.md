# Promise audit

A model that wrote none of the production code checked the promises of the design, the README and the docs. Clients saw no wrong byte, stale read or lost acknowledged write. One guarantee does not always hold: a generated scenario made 4.3 and 6.6 metadata reads per repair in two runs, against a bound of 4. The [last soak](fault-campaign.md#soaks), on an overloaded machine, also failed: on read timeouts, a repair stall and a probable checker defect.

## Method

| Source | Independent of the testkit | What ran |
| --- | --- | --- |
| Audit | Yes | [`scripts/audit`](../docs/guarantees.md#client-audit): eight boto3 clients on two gateways, through eight fault phases, while `gc --grace-s 2` repeats |
| Once | Yes | Single checks through boto3 and the command line on commit 5a9366d, with a script that is not in the repository |
| Checker | No | [Generated scenarios and soaks](fault-campaign.md#generated-scenarios-with-large-pieces) on new seeds, for what clients cannot observe |

The audit records each request and response, compares every byte read, and searches each key's history for a linearization. The search can fail: in every run it rejected all 12 contended keys once their reads were moved 5 s later.

| Commit | Successful actions | Operations checked | Violations |
| --- | --- | --- | --- |
| 71a21a8, without replica moves | 33,466 | 49,423 | 0 |
| 665de82 | 15,437 | 22,887 | 0 |
| 5a9366d, `--seed 31 --piece-bytes 140000` | 44,210 | 66,220 | 0 |

The last run took 967 s on 4 cores of an overloaded machine. It had 2,372 connection errors, all in the two phases that stop gateways. Six copies got 503 because their source was overwritten or deleted meanwhile. No other action failed; the slowest took 18 s.

## Guarantees

| Promise | Source | Result |
| --- | --- | --- |
| `durable_upload` | All | No saved file was lost. **143 reads timed out** in the last soak although their pieces were reachable. With 19 hosts online, an overwrite got 503 and the old version stayed. |
| `exact_read`, and linearizable keys | Audit, checker | Held, including ranges, multipart uploads, copies, conditional writes and listings. |
| `safe_replacement` | Checker | Held. |
| `priority_order` | Checker | Held. |
| `bounded_queue` | Checker | Held. |
| `bounded_reads` | Checker | **Violated** in 3 of 29 generated scenarios. Two pass after a fix; seed 1037 is open. |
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
| A rolling restart fails no request behind a load balancer | Audit | Partly checked: there was no load balancer. Only connections failed, apart from three of the copies above. |
| Collection deletes no referenced piece, and converges | Audit, once | Held. The final dry run found no garbage or missing piece. |
| Cached health is right | Audit, once | `fsck` found no mismatch. |
| No secret is logged | Audit | Held for the S3 secret key, admin token, master key and host keys. |
| An upload on 20 hosts has health 20, as do its ancestors | Once | Held. |
| Keys are up to 1,024 bytes of any UTF-8, never normalized, and listed in byte order | Once | Held. |
| A write with a wrong checksum does not become visible | Once | Held for `Content-MD5`. |
| Buckets are isolated; a rotated key stops working; the admin API needs its token; key files have mode 0600 | Once | Held. |
| `subscriber delete` requires an empty bucket | Once | Held, also in four races with uploads. |
| A restore returns deleted files from the trash | Once | Held for 11 files, one of 2,600 chunks. |
| A truncated backup is refused with its cause and exit status 2 | Once | Held. |
| `metadata recover` rebuilds from one survivor | Once | Held. |
| With two survivors, `metadata recover` loses nothing | Checker | Held in one run. |
| Two bad metadata disks at once stop a group and raise an alert | Soak | Held, [by accident](fault-campaign.md#soaks). |

Not checked here: the published times to safety and other performance figures; 300 million chunks; several machines, power loss and clock steps; audit detection rates; quotas and fairness between subscribers; clients other than boto3; the demo, dashboard, alert rules and systemd units; upgrades from 0.1.0; and a build from a fresh clone. Partitions were injected only by the scenario runner.

## Defects

The [library assumptions](library-assumptions.md) were compared with the libraries' source. The production changes from commit 2571f7b to 41f1ae9 were read, except the replica placement planner and most of the admin API and command line. All of these defects are fixed:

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

An earlier audit, up to commit 6641463, found these by reading:

| Defect | Fix | Regression test |
| --- | --- | --- |
| `host remove` checked safety and removed in two steps. Three concurrent commands removed all 30 holders of a chunk. | The removal carries the host event sequence of its check, and is checked again if another removal came later. | `HostRemovalIT` |
| The search for moved pieces ran only when the count of unavailable chunks rose. A chunk that became unavailable while another was recovered stayed unreadable until the next collection pass. | A pass that adopts pieces is followed by another search. | `GarbageCollectionTest` |
| Adoption rewrites a piece, which a host at capacity refused. That also ended the host's collection pass. | An overwrite needs no capacity. A full file system still refuses it. | `PieceProtocolTest` |
| The history checker accepted a commit without a grant for any chunk, if an adoption event named the piece. | The chunk must have been unavailable by the checker's own count. | `SafeReplacementTest` |
