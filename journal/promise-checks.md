# The latest check of each promise

Testers are models that wrote none of the code. Unless noted, each check ran once, on one heavily loaded machine. "Regression test" means that only the fix's own test has passed since the finding.

| Promise | Latest check | Build | Result |
| --- | --- | --- | --- |
| Durable uploads, exact and linearizable reads | Client record: 28,225 requests, two gateways, 14 kinds of fault | fefca08a | Held |
| The same | `scripts/audit`: nine phases, 98,476 operations; [no run passed whole](bug-audit-excuses.md) | 8895736b | Linearizable; [two copies got 503](bug-copy-fails-after-overwrite.md); regression test |
| A disconnected client's write is dropped | Tester | 8fb6776b | [Broken](bug-abandoned-write-reverts-later-one.md); the scripts pass since |
| Rolling upgrade from 905709d; its backup restores | Tester: two upgrades under load with host kills, 11,050 requests; one restore | 1571e581 | Held; [`host remove` failed meanwhile](bug-host-remove-during-upgrade.md) |
| No running host is marked offline | `scenarios/collapsed-links.json` | 1571e581 | Held |
| Self-copies, listings' memory, repeated completions, XML errors | Tester's scripts | 9de10286 | Held |
| Saved files stay readable | One-hour soak | fefca08a | [Broken while the machine was out of memory](bug-soak-reads-fail.md); also [under overload](bug-downloads-wait-under-overload.md) |
| Reads and repair from exactly 10 pieces | Tester | fefca08a | Held |
| Safe replacement, priority order, queue and read bounds, progress, `safe` | One-hour soak | fefca08a | Held |
| Progress on slow links | `slow-hosts-4002` and `4005` | Up to 9da6f00c | [One run failed](bug-slow-link-stalls.md) |
| AWS CLI, rclone, restic; TLS; a full spool disk; a revoked key on a cut-off gateway | Tester | fefca08a | Held |
| `aws-chunked` framing, trailers; stalled clients; readiness | Tester | 8fb6776b | Held |
| Slow clients, leases during collection, deletion and rotation during a PUT | Tester | 9de10286 | Held |
| Long keys | Tester | 8fb6776b | Deletion held; [`health` was wrong below depth 32](bug-deep-keys-stop-shard.md); regression test |
| Audits and quarantine | Tester | fefca08a | Broken for small shards and [by a partitioned node](bug-partitioned-node-quarantines-hosts.md); regression tests |
| Early expiry keeps what a backup needs | Tester | eaddef60 | [Broken by a fix](bug-early-expiry.md); regression test |
| Provider spread of uploads; `host import` | Tester: 128 PUTs with failing providers | eaddef60 | Held |
| `metadata recover`, interrupted or with a stale survivor; damaged logs | Tester | fefca08a | Held |
| Restore on five nodes with pauses and kills; replacement; retirement | Tester | 8fb6776b | Held; [broken before](bug-restore-yields-empty-shard.md) |
| Corrupt metadata files | Tester | 5a391fe6 | [Open for `metadata recover`](bug-corrupt-table-spreads.md); one hang, whose script passes since |
| Full metadata disks; a restart during a retirement | Tester | 905709d | Broken; regression tests |
| Restore: revoked keys, ids, moved pieces, deleted subscribers | Tester | f3a5cd16 | Held; [a rotation locked a subscriber out](bug-restore-revives-key.md); regression test |
| `status`, `impact`, `loss`, `incidents`, `fsck`, drains, collection without kills | Tester | 905709d | Held |
| `explain`, backups beside a paused node, `gc` without a shard | Tester | 905709d | Broken; regression tests |
| `safe` with unchecked hosts; import of removed hosts | Tester | f3a5cd16 | Held |

No tester has checked: the fixes of repair scheduling, compaction, hedging and link windows; pieces on the hosts after collection under kills; the dashboard; snapshots between two builds; memory bounds; 1,000 machines.
