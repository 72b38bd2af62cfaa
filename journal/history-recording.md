# Recording histories across killed processes

## Problem

The history checker needs every event of every process, including the last ones before a SIGKILL: a host's acknowledgement that is missing from the history looks like a violation of `durable_upload`. The largest scenario stores 14 million pieces, and recording must not distort its timings.

## Options

| Option | Result |
| --- | --- |
| A buffered file per process | Not built: SIGKILL loses the buffer. |
| A `write` call per event, or a socket to the runner | Not built: a system call per event on the I/O threads, and a slow runner would block the nodes. |
| A memory-mapped log per process start, with the record size written last | Chosen. A test kills a process while it records, and finds every completed event. |

`System.nanoTime` is the machine's monotonic clock, so logs merge by timestamp.

## Several machines

The checker needs causal order across processes: a piece is stored before its commit, and a grant is issued before it is received.

| Option | Result |
| --- | --- |
| Wall clocks | Not built: their error is unknown, and they can step. |
| Logical clocks in every message | Not built: exact, but the piece protocol would carry a field for tests only. |
| A tolerance in the checker | Not built: it weakens every rule, also on one machine. |
| Offset bounds from heartbeats, and the line with the largest margin inside them | Chosen. The checker is unchanged. |

Averaging each round trip would fail under load, because a busy node delays one direction only. In a unit test with 200 ms of such delay for 40 s, the fitted line stays within 0.1 ms. On saturated one-core VMs the proven bound had a median of 4 to 7 ms and a maximum of 41 ms. False violations were expected at that size. None occurred, in histories of up to 1.15 million events from 200 VMs.

## Cost

CPU seconds of one thread for 1.4 million piece acknowledgements in batches of 100 (62 MiB of JSON), three consecutive runs in one JVM on a loaded 8-core VM:

| Step | Runs |
| --- | --- |
| Record | 0.23, 0.19, 0.10 |
| Parse the log and write JSON with Jackson's streaming API | 0.80, 0.35, 0.35 |
| Write JSON with protobuf's `JsonFormat`, without parsing the log | 0.99, 0.61, 0.58 |
| Read with Jackson's streaming API | 0.83, 0.45, 0.55 |
| Read with `JsonFormat` | 1.12, 0.91, 0.72 |

Wrong guess: the streaming converter was written on the assumption that `JsonFormat` would be far too slow. Measured afterwards, it takes only 1.2 to 2 times as long, and would have been enough. The converter stays because it also parses a line's envelope and event in one pass.
