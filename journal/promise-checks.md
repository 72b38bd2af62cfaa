# The latest check of each promise

Testers are models that wrote none of the code. Unless noted, each check ran once, on one heavily loaded machine. "Regression test" means that only the fix's own test has passed since the finding.

| Promise | Latest check | Build | Result |
| --- | --- | --- | --- |
| Durable uploads, exact and linearizable reads | Client records: 131,000 requests under kills, pauses, partitions and upgrades; one more upgrade with faults | df94df09; 8c1553fc | Held |
| The same | [`scripts/audit`](bugs/bug-audit-excuses.md), whole | 8c1553fc | Held |
| An abandoned write reverts no later one | Tester: about 700 writes over 14 routes | df94df09 | Held directly; [broken behind some proxy settings](bugs/bug-abandoned-write-reverts-later-one.md) |
| Date conditions | Three testers | 8c1553fc | Held; [broken before](bugs/bug-last-modified-decreases.md) |
| The gateway's memory is bounded | Two testers | 8c1553fc | [Held for stalled requests](bugs/bug-stalled-requests-exhaust-heap.md); open for idle connections |
| Data and backups of 905709d and 0529017 open; rolling upgrade | Two testers; their scripts | df94df09; 8c1553fc | Held |
| No running host is marked offline | `scenarios/collapsed-links.json` | 1571e581 | Held |
| Self-copies, listings' memory, repeated completions, XML errors | Tester's scripts | 9de10286 | Held |
| Saved files stay readable | [One-hour soak](bugs/bug-soak-reads-fail.md) | c66150b7 | Held; open [under overload](bugs/bug-downloads-wait-under-overload.md) |
| The same, and uploads succeed | `process-faults.json`, at load averages of 60 to 138 | d7cff183 | Broken: 453 unexcused errors; its nodes got 403 CPU seconds, and leaders stepped down 28 times. No wrong byte or lost chunk. |
| | The same, at about 20 and 40, and a higher CPU priority | 21568196; 8c1553fc | Held |
| Reads and repair from exactly 10 pieces | Tester | fefca08a | Held |
| Safe replacement, priority order, queue and read bounds, progress, `safe` | One-hour soak | c66150b7 | Held |
| The worst chunks are repaired despite failing or slow workers | Two testers | ba5ce77e; 348057f4 | Held, except for [slow workers](bugs/bug-slow-worker-holds-worst-chunks.md), which are partly fixed |
| Pieces survive host kills, collection and full disks | Tester | ba5ce77e | Held, except [after read errors](bugs/bug-index-rewrite-drops-pieces.md); that script passes since |
| Repair and moves on nearly full hosts | Tester, and its script | ef032957; c66150b7 | Held; [open for a full provider](bugs/bug-full-provider-stops-moves.md) |
| The checker's guarantees | `nearly-full-hosts`, `trash-pressure`, `provider-outages`, `host-scarcity`, `restart-faults`, `five-replicas` | ef032957 | Held |
| | `disk-faults`, at load averages of 40 to 100 | ef032957; 8c1553fc | Failed twice: the first emptied node needed over 20 s to rejoin, so the second disk was erased before it voted, and the groups waited for `metadata recover`. No wrong byte. |
| Progress on slow links | `slow-hosts-4002` and `4005` | Up to 21568196 | [Some runs failed](bugs/bug-slow-link-stalls.md) |
| AWS CLI, rclone, restic, on five routes | Tester | df94df09 | Held |
| TLS; a full spool disk; a revoked key on a cut-off gateway | Tester | fefca08a | Held |
| `aws-chunked` framing, trailers; stalled clients; readiness | Tester | 8fb6776b | Held |
| Slow clients, leases during collection, deletion and rotation during a PUT | Tester | 9de10286 | Held |
| Long keys | Tester | 8fb6776b | Deletion held; [`health` was wrong below depth 32](bugs/bug-deep-keys-stop-shard.md); regression test |
| Audits and quarantine | Tester | fefca08a | Broken for small shards and [by a partitioned node](bugs/bug-partitioned-node-quarantines-hosts.md); regression tests |
| Early expiry keeps what a backup needs | Tester: four restores on full hosts | df94df09 | Held |
| No revoked key returns after an unmount of the backup volume | Three testers | df94df09 to 8c1553fc | Broken in seven ways; [one of them is open](bugs/bug-copy-below-mount-point.md) |
| Provider spread of uploads; `host import` | Tester: 128 PUTs with failing providers | eaddef60 | Held |
| `metadata recover`, interrupted or with a stale survivor; damaged logs | Tester | fefca08a | Held |
| Restore on five nodes with pauses and kills; replacement; retirement | Tester | 8fb6776b | Held; [broken before](bugs/bug-restore-yields-empty-shard.md) |
| Corrupt metadata files | Two testers | d7cff183; 348057f4 | [Broken by an unreadable log](bugs/bug-recover-drops-unreadable-log.md); that script passes since |
| Old, empty and full metadata disks; `add` and `retire` with kills | Tester | ba5ce77e | Held, except for [replicas that cannot be opened](bugs/bug-unopened-replica-invisible.md) |
| `status`, `health`, `loss`, metrics and the dashboard match the hosts | Tester: 12 outages | ba5ce77e | Held, except for [surplus pieces](bugs/bug-surplus-hides-entries.md); regression test |
| Restore: revoked keys, ids, moved pieces, deleted subscribers | Tester | f3a5cd16 | Held; [a rotation locked a subscriber out](bugs/bug-restore-revives-key.md); regression test |
| `status`, `impact`, `loss`, `incidents`, `fsck`, drains, collection without kills | Tester | 905709d | Held |
| `explain`, backups beside a paused node, `gc` without a shard | Tester | 905709d | Broken; regression tests |
| `safe` with unchecked hosts; import of removed hosts | Tester | f3a5cd16 | Held |

No tester has checked: hedging, link windows and the shares of slow links; the memory bounds of workers and hosts; clock skew between metadata nodes; a backup volume that hangs; 1,000 machines.
