# Deleting a large file

## Problem

One command removed all chunks of a file. At 6.4 µs per chunk, 100,000 chunks take 0.64 s of the applying thread, and the largest allowed file ten times that. Meanwhile the shard commits no repair and answers no read.

## Options

- **Dropping the chunks from cached health at once** was rejected from the code: the index needs each chunk's 30 hosts, so it costs the same reads and tombstones.
- **Steps inside the client's request** would leave a half-deleted file if the leader failed, and would not cover overwrites.
- **A hidden file that the leader purges** was chosen. It reuses the rules for open uploads, so fsck and rebuilds needed one more table of owners. The chunks may be repaired needlessly until they are purged.

In one run of `ApplyBenchmark 200000 250` on an 8-core AMD EPYC VM, the longest entry of the deletion took 60 ms of that 0.64 s. The limit travels in each command, so logs of format version 1 replay as before.

The same run showed that completing that upload takes 348 ms, because it reads every chunk to check its health. That is unchanged.
