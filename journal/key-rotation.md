# Rotating the master key and the hosts' secrets

## Problem

Every trusted machine had the one master key, and no secret could change. A compromised worker could therefore decrypt every backup of the metadata, and reach every host, for the life of the cluster. A rotation adds a new way to lose all data: using a key that nobody has saved.

## Workers get chunk keys

The shard leader adds the plaintext key to the answer that begins a repair, and a new key to one that begins a recoding. It already has the record, so there is no further read or round trip. CPU time per repair, in answers of 100, on one thread of an overloaded AMD EPYC VM, in three runs:

| Step | ns |
| --- | --- |
| Reed-Solomon: derive the key and copy the answer | 426–479 |
| Product-matrix: unwrap the key and copy the answer | 786–852 |
| Unwrapping alone, with a new `Cipher` each time, as before | 2,629–3,022 |
| Unwrapping alone, with a shared `Cipher` | 852–910 |

At 50,000 repairs per second that is 4% of one core. The last row exceeds the second, which shows the noise.

The shard does not check that a chunk was granted to the caller, only that it needs repair. Such a check would gain little, because a worker can also request grants and report pieces as lost.

## Where versions are stored

| Option | Verdict |
| --- | --- |
| In the cluster group's state | Rejected. The log entry with the new key could be shipped under the old one. A recovery that loses the entry leaves shards with chunks that nothing decrypts, and a discarded data disk would reveal the keys. |
| Files that the operator copies to every machine | Rejected. Nothing shows when a writer may start. |
| Immutable files on the metadata nodes, and only their ids in the cluster group | Chosen. |

The order is: saved copy, confirmation, id in the log, file on the leader, files on a majority, activation. The command reads the keys back from the saved copy, and the leader refuses a copy that lacks one. Without the id in the log, two interrupted rotations could leave different keys under one version.

A key on any node has therefore been saved, so the leader simply activates the newest one. That one rule completes an interrupted rotation, and repeats one that a restore reverted.

Two hazards were found in the design:

- A full backup takes minutes, and copies the cluster group last. Begun under the old key, it would contain the new host secrets. It now fails if the version has changed by then.
- The restore treats an object that it cannot open as damaged, and uses the previous one. With outdated credentials it would have lost the newest writes. The header now names the version, and a missing one stops the restore.

## Records are not wrapped again

Wrapping 1.5 billion chunk keys again would replicate a write for each, and add 40 bytes to each Reed-Solomon record. The chunk keys would stay the same. An evicted machine keeps the records that it read, and gets no others: RPCs refuse it, and later backups use the new key. The remaining gain is against someone with the old key who later obtains records but not the new key, for example from a discarded metadata disk. It was not built, so a restore needs every version, at 65 bytes each.

## Hosts' secrets

| Option | Verdict |
| --- | --- |
| Random secrets in the host records | Rejected. A restore to an earlier moment would lock out every host. |
| Derived from the previous secret, or sent under it | Rejected. Its holder would learn the new one. |
| Derived from the master key, and sent under a single-use X25519 key | Chosen. After a restore the leader tries the secrets of later versions. |
| Also signed by the operator, with keys that each side pins | Not built. It would stop the old secret's holder from replacing a host's secret first, but that holder can already delete the pieces. Every host would have to enrol before the compromise, and a lost authority would end all rotations. |

`HostSecretRotator` has the three steps. A request that only removed *older* secrets would let one that an attacker had added survive, so each request replaces the whole set. A delayed request of a deposed leader could then remove the recorded secret. The single-use key prevents that: the leader reads the cluster state between obtaining and using it, and any later exchange invalidates it.

The leader never falls back to an earlier secret, because its holder could then pose as a host with an old disk at any time. Such a host needs `keys reset-hosts`.

## A rolling upgrade and four rotations

One run on one overloaded machine: 3 metadata nodes, 1,580 hosts in 4 processes, and 4 S3 clients without retries that checked every read. The cluster was created by c54e3a56 and upgraded one process at a time. Worker, scheduler and gateway then lost their `master.key`.

| Phase | Requests | Errors | Slowest, ms | Hosts newly offline |
| --- | --- | --- | --- | --- |
| New worker, old shard leaders; 89 repairs | 325 | 0 | 245 | The 40 that were stopped |
| No rotation | 547 | 0 | 125 | 0 |
| Version 2, with 500 hosts on the old release and 40 stopped; 22 s | 731 | 0 | 202 | 0 |
| Version 3, first node killed while it alone had the key | 947 | 0 | 427 | 0 |
| Version 4, that node killed after 2 s | 980 | 0 | 320 | 0 |
| Version 5, that node killed after 11.5 s | 1,230 | 0 | 358 | 0 |

Host states were sampled every 0.3 s. The 540 outdated hosts followed after their upgrade and return. Errors occurred only in the phases that restarted the one gateway, or had a third or more of the hosts down. Then all metadata nodes were erased. The restore refused the original credentials, and succeeded with the saved ones on one node. All 4,856 files were read correctly.
