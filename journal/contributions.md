# Contributions that hosts compute

## Problem

Routine repair from 27 to 30 downloaded ten pieces to build three, and the fast uplinks were full while it ran. The product-matrix code needs 5.3, but only [spare pieces](spare-indexes.md) can be built from stored ranges. For any other index, a host must combine its nine sub-blocks, and it can lie about the result.

## Result

`routine-repair` has 600 chunks at health 27 on 100 hosts. All runs used 8 cores of a busy VM. Each row adds to the one above, and semicolons separate runs.

| Change | Bytes moved per rebuilt byte | Drained, s |
| --- | --- | --- |
| Whole pieces | 4.51; 4.50; 4.50 | 49.1; 49.5; 50.9 |
| Contributions | 3.03 | 37.9 |
| Hosts warm up their kernel | 2.94 | 33.1 |
| Workers begin with up to 0.5 repairs per host instead of 0.2 | 2.94; 2.94; 2.97 | 28.8; 33.1; 29.6 |
| Routine surveys wait for distant hosts, and count unknown rates as slow | 2.94; 2.94 | 31.2; 29.7 |
| The limit: 5.33 pieces down and 3 up, at the sum of the uplinks | 2.78 | 20.6 |

Two runs of the first row alternated with the last two of the fourth. The second row also had one expired grant, so the third may overstate the warm-up. The last change is within the noise of the time, but raised the use of the medium uplinks from 48 to 60%. It replaced a rule that waited for exactly 16 answers.

What remains is the start. The first repairs take 5 s instead of 3, and the concurrency limit then needs until 12 s to fill the fast uplinks. An initial queue of 1.5 s instead of 1 s gained nothing (29.1 s). The slowest hosts send for 15% of the time, which costs under 2% of the capacity.

## Finding a forger

| Option | Extra bytes with 768 KiB pieces | Problem |
| --- | --- | --- |
| Check only the rebuilt pieces, and the contributions after a mismatch | One header | The download has ended by then, and must resume |
| Fetch one header, and check each response | One header | Responses wait for a host that may be slow or corrupt |
| **Each response begins with its piece's header** | 0.56% | |

Only the last was built. A response is then verified by itself, as a stored range is, and a forger takes the path of a corrupt source: its piece is reported and rebuilt, and its host becomes suspect. The rebuilt pieces are still checked, so `CHECKSUM_MISMATCH` still means a fault of the worker or the record. With 6 of the 100 hosts corrupt, all six became suspect and were quarantined, every chunk was repaired, and every file read back.

A forger's stored piece may be intact, so it remains a source of last resort. Our first version counted the header of a pending response as requested. That last read then omitted the header, and failed when the response was rejected.

A host that forges only contributions passes its audits, which read stored bytes. It loses each piece about which it lies. [Audits now read contributions too](bugs/bug-forger-passes-audits.md).

## One download path

A contribution to an ordinary index is one further frame number after the stored ones. Frame sets, costs and the reuse of frames in a later plan therefore needed no second case. The computed frames of one piece travel in one request.

About 0.4% of the source sets give a singular system. The planner used to drop that offer, which for routine repair means whole pieces; it now replaces the most expensive source.

Hosts of version 4 lack the capability bit. The survey has already opened the connection, so they are left out before planning; without a survey, the request fails locally and the download plans again. Twelve hosts of c54e3a56 among 40 served a repair of 38 chunks, after which the file was identical.

Without a survey, measured durations stood in for link times, to the power of 2.5. With 1 Gbit/s and 20 ms, that makes whole pieces look half as dear. Such a repair now minimizes bytes times predicted duration.

## CPU

A host computes each slice from the page cache when the link takes it. Computing the whole response first would read the piece once instead of once per target, but needs a memory budget and keepalives for the responses that wait. We did not build that.

`wimbrel bench codec --piece-bytes 786432`, one run with AVX-512, without system calls:

| CPU ms per repair of three pieces | Whole pieces | Contributions |
| --- | --- | --- |
| Each source | 0, with sendfile | 0.20 |
| All sources | 0 | 3.1 |
| The worker | 5.3 | 3.8 |

A host that fills 50 Mbit/s thus uses 0.5% of a core. In the scenario, the host processes used 47 to 76 CPU seconds, against 60 to 93 with whole pieces. Those figures include the loading and the emulation of the links.

We had not expected the cold start to matter. The first response took 0.4 to 0.8 s on an event loop, and the next three to seven took 20 to 130 ms each. A warm-up of about 1 s in the background removes that.

## Hard disks

Sixteen hosts read their whole piece instead of ten. At 8 ms per seek and 150 MB/s, that is 212 ms of disk time per repair instead of 132, or 275 instead of 196 with the writes. One source reads for 13 ms and sends for 42 ms at 50 Mbit/s, so its disk is the bottleneck from about 160 Mbit/s.

Hosts therefore report their disk's backlog and seek time in the survey, and a repair prices the disk like a second link. A disk that has been idle for 2 s reports nothing, because one slow read would otherwise keep repairs away for good.

These scenarios scale the disks with the pieces and the links. *Fast links* stand for 1 Gbit/s. One run each, before the workers' higher initial limit:

| | Whole pieces | Links priced | **Links and disks priced** |
| --- | --- | --- | --- |
| Routine, reference links: drained, s | | | 32.7, with 2.95 bytes |
| Routine, fast links | 33.7, with 4.45 bytes | 36.0, with 2.90 | 26.4, with 4.25 |
| Emergency, reference links: time to safety, s | 10.1 | | 8.0 |
| Emergency, fast links | 19.6 | 17.9 | 17.2 |

The 26.4 s beat whole pieces too, probably because the reported disk time also raises the concurrency limit. The emergencies are `outage-400` with 1,000 chunks, and their first column uses Reed–Solomon. Spare pieces keep a gain on hard disks, although they need more seeks.

We did not let one request read several stored ranges. A first emergency takes consecutive spare indexes, whose sub-blocks are already one range. Only a later one with gaps would save seeks.

## Thresholds

The [table](../docs/returned-pieces.md#choosing-repair_threshold) has flattened. If 90% of the hosts return:

| Threshold | 23 | 25 | 27 | 28 | 29 |
| --- | --- | --- | --- | --- | --- |
| Transfers per chunk and day, whole pieces | 3.9 | 4.9 | 7.1 | 9.8 | |
| With contributions | 3.7 | 4.3 | 4.8 | 5.1 | 5.4 |
| Chunks at risk after the outage | 538,000 | 56,000 | 5,500 | 1,800 | 670 |

The default stays 27. At 28, links would carry only 6% more, but there would be half as many repairs again, each with its metadata writes and 17 disk reads, and Reed–Solomon chunks would cost 38% more.
