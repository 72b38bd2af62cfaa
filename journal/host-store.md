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

## Measured

While 8 host processes loaded about 42,000 pieces/s on a shared 8-core AMD EPYC VM, the log writer took 27% of one process's CPU, `fdatasync` alone 11%, and the network threads 72%. Background writes wait 8 ms after a small batch to share an fsync; client writes do not wait. The effect of that delay by itself was not measured.

Fuzzing for 30 s each found no failure: 1.6 million inputs for the piece format, 1.3 million for the frame decoder, and 10,400 for log recovery. On a real disk, fsync held the recovery fuzzer to 39 inputs/s; a memory file system gave 335.
