# Recording histories across killed processes

## Problem

The history checker needs every event of every process, including the last ones before a SIGKILL: a host's acknowledgement that is missing from the history looks like a violation of `durable_upload`. The largest scenario stores 14 million pieces, and recording must not distort its timings.

## Options

| Option | Result |
| --- | --- |
| A buffered file per process | Not built: SIGKILL loses the buffer. |
| A `write` call per event, or a socket to the runner | Not built: a system call per event on the I/O threads, and a slow runner would block the nodes. |
| A memory-mapped log per process start, with the record size written last | Chosen. A test kills a process while it records, and finds every completed event. |

`System.nanoTime` is the machine's monotonic clock, so logs merge by timestamp. That is also the limit: the logs of several machines cannot be merged, and a run on an external cluster records its clients only.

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
