# Several keys and buckets per subscriber

A subscriber had one bucket and one key, so a stolen key could erase every backup, and only the holder of the master key could create a subscriber.

## Records

| Option | Result |
| --- | --- |
| Tables of keys and buckets | Not built. Each needs its own polling, its own files in the backup target and its own merge after a restore. |
| **Keys and buckets inside the subscriber's record** | One version, one file in the target, and the existing guard against delayed retries. Every change resends the record, so it is limited to 100 keys and 100 buckets. |

A bucket is what a shard called a subscriber, with an id from the same sequence, so no shard format changed. A deleted id stays closed in its shard, so a bucket that is created again gets a new one. A gateway allows a subscriber 1,000 creations per minute, because each consumes an id.

Subscribers can now change the cluster's version. A snapshot used to copy three maps of all subscribers for each change, and a poll scanned them all. Snapshots now copy only the affected hash partitions, and polls read an index by version. These two were changed before the first measurement, so their gains are unknown.

### A gateway with an outdated record

The first version assumed that a lag of milliseconds was harmless. The audit (a model's) paused one gateway, deleted and recreated a bucket through another, and stored an object. The first gateway then read the closed id and answered `NoSuchKey`. A gateway that is cut off could do so for 60 s.

A shard now rejects reads and deletions in a closed bucket, at the cost of one more point read. The gateway then refreshes its record, and answers 503 if a new bucket has appeared. HeadBucket and CreateBucket ask the shard too. Asking the cluster group for each request would have made every read depend on it. ListBuckets, GetBucketLocation and the rights of a key can still be outdated for that time.

## Append keys

The gateway cannot decide whether a PUT overwrites, because two writes may race. It sends the restriction, and the shard checks it in the command that commits. An upload records the append key that began it. Otherwise a stolen key could abort other clients' uploads, or replace their parts.

A repeated PUT with equal content gets `AccessDenied`. Accepting it would have to trust an MD5 digest.

restic 0.18.1 with a plain append key:

| Option | Result |
| --- | --- |
| No exemption | `backup` exits with 0 and leaves its lock. `check` then refuses to run. |
| `backup --no-lock` | It still writes and leaves a lock. |
| **`--mutable-prefix restic/locks/`** | Backup and restore work and leave no lock, and `forget` removes nothing. `scripts/test-clients restic` tests it. |

The first version had [two faults](bugs/bug-append-key-and-virtual-host.md), which a review found.

## Restore

A full backup copies the shards and then the cluster group. If a subscriber is deleted between them, the backup [copies its shard again](bugs/bug-backup-orphans-files.md), and gives up after a few passes. With that rule for buckets, any subscriber could make every backup fail. Instead, a record keeps its last 100 deleted buckets. A restore revives those that were deleted after the version up to which its shards are complete. If more were deleted during one backup, the files of the older ones stay stored without a name.

A restore takes keys, state and quota from the newest record in the target, and keeps the buckets of both records. If two have one name, the one that existed at the time of the shards keeps it. Dropping the other would lose files when only the cluster group is recovered.

## Provisioning

The admin token is in every Prometheus configuration, and whoever creates a key can read a subscriber's data. So changes need a second token.

`scripts/provisioning_benchmark.py` created 60,000 subscribers with quotas, in batches of 1,000 from one client. The local cluster and the client shared 8 cores of a busy machine. Each figure is one run.

| Version | Time | The target has all records |
| --- | --- | --- |
| 64 concurrent commands, each after its own read of the cluster version | 92.6 s | 2 s later |
| **One read per batch** | 51.4 s | 31 s later |

Without batches, 16 clients created 5,000 subscribers in 7.0 s, on shared cores. A batch is one entry in the history of actions, which keeps only 1,000.
