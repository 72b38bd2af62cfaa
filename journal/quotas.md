# Usage and quotas

## Problem

Usage counted saved files only. An open multipart upload of 20 MiB showed as 0 B, so one subscriber could fill the cluster unseen, and there was no quota. Old versions and further buckets were about to add more uncounted data.

## What to count

| Option | Assessment |
| --- | --- |
| A counter each for files, uploads and versions | Every command that moves chunks between them must update two. Not built. |
| The bytes of added and deleted chunks (chosen) | Two call sites. Versioning and lifecycle rules came later, and needed no change to it. `fsck` compares the sum with the chunk table. |

Deletion counts when the chunks leave their file, not when they are purged, so it frees quota at once. The first write to a further bucket records its owner, because an expiry has no request that could name it. A write that names an owner first raises the shard to level 4; otherwise its bytes could be counted under the bucket's id and removed under the owner's.

60,000 one-chunk files, put into an in-process shard with 25,000 hosts, took 88, 61 and 90 µs each at level 3, and 69, 67 and 65 µs at level 4 (alternating, shared machine). The cost is below that noise.

## Older data

A background count, as level 2 has for files, would have to follow uploads and versions on both sides of its cursor. Instead the first command at level 4 adds up the existing file totals and the open uploads, when no version or further bucket can exist yet. With 60,000 subscribers and 10,000 open parts in one shard, that command took 0.27 s, once. Files that level 2 has not counted yet join when its cursor passes them.

## When to refuse

The shard's check at the commit is exact, but by then the pieces are on the hosts, and stay until garbage collection. So the gateway checks first, and counts its own writes in progress.

| Gateway check | Median PUT of 4 KiB, without and with a quota (three pairs, shared machine) |
| --- | --- |
| Ask the shard before every write | 20.0 and 22.8 ms; 15.2 and 20.9; 15.6 and 19.4 |
| Ask at most once a second while the write clearly fits (chosen) | 24.1 and 21.5 ms; 19.6 and 19.2; 17.9 and 17.7 |

A refusal always follows a new query, so a stale estimate refuses nothing. PUTs of 16 MiB took 108 to 187 ms in every variant.

With 40 MiB free, 32 clients sent 200 PUTs of 16 MiB. Two succeeded, and the hosts received 193 MiB, where 9.4 GiB was offered. I had expected 96 MiB. The gateway releases a reservation just before the commit, and the excess matches two more writes that started in that interval. Releasing it afterwards would count the bytes twice meanwhile, and refuse a backup that fits with an error that clients do not retry. Each gateway can likewise admit the free bytes once before it sees the others' commits.

An overwrite needs room beside the data that it replaces. A long PUT commits its chunks to a hidden upload, so crediting the old object would make the outcome depend on the write's duration.

## Open

The quota limits stored bytes. It limits neither the number of empty objects, nor the garbage of writes that are deleted again or fail their checksum.
