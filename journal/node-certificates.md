# Node certificates, roles and revocation

## Problem

All trusted machines [shared one certificate](bugs/bug-shared-node-certificate.md). The role header authorized nothing, so a worker could read every subscriber's secret or send Raft messages, and no machine could be evicted. [Key rotation](key-rotation.md) is the other half of an eviction.

## Distributing revocations

| Option | Verdict |
| --- | --- |
| A deny list in the cluster group | Not built. The revoked node may lead that group, and could withhold the change. Without a quorum nothing could be revoked, and a restore to an earlier time would revert it. |
| Short-lived certificates | Not built. A lockout within 10 s would need an online authority, and would close no connection. |
| An X.509 revocation list | Not built. It names serial numbers, so it depends on a complete inventory. Two copies of the operator's directory would publish competing lists. |
| Names signed by the authority, in a set that only grows | Chosen. Copies merge by union from any source: peers, data directories, bundles and the backup target. A compromised metadata node cannot forge an entry. A name can never be used again. |

The command sends the entries to every metadata node. Each process also asks one metadata node per second, in turn, and a majority before it starts. A request carries a digest, so the usual answer is empty.

The quorum check needs no map from names to addresses. The command first enforces the revocation itself, and then counts the voters that it still reaches.

## Enforcing them

- gRPC cannot close one connection. Channel factories record the Netty channels, and a revocation closes them below gRPC's handler, whose graceful close would wait for the Raft streams. No message pays for a check.
- A trust manager does not see a resumed TLS session, so clients check the server's name and role in a transport filter.
- A relayed call reaches its target with the relay's certificate. The relay therefore authorizes the inner method, and refuses a nested relay, which would run with the metadata role.
- A poll that asks for too much is denied, not trimmed: a silently empty host table would look like a cluster without hosts.

## Measurements

On one shared 32-core machine, with a load average between 27 and 300:

| What | Result |
| --- | --- |
| Authorizing one call, with 1,000 revoked names | 16 to 23 ns |
| CPU per empty call over loopback TLS, both sides, six alternating runs | c54e3a56: 47 to 107 µs. Now: 55 to 98 µs. The noise hides any difference. |
| Lockout of a client that keeps calling, three runs | Metadata nodes: before the command returned, which took 4.5 to 5.1 s. Schedulers: at most 0.95 s after the metadata nodes. |
| A command's first call in a new JVM, median of five | 1.96 s; 2.17 s with the initial fetch of revocations |
| The same, when the process issues its own certificate | 2.26 s |

## Migration

Releases up to c54e3a56 discarded the authority's key, so a migration needs a second authority. It is appended to `ca.pem`, of which old builds read only the first certificate. One round of restarts spreads the trust and a second the certificates. A single round would need each node to hold two certificates and switch at run time; that was not built.

`scripts/audit --upgrade-from` runs these steps from c54e3a56 under load. Its first run failed at the last step: once nothing used the shared certificate, it was neither issued nor connected, and the check against mistyped names refused it. The integration test had only revoked it by force, while it was in use. The second run, without the outages between the restarts, checked 74,866 operations and found no violation.

## What remains

- Raft is not Byzantine fault tolerant: a metadata node can destroy the metadata before it is revoked.
- A worker's commits are trusted, and it has the hosts' secrets. A gateway can create subscribers' keys.
- S3 clients do not check revocations.
- A process that starts while only a revoked metadata node answers trusts that node until another returns, unless its bundle was issued after the revocation.
