# Windows that grow with a stream's rate

## Problem

With 200 hosts at 80 ms and 50 Mbit/s, the links carry 417 MB/s of uploads and 1,250 MB/s of restores. One upload kept 4 chunks in transit and one restore 8, and reached 51 and 139 MB/s. The same fixed window made a client that read 1 MiB of an open range cost 28 MiB.

Figures are from 8 cores of an AMD EPYC VM whose other cores and disk were busy. They held the client, emulated links and the cluster. The gateway had a heap of 4 GiB. New chunks use the product-matrix code, and c54e3a56 Reed–Solomon.

## Options

MB/s for one object of 1 GiB. Each row adds to the previous one, and is one cluster. The first upload and restore of a cluster include compilation, and stand in parentheses.

| Window | Upload | Restore |
| --- | --- | --- |
| Fixed (c54e3a56) | (44) | (142) 159 |
| Grows by 2 chunks per moved chunk, which decay in 1 s | (129) 174, 147 | (329) 441, 339, 348, 399, 360 |
| By 4, decaying in 0.5 s; uploads start at 64 MiB; `BacklogLimit` counts the latest transfers four times | (102) 159, 179 | (313) 378, 384, 397, 420, 420 |
| Prefetches leave 64 MiB of the working memory instead of a quarter (kept) | (94) 154, 176 | (322) 381, 386, 424, 371, 412 |

The last row ran at a load average of 300, and shows no gain of its own. With `bench client`, an object of 4 GiB reached 198 and 427 MB/s. An abandoned open range costs 5 MiB.

So three times the old rates holds for 4 GiB and for warm uploads of 1 GiB. A restore of 1 GiB reaches 2.7 to 3.0 times.

## What stands in the way

- **The first round.** A restore's first 128 MiB take 1.1 s, and the rest moves at about 600 MB/s.
- **Memory.** The working memory holds 33 uploads or 45 reads. A read takes 0.3 s alone, and 0.5 s among 37. An upload takes 1.2 s among 33, probably because placement accepts any host within four times the best duration, so that [fast hosts do not collect all pieces](piece-concentration.md).

On these links, neither the code nor the disk was the limit: a restore fetched 1.0 times its bytes, the gateway used about two cores, and disk writes waited 2 ms.

## Rejected, not built

| Option | Reason |
| --- | --- |
| Start a long restore with all spare memory | A slow client would hold it for minutes. |
| A window from the least chunk latency | Cached and shared chunks take no time, so it would collapse. |
| Give transfers two thirds of the memory | A third fewer slow clients would fit. |
| Start every download at one chunk | A file of six chunks would take two rounds [again](download-admission.md). |

## Loopback

Medians of alternating runs of `bench client`. Runs of one build differed by up to two times, and the 16 MiB GETs by more.

| Requests per second | Runs each | c54e3a56 | New | Ratio |
| --- | --- | --- | --- | --- |
| 4 KiB PUT; GET | 5 | 849; 3,626 | 748; 3,207 | 0.88; 0.88 |
| 1 MiB PUT; GET | 3 | 226; 967 | 203; 777 | 0.90; 0.80 |
| 16 MiB PUT; GET | 3 | 7.3; 113 | 9.4; 82 | 1.29; 0.73 |
| 512 MiB PUT; GET | 3 | 0.47; 2.35 | 0.52; 1.64 | 1.11; 0.70 |

Large GETs are slower, mostly because of the new code or its piece format. The last six of twelve GETs of 512 MiB on one cluster had these medians:

| Build | MB/s |
| --- | --- |
| c54e3a56, two clusters | 1,380; 1,260 |
| New, with `erasure_code` `reed_solomon` | 1,490 |
| New, two clusters | 1,100; 1,060 |
| New, with `gateway_memory_mib` 400, which prevents the window's growth | 1,170 |

The product-matrix read path was not profiled.
