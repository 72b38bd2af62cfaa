# Sharing write buffers between stores

## Problem

All stores of a metadata node share 256 MiB of RocksDB write buffers. At 7/8 of that, RocksDB flushes only the store that is being written (`WriteBufferManager::ShouldFlush` is checked on the write path). A node holds 9 to 12 replicas, so idle ones can keep most of the memory, and a busy one writes many small tables. A design review counted 13 flushes instead of 2.

## Options

| Option | Assessment |
| --- | --- |
| RocksDB's `kFlushLargestAcrossDBs` | The right fix, but we found it only in the development sources and in pull request 15047. Use it once the Java binding has it. |
| A fixed share per store | Not built. A single busy store would always flush small tables, and the number of stores changes at run time. |
| Flush stores that have been idle for some seconds | Not built. A store with a trickle of writes holds as much memory, and is never idle. |
| After each MiB of writes, flush the largest other store if all buffers exceed 3/4 of the limit (chosen) | No thread or timer, and no flush while memory suffices. |

`DatabaseTest` fills 11 stores with 19 MiB each, and writes 64 MiB to a twelfth. Its buffer reached 13.6 MiB before, and now over 28 of its 32 MiB. The effect on repair throughput was not measured.
