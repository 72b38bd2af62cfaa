# The host's store

## Problem

One process serves up to 1,000 hosts, and acknowledges a piece only after fsync. A local cluster holds 15 million small pieces; a real host holds 1.8 million large ones.

## Options

Only the last was built; the others were rejected by calculation.

| Option | Cost |
| --- | --- |
| A file per piece | 15 million inodes, 60 GB of 4 KiB blocks, two fsyncs per piece |
| A log per host | At 12 writes/s per host, nearly one fsync per piece |
| A shared log with tombstones | Compaction must keep a tombstone while any older segment may hold its piece |
| A shared log with a state word rewritten in place | One random write per trashed or deleted piece |

The state word is safe because every failure leans toward keeping data: a lost or damaged state makes garbage reappear, and the next collection removes it. Only a restore must be durable, and it is synced before the answer.

The index takes 20 bytes per slot. Epochs and trash times stay on disk, since only overwrites and collection need them. Slots are in hash order, so an inventory cursor is a hash value and needs no sorted copy or server-side state.

[Index files](host-index.md) later replaced the rewriting in place, and `mincore` replaced `preadv2` [for a time](wide-area-runs.md#small-pieces).

## Measured

While 8 host processes loaded about 42,000 pieces/s on a shared 8-core AMD EPYC VM, the log writer took 27% of one process's CPU, `fdatasync` alone 11%, and the network threads 72%. Background writes wait 8 ms after a small batch to share an fsync; client writes do not wait. The effect of that delay by itself was not measured.

Fuzzing for 30 s each found no failure: 1.6 million inputs for the piece format, 1.3 million for the frame decoder, and 10,400 for log recovery. On a real disk, fsync held the recovery fuzzer to 39 inputs/s; a memory file system gave 335.

## Reads of evicted pages

A read of at most 32 KiB ran on the event loop if the process had once cached its pages. After an eviction it waited for the disk, and so did the probes of every host on that loop. The fix had to cost cached reads nothing.

| Option | Assessment |
| --- | --- |
| Read threads for every read | Two thread handoffs per read; not built |
| `mincore` before each read | A second system call and a mapping; not built |
| Expire the record of cached regions | Only makes a blocked loop rarer; not built |
| `preadv2` with `RWF_NOWAIT` (chosen, `8c980e2`) | One system call, as before. A short read or an error moves the request to a read thread. |

[We had rejected `preadv2`](piece-path-cost.md) for its system call number and a private JDK field. The C library has the function, so no number is needed. The descriptor still comes from that field, by `--add-opens`: opening each segment again would double the 15,000 descriptors of a 4 TB host. Each segment tests the flag when it opens, because some file systems refuse it, as tmpfs did. `UnloadedRegions` stays for those.

These are CPU times of cached reads, alternating, on an overloaded 8-core VM. They show no slowdown, and are too noisy to show a gain. Reads of evicted pages were not timed.

| Measure | `pread` | `preadv2` |
| --- | --- | --- |
| One call, 281 B, six rounds, ns | 1,009–1,232 | 998–1,294 |
| One call, 4,200 B, ns | 1,573–2,102 | 1,488–1,917 |
| One call, 281 B, C1 only, ns | 1,107–1,451 | 1,017–1,538 |
| `TransportBenchmark`, 100 hosts, 281 B, last two rounds of three runs, µs | 5.9–7.3 | 4.8–6.4 |

## Reads from the trash

In a scenario with slow hosts, a file was deleted 1.7 s into an 18 s download. Garbage collection trashed its second chunk, and the download was aborted. Tracking downloads in the shard would add a write to each; it was not built. Instead, client reads now find trashed pieces, and background reads still do not.

A client read can therefore report a trashed piece as readable. That is safe: a report applies only to a piece that its chunk references, and collection restores such a piece instead of deleting it.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/hosts.md) explains the model.

Every piece is synced before its acknowledgement. Requests run by priority, but every fourth turn goes to the oldest, so none starves. Parity and rebuilt pieces bypass the page cache, and a read loads only the pages of its range. After a write error the log continues in a new segment. A start skips damaged sectors; compaction deletes a piece that fails its checksum or stays unreadable for 10 minutes.
