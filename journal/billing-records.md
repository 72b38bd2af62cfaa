# Billing records

## Problem

Nothing recorded what a subscriber had used on a day, or what a host had provided. The only traffic figures were sums by provider, from the hosts' own claims. The records must cover 60,000 subscribers and 25,000 hosts, and count nothing twice.

## Where the rows live

| Option | Assessment |
| --- | --- |
| The cluster group's history | That group loads every row into memory, and 400 days are 34 million rows. |
| Each shard's rows for every host | Multiplies the hosts' rows by the shard count. |
| A subscriber's shard, and one shard for each host (chosen) | On disk, replicated and backed up. 31 days, or 2.6 million rows, took 134 MB for each replica of all shards; by extrapolation, 400 days take 1.7 GB. |

## Counting once

- **Subscribers' byte-hours** accrue in the state machine before each change, so they are exact and survive any crash. Sampling would miss short-lived objects. Idle subscribers accrue 512 at a time, every 10 s: a log entry of 33 bytes, applied in 1.7 ms (median of 120, at most 13 ms).
- **Traffic** is summed in the process that sees it, and sent in numbered reports. A shard keeps the last number among the rows of that day, so it expires with them. A row takes 44 bytes in the log, and a process sends at most 1,024 rows of a kind per 10 s, which is 4.5 kB/s. The price is the crash bound: with all 60,000 subscribers active on one gateway, ten minutes. A local write-ahead file would close that, but would give gateways and workers durable state. Three shards applied 2.6 million rows in 16 s.
- **Hosts' time** is handed out by the shard's log, one interval to one leader.
- **Clocks.** A leader whose clock is behind accrues nothing until it has caught up. Retention counts the days on which the shard ran, so a jump of years expires one day and not all.

## Hosts' bytes

The host index has piece counts but no sizes, and replicated counters would add 30 row updates to every chunk. So the leader scans its chunk table, at a mean of 5,000 chunks/s, and credits the result for the time since the previous scan. Three scans of 970,000 chunks took 1.8, 2.4 and 0.8 s, about 1% of a core at that rate. A shard of 45 million chunks is thus sampled every 2.5 hours.

A first version also listed the bytes that each host reports. After two minutes of uploads it showed 2,215 byte-hours, against 150,233 measured: the host's record follows its reports only occasionally. A figure that contradicts an honest invoice is worse than none, so it was removed.

## Queries

Three shards, 30 real hosts, and a heavily loaded shared machine. The large case has 60,000 subscribers, and 31 days of generated rows for them and for 25,000 hosts; it is one run. Commands include 3 to 4 s of start-up.

| Query | API, 1 subscriber | API, large | Command, large |
| --- | --- | --- | --- |
| `subscriber usage` | 0.02 s | 0.43 s | 4.3 s |
| One subscriber | 0.02 s | 0.02 s | 3.2 s |
| All subscribers, 1.86 million rows, JSON | 0.03 s | 14 s | |
| The same as CSV | 0.02 s | 12 s | 26 s |
| Their totals | 0.02 s | 7.2 s | |
| All hosts, 775,000 rows | 0.03 s | 5.6 s | 8.6 s for totals |

## Access log

Jetty's own writer rotates by day only, so a flood of requests could fill the disk. Logback also caps the size. Two things about it were unexpected. Its file name patterns cannot escape `%`, so such a path is refused. And with a limit of 500 bytes, which rotated several times within milliseconds, version 1.6.10 deleted the current day's archives as stale. The likely cause is that overlapping clean-ups share one calendar; that was not confirmed. After a single rotation the archive stayed, and at 256 MiB rotations are seconds apart at least.
