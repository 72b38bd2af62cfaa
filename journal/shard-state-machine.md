# Shard state machine

These choices were made by reasoning and checked by tests. Alternatives were not built unless a
figure is given. Speed work is in [control-plane-throughput.md](control-plane-throughput.md).

## Keeping the store and cached health at one log index

RocksDB runs without a write-ahead log and flushes whenever it chooses, while cached health is saved
only with a snapshot. After a crash the store can be ahead of the health checkpoint.

| Option | Assessment |
| --- | --- |
| Rebuild health from the chunk table at every start | Simple, but a full scan. Kept as the fallback. |
| Replay the log into health only | A health update needs the chunk's previous record, which the newer store no longer has. |
| A second log of health changes | One more format, and one more write per commit. |
| **Return the store to the checkpoint** | Costs hard links, and replay of at most one snapshot interval of log. |

`ShardRecoveryTest` counts the rows read at start, to show that no scan happens. With 24 million
chunks on each of three nodes that share one 8-core VM, all shards answered 11.0 s after a SIGKILL of
all three.

## Reusing chunk indexes

Health is stored in arrays, so indexes must be dense, and a file's indexes should be consecutive.

- A bitmap with lowest-first allocation is dense, but splits large files over small gaps. Under
  steady overwrites the extents would tend toward one chunk each, with one tree node per chunk.
- Best fit with coalescing needs either an object per free extent, or range scans over keys that are
  deleted all the time.
- **One stored stack per extent size, 1 to 64,** takes one point read and no heap. The cost is that
  the index space is the sum of each size's peak use. It has not been measured under a file size
  distribution that shifts over time.

## Open uploads

The first idea was a separate hidden directory, with chunks moved at completion. Putting the hidden
file in the key's own directory makes completion a rename: no chunk moves, and queued or started
repairs remain valid. In exchange, an open upload counts toward its directory's displayed health.

## Mistakes found after the first version

- `min_upload_pieces` was read from each replica's configuration at apply. After an edit, replay or
  another replica could have rejected an acknowledged upload. The proposer now writes it into the
  command. The model test could not see this, because all its replicas share one configuration.
- One `DeleteFiles` command could remove 1,000 files of any size, and an out-of-memory error there
  would repeat on every replica at every replay. Splitting on the leader by current file sizes does
  not work, because a retry would split differently and defeat the request id. Instead the command
  stops after 16,384 chunks and stores how many keys remain.
- Every node opened every shard, and a client failed with UNIMPLEMENTED on a node without the cluster
  group. Neither shows with three metadata nodes; `SchedulerBenchIT` now uses four.
