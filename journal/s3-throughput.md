# S3 throughput

## Problem

`bench client` stored large objects at 64 to 87 MiB/s, and 4 KiB objects at about 900/s. All figures are from one 8-core AMD EPYC VM that held the client and the cluster. Its speed changed by up to 1.7 times within minutes, so variants ran as separate gateways of one cluster, and a client alternated between them every 0.5 to 2 s. Figures are medians of the second half of the rounds. Commit 0057b2d has the switches.

## Small objects

CPU in 15 s of warm operation, with 16 requests in flight:

| 4 KiB | Rate | Piece I/O threads of the gateway | Rest of the gateway | Hosts | Three metadata nodes |
| --- | --- | --- | --- | --- | --- |
| PUT | 1,080/s | 10.3 s | 10.9 s | 13.4 s | 25.3 s |
| GET | 2,740/s | 9.9 s | 17.5 s | 8.3 s | 25.1 s |

Each request already makes one metadata call. A PUT needs 30 piece requests and a GET 10, and the profiles are flat apart from `sendto` and context switches. Even a free front end would save only 18% and 29%.

| Change | PUT/s, without and with | GET/s, without and with | Decision |
| --- | --- | --- | --- |
| Client calls bypass `FlushPacer` | 904, 921 | 1,949, 2,089 | Kept |
| Metadata responses complete on the I/O thread | 921, 960 | 2,089, 2,362 | Kept: 9 to 13% less gateway CPU per GET in two runs |
| Platform threads instead of virtual ones, with pacing | 728, 730 | 1,661, 1,609 | Rejected |
| Encoding on the request's thread, with pacing | 728, 753 | | Rejected |
| The last two together, without pacing | 960, 968 | 2,362, 2,051 | Rejected |
| Merged commits, one in flight, with pacing | 728, 711; with 4 clients 484, 339 | | Rejected |
| Merged commits, two in flight | 1,542, 1,430 | | Rejected |
| The JVM's default inlining | 1,542, 1,458 | 3,071, 3,259 | Rejected |

Pacing limited 50 connections per thread to a flush each 10 ms, which predicts the measured 1,600 GET/s. Removing it was expected to double the rate, but the CPU limit was just above.

## Large objects

MD5 bounds one PUT at 535 MiB/s here. The guess was that the gateway's pipeline held it lower. In fact the machine was 60% idle, and the hosts' one log writer spent 37 of their 66 CPU seconds touching new page-cache pages.

| Change | One 256 MiB PUT, MiB/s, without and with | Other effect |
| --- | --- | --- |
| Hosts write parity pieces with direct I/O (1 GiB, separate runs) | 61 to 87, 147 | |
| Data pieces too | 125 to 151, 371 | A GET straight after a 1 GiB PUT fell from 459 to 258 MiB/s |
| Hashing on another thread | 149, 158 | Within the noise while hosts are the limit |
| Reused plaintext arrays | 142, 158 | Gateway CPU per PUT 1.66 s, 1.38 s |

The benchmark's own client now has one `HttpClient` per request in flight, without a thread pool.

## Ranges

Removing the reservation that allowed only 11 range reads at once made them slower: 454/s with a p99 of 190 ms, against 1,303/s and 28 ms. Reads of 64 KiB that seemed slow fetched 7.5 MiB to reconstruct, which made others seem slow. One run each, directly after large GETs:

| Rule | Ranges/s | p99 |
| --- | --- | --- |
| Unchanged | 579 | 266 ms |
| Hedge about 120 ms later | 755 | 126 ms |
| Also count that time against reconstruction in the first choice (kept) | 1,288 | 47 ms |

These phases last seconds and include compilation. A warm gateway served 4,500 to 6,100 ranges/s, with or without the later hedge. The cost is 120 ms more for a range on a host that has failed and is not yet suspected.

## Result

Two alternating pairs of `bench client`, both with the new client:

| Measure | 2571f7b | f155782 |
| --- | --- | --- |
| 4 KiB PUT/s | 776, 614 | 838, 729 |
| 4 KiB GET/s | 1,587, 1,323 | 2,117, 1,863 |
| Ranges/s of 16 MiB objects | 757, 968 | 2,806, 2,303 |
| 16 MiB PUT, MiB/s | 253, 172 | 260, 197 |
| 1 GiB PUT, MiB/s | 295, 264 | 294, 283 |
| 1 GiB GET, MiB/s | 906, 941 | 1,293, 1,437 |

The old commit stored 1 GiB 3 to 4 times as fast as it had 90 minutes earlier. Probably the VM's memory had been touched by then; that was not isolated from the change of client. So the rise from 70 MiB/s is not a gain of the product, and the direct I/O figures above hold only while page faults are slow. Data pieces stay cached.

## Real clients

The slowest case was boto3's `download_file`, which starts threads and sends a HEAD for each file: about 16,000 files in 252 s, when the run was stopped. `get_object` fetched 100,000 in 360 s, and `put_object` cut the upload from 996 s to 628 s. That changed the test program, not the gateway. The largest gap that the server controls is the latency of a small PUT, which limits rclone's four transfers to 170 files/s. It remains.

These are seconds for files of 4 KiB, with the client commands of `scripts/test-clients`, one run each at commit `70d8fdd`. An 8-core AMD EPYC VM held the client and a warm cluster. Every download was compared with its source.

| Client | Files | Upload | Client CPU | Download | Client CPU |
| --- | --- | --- | --- | --- | --- |
| AWS SDK for Java, 8 threads | 100,000 | 135 | 104 | 60 | 95 |
| rclone | 100,000 | 233 | 209 | 85 | 119 |
| boto3, 8 threads | 3,000 | 14.4 | 16.0 | 10.7 | 11.7 |
| AWS CLI | 3,000 | 19.8 | 23.9 | 16.3 | 17.9 |

The Python clients are limited by their own CPU time. Alone, a small PUT takes 5 to 6 ms and a GET about 1.5 ms.

## A regression that did not reproduce

PUT rates on one VM had been [21 to 28% below those of an earlier commit](baseline.md) on another. Three pairs of `bench client --sizes-kib 4,1024,16384` on one 8-core AMD EPYC VM show no loss. Every run verified.

| PUT/s | b88b559 | e5e0eef | Ratio of medians |
| --- | --- | --- | --- |
| 4 KiB | 783; 721; 730 | 806; 705; 763 | 1.04 |
| 1 MiB | 284; 239; 234 | 288; 254; 286 | 1.20 |
| 16 MiB | 12.8; 10.7; 14.0 | 14.5; 11.8; 17.1 | 1.13 |
