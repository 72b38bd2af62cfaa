# Promise audit

A model that wrote none of the production code listed the promises of the design, the README and the docs, and checked them against recorded runs. No client saw a wrong byte, a stale read or a lost acknowledged write, and no run violated a guarantee. [Earlier audits](#earlier-audits) follow the current one.

## Commands

```sh
python3 scripts/audit --output-dir DIR --seed N --checks                # the nine fault phases; 13 minutes, 12 GB of disk
python3 scripts/audit --output-dir DIR --seed N --phases damage_hosts   # the 24 single checks; 22 minutes
./wimbrel scenario run scenarios/soak.json --seed N --output-dir DIR    # 62 minutes, 10 GB of disk
./wimbrel scenario run scenarios/five-replicas.json --seed N --output-dir DIR
./wimbrel scenario run scenarios/random-19401.json --seed N --output-dir DIR   # also 19403 and 19406
```

## Promises

A name in the second column is a phase or check of `scripts/audit`. *Record* is its record of all requests, and *checker* the history checker.

| Promise | Checked by |
| --- | --- |
| **Guarantees** | |
| An upload needs 20 confirmed pieces on distinct hosts; a refused one leaves the old version | Checker, `upload_to_few_hosts` |
| An acknowledged write survives pauses and the kill of every process | Record, `pause_roles`, `kill_all_processes`, checker |
| Any 10 pieces suffice: original, rebuilt or returned ones | `leave_ten_pieces`, `complete_chunk`, `count_returned_pieces`, `report_loss`, checker |
| Reads are exact, and keys linearizable across gateways: ranges, parts, copies, conditions, listings, abandoned uploads | Record, checker |
| `safe_replacement`, `priority_order`, `bounded_queue`, `bounded_reads`; no recoverable chunk is lost | Checker |
| **Repair** | |
| Health counts only confirmed pieces, in every ancestor; cached health is exact | `upload_to_few_hosts`, `fsck` after each run |
| An unavailable chunk is listed, raises an alert, and is repaired when hosts return | `upload_to_few_hosts` |
| A repair, staged or not, ends at 30 pieces in at most 40 locations, and counts once | `complete_chunk`, checker |
| Returned pieces count without a transfer; a drain releases a surplus piece; a release leaves 30 | `count_returned_pieces`, checker |
| A provider holds at most 5 pieces, also after relabelling, and moves never lower health | `predict_outage`, `spread_relabelled_hosts` |
| An open upload is repaired, and cannot complete below 20 pieces | `repair_open_upload` |
| `repair limit` bounds traffic | `limit_repair_traffic` |
| Other codes, up to 62 pieces, give the same guarantees | Checker, once |
| **Hosts** | |
| Offline, slow, flapping, full, corrupt and wiped hosts fail no request | `damage_hosts` |
| Audits quarantine a corrupt host, and a clean check releases it | `quarantine_corrupt_host`, `distrust_returning_hosts` |
| A drain and removal lose nothing; an unsafe or uncertain removal is refused | `drain_hosts`, `predict_outage`, `report_total_outage` |
| Collection deletes no referenced piece, and rejects only writes that outlast its grace | Record, checker |
| Damaged, truncated or missing index files lose no piece | `damage_host_index` |
| Repair continues on nearly full hosts | Checker, in the soak and `random-19406` |
| **Metadata** | |
| An old or empty disk loses no write | `replace_metadata_disks`, checker |
| Adding and retiring nodes, and a rolling restart, fail no request | `move_metadata`, `restart_in_turn` |
| Groups grow to five replicas and outlast two failed nodes; a dead node's replicas move by themselves | `lose_metadata_nodes`, `five-replicas` |
| A restore returns deleted and moved files, and no revoked key | `restore_backup` |
| `metadata recover` rebuilds from one survivor | `recover_lost_majority` |
| Data and backups of 0529017 open as they are | Record, once |
| **Reports** | |
| `status` does not say safe while no host answers, or after corrupt hosts return | `report_total_outage`, `distrust_returning_hosts` |
| `loss`, its pages, CSV and host ranking, and `subscriber usage` are exact | `report_loss` |
| An incident has its hosts, start, peak and time to safety; it and the actions survive a crash | `record_incident` |
| `impact` predicts the histogram, and `explain` names the cause | `predict_outage` |
| **S3 and secrets** | |
| Keys, checksums, limits, parts and listings behave as documented | `preserve_keys`, `reject_wrong_checksums`, `enforce_limits`, `assemble_parts`, `paginate_listings` |
| A download outlasts deletion; a stalled subscriber blocks no other | `finish_deleted_download`, `isolate_stalled_subscriber` |
| Buckets are isolated, keys rotate, and the admin API needs its token | `enforce_credentials` |
| Hosts and backups hold no plaintext, and logs no secret | `encrypt_stored_data`, every run |

**Not checked by this audit:** every speed, size and detection-rate figure; memory bounds; power loss, and so fsync; several machines and TLS; rolling upgrades across a feature level; indexing a host before its upgrade; host and upload expiry; `host_return_timeout_s`; the effect of early trash expiry on backups; `capacity`; sampled loss reports; excluded shards; full metadata disks; checksum mismatches; most alerts, the dashboard and the systemd units; clients other than boto3.

## Results

Up to three clusters shared one 8-core VM, with load averages up to 45, so durations are upper bounds. Each row ran once. The builds are those commits plus changes to the tests.

| Build | Run | Result |
| --- | --- | --- |
| a346d4aa | Soak, seed 19301 | Passed, also with the narrowed checker: 3,690 repairs at 2.05 reads each. Of 4,248 requests, 49 failed during faults of their gateway, and 60 while all metadata nodes were down. |
| a346d4aa | Audit, seed 1901: three phases and 22 checks | 41,013 operations were linearizable. The new `distrust_returning_hosts` failed by its own fault: it never ended its outage. |
| b27bd0fa | Audit, seed 1903: all phases and that check | Passed; 78,898 operations |
| c067884c | Audit, seeds 1904 and 1906: the last three checks | Passed |
| 4b797055 | Audit, seed 1907: `damage_hosts` and all checks | Passed; 10,526 operations |
| 4b797055 | A cluster of 0529017 under load is killed and started by the new build; 30 of 90 hosts fail; its old backup is restored | All 143 keys read back each time |
| a346d4aa | Generated seeds 19401 to 19403 and 19405 to 19407 | Five passed. 19406 had a [false violation](#the-checker). |
| 4b797055 | Generated seeds 19408 to 19411 | Passed |
| 9588800d | Generated seeds 19412 to 19415 | Passed |
| b27bd0fa | `five-replicas`: five pairs of overlapping faults, with old and empty disks | Passed, with no failed request |
| b27bd0fa | `returned/faults` with codes 1-of-3, 4-of-8 (both with fewer host faults), 20-of-62 and 16-of-50 | Passed |
| ed86037b | Full-size pieces, 2 Mbit/s hosts that clients nearly saturate, a tenth of them full | Passed, with no failed request |
| ed86037b | Hosts 72% full; a third of them leave three times for 12 s | Passed, but see below |

The generator draws at most 2 KiB pieces, three metadata nodes and unlimited disks. So, except for multiples of 4, its scenarios got churn, a threshold of 27 and, by seed modulo 4: (1) six metadata nodes that are replaced after 10 s; (2) six providers with hosts 70% full; (3) 64 KiB pieces.

**Repair can use the space that uploads need.** In the last row it filled the surviving hosts, and 76 uploads got 503, the last one 34 s after all hosts had returned. The probable cause of that delay is that released pieces are deleted only after the next fence. No guarantee covers the success of uploads.

**Staging can exhaust `bounded_reads` without a process fault.** On 9588800d, a repair commits pieces that have waited 5 s for slower ones. That costs a read, which `StagingPolicy` does not count. `scenarios/staged-slow-links.json` (7 minutes) made 3.89 reads per repair: 292 of its 500 repairs were staged, and 792 grants made 1,156 commits. A longer backlog stages seven of eight repairs, which would give about 4.5; that is calculated, and was not run. On equal links, with killed workers and leaders, a backlog of 2,000 chunks made 3.41.

## Three findings of the script

`scripts/audit` had [no clean run](#the-client-audit-at-81f21131). The script was wrong in each case.

| Finding | Cause | Replacement |
| --- | --- | --- |
| A chunk did not return to 30 pieces | A repair that begins before the last hosts are detected can end above the threshold. That run's chunk was not inspected. | The phase keeps its timing, and requires more than the threshold. `complete_chunk` starts repair after the detection, and requires 30. |
| The encryption check failed to read a segment | Compaction had deleted it. | The search repeats until it has read every listed file. |
| An upload got 503 | The fence of the audit's own `gc --grace-s 2` | A write may fail only with the fence's message, and only after more than 2 s. |

The old run had recorded no message, so the last cause is inferred from a reproduction. With the original host faults, 10,468 actions had no such failure. With 700 ms of latency on every host, one part upload of 864 actions failed after 5.8 s with "the write epoch must be from 237 to 237, but was 196"; with the default grace, none of 927 did.

Reading that path found one product fault: gateways cache the epoch for 1 s, so a write had 1 s less than the documented grace. Commit c067884c fixes it.

A model that had not written these replacements, or `InterruptedWrites` below, reviewed them and found them as strict.

The script also became stricter. It accepted any 503 of a copy, and now only that of a changed source. It waited for a health above 25, although the default threshold had become 27.

## The checker

| Exemption | Before | Now |
| --- | --- | --- |
| A release explains a worker's success | Any release | Only from a host that was draining since the grant, or in a chunk above the provider cap |
| A report may omit a waiting chunk | Every chunk of a health whose oldest chunk only awaits a move | Only chunks that await a move. The history does not show when a shard postpones those. |
| A recoverable chunk adopts a piece | Any proposed piece after the shard's first fence | Only a piece whose epoch is below the fence, once per proposal. Hosts now record epochs. |
| Failed metadata nodes excuse a read | Two nodes | Three, once every shard has had five replicas for 20 s |
| A lost metadata or scheduler machine excuses stale reports | For the rest of the run | For 20 s |

Deriving a piece's epoch from the time of its write was rejected: an offline host's link can deliver a write long after its grant has ended.

One exemption is new. In seed 19406 a host process was killed during a repair, and 31 s later reconciliation read and adopted a piece for which the history had no write. A host records a write after its fsync, but its next start also recovers and syncs an unrecorded one. `InterruptedWrites` accepts such a copy only with a proposal, and only if that host was killed after the chunk's first write. The same history then passed.

`five-replicas` reported 1.88 reads per repair, below the minimum of 2. Read counters are recorded periodically, so a killed leader's last reads are probably missing.

A synthetic history of 23 million events (5.6 GB; 500,000 repaired chunks on 5,000 hosts) took 94 s and 0.7 GiB of heap after collections, on a shared 8-core VM.

## Earlier audits

A model that wrote none of the production code checked the promises of the design, the README and the docs. Clients saw no wrong byte, stale read or lost acknowledged write. The final code, commit 94178a1, passed a [one-hour soak](fault-campaign.md#soaks), but two scenarios with [saturated hosts](#slow-hosts) still violate `bounded_reads`, `no_stall` and the readability part of `durable_upload`.

### Method

| Source | Independent of the testkit | What ran |
| --- | --- | --- |
| Audit | Yes | [`scripts/audit`](../docs/checker.md#client-audit): eight boto3 clients on two gateways, through eight fault phases and 14 single checks on one machine, and through [power losses and partitions](power-loss.md) on ten |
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
| 9cb5d4b, `--seed 63` | 42,193 | 60,866 | 0 |
| 94178a1, `--seed 64 --piece-bytes 140000` | 37,700 | 55,119 | 0 |

The last run took 993 s on a 4-core AMD EPYC VM. Outside the phase that kills every process, only 7 copies of contended keys failed, with the 503 that a change of the source causes. It had all 14 single checks, the run before it 13, and the three before that six.

### Guarantees

| Promise | Source | Result on 94178a1 |
| --- | --- | --- |
| `durable_upload`: nothing confirmed is lost | Audit, checker | Held, also under power loss. With 19 hosts online, an overwrite got 503 and the old version stayed. |
| `durable_upload`: a file stays readable | Audit, checker | **Violated** by `SlowDown` on [saturated hosts](#slow-hosts). Every file read back afterwards. |
| `exact_read`, and linearizable keys | Audit, checker | Held, including ranges, multipart uploads, copies, metadata replacement, conditional writes and listings. |
| `safe_replacement` | Checker | Held. |
| `priority_order` | Checker | Held. |
| `bounded_queue` | Checker | Held. |
| `bounded_reads` | Checker | **Violated** on [saturated hosts](#slow-hosts), with 16.4 and 16.5 reads per repair. The other runs made at most 3.58. |
| No recoverable chunk is lost | Audit, checker | Held. |

### Other promises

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
| Limits of metadata, PUT size, part numbers and sizes, batch deletion, clock skew and presigned URLs give the documented errors | Audit | Held. |
| Parts can be copied and read by number; completion can be repeated; listings have pages of 1,000 | Audit | Held. |
| A download outlasts the deletion and collection of its file | Audit | Held since 519cc14. The check fails on 9cb5d4b. |
| A subscriber with 256 unread downloads does not block another | Audit | Held. |
| `impact` predicts the health histogram exactly; `explain` names a pause; an unsafe `host remove` changes nothing; a provider gets at most 5 pieces | Audit | Held. |
| An open upload is repaired, and cannot complete below 20 pieces | Audit | Held. |
| `repair limit` bounds repair traffic | Audit | Held since b92f3a5. Only downloads are counted. |
| A corrupt host is quarantined without a client read | Audit | Held. |
| A truncated backup is refused with its cause and exit status 2 | Once | Held. |
| `metadata recover` rebuilds from one survivor | Once | Held. |
| With two survivors, `metadata recover` loses nothing | Checker | Held in one run. |
| Two bad metadata disks at once stop a group and raise an alert | Soak | Held, [by accident](fault-campaign.md#soaks). |

The rows from the audit were repeated on 94178a1; the others are from earlier commits.

Not checked here: the published times to safety and other performance figures; 300 million chunks; audit detection rates; the quota of open uploads; memory bounds; full metadata disks and the timeout of `metadata add`; clients other than boto3; the dashboard, alert rules and systemd units; and upgrades from 0.1.0.

### Slow hosts

These are generated scenarios of 120 s with larger pieces and 152 to 600 chunks. Nine tenths of the hosts have the listed bandwidth, and the rest no limit. Clients request at least 100 Mbit/s. On 9cb5d4b two clusters shared a saturated 4-core VM; on 94178a1 one or two ran on an 8-core VM. Each cell is one run, with its reads per repair.

| Seed | Piece | Mbit/s per host; all limited hosts | 9cb5d4b | 94178a1 |
| --- | --- | --- | --- | --- |
| [4001](../scenarios/slow-hosts-4001.json) | 256 KiB | 1.4; 248 | 2.44; **one aborted download** | 2.44 |
| [4002](../scenarios/slow-hosts-4002.json) | 256 KiB | 0.2; 26 | **7.58; stall of 43 s** | **16.5; stall of 43 s; 23 failed reads** |
| 4003 | 256 KiB | 0.6; 125 | 2.23 | Not run |
| 4004 | 128 KiB | 1.7; 441 | 2.27 | Not run |
| [4005](../scenarios/slow-hosts-4005.json) | 256 KiB | 0.4; 56 | 2.75; **stall of 42 s; 7 failed reads** | **16.4; stall of 43 s; 1 failed read** |
| [4006](../scenarios/slow-hosts-4006.json) | 64 KiB | 0.7; 108 | 2.24; **3 false violations** | 2.50; **5 false violations** |
| 4007 | 256 KiB | 0.9; 192 | 2.73 | 2.99 |
| [4008](../scenarios/slow-hosts-4008.json) | 128 KiB | 0.7; 187 | 2.25; **2 failed reads** | 2.30 |
| [1007](../scenarios/slow-hosts-1007.json), formerly 4.9 | 256 KiB | 1.1; 239 | Not run | 3.58 |

`scenarios/interrupted-repairs.json` passed on 94178a1 with 2.81. No run had a wrong read, a lost chunk or a failed read-back.

- **4001.** A file was deleted 1.7 s into an 18 s download, and collection trashed its second chunk. [Reads from the trash](host-store.md#reads-from-the-trash) fix that.
- **4002 and 4005 are not fixed.** A piece takes 5 to 10 s even on an idle host, clients request more than the limited hosts can send, and hosts serve clients first. Only 6 and 5 repairs committed, for 99 and 82 reads. Every failed read that the reports list is a `SlowDown` after 20 s without gateway memory. A third run of 4005, on ac3561e and alone on 4 cores, made 7.9 reads per repair. Reserving a share of each host's bandwidth for repair was not tried.
- **4008** failed with the same `SlowDown`. No change addressed it, so its later pass proves nothing.
- **4006 is a defect of the checker, [fixed later](distributed-faults.md#false-violations).** In all eight reported reads, the file was deleted during the download, and then both host processes were killed. No piece was reachable, but the checker updates reachability only for committed chunks.

### Ten machines

The [client audit](power-loss.md#the-final-code) found no violation under power losses and partitions. Two distributed scenarios then ran on the same VMs with 94178a1. In both, a metadata and scheduler machine was disconnected and lost power, and later a host machine lost power.

| Scenario | Repairs | Reads per repair | Largest clock error bound | Result |
| --- | --- | --- | --- | --- |
| [Seed 9403](../scenarios/distributed/random-9403.json) | 8,879 | 2.02 | 74 ms | **Failed:** one runner error and 3 `durable_upload` violations |
| Seed 9404: the same without `hosts_flap`, 150 s | 7,855 | 2.04 | 11 ms | Passed |

In the first run, the runner recorded the host machine's failure 28 s late, probably because a step of `hosts_flap` held the injection lock while it called that machine. It then reported the restart as unexpected and killed the new process. The three violations are acknowledgements of that short-lived process, dated 17 to 42 ms after their commits. That is below the largest clock error bound, so the history cannot show their order. All files read back in both runs.

### Installation

On commit 94178a1:

| Step | Machine | Result |
| --- | --- | --- |
| `./wimbrel demo` in a fresh clone, with an empty Maven repository | Restricted to 2 of 8 cores | Passed in 155 s, including the build and 218 MB of downloads |
| The packaged demo of that clone | The same | Read every file back after 99 s |
| `./wimbrel demo`; the packaged demo | 2-core AMD EPYC VM with 8 GiB, and a filled Maven repository | Passed in 161 s; 128 s |
| `./mvnw -Plint verify` | The same | 785 tests passed in 47 minutes; the browser test was skipped |

### Defects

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
| After repairs of tiny files, `repair limit 1` admitted 65 MiB in 21 s | Audit | b92f3a5 |
| Collection aborted the download of a deleted file | Seed 4001 | 519cc14 |

Commit 27bb01f raised a stall timeout in `PieceServerTest`. The test is as strict as before: its memory limit and assertions are unchanged, and another test covers the timeout.

An earlier audit, up to commit 6641463, found these by reading:

| Defect | Fix | Regression test |
| --- | --- | --- |
| `host remove` checked safety and removed in two steps. Three concurrent commands removed all 30 holders of a chunk. | The removal carries the host event sequence of its check, and is checked again if another removal came later. | `HostRemovalIT` |
| The search for moved pieces ran only when the count of unavailable chunks rose. A chunk that became unavailable while another was recovered stayed unreadable until the next collection pass. | A pass that adopts pieces is followed by another search. | `GarbageCollectionTest` |
| Adoption rewrites a piece, which a host at capacity refused. That also ended the host's collection pass. | An overwrite needs no capacity. A full file system still refuses it. | `PieceProtocolTest` |
| The history checker accepted a commit without a grant for any chunk, if an adoption event named the piece. | The chunk must have been unavailable by the checker's own count. | `SafeReplacementTest` |

### The new piece protocol and returned pieces

A second auditor, who also wrote none of the code, checked commits 223367e (A) and c2f4ebe (B) on a shared, overloaded 8-core VM. The sections above describe earlier commits. No client saw a wrong byte, a stale version or a lost write.

A boto3 recorder without retries, which is not in the repository, drove local clusters with default settings. It compared each read with the writes to its key, which is weaker than a linearizability search. Each row ran once per listed commit. All but the trash row included full-size chunks.

| Fault | Commit | Result |
| --- | --- | --- |
| Under load, host processes return with no pieces, no log, a truncated log, random sectors or an old disk; processes of every role are killed | A, B | 3,234 requests without a violation. After each phase, a separate parser found every live piece of 150 files intact on disk. Requests failed only while the gateway was down, except 3 uploads that outlasted `gc --grace-s 2`. |
| 26 of 400 hosts answer, 11 of them holders | A, B | Repaired to 26 pieces |
| 10 pieces remain, two at 7 s latency | A, B | Read, and repaired |
| Five half-full providers pause in turn, twice, with collections; 40 of 100 hosts then fail | A | Repaired within 7 s; uploads succeeded |
| 35 of 41 hosts evade audits | A | `unavailable` after 6.4 s; all 30 chunks reported after 16 s |
| Three of four providers pause for 9 to 28 s | A | At most 8 pieces per provider 8 s later; losing the fourth lost nothing |
| 20 replaced holders return, and all but 9 recorded pieces fail: with full hosts (A, B), or as another chunk recovers (B) | | Adopted and repaired |
| Metadata restore after two thirds of the hosts failed and a key was rotated | B | All 40 files read; the old key was refused |

Two generated scenarios passed all six guarantees on B, by the history checker: seed 771903, and seed 550217 with 150 full-size chunks, 50 Mbit/s hosts and less traffic. They made 2.03 and 2.42 reads per repair.

Two defects were open on B:

- **The headline says `safe` for pieces that nothing has checked.** 30 of 40 hosts returned with a flipped bit in 30% of their pieces, and 731 of 2,500 chunks were later reported unavailable. `status` said `safe` for 4.9 s, the last 1.7 s with two hosts failing audits. It also says `safe` until an outage (about 2 s) or an evasion is noticed. Reporting `unknown` for any suspect host would probably never end with 5,000 hosts; the rule has to weigh unchecked pieces against each chunk's margin.
- **`repaired_chunks` in `status` counts commits**, so each stage and each adopted piece. One chunk with 10 adoptions added 12. Scenario reports count separately and are not affected.

Not checked: very slow transfers, saturated hosts, release from quarantine, DNS failures, read errors from a disk, relabelled providers, expiry of trash that a backup needs, overdue-audit alerts, replica replacement, feature levels, upgrades, power loss and the dashboard.

### The client audit at 81f21131

`scripts/audit` ran three times, each on an 8-core VM. None ended without a finding, and none showed a wrong byte.

| Run | Result |
| --- | --- |
| All phases | Timed out while waiting for a chunk to return to 30 pieces. Its outage was committed in three parts, the last of two hosts. A repair that began before that part leaves 28 pieces, above the threshold; this is the likely cause. |
| Without that phase | 57,278 operations were linearizable, and every check but one passed. The encryption check did not complete, because a segment that it had listed was deleted before it was read. |
| All phases, stopped before the last check and the linearizability search | The first phase passed. One upload of 5,882 actions got `ServiceUnavailable` during host faults, where none may fail. The cause was not established; the audit's collection grace of 2 s can reject a slow upload. |

Six generated scenarios with new seeds (8801 to 8803 and 8811 to 8813) passed the history checker.
