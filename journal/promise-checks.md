# The latest check of each promise

Testers are models that wrote none of the code. Unless noted, each check ran once, on one heavily loaded machine. "Regression test" means that only the fix's own test has passed since the finding.

| Promise | Latest check | Build | Result |
| --- | --- | --- | --- |
| Durable uploads, exact and linearizable reads | Client record: 250 s, two gateways, 11 kinds of fault, 373 self-copies | 1571e581 | Held |
| Rolling upgrade from 905709d; its backup restores | Tester: two upgrades under load with host kills, 11,050 requests; one restore | 1571e581 | Held; [`host remove` failed meanwhile](bug-host-remove-during-upgrade.md) |
| No running host is marked offline | `scenarios/collapsed-links.json` | 1571e581 | Held |
| Self-copies, listings' memory, repeated completions, XML errors | Tester's scripts | 9de10286 | Held |
| Saved files stay readable | One-hour soak | 905709d | [Broken](bug-soak-reads-fail.md); also [under overload](bug-downloads-wait-under-overload.md) |
| Safe replacement, priority order, queue bound | One-hour soak | 905709d | Held |
| Read bound | Simulation and two fault scenarios | bc4808c6 | [Open for runs with few commits](bug-read-bound-under-faults.md) |
| AWS CLI, boto3, rclone, restic; multipart; subscriber isolation | Tester | 905709d | Held |
| Slow clients, leases during collection, deletion and rotation during a PUT | Tester | 9de10286 | Held |
| Long keys | Tester | 9de10286 | [Stalled](bug-deep-keys-stop-shard.md); the developer's rerun took 66 s |
| Provider cap | Tester | 9de10286 | [Broken by a fix](bug-machine-cap-exceeds-provider-cap.md); the script passes since |
| `metadata recover`, damaged logs, restart beside a dead node | Tester, three nodes | f3a5cd16 | No loss; one deadlock with a stale survivor |
| Interrupted recovery, full metadata disks, replacement, retirement | Tester | 905709d | Broken; regression tests |
| Restore: revoked keys, ids, moved pieces, deleted subscribers | Tester | f3a5cd16 | Held; [a rotation locked a subscriber out](bug-restore-revives-key.md); regression test |
| `status`, `impact`, `loss`, `incidents`, `fsck`, drains, collection without kills | Tester | 905709d | Held |
| `explain`, backups beside a paused node, `gc` without a shard | Tester | 905709d | Broken; regression tests |
| `safe` with unchecked hosts; import of removed hosts | Tester | f3a5cd16 | Held |

No tester has checked: the fixes of repair scheduling, compaction, hedging, link windows and early expiry; old metadata disks; pieces on the hosts after collection under kills; the dashboard; TLS; snapshots between two builds; memory bounds; 1,000 machines.
