# An independent check of revocation and key rotation

A model that wrote none of the code followed [the eviction procedure](../docs/security.md#evicting-a-machine) on a local cluster: 3 metadata nodes, 2 shards, 60 hosts and pieces of 64 KiB. Four S3 clients without retries wrote versions of both codes to skewed keys, and compared the hash of every read.

## Runs 1 and 2: faults and restores

Each run revoked the cluster group's leader, a gateway, a worker and a scheduler, while the other gateway and worker were paused, and replaced the leader. The new leader and the worker were killed during rotation 2. During rotation 3, run 1 paused the leader and killed the gateway, and run 2 killed all metadata nodes. Four hosts missed both rotations, and four the second. Then 12 more hosts went offline, and recoding ran while the worker was killed. Each restore began with empty disks and new bundles from the saved credentials, which had no revocation.

| Promise | Run 1 | Run 2 |
| --- | --- | --- |
| Reads under load are right | 3,694, none wrong | 3,814, none wrong |
| Every key version is repaired and recoded | 1,910 and 308 chunks | 2,014 and 323 chunks |
| A restore has every acknowledged version | 1,228 of 1,228 | 1,280 of 1,280 |
| The same with `--until` before the rotations | 242 of 242 | 254 of 254 |
| The same before the revocation | 106 of 106 | 108 of 108 |
| Later versions are then absent | 80 of 80 sampled | 80 of 80 sampled |
| Returning hosts get the new secret | Yes after rotation 3; not awaited after rotation 4 | Yes, also after missing three rotations and restores |
| Revoked bundles stay refused after restarts and restores | Not checked | Yes, by every node |
| A replaced subscriber key stays invalid | Not checked | Yes, after each restore |
| A worker gets no master key or subscriber | Not checked | Yes, directly and relayed |

The only failed requests were connections to a stopped gateway. Run 1 probed bundles with operator commands, which refuse another role before they connect, and so proved nothing. Run 2 called every RPC. A worker's bundle reached only repairs, leases, reports, Raft status, placement, revocations and the host records.

## Runs 3 and 4: a node that misses the revocation

Run 3 **failed**. One metadata node was paused during `node revoke` and the following rotation, while the revoked gateway's bundle kept asking it for the master keys. After resuming, the node relayed the new version from a peer at once, and served its own copy 140 ms later. It learned of the revocation after 0.9 s. That nullifies the rotation, and nothing reports it.

| Option | Verdict |
| --- | --- |
| Refuse a rotation while a metadata node is unreachable | Rejected. One dead node would delay an urgent rotation. |
| Deny all calls while the last poll is old | Rejected. A recovery needs nodes that reach no peer. |
| After fetching keys or relaying a call, merge the answering node's revocations before using the response | Chosen. It adds one round trip to those two rare paths. |

Run 4 repeated the steps with that change: both calls were refused. `CallAuthorizationTest` covers the relay.

## What remains

The first two points come from reading the code, and were not run.

- Until its next poll, such a node still accepts the revoked one. It relays writes, and may give a revoked *metadata* node its Raft log, which has the new host secrets.
- A restore to a time before a rotation brings back the old host secrets in the records. Until the leader has replaced them again, their holder could pose as a host.
- For some seconds after a restore or a host's return, `keys status` advises upgrading hosts that only await their turn.
- Partitions, an S3 backup target, bearer tokens and the replacement of the shared certificate were not checked.
