# How a cold worker fills the links

## Problem

Without [earned reads](repair-leases.md), only the concurrency limit decides how fast repair starts. It began at 5 s of work per host, a value that cold workers had never reached.

All simulated figures are times to safety from `wimbrel bench links --workers 4`, with Reed-Solomon unless stated. Semicolons separate seeds.

## The initial depth

| Initial work per host | 250 chunks, limit 7.8 s | 1,000 chunks, limit 22.4 and 23.7 s |
| --- | --- | --- |
| Earned reads (c54e3a56) | 11.65; 11.75; 11.65 | |
| 5 s | 19.85; 19.0; 22.35 | |
| 3 s | 19.1; 18.95; 16.65 | 25.75; 28.0 |
| 2 s | 11.0 to 12.95 | 25.7; 28.25 |
| 1 s | 10.35; 9.5; 10.45 | 26.1; 27.75 |
| 1 s, with 3 instead of 2 times the repairs that finish per unloaded duration | 9.75; 9.4; 10.15 | 25.55; 27.7 |
| **1.5 s, likewise** | 9.4; 10.15; 9.75 | |

Depth gains nothing in a long backlog, and doubles a short one. The likely reason is that repairs which survey together all see idle hosts, and overload the slow ones.

## Growth before the first commit

1.5 s was too little elsewhere. On links of 0.4 to 3.5 Mbit/s, a few slow repairs filled the limit for 12 s while the fast uplinks were 11 to 14% busy. In `outage-400`, the limit needed 7 s to grow from 90 to the 160 repairs that fill the links.

So while it is in use, the limit of chunks at risk also grows at the rate at which the hosts report that they can serve repairs, up to 10 s of work or three repairs per host. Later repairs then see the load of earlier ones.

| 400 chunks | Without growth | At half the rate | **At the hosts' rate** |
| --- | --- | --- | --- |
| Reference links | 12.3; 12.65 | 12.35; 12.5 | 11.95; 12.7 |
| A tenth of their rates | 91.7; 100.75 | 88.85; 96.9 | 86.35; 91.65 |
| The same, product-matrix code | 65.6; 80.65 | 59.25; 72.65 | 62.6; 70.5 |

## Safe chunks at the end

Slots become free while the last chunks at risk still transfer, and safe chunks would take them. The scheduler now holds those back for up to 10 s. This was measured only at the depth of 5 s, where it was slower (19.0 to 22.35 s, against 15.45 to 18.15), and at 2 s, where it made no difference. In `outage-400`, the first safe chunk is granted when the last one at risk ends.

## Together

These builds also differ in the download planner and the links' shares.

| 400 chunks, link rates | c54e3a56 | Its limit | Now | Its limit |
| --- | --- | --- | --- | --- |
| Ten times | 5.8; 5.8 | 3.7; 3.7 | 5.1; 5.5 | 3.7; 3.7 |
| Reference | 15.55; 16.75 | 11.0; 10.9 | 12.7; 12.8 | 10.6; 10.8 |
| A tenth | 97.85; 102.45 | 76.4; 83.6 | 89.25; 94.05 | 75.4; 80.3 |

## On real processes

These runs used Reed-Solomon and 8 cores of a machine whose load average exceeded 60. They include the lease table, but not the growth above. No run of c54e3a56 alternated with them.

| Scenario | Time to safety, s | `limit_s` | Where the time went |
| --- | --- | --- | --- |
| `outage-400` | 16.6; 15.3 | 12.7; 12.8 | Uplinks were below 80% for the first 6 s. |
| `outage-1000` | 52.3 | 46.1 | Fast uplinks were 93 to 100% busy after 10 s, and the slowest hosts 14%. |
| `critical-backlog` | 37.6 | | The cores were 91% busy. The first half of the chunks took 21 s, and the second 13 s. |

With the growth, one run of `outage-400` took 15.0 s, against a `limit_s` of 12.7. **The links were still not full within a second:** the outage was known at 2.5 s, and the fast uplinks were 64 to 75% busy from 3 to 6 s, and over 95% afterwards. The limit grew by 25 repairs per second while the links could serve about 60, so the first estimate of a download is too long, for a reason that we have not found.

## The first estimate

The estimate of a download was about 2.5 times too long, for two reasons. It included the round trip of the survey, which does not occupy a link. And it counted hosts that did not know their rate yet as slow. We tried the mean of the known rates instead.

| Estimate and initial depth | Simulated, 250 chunks | Simulated, 400 chunks, product-matrix | `outage-400`, s and ÷ `limit_s` | The same, product-matrix: s and MB downloaded |
| --- | --- | --- | --- | --- |
| **As before, 1.5 s** | 9.6; 10.1; 10.6 | 9.7; 9.4; 9.7 | 14.2, 1.08 | 9.3, 1,076 |
| Mean rate, 1.5 s | 9.7; 9.9 | 10.9; 11.0 | | 10.4, 1,262 |
| Mean rate, 0.75 s | 9.5; 9.7; 10.5 | 10.0; 9.4; 9.3 | 13.7, 1.11 | 9.6, 1,230 |
| Mean rate, 0.4 s | 9.7; 10.0; 10.7 | 9.1; 9.5; 9.5 | | |

Each real run is one, on 8 cores of a machine whose load exceeded 60, and those with the product-matrix code used 90% of them. With Reed-Solomon, the mean rate filled the links 0.7 s after detection instead of 3 s; its run detected the outage 0.7 s later. But with the default code, repairs that begin together choose larger plans, and downloaded 14% more. So the estimate stays, and **the links are still not full within a second.**

## Skewed links

`skewed-links` takes 34 to 39 s against a target of 30. We read one run of 37.2 s, whose build had the mean rate and 0.75 s above, so its queue may be deeper than today's. Half of its 410 chunks were granted within 3 s of detection, and the median then needed 19 s to store a piece. The medium and slow uplinks were full for 20 s, while the fastest were 3 to 5% busy. The last chunks were granted at 17 to 21 s, and took another 15 to 20 s, during which the slower uplinks fell to 11 to 87%.

So the tail is one repair's duration, and that is long because so many run together. The likely cause is a limit that follows the mean host, although a chunk needs mostly slow ones. A shallower limit was not tried.
