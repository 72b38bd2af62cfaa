# Verifying the control plane at full size

## Problem

The [previous run](control-plane-throughput.md#full-size-with-one-namespace) of 300 million chunks failed
its order check, nearly exhausted the scheduler's heap, filled a disk, and needed 155 s per fsck. The repeat
had 21 VMs for at most 40 minutes. [Benchmark runs](benchmark-runs.md#300-million-chunks-on-21-vms)
has its figures.

## Preparation

The whole sequence first ran three times on one 8-core VM, with 12, 5 and 2 million chunks: outage, add,
retire, a second outage with 1,000 workers, and a SIGKILL of all metadata nodes. All 12 measurements were
verified. The restarts took 39 to 60 s, with 27 or 39 replicas on the one VM; in the first, 43 s were log replay.

**fsck.** A recount cost 4.9 µs of CPU per chunk, 87% of it in the scan of the chunk table, on one thread
per shard. It now scans ranges on one thread per 4 million chunks, up to half of the cores, reads the file
tables meanwhile, and reads the file names once instead of twice. At full size it took 44 to 54 s.
A flat host table, whose look-ups had been 26% of the profile, is part of that gain; the two were not measured apart.

## Findings

- **Order.** The check was unchanged. The samples show the exempt commits directly: in the 0.4 s after the
  baseline, 21 chunks at health 20, 21 at health 21 and 8 at health 22 were repaired, while 274,000 were below 20.
  Then no healthier chunk changed until those were almost gone. One such commit failed the check without
  the exemption, which supports the cause inferred for the previous run.
- **No dip at the end of a health level.** With refill quotas in proportion to each shard's backlog, the worst 5 s
  interval of the first minute rose from 87,000 to 126,000 repairs/s, although one shard held 15% of all chunks.
- **Metadata CPU was 380 µs per repair**, 60 cores in all, between 6 and 50 s after the outage. It was not profiled.
  Refills of about 20 chunks and compactions after the load are the candidates.
- **Wrong guess: the load would be faster than before.** It took 931 s instead of 621. One shard received 45 million
  chunks, probably the two largest subscribers. Its applying thread was idle for 59% of a wall-clock profile,
  so the limit was probably the two log entries in flight, over a tunnel and with 10 to 14% steal on its leader.
- **Balancing during the load** changed the placement of a group 34 times, because the shards grew at different rates.
- **Adding a node filled a disk**; see [replica placement](replica-placement.md#a-disk-filled-again). That used the
  time and the backlog meant for a retirement under load and for 1,000 workers. The measurement that provided
  the third fsck therefore reported `verified: false`, with the single failure "no chunk was repaired".
- **A moved leader was unreachable for about 5 s** once, to both the scheduler and the benchmark. The cause was not investigated.
- **The restart has little margin.** The last group led after 28 s, in its fifth term. A snapshot interval below
  64 MiB would shorten the replay, but each snapshot blocks the applying thread. It was not tried.
