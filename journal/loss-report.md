# The loss report

## Problem

With 345 files unavailable, the dashboard listed the worst 100 and omitted a subscriber who had lost everything. The command stopped at 10,000 files, and listed open uploads as files.

## Totals and pages

Only the chosen option was built.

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
