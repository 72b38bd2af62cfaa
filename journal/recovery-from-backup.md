# Recovery from the backup target and saved credentials

## Problem

After the loss of every control machine, `init` refused a saved `master.key`, and a new certificate authority broke every client. Nobody had timed a restore at size.

## Credentials

Since [node certificates](node-certificates.md), the operator keeps `ca-key.pem`, and no node receives that directory.

| Option | Verdict |
| --- | --- |
| Keep the saved node certificate | Used for credentials of earlier releases, whose authority key was never stored. It cannot cover a new public name. |
| Derive the authority's key from the master key | Not built. Every trusted machine could then issue certificates for any name. |
| Write `ca-key.pem`, which the operator saves and deletes | Chosen. `init` issues a certificate for the new names under the old authority. |

`DisasterRecoveryIT` runs the commands of the deployment page, on other addresses and with another number of nodes.

## Times

30 million chunk records from `wimbrel bench scheduler load --steady-state`, in 5 shards on one metadata node, with 100 hosts. Timed on 8 cores of an AMD EPYC VM whose other cores were overloaded, with all files on one disk and in the page cache. The full backup has 3.0 GiB.

| Step | Seconds |
| --- | --- |
| Scheduled backup | 10.7 |
| `metadata backup`, before the change below | 100.6; 96.1; 107.7 |
| `metadata backup` after it, with 32 million chunks | 27.1; 26.7; 24.6 |
| `metadata restore` of the full backup | 15.7; 17.2 |
| The same with 915 MiB of logs, which add 2 million chunks | 59.1 |
| Three new nodes start, until `status` counts all 32 million | 45 |
| `fsck`, which found no mismatch | 38 |

**The command was nine times slower than the scheduled backup,** and used a whole core. The launcher turned off the optimizing compiler for short commands, and with it the AES-GCM intrinsics. Backup and restore now keep it.

Every step handles the groups in turn or is limited by one node, so we scale by ten for 300 million chunks: 30 GiB, 2 minutes for a scheduled backup, and 10 minutes from the start of a restore until requests succeed. This was not run, and assumes at least 300 MB/s from the target.

Replaying logs adds about a minute per 3 million new chunks. If a repair replays as fast, six hours of the worst expected churn, 14,000 repairs/s, add over 100 minutes. Only a shorter `backup_interval_s` limits that today.
