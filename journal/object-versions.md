# Storing object versions

## Problem

One stolen key erased 5,920 objects in 3 s, with no undo. Versions had to fit a shard whose file table has one row per key, without changing those rows, and without slowing listings or overwrites at a million versions.

## Layout

Only the chosen layout was built; the others were rejected from the code.

| Option | Why not |
| --- | --- |
| A list of versions in the key's row | An overwrite rewrites the list: tens of megabytes at a million versions. |
| One table, keyed by key and version | Every existing row must be migrated, and ListObjects steps over all noncurrent versions and delete markers. |
| **Current files stay; a second table has the rest** | Chosen. ListObjects and unversioned rows are untouched. An overwrite moves one row. ListObjectVersions merges two scans. |

Three details keep every operation independent of the number of versions:

- A current delete marker has a fixed position, and a noncurrent null version has a pointer row. Both are point reads. Seeking to "the newest row of the key" would step over the tombstones of all versions deleted before, which is quadratic for a client that empties a bucket.
- For the same reason, deleting the current version seeks to its successor from its own number.
- A version keeps its node in the health tree. Repair, garbage collection, recoding and backups work on chunks, and needed no change. Usage, fsck and the loss report read both tables. The node's name row holds the version number, so reports find a version without a scan.

The version id is the existing `FileInfo.version`, which a restore never reuses. It reveals roughly how many writes the shard has had.

## Measurements

`VersionBenchmark`, one run on 8 reserved cores of a busy 32-core VM: one replica without Raft or a gateway, 1,000,000 versions of one 2-of-6 chunk, 1,000 operations per command.

| Operation | 1 key | 100,000 keys |
| --- | --- | --- |
| Write, second tenth (the first warms up) | 20 µs | 24 µs |
| Write, last tenth | 21 µs | 37 µs |
| Page of ListObjects | 0.17 ms (1 entry) | 2.8 ms |
| Page of 1,000 versions | 2.0 ms | 3.0 ms |
| List and delete a version, from the newest | 67 µs | 47 µs |
| `health` of a key | 1.3 s | 2.3 ms |

`health` of a key scans its versions for the worst, and releases the shard's lock every 256 rows. An index would cost every write, for an operator's query.

## Order of writes

An overtaken write used to succeed without effect. In a versioned bucket that would acknowledge a version that does not exist. Inserting it below the current version needs an order other than the version number. So it takes a new ticket, as conditional writes do.

The fear was that writers of one key would exhaust their 20 attempts. They did not, in 8 s runs of boto3 without retries, on a local cluster and a busy machine:

| Writers of one key | Unversioned: PUTs, median, p99 | Versioned | Errors |
| --- | --- | --- | --- |
| 8 | 1,856, 33 ms, 62 ms | 1,505, 37 ms, 100 ms | 0 |
| 32 | 3,960, 61 ms, 127 ms | 3,676, 62 ms, 195 ms | 0 |
| 200 | 4,272, 336 ms, 882 ms | 3,991, 370 ms, 780 ms | 0 |

Faster clients on several gateways reorder more, and were not measured.

## Costs and a mistake

- A copy that only replaces metadata rewrites the data in a versioned bucket, because a chunk has one owner.
- A copy or completion that sends whitespace after 10 s has sent its headers before the shard assigns the id, and so lacks `x-amz-version-id`. An id chosen by the gateway would be wrong if versioning is suspended meanwhile, or if the completion is a retry.
- An older replica ignores unknown fields, and would delete the current file in place of a version. The gateway therefore asks the shard for its feature level before it sends one.
- `subscriber delete` first checked that no bucket lists a file. A bucket with only noncurrent versions passed, so the command removed the empty buckets before the shard refused that one. It now lists versions.
