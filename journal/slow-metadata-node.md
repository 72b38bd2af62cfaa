# One slow metadata node

## Problem

In [`emergency-500`](full-size-runs.md), the hypervisor withheld half of the CPU time of the node that led the cluster group and two shards, already before the outage. Detection took 6 s, the scheduler's lease expired, and refills from those shards took up to 400 ms instead of 4. A majority does not wait for a slow follower, so only leadership matters, and nothing moved it.

## Options

| Option | Assessment |
| --- | --- |
| Longer leases and timeouts | Not built. They slow every failover, and leave detection and the shards slow. |
| Dispatch passes a slow shard | Not built. It gives up the order, and the emergency still ends with that shard. |
| Compare the latency of requests | Not built. Only a leader serves them, so there is nothing to compare with. |
| Read the steal time from `/proc/stat` | Not built. It misses CPU quotas and other processes. |
| **Compare how late each node's timers fire** | Chosen. Followers measure it too, and the existing return to the preferred leader does the transfer. |

The threshold comes from the resource sampler of one node in that run. Its timer was 0.9 ms late on average without steal, 1.4 to 3.5 ms during routine repair, and 8 to 10 ms at 35 to 50% steal. A node is slow from 5 ms, if that is three times another voter's delay.

## Result

A local cluster of three metadata nodes served 15 small requests per second, on a shared machine. Its cluster leader was stopped and continued with signals, for random periods with a mean of 50 ms each. One run each.

| Request latency in ms, median and slowest tenth | 20 to 30 s into the run | 30 to 40 s | 40 to 50 s |
| --- | --- | --- | --- |
| Before | 104, 310 | 81, 243 | 79, 227 |
| With the transfer | 17, 59 | 13, 24 | 12, 22 |

Both of that node's groups moved 18.5 s after the pauses began, and no request failed. It has not run on a machine with real steal.

## Limits

- The mean needs a few seconds to rise, and the transfer waits 15 s, so that noise on a busy machine moves nothing. An outage in that time still meets the slow leader.
- A slow disk or network is not measured.
- A node that is slow only while it leads gets its groups back, about every 40 s.
