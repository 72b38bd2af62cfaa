# Power loss, one-way partitions and clock steps on ten machines

## Problem

SIGKILL keeps the page cache, so no local test can show a missing fsync. Local partitions are also symmetric, and all local processes share one clock.

## Method

The packaged archive of commit 1b75749 was deployed with the commands of `docs/deployment.md`, without systemd, on ten VMs: three metadata machines (two with a scheduler), one gateway, two workers, and four machines with 25 hosts each. A power loss killed a machine's processes without closing their connections, and dropped its unsynced writes.

`wimbrel scenario run --gateway` loaded 12,000 chunks of 4 KiB pieces. It then sent 25 uploads, 15 reads, 5 overwrites and 1 delete per second over TLS for 480 s, during these faults:

| Fault | Times |
| --- | --- |
| Power loss of one host machine, a quarter of all hosts, for 22 to 30 s | 4 |
| Power loss of all host machines | 2 |
| Power loss of the first metadata machine, the preferred cluster leader, during a host outage | 2 |
| Power loss of all three metadata machines, once together with all hosts | 3 |
| One-way partition of the first metadata machine for 25 s, once in each direction | 2 |
| Clock step of one hour and back, on two metadata machines and a host machine | 3 |

## Result

All 13,952 files read back correctly. The checker found no violation in 21,055 reads, and `fsck` no mismatch. 768 of 22,119 requests failed with an error. Each loss of a host machine sent 11,000 to 24,000 chunks to repair. The backlog was gone within 15 s, except once when the metadata machines were down too. After a power loss of all metadata machines, the status was unavailable for 20 to 30 s, including 4 to 6 s without power and the start of two JVMs on two cores.

## Limits

These nodes recorded no history, so only client-visible behaviour was checked here. `docs/scaling.md` has a power loss of a metadata machine under every check. Hosts began to write parity and rebuilt pieces with direct I/O after this test. That path ends in the same fdatasync, but no host has lost power with it.

## Found while preparing runs on several machines

`wimbrel server` was missing from the command's list of subcommands, and no test noticed, because local clusters start nodes through their own main class. The default worker memory budget also exceeded the default heap of a 4 GiB machine. The heap is now half of the memory, and a node refuses to start if its budget does not fit.
