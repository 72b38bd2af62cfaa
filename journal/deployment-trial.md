# Following the deployment guide on six machines

## Problem

The guide described foreground commands, with systemd as an appendix. It had no commands to unpack the
archive or create the user, set `WIMBREL_CONFIG` on one machine only, and did not make the backup
directory writable by the service. It was rewritten around the units, then followed twice from the
`scripts/package` archive.

## Method

Six 2-core VMs: three control machines, one with the gateway and a worker, and two with 20 hosts each.
systemd is not their init process, so the units' commands ran as the user `wimbrel` with an empty
environment. `systemd-analyze verify` accepted all five instances and the worker's drop-in. The second
pass replaced the installation and the metadata, and kept the configuration and hosts.

## Results

| Check | Result |
| --- | --- |
| Schedulers, worker and gateway started 45 s before the metadata nodes | They waited, then joined |
| AWS CLI over TLS, 80 MB; read back with 20 hosts stopped and a metadata node paused | Identical |
| Readiness on both ports; status and metrics over HTTPS | 200 |
| SIGTERM | Every role exited within about 2 s |
| `wimbrel demo` from the archive | Passed in 125 s |
| `metadata backup` as root, then as `wimbrel` | **Failed** in the first pass, passed in the second |

Root's backup had created `backup.lock`, which the nodes' user could then never open for writing, so
every scheduled backup would have failed. Root now gives the file to the directory's owner.

## Worker priority

The first drop-in had `Nice=10` and `CPUWeight=20`. In separate scenario runs, `nice` starved workers
on a saturated machine. The unit now has only `CPUWeight=50`, which applies per service and so does
not depend on the other roles' thread counts. Its effect has not been measured.
