# Link emulation

## Problem

Scenarios limited bandwidth per request, above the protocol. That link preempted repairs for clients, freed bandwidth on cancellation and let probes bypass its queue. Production hosts did none of that, so flow control was tuned against the wrong network: the tests showed clients starving repair, and real links showed the reverse.

## Options

All rows run the product code of commit 0529017 on `scenarios/wide-area/one-machine.json`. Each is one run, on a shared 8-core VM with a load average of 15 to 35.

| Link | Time to safety | Limit | Chunk-seconds at risk | Most repairs at once; p99 | Restore p50 / p99, before → during | Wasted bytes | Host CPU |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Per request (former) | 40.8 s | not recorded | 5,617 | 69; 7.6 s | 1.3 / 3.1 → 0.8 / 2.7 s | not recorded | 11 s |
| **FIFO below the protocol** | 59.4 s | 31.0 s | 8,015 | 128; 27.6 s | 1.3 / 5.0 → 2.5 / 7.9 s | 1.6% | 55 s |
| Kernel FIFO, BBR, MTU 9,000, no latency | 59.6 s | 30.6 s | 7,595 | 92; 18.7 s | 1.2 / 1.9 → 2.4 / 8.5 s | 1.8% | 19 s |
| FIFO below the protocol, 4 reads/s instead of 1, for 120 s | 63.2 s | 62.6 s | 9,058 | 122; 24.4 s | 1.1 / 7.9 → 7.2 / 45 s | 1.2% | 92 s |

Under the former link, restores became faster during repair. Under the new one, time to safety is 1.9 times its limit and restores slow down, as with the kernel's FIFO. With more reads, two fail for lack of gateway memory, which violates `durable_upload`. That run meets its limit only because repair took the bandwidth that the limit reserves for clients.

**Not reproduced:** running hosts marked offline, in any row. That has appeared only on separate machines, with packet loss and ten workers.

The emulated link is the default, because it needs no privileges, adds latency and serves 5,000 hosts. It costs three times the hosts' CPU of the kernel's, so confirm results near the CPU limit with `--kernel-links`. The test kernel had no `netem`, so kernel links add no latency. It also refused CUBIC as a namespace's default, so only BBR was run.

## Decisions

- **Handlers are installed on first use.** A handler ahead of the connection's own disables direct socket reads. The partition handler was in every local pipeline, so it became lazy too.
- **An outage is a link that is down.** Dropping whole requests would not stop a transfer that moves in slices.
- **Packets have byte offsets, not departure times.** With times, a packet queued during `hosts_slow` would block the link long after the fault.
- **The real receive buffer is limited to 128 KiB.** Otherwise loopback accepts megabytes that have not crossed the link. An uploader still sees that much more buffering than a real link has.
- **Moved bytes come from `TCP_INFO`.** A counting handler would slow unlimited hosts, and the clients' counters omit what they discard: in the second row they counted 6.740 GB of 6.845 GB.

## Rules in detail

These are the rules and constants at `a6fb5b91`. [The manual](../docs/scenarios.md) explains the model.

With `disk_seek_ms` and `disk_mb_per_s`, such as 8 and 150 for a hard disk, each host has its own disk without a cache. It serves one request at a time, by priority. A read takes one seek and its bytes (for contributions, the whole piece), and a write two seeks.
