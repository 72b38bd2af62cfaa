# Power loss, one-way partitions and clock steps on ten machines

## Problem

SIGKILL keeps the page cache, so no local test can show a missing fsync. Local partitions are also symmetric, and all local processes share one clock.

## Every confirmed piece, with direct I/O

Reading files back is a weak test, because a chunk tolerates 20 lost pieces. These runs therefore also searched for lost pieces, with the [client audit](../docs/checker.md#client-audit).

The launcher and jars were deployed as in `docs/deployment.md`, without systemd, on AMD EPYC VMs of one or two cores: three metadata machines (two with a scheduler), two with a gateway and a worker, four with 25 hosts each, and one client. A power loss killed a machine's processes without closing their connections, and dropped its unsynced writes. Most second cuts came 5 to 8 s after the loss of a host machine, to interrupt its repair.

| | b88b559 | f89f84e | f89f84e, continued |
| --- | --- | --- | --- |
| `piece_bytes` | 200,000 | 16,384 | 786,432 |
| Duration | 450 s | 460 s | 250 s |
| Power losses of one host machine; of all four | 6; 2 | 6; 2 | 4; 1 |
| Of one metadata machine; of all three | 1; 1 | 1; 1 | 0; 1 |
| Of a gateway machine; of all nine servers | 1; 1 | 1; 1 | 0; 1 |
| Partitions of 28 to 30 s; pauses of 25 s | 2; 2 | 2; 2 | 0; 0 |
| Successful client actions | 19,201 | 37,019 | 5,251 |
| Repairs | 3,976 | 12,240 | 6,250 |
| Wrong, stale or lost objects | 0 | 0 | 0 |
| Referenced pieces at the end; lost | 39,270; 0 | 113,790; 0 | 123,900; 0 |
| Scans for lost pieces | Not counted | 45 | 35 |
| Log records verified; damaged | 68,580; 0 | 190,456; 0 | 133,477; 0 |
| Keys; read with each half of the hosts offline | 1,064; 1,056, 1,064 | 1,994; 1,993, 1,994 | 307; 306, 278 |

- No read-back failed. The keys that were not read had fewer than 10 pieces on that half: with four providers, the cap of 5 pieces per provider cannot be met.
- With 16 KiB pieces, three of the four host processes had their log open with `O_DIRECT` in one sample, so batches of small pieces took that path.
- On f89f84e with 16 KiB pieces, the power loss of all metadata machines failed no request, and delayed one by 12.4 s. Uploads succeeded again about 16 s after the power loss of all servers.
- In the first run, a scan for lost pieces was sequential and any error discarded it, so few can have completed. Its final inventory overlapped the read-back's partition, and was repeated with all hosts online.

**The test can fail.** One host machine ran a build without the fdatasync of `PieceLog.commitBatch`. After one power loss, the audit reported 66 lost pieces. Every read still succeeded, every log record was valid, and `gc --dry-run` counted no missing piece, because it omits those that are already marked unreadable.

**Not covered.** The simulated disk keeps the data of `O_DIRECT` writes and never tears a 4 KiB block, so it does not model a disk's volatile write cache.

### The final code

The same layout ran with pieces of 100,000 bytes. The second run continued on the data of the first, after another power loss of all servers. The two commits differ in one response header.

| | 27bb01f | 94178a1 |
| --- | --- | --- |
| Duration | 440 s | 230 s |
| Power losses of one host machine; of all four | 5; 1 | 3; 1 |
| Of one metadata machine; of all three | 1; 1 | 0; 1 |
| Of a gateway machine; of all nine servers | 1; 1 | 0; 1 |
| Partitions of 22 to 28 s; pauses of 22 s | 3; 1 | 2; 0 |
| Successful client actions; operations checked | 25,160; 36,939 | 10,193; 15,189 |
| Wrong, stale or lost objects | 0 | 0 |
| Referenced pieces at the end; lost | 50,520; 0 | 70,378; 0 |
| Scans for lost pieces | 42 | 29 |

All 578,265 log records were valid at the end. The read-back with half of the hosts offline was not repeated.

In the second run, three reads failed after 20 s, and others waited up to 31 s, while one host machine and one metadata machine were partitioned. The gateways reached only 4 or 5 pieces of two chunks. The partition began 3 s after the first hosts returned from a power loss of all four machines. Three of the delayed reads were of versions written in those seconds. The probable cause is that the provider cap relaxed, and put 25 pieces on the machine that returned first; the keys were overwritten before their placement could be listed. Nothing spreads such pieces later, so the permanent loss of that machine would lose the chunk.

### A leader that its clients cannot reach

On b88b559, a one-way partition dropped what one metadata node sent to the gateways. The node still reached its peers and remained the shard's leader, so no request succeeded for the 30 s of the partition. The history checker had always excused this case. Since e826ce8, calls are relayed through another metadata node. On f89f84e the same fault failed no request, and delayed one by 3.2 s.

## Files and clock steps, before direct I/O

### Method

The packaged archive of commit 1b75749 was deployed with the commands of `docs/deployment.md`, without systemd, on ten VMs: three metadata machines (two with a scheduler), one gateway, two workers, and four machines with 25 hosts each.

`wimbrel scenario run --gateway` loaded 12,000 chunks of 4 KiB pieces. It then sent 25 uploads, 15 reads, 5 overwrites and 1 delete per second over TLS for 480 s, during these faults:

| Fault | Times |
| --- | --- |
| Power loss of one host machine, a quarter of all hosts, for 22 to 30 s | 4 |
| Power loss of all host machines | 2 |
| Power loss of the first metadata machine, the preferred cluster leader, during a host outage | 2 |
| Power loss of all three metadata machines, once together with all hosts | 3 |
| One-way partition of the first metadata machine for 25 s, once in each direction | 2 |
| Clock step of one hour and back, on two metadata machines and a host machine | 3 |

### Result

All 13,952 files read back correctly. The checker found no violation in 21,055 reads, and `fsck` no mismatch. 768 of 22,119 requests failed with an error. Each loss of a host machine sent 11,000 to 24,000 chunks to repair. The backlog was gone within 15 s, except once when the metadata machines were down too. After a power loss of all metadata machines, the status was unavailable for 20 to 30 s, including 4 to 6 s without power and the start of two JVMs on two cores.

### Limits

These nodes recorded no history, so only client-visible behaviour was checked here. [The runs on many machines](many-machine-runs.md#mass-outage) include a power loss of a metadata machine under every check.

### Found while preparing runs on several machines

`wimbrel server` was missing from the command's list of subcommands, and no test noticed, because local clusters start nodes through their own main class. The default worker memory budget also exceeded the default heap of a 4 GiB machine. The heap is now half of the memory, and a node refuses to start if its budget does not fit.
