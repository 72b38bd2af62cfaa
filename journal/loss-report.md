# The loss report

## Problem

With 345 files unavailable, the dashboard listed the worst 100 and omitted a subscriber who had lost everything. The command stopped at 10,000 files, and listed open uploads as files.

## Totals and pages

This was the first design, and only the chosen option was built. [Full size](#at-40-million-files) then changed it.

| Option | Assessment |
| --- | --- |
| A higher limit on the worst-first list | Memory grows with the loss. The order changes with every host event, so pages would skip and repeat files. |
| Counters per subscriber | Need a new stored format. Unavailable bytes would also need each file's size in the health tree, and work in every host event. |
| A snapshot of health and the store, as fsck takes | Atomic, but every page would copy the shard's health under its lock. |
| Scan the affected subscribers' files by key, 256 per lock hold (chosen) | Exact per file, with stable pages and no new format. The tree names the affected subscribers, so a healthy cluster reads no file. |

One in-process shard with 200,000 files, half of them unavailable, took 0.33 to 0.53 s of CPU time per report (four runs, shared machine, cached rows). By extrapolation, 40 million affected files on 32 shards take 2 to 3 s per shard. That is too much to poll, so the report is computed on request.

## Ranking hosts

Counting the files that each host restores alone gives 0 for every host once chunks lack two pieces, which is usual after a provider fails. Counting pieces instead favours large files. The ranking is therefore greedy and cumulative, and breaks ties by the share of each file's missing pieces that a host supplies. It is not guaranteed to be optimal.

A greedy step needs the files of all shards, so rankings by shard cannot be merged. Shards return the deficits of a uniform sample of files, about 50,000 chunks in all; smaller losses are exact.

## At 40 million files

One 8-core VM ran everything, with one replica of 16 shards. One chunk per file keeps the data at 16 GB; the queries scan files, not chunks.

```sh
wimbrel cluster start --data-dir D --hosts 5000 --metadata-nodes 1 \
  --set shard_count=16 --set maintenance_enabled=false
source D/client.env
wimbrel bench scheduler load --steady-state --chunks 40000000 --file-chunks 1 --parts 16 --part 0  # and 1 to 15
wimbrel fault hosts_offline --count 1450    # 2,100, 2,500 or 4,000 for the larger losses
time wimbrel loss
```

The extrapolation above was wrong in three ways. A row cost 4.4 µs, not 2. A few lost files are mostly in the largest subscribers, so a small loss scanned half of all files. And pages visit the shards in turn, so a page of a small loss was as slow as the report.

Each cell is one API request: seconds, then the metadata node's CPU seconds. Other work shared the VM during the first column, so compare CPU times.

| Query | Unavailable files | Scan only | `cd8d5b53` | Change |
| --- | --- | --- | --- | --- |
| Usage | | 55; 179 | 0.4; 0.3 | A stored row per subscriber |
| Report | About 465 | 26; 82 | 0.1; 0.3 | That row, and the health tree |
| First page | About 465 | 27; 32 | 0.04; under 0.1 | The tree, sorted into the scan's order |
| CSV | About 465 | 81; 96 | 0.2; 0.2 | The same |
| Report | 131,000 | Not run | 5.9; 19 | |
| Report | 1.26 million | 68; 179 | 20 to 26; 100 to 117 (six runs) | No pause between batches; not isolated from the VM's load |
| Report | 38 million | 61; 191 | 20; 110 | The same |
| CSV | 38 million | Cut off after 180 s and 9.9 million rows | 309; 326, complete | A page no longer lists all of its shard's subscribers; a longer response timeout |

Each CSV had as many rows as `status` had unavailable chunks.

So the counters that we had rejected were needed. They cover files and bytes only, so host events do not touch them; each save reads and writes one more row, whose cost was not measured. Totals in memory would have left the first query after a restart slow, and that is the one during an incident. Older files are counted by replicated steps behind a cursor, which took 206 s for all 40 million; fsck then found no mismatch.

### Memory

Commands stayed below 300 MiB resident, and the process that served the API below 750 MiB. But the metadata node grew by about 500 MiB per scan, from 3.8 to 8.5 GiB. We first suspected the heap, which was only part of it: trimming the native heap freed 2 GiB. The likely cause is that each scan refills the block cache from other threads, and so from other `malloc` arenas.

Metadata nodes now trim once a minute. Over six consecutive reports and an fsck, the node reached 5.3 GiB and returned to 2.6 to 3.6 GiB after each trim. A trim took 0.5 to 2.4 s on its own thread; its effect on request latency was not measured. Scans that bypass the block cache were not tried, because index blocks share it.
