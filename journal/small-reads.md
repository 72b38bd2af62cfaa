# The cost of small reads on a host

## Problem

A repair from sub-blocks makes 13 to 18 reads of 32 to 500 KB, where it made 10 of a whole piece. In the 500-machine run, hosts whose pieces exceeded the page cache already read five times what they sent. Figures are single runs on a busy AMD EPYC VM, with ext4 and `read_ahead_kb` 8192.

## Read-ahead

`sendfile` on a missing page starts read-ahead.

| Option | Assessment |
| --- | --- |
| `POSIX_FADV_RANDOM` on the channel's descriptor | Java does not expose it, and recovery and compaction need its read-ahead. |
| A second descriptor for every segment | It would double the 15,000 descriptors of a 4 TB host. |
| `MemorySegment.load` | One advice covers a limited range, and a fault beyond it reads around. A read error would be a signal. |
| **`MADV_WILLNEED` on one lasting mapping per segment** | It needs no descriptor. `sendfile` then finds every page, and `mincore` on the same mapping replaces the `mmap` and `munmap` of each request. |

| Range | Bytes read ÷ requested, 20 cold ranges: before; after | CPU time to test a cached range, µs: before; after |
| --- | --- | --- |
| 33 KB | 1.13; 1.13 | 7.9; 1.6 |
| 87 KB | 2.29; 1.04 | 8.4; 1.8 |
| 262 KB | 5.25; 1.02 | 8.5; 2.2 |
| 786 KB | 3.94; 1.00 | 11.4; 4.8 |

The rest is rounding to pages. Reads of up to 32 KiB keep their single `preadv2`, because [`mincore` had cost them a quarter of their throughput](wide-area-runs.md#small-pieces); its descriptor now has no read-ahead either. `PieceStoreTest.loadsNoPageOutsideTheRequestedRanges` fails without the advice.

## Idle connections

| Congestion window after 3 s of idleness, in segments | `tcp_slow_start_after_idle` 1 | 0 |
| --- | --- | --- |
| Reno | 2,140 → 10 | Kept |
| CUBIC | 1,860 → 10 | Kept |
| BBR | Kept | Kept |

Every earlier wide-area run used BBR, which hid the restart. No socket option turns it off. An unprivileged process can select BBR for a socket only if the administrator has allowed it, and who does that can as well set the sysctl. Traffic that keeps 500 connections per host warm would need a packet on each every 200 ms. So the deployment sets the sysctl, and a host warns without it.

## CPU time

**Wrong guess: that `mmap` and the scan of all flows were the main cost.** Together they took about 10 µs of a request. On emulated links a read of 66 KB with its query takes about 900 µs of the host's time. In a profile, 41% was in `send`, mostly to wake the receiver, and 21% in `epoll_pwait2` and its timers. `PieceService` took 2%.

Without emulation, each pair of builds ran at the same time, with one query per read:

| Host's CPU per read, µs | c54e3a56 | After |
| --- | --- | --- |
| Loopback, 87 KB | 111; 108 | 82; 81 |
| Kernel links at the reference rates, 175 KB on average, BBR; Reno | 1,058; 1,168 | 885; 1,032 |

Loopback throughput rose from 1.2 to 2.6 GB/s. These rows include [the changes of the link scheduler](link-start.md). Further attempts, on emulated links:

| Attempt, in concurrent pairs of runs | Host's CPU per read | Client's | Kept |
| --- | --- | --- | --- |
| The emulator puts a slice's header and payload into one packet | No change | −5% | No |
| Its timers expire at whole milliseconds | −6% | −9% | No |
| The `DATA` frame waits for its first slice | No change | No change | No |
| `SO_RCVLOWAT` for every slice, and not only from 64 KiB | No change | −11% | Yes |

The emulator stays as it was, so that scenario times remain comparable with earlier releases.

## A hard disk for scenarios

Scenario hosts share one store and serve from the page cache, which hides seeks. With `disk_seek_ms` and `disk_mb_per_s`, each host's reads and writes first wait for a disk of its own. It has no cache and no group commit, so it overstates the cost of reading a piece's header and then its sub-block.
