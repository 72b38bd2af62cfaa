# Upgrading a full host

## Problem

A host of `0529017` has no index files, so [its first start](host-index.md) reads 1.8 million record headers: 4.1 h on a hard disk. That release pays the same at every start, but protocol 4 makes all hosts restart at once.

## Options

Only the last was built; the other figures are computed.

| Option | Downtime |
| --- | --- |
| Read the segments sequentially | 1.2 TB at 150 MB/s: 2.2 h |
| Serve during the scan | A read needs a third of the pieces, so over 1.4 h; listings would be wrong |
| Ask the old host for its index | Its listings have no offsets |
| Write index files beside the old host | Seconds, but replay trusts their order and states, which the old host keeps changing |
| Write hint files, which only replace the header reads of a scan | Seconds |

## What the old host does meanwhile

| It | Therefore |
| --- | --- |
| Opens only `*.log` and `lock` | It restarts with hint files present. The writer never takes the lock. |
| Compacts and deletes segments | Hints of a missing segment are skipped. The copies are in later segments, and the ordinary rule of epoch and position picks the record. |
| Rewrites states in place | Hints say "stored". Rereading the headers of 10% trash would take 24 minutes, and a stale "trashed" could expire a restored piece early. The price is one more retention period for the trash. |
| Deletes a segment whose creation failed | A segment is sealed only once a later one has a record. |
| Fills a segment every minute or so | Each unhinted one costs 3.3 s, so one pass an hour before would leave minutes. Hence `--follow`. |

## Measured

`wimbrel bench disk --duration-s 200`, three runs on a shared 8-core VM. Writing the hints took 14,863 s of emulated disk time, which is 8.3 h at the default share of 50%. Starts exclude the JVM's.

| Load average at the start | 18 | 3 | 11 |
| --- | --- | --- | --- |
| First start, from hints | 5.4 s | 5.1 s | 5.2 s |
| Start from index files | 4.1 s | 4.6 s | 3.8 s |
| Disk time other than writes | 4.6% | 4.6% | 4.5% |
| Longest write delay: disk time; elapsed | 57; 104 ms | 42; 40 ms | 46; 44 ms |

The first run's elapsed delay missed the target of 100 ms.

## Test with the release

The real `0529017` served 32 hosts and about 1.2 GB, while `server prepare-host --follow` ran. Clients wrote or overwrote 72 files, and four collections deleted 1,740 pieces, so compaction removed segments 1 to 7 after they had hints. The old host was killed and restarted halfway, and served every file.

After the upgrade all 88 files were identical, `fsck` found no mismatch, and none of 3,240 referenced pieces was missing. The same held after restoring the backup that `0529017` had written.
