# The main job at full size, with Reed-Solomon

These figures of c54e3a56 are the baseline for the regenerating code and the new repair engine.

## 5,000 hosts

One checked run of `scenarios/limits/emergency-500.json` used 500 shared AMD EPYC VMs. It kept the counts of a 2 PB cluster and halved the bytes: 4,998 hosts, 133 workers, pieces of 328 KiB, and half the reference rates. At full rate, 60% of the hosts have 50 Mbit/s and a round trip of 20 ms, 30% have 20 and 80, and 10% have 8 and 160. Fourteen hosts shared each VM and its link. At 50 s the metadata leader, the leading scheduler and 7 workers were killed. Every check passed on 13.8 million events, and no request failed.

| Measure | Result |
| --- | --- |
| Chunks at risk | 301,866 |
| **Time to safety** | **106.4 s** |
| Limit: 3 s, and 10 pieces per chunk at the 11.5 GB/s that plain TCP reached on those VMs | 91.1 s |
| `limit_s`, which counts only the surviving links | 99.5 s |
| Restores, median and slowest 1% | 0.8 s; 8.0 s |
| Uploads, the same | 1.3 s; 4.0 s |

| Phase of a chunk, s | 50% | 90% | Last |
| --- | --- | --- | --- |
| Known to be at risk | 2.6 | 2.8 | 2.8 |
| Granted | 47.1 | 88.1 | 103.3 |
| Safe | 51.7 | 93.2 | 105.3 |
| A worker's last chunk is safe | 104.8 | 105.0 | 105.3 |
| From the grant to the first stored piece | 3.2 | 5.0 | 43.4 |

A script outside the checker made that table. It ignored churn, and so ends 1 s early. [The report now does this](time-reports.md).

| Median machine, until 90% | Uplink busy | CPU busy | Of it Java | Disk busy |
| --- | --- | --- | --- | --- |
| Fast hosts | 93% | 47% | 16% | 11% |
| Medium hosts | 93% | 56% | 18% | 5% |
| Slow hosts | 85% | 45% | 13% | 2% |
| Workers | Not capped | 49% | 13% | |
| Metadata nodes | Not capped | 51% | | 27% |

The hosts were busy sending, so each had to send less. The 15 s above the limit were:

- About 5 s of ramp-up: 24,100 chunks were safe after 15 s, and 29,000 after 16.6 s.
- 5.1 s without a grant after the two leaders were killed.
- Under 2 s of tail. The last chunks were the healthiest, and so were granted last.
- Protocol bytes, clients and repeated work.

Hosts whose pieces exceeded the page cache read five times what they sent. Hosts received three quarters of what they sent, although safety needed only two pieces per chunk. `status` took up to 5 s near the end of the emergency, and the run counted 22.7 million `client` metadata reads for 50,000 files and about 1,000 requests.

The cluster had 214 fast host VMs of 2 cores, 107 medium and 36 slow ones of 1 core, workers of 3, five metadata nodes of 4, and 10 shards. The links were capped at 350, 140 and 56 Mbit/s per VM after loading, and `merge` got `--host-links 1-2996:25,2997-4494:10,4495-4998:4`. A host VM stored 7 GB at first and 11 GB at the end. The run took 18 minutes and 283 core-hours. One core is too little for 350 Mbit/s: it was 85% busy with 7 hosts.

## One machine

The files are in `scenarios/limits/`. Semicolons separate runs. The first two rows alternated with 905709d on an idle VM of 32 cores, of which they used about 9; the others ran on 8 cores of a busy one.

| Scenario | c54e3a56, s | `limit_s` | Target, s | Note |
| --- | --- | --- | --- | --- |
| `outage-400` | 17.4; 15.6; 15.5 | 12.6 to 13.2 | 8 | 905709d took 17.7; 14.1; 15.1 |
| `outage-1000` | 50.8; 53.7; 50.4 | 45.4 to 45.8 | 25 | 905709d took 47.0; 57.7; 48.1, and failed a check once |
| `skewed-links` | 60.8 | 27.5 | 30 | Violated `write_availability` |
| `bad-sources` | 82.3 | 30.9 | 40 | Recorded health was safe after about 47 s; the rest was corruption not yet found |
| `routine-repair`, until drained | 55.6 | | 33 | 4.6 bytes moved per rebuilt byte; the target is 3.1 |
| `churn-070` | Lost 26 chunks | | No loss | Violated `no_stall` |
| `uploads-during-outage` | 3 uploads failed | | None | Violated `write_availability` |

The target for `emergency-500` is 55 s.
