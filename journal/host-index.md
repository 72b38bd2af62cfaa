# A full host on a hard disk

## Problem

The [store](host-store.md) had been measured only on SSDs. It rebuilt its index from every record header, and kept epochs and states only in those headers. So each piece cost a seek at start-up and one or two in a collection, on the thread that acknowledges writes. One unreadable sector or one wrong bit in a segment header stopped the start.

## Method

`wimbrel bench disk` puts a model under the store's file channels: one operation at a time, 8 ms per seek or sync, 150 MB/s, a cold cache. The 4,500 segments are sparse files whose headers are computed when read, so offsets and seeks are those of 1.8 million pieces of 672 kB. No real hard disk was measured, and a start excludes the JVM's. The old figures are from commit `0529017`, with only its opening of files redirected to the model, collecting 2 of the 32 shards.

The model charges a seek per 8 MiB of a file. We feared that an index that grows by 17 kB per sync would have thousands of extents. On ext4, 4,500 such appends, alternating with synced appends to another file, made 7.

## Options

Only the last was built; the other figures are calculated.

| Option | Start | Trashing 512 pieces |
| --- | --- | --- |
| A footer or hint file per segment | 4,500 × 2 seeks = 72 s | still 512 seeks |
| A checkpoint and a journal | 1 s, but 4 h after one bad sector in it | one sync |
| RocksDB | as above; each write needs a second sync, or the same log replay | one sync |
| Checksummed blocks that each name the log range they cover | 1 s, and 3 s more per damaged block | one sync |

With ranges, a crash, a damaged index and an old log are one case: scan what is not covered. Nothing is saved at shutdown, so every start tests that path. Segments open lazily, since 4,500 inode reads would take 36 s; a background step then checks their lengths. Epochs and trash times moved into memory, from 20 to 32 bytes per slot.

## Measured

One run each, on a shared and overloaded machine. Disk time is the model's, and does not depend on that.

| | Before | Maintenance share 4% | 3.5% | 3.5%, state changes not delayed (chosen) |
| --- | --- | --- | --- | --- |
| Start with a full last segment: disk time; elapsed | 14,900 s | 2.7; 4.4 s | 2.7; 3.9 s | 2.7; 3.7 s |
| Start after the workload, elapsed | | 2.8 s | 2.0 s | 2.7 s |
| Disk time other than writes | 74% of 120 s | 5.003% of 200 s | 4.6% of 200 s | 4.7% of 200 s |
| Longest write delay: disk time; elapsed | 9,704; 9,971 ms | 48; 67 ms | 56; 105 ms | 37; 41 ms |
| 99th percentile, elapsed | 9,969 ms | 20 ms | 20 ms | 19 ms |
| Collection | 3,750 pieces in 120 s | 60,000 in 73 s | 60,000 in 86 s | 60,000 in 6 s |

4% missed the 5% target, because the token bucket's burst of 2 s adds 1% to a run of 200 s. Delaying state changes only made shards wait, so they now run at once and compaction pauses afterwards. The share therefore holds over minutes, not during the seconds of a collection. A compaction step either reads or writes 3 MiB; doing both would take about 80 ms. The limit has a price: compaction copies at most about 140 GB a day (calculated). When it lags, the worst segment holds more garbage and is cheaper to compact. On a nearly full file system it runs without the limit.

Indexing an old log takes 4.1 h of disk time, [before the upgrade](host-upgrade.md).

## Damage

- A wrong segment header cannot be told from a newer format by its 8 bytes. The records' checksums decide.
- A read error may be temporary. Its range is left uncovered and does not count as garbage. Otherwise a failed controller at start-up would make compaction delete every segment.
- Compaction takes a piece with a damaged header from the index. It deletes a corrupt one, so that the inventory stops listing it.
- The first version failed `StorePowerLossTest`: a start trusted index blocks that the previous process had not synced, and a later power loss brought a deleted piece back. A start now syncs the newest index file.

## Reflection

`preadv2` with `RWF_NOWAIT` needed a private JDK field, and served only reads of up to 32 KiB. `mincore` on a lasting mapping replaced it, until [that proved too costly](wide-area-runs.md#small-pieces). CPU time to open a cached range, test it and, if small, copy it (two and three alternating runs):

| Piece | Before | After |
| --- | --- | --- |
| 281 B | 0.9 µs | 2.2 µs |
| 768 KiB | 8.4–9.5 µs | 9.6–11.1 µs |

Full-size pieces never used the call, so it was removed.
