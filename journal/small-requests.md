# Small S3 requests

## Problem

A 4 KiB GET ran at 0.43 times SeaweedFS's rate, and a small PUT took two to three times as long. This continues [S3 throughput](s3-throughput.md).

All figures are from one 8-core AMD EPYC VM that held the client and the clusters. Consecutive runs differed by up to 40%, so the variants ran as simultaneous warm clusters, and a socket client that costs 0.1 ms per request alternated between them every 1 or 2 s. That client checks status and length only, and is not in the repository. `bench client`, which checks every byte, gives the [result](#result). *Sequential* reads cycle through 20,000 keys, as a restore would; *skewed* reads follow Zipf's law.

## Profile and roofline

At b88b559, CPU microseconds per request:

| Request | In flight | Rate or median | Gateway | Hosts | Metadata |
| --- | --- | --- | --- | --- | --- |
| Signed, without cluster access | 16 | 77,900/s | 58 | | |
| Metadata read only | 16 | 3,820/s | 564 | | 616 |
| 4 KiB GET | 16 | 2,630/s | 930 | 269 | 738 |
| 4 KiB PUT | 16 | 1,010/s | 1,527 | 1,115 | 2,277 |
| Metadata read only | 1 | 2.5 ms | | | |
| 4 KiB GET | 1 | 2.9 ms | | | |
| Empty PUT, which is one commit | 1 | 3.5 ms | | | |
| 4 KiB PUT | 1 | 6.4 ms | | | |

A piece request costs 23 µs at each end, mostly in the kernel. With the front end, that bounds 8 cores at about 15,000 GET/s (10 requests each) and 5,500 PUT/s (30). The largest term above that bound was the metadata read: about 19 thread handoffs. On an otherwise idle VM, each wake-up cost about 0.1 ms of CPU time.

## The metadata read

1. **Handlers on the I/O thread (kept).** `GetFile`, `GetWriteEpoch`, `PutFiles` and `DeleteFiles` never block, so they skip the handler pool. One task answers all reads of a ReadIndex round.
2. **A term check instead of the library's ReadIndex (rejected; 2ec8830).** Followers compared their term on the I/O thread, without the node's lock, and the leader answered from its applied state.

| Variant | Sequential GET/s, five rounds | Metadata CPU per GET | One metadata read, three rounds |
| --- | --- | --- | --- |
| b88b559 | 2,122 to 2,801 | 701 µs | 1.44 to 2.59 ms |
| 1 | 2,306 to 2,955 | 570 µs | 1.16 to 1.49 ms |
| 1 and 2 | 2,647 to 4,232 | 353 µs | 0.71 to 1.38 ms |

The profile also showed that each round reread and checksummed the last committed entry; 890eae4 caches it. A later comparison gave 3,076 to 3,310 GET/s with the library's round and 3,061 to 4,450 with the term check, and 1.36 to 1.54 ms against 0.98 to 1.52 ms for one GET.

The term check was removed because it reimplements part of Raft on a private field of the library. It also failed `contended-keys.json`, with 2 `exact_read` violations in 6,480 reads, although the Raft tests passed. Both GETs began 1 to 2 ms after the leader recorded that it was applying an entry, and returned the previous version. The design assumed that a read need only include acknowledged writes, but the checker requires every committed one, for which the library waits. The scenario passes at 70d8fdd.

## Frequently read chunks

A chunk never changes, and each GET reads its record from the shard, so a cache of plaintext by chunk id cannot be stale. A long-lived cache would hide lost pieces from reads, including those that verify a scenario. So an entry lives for one second, and only a chunk's second download is stored.

Skewed GET/s, with the range of p99:

| Variant | 4 KiB, 5,000 keys | 64 KiB, 2,000 keys | 1 MiB, 128 keys |
| --- | --- | --- | --- |
| No cache | 3,522 to 5,007 | 3,200 to 4,051 | 1,544 to 1,675; 21 to 26 ms |
| 64 MiB, chunks up to 4 MiB (rejected; 43b58f2) | 6,743 to 8,383 | 4,534 to 5,845 | 2,244 to 2,468; 35 to 68 ms |
| 16 MiB, chunks up to 256 KiB (kept) | 5,894 to 8,296 | 4,432 to 5,688 | 1,370 to 1,767; 17 to 20 ms |

All three include the term check. The large cache doubles p99, and its profile shows the collector copying the entries; those pauses would delay other subscribers' restores. Sequential reads gain nothing: 3,801 to 4,348/s without the cache, and 3,822 to 4,085 with it.

Both cache rows also reuse plaintext arrays from 32 KiB, in four sizes per doubling. The last column of the last row is that change alone: the same rate, with a lower p99. Without it, the large cache gave 1,223 to 1,891/s and a p99 of 65 to 98 ms.

## Wrong guesses

| Guess | Finding |
| --- | --- |
| Two piece I/O threads are the limit | They are 40% busy. With four, one run had 2,770 GET/s against 3,533. |
| Fewer carrier threads wake less often | Two instead of eight saved 70 µs per GET in one run. Not kept, because large uploads hash on those threads. |
| The gateway delays real clients by closed connections or delayed acknowledgements | No client's time per file leaves room for a 40 ms delay. The CPU time of boto3 and the AWS CLI exceeds their elapsed time. |

Jetty's header cache took 2% of the gateway's samples, because every signature differs. It is now off; the gain is below the noise.

## Result

Three alternating pairs of `bench client --sizes-kib 4,1024 --max-requests 10000`, in requests per second. 70d8fdd includes changes to hosts and metadata too.

| Measure | b88b559 | 70d8fdd |
| --- | --- | --- |
| 4 KiB GET | 2,859; 2,145; 2,857 | 4,283; 4,897; 3,753 |
| 1 MiB GET | 1,068; 963; 1,102 | 1,217; 1,071; 975 |
| 64 KiB range | 3,146; 2,960; 2,990 | 3,204; 3,847; 2,665 |
| 4 KiB PUT | 1,120; 904; 1,097 | 1,292; 1,180; 1,000 |
| Its median and p99, ms | 13.9, 29; 16.8, 36; 14.0, 29 | 11.9, 24; 13.1, 27; 15.4, 31 |
| 1 MiB PUT | 332; 298; 319 | 364; 345; 351 |

Most of the first row's gain is the cache. With the socket client, sequential GETs rose only from 2,532–3,184/s to 3,076–3,310/s, and one GET fell from 1.57–2.03 ms to 1.36–1.54 ms.

The latency of one small PUT is unchanged, at 5 to 6 ms. Half is the commit, which passes through about 13 threads and a sync; half is 30 piece requests and the hosts' sync. They cannot overlap, because the commit records confirmed pieces. The gaps for 1 MiB and range GETs remain too.

Seconds for 3,000 files of 4 KiB, alternating:

| Client | Upload, b88b559 | Upload, new | Download, b88b559 | Download, new |
| --- | --- | --- | --- | --- |
| Java SDK (70d8fdd) | 9.7; 7.3; 6.7 | 8.2; 7.0; 7.8 | 6.5; 5.5; 5.4 | 5.6; 4.5; 5.0 |
| rclone (70d8fdd) | 8.9; 8.4; 8.6 | 11.0; 7.8; 8.1 | 3.6; 3.3; 3.5 | 3.9; 2.9; 3.0 |
| boto3 (term check) | 16.5 | 15.6 | 8.1 | 11.7 |
| AWS CLI (term check) | 22.7 | 22.2 | 18.9 | 18.9 |

So real clients gained little. 100,000 files now took 135 s up and 60 s down with the SDK, and 233 s and 85 s with rclone. The earlier 206, 125, 587 and 191 s came from a VM that three clients and clusters shared, so that difference is not a gain of the product.

## Other operations

| Operation | Time |
| --- | --- |
| List a directory of 1,000,000 keys, with or without a delimiter | 8 s |
| A page of 1,000 common prefixes | 11 to 18 ms |
| Delete 1,000,000 keys in sequential batches | 20 s |
| A page that crosses those deleted keys, before compaction | 63 ms, at most 202 |
| Upload 10,000 parts of 1 KiB; list 1,000 of them | 6 s; 18 to 25 ms |
| Complete those parts, in a build without the minimum part size | 0.26 and 0.53 s |
| Copy 256 MiB | 2.2 to 2.8 s |
| Replace the metadata of 256 MiB | 1.55 s; now 14 ms |

The last was the worst, because rclone sets a modification time that way: it rewrote the object. It is now one shard command.

## Defects found by reading

- A listing stayed in memory, outside every budget, until its client had read it. A page can have 5 MB, and 4,096 requests can be open. Listings now have a budget.
- A range bound with more than 18 digits counted as infinite, even with leading zeros.
- A declared trailer that was not the request's checksum was accepted without verification.

A scenario on two cores found another: after one failed chunk read, an overwrite aborted the download, although the old pieces were intact.
