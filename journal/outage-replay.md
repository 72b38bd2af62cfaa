# Replaying a real outage

## Problem

Scenarios loaded chunks at 20 pieces, so that a small outage would put many at risk. No default cluster has such chunks. They are under repair before the outage, so detection costs nothing. They also have no pieces on offline hosts, so half of their indexes are free. The demo paused repair until the outage was detected, so that it had a backlog to show.

A cluster in its steady state has 28 to 30 pieces per chunk. The loss of 400 of 5,000 hosts puts 27,300 of 300 million chunks at risk. (The binomial estimate, which the scenario keeps as its sample size, is 29,000.)

## Options

| Option | Result |
| --- | --- |
| Place chunks normally, and keep those that the outage endangers | 11,000 placements for each chunk that is kept |
| Choose the outage after loading, to hit many chunks | One set of hosts can endanger only a few chunks of a random placement |
| **Choose the outage first, and draw each chunk's health and loss from their conditional distribution** | One draw per chunk. A test compares it with a simulated outage. |

The loader writes such a chunk's pieces itself, to random hosts inside and outside the outage and within the provider cap. Steering the product's placement would have put a test hook into it, and its fallbacks could have changed the number of lost pieces. In `replay/local-400.json`, exactly the 1,160 planned chunks were at risk.

The cost is disk: a sampled chunk stores 28 to 30 pieces instead of 20. The cluster of the [baseline](full-size-baseline.md) held 7.7 million pieces at first, so `replay/outage-1000.json` samples 240,000 of the 16.3 million chunks at risk.

## Limits

- The draw assumes independent placement, so the outage must select hosts at random. An outage of whole providers can use `steady_state` directly if it is large enough.
- The sample's hosts are drawn uniformly, whereas a real cluster's pieces [concentrate on fast hosts](piece-concentration.md).
- The sample omits the many chunks that the outage leaves at 20 to 27, so the time until full health is that of the sample alone.

## The code of loaded chunks

A new cluster raises its feature level shortly after it starts, and writers use Reed-Solomon until then. The runner did not wait for that, so a scenario could have measured the wrong code. It now waits, and the report counts `chunks_by_code`.

## Local runs

Each ran once, on 8 cores of a busy machine, with the product-matrix code, and passed every check. Those cores were 83 to 88% busy, so `local-400` says little about a real cluster. `local-1000` kills both leaders 10 s after the outage.

| Scenario | Commit | Chunks at risk | Known, s | Safe: 50%, 90%, last | `plan_limit_s` | `limit_s` | Pieces built until safety | Fast uplinks busy |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `local-400` | About 67f68ced | 1,160 | 2.4 | 10.1, 12.9, 13.6 | 5.3 | 13.4 | 5,957 | 69% |
| `local-400` | ba1fedd5 | 1,160 | 2.7 | 10.2, 11.7, 13.1 | 5.5 | 13.4 | 3,093 | 57% |
| `local-1000` | c25e0915 | 3,056 | 2.1 | 21.7, 30.2, 32.2 | 20.5 | 54.4 | 10,580 | 92% |
| `local-1000` | ba1fedd5 | 3,044 | 2.1 | 21.2, 28.7, 30.5 | 20.3 | 54.2 | 7,302 | 93% |

## Rules in detail

These are the rules and constants at `a6fb5b91`. [The manual](../docs/scenarios.md) explains the model.

A cluster's chunks have 28 to 30 pieces, and the loss of 8% of its hosts puts only one in 10,000 at risk. `endangered_chunks` loads a sample of those. The hosts of the first `hosts_offline` event are chosen before loading, and each such chunk gets a health above the threshold, and so many pieces on those hosts that 10 to 19 remain. The event must select at random. The report's `represented_chunks` is the size of a cluster with that many chunks at risk.

Chunks at the threshold in `initial_health` add a background of routine repair. `scenarios/replay/` has the loss of 400 and 1,000 of 5,000 hosts, and local versions of both.
