# Promise audit

The product's promises were tested independently of the implementation, through the command line and S3 only. The clients saw no wrong byte, stale read or lost acknowledged write. Reading the code found three product defects and one gap in the history checker; all are fixed.

## Method

A separate Python program, which shares no code with the testkit and is not in the repository, drove a local cluster on an 8-core AMD EPYC VM:

```sh
wimbrel cluster start --data-dir D --hosts 100 --set piece_bytes=70000 --set gc_interval_s=10 \
  --set backup_interval_s=60 --set backup_retention_count=1 --set trash_retention_s=150
```

Eleven threads sent puts, multipart uploads with a replaced part, deletes, whole and range reads, and paginated listings, on 16 contended keys and on keys written once. Another thread repeated `wimbrel gc --grace-s 1`, except during the rolling restart.

Every byte and ETag read was compared with what was sent. Each read or listing entry had to match a write that no acknowledged write had superseded before it began; a failed write may take effect at any later time. This is a necessary condition for linearizability, not a full search. The check can fail: it rejected 475 of 500 observations of contended keys whose times were shifted by 5 s.

| Phase | Faults |
| --- | --- |
| Ten pieces | 20 holders of a chunk offline; after repair, its other 10 |
| Hosts | 15 offline, 5 corrupt, 3 dropping half their pieces, 3 wiped, 5 slow |
| Drain | 4 hosts drained and removed |
| Pause | SIGSTOP of each role for 8 s, during a host outage |
| Kill | SIGKILL of every process just after 10 hosts were wiped; then of the host process and a worker |
| Disks | An old metadata disk beside a lagging replica; then an empty metadata disk |
| Old host disk | All hosts rolled back past one upload, with the load stopped |
| Restore | After a backup: a quarter of the files deleted, 24 hosts wiped, repair, collection, then all metadata destroyed |
| Rolling restart | SIGTERM of each trusted process in turn |

| Run | Phases | Duration | Successful requests | Observations checked | Pieces trashed by `wimbrel gc` | Violations |
| --- | --- | --- | --- | --- | --- | --- |
| `214f446`, beside benchmarks | All | 781 s | 37,061 | 50,500 | 263,831 | 0 |
| `6641463` | Hosts, pause, kill, restore | 277 s | 9,761 | 13,599 | 71,569 | 0 |
| `6641463` | All | 470 s | 24,832 | 33,098 | 149,256 | 0 |

Requests failed only in phases that stopped the single gateway or the single host process, and for 16 writes that outlasted the 1 s collection grace period; the fence rejected those with 503.

An earlier run was abandoned because the program waited for the replica phase `running`, as the operations page said. The phase is `active`; the page is corrected.

## Results

Rows marked † were checked once, on commits before `6641463`.

| Promise | Result |
| --- | --- |
| `durable_upload` | Held. † With 19 hosts online, an overwrite got 503 and the old version stayed. |
| `exact_read` | Held. The file that the host rollback destroyed showed health 0, and its read got 503. |
| `safe_replacement` | No client-visible loss. The order of store and commit was checked by reading only. |
| `bounded_queue` | Not stressed: too few chunks, and only samples of `status`. |
| `priority_order`, `bounded_reads` | Not checked independently; clients cannot observe them. |
| A chunk at 10 pieces is readable, returns to 30, and reads from rebuilt pieces alone | Held. |
| `cluster start` resumes with every file after SIGKILL of all processes | Held. |
| An upload on 20 hosts shows health 20 on every ancestor † | Held, with one blocked chunk and the alert `repair_blocked`. |
| Empty files; a 1 GiB file † | Read back exactly; the latter with curl. |
| An old or empty metadata disk loses no write | Held. |
| `metadata recover` rebuilds from one survivor † | Held. |
| Collection deletes no referenced piece, and converges | Held: the final dry run found no garbage or missing piece, and `fsck` no mismatch. |
| A restore returns deleted files and moved chunks | Held. The first run restored 10,016 pieces from the trash and adopted 7. |
| A truncated or damaged backup, or a wrong master key, is refused † | Held, with the cause and exit status 2. |
| Audits quarantine failing hosts | Two hosts were quarantined in the first run; frequent collection passes also found missing pieces. The 2-minute bound was not measured. |
| `host remove` never takes a chunk below 20 pieces | **Failed** for concurrent commands; fixed. |
| A rolling restart fails no client operation | Only connections were refused, as the single gateway restarted. Two gateways were not tested. |
| No secret in logs, command output or process lists | Held for the S3 secret key, admin token and master key; host keys were not searched for by value. `demo` prints its temporary admin token in the dashboard address. |
| Key files have mode 0600; `init` never overwrites; buckets are isolated; a rotated key stops working; the admin API needs its token † | Held. |
| Documented commands and JSON keys † | Held for the operator commands, `scenario run`, `scenario check`, five benchmarks, `scripts/package` and the deployment guide on loopback. Other command lines in the docs were compared with `--help`. |
| Exit status 2 for bad input † | Held, except that `host release` of an unknown id exits with 1. |
| The demo takes under 90 s † | 58 s, beside a loaded cluster. |

Not checked here: the 5,000-host scenarios and their time bounds; network partitions, power loss, clock steps and several machines; the AWS CLI, SDKs, restic and rclone; the dashboard, alert rules and systemd unit; TLS beyond loopback; fuzzing; and a build from a fresh clone.

## Defects

The reading covered collection and its fence, shard commit rules and index reuse, host log recovery and compaction, buffer reuse, the gateway's commit and read paths, the replica start-up rule, restore, and the operator commands.

| Defect | Fix | Regression test |
| --- | --- | --- |
| `host remove` checked safety and removed in two steps. Three concurrent commands removed all 30 holders of a chunk. | The removal carries the host event sequence of its check, and is checked again if another removal came later. | `HostRemovalIT` |
| The search for moved pieces ran only when the count of unavailable chunks rose. A chunk that became unavailable while another was recovered stayed unreadable until the next collection pass. | A pass that adopts pieces is followed by another search. | `GarbageCollectionTest` |
| Adoption rewrites a piece, which a host at capacity refused. That also ended the host's collection pass. | An overwrite needs no capacity. A full file system still refuses it. | `PieceProtocolTest` |
| The history checker accepted a commit without a grant for any chunk, if an adoption event named the piece. | The chunk must have been unavailable by the checker's own count. | `SafeReplacementTest` |

The first three tests failed before their fixes.
