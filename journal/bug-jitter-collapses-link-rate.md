# Jitter on a lightly used link lowered its reported rate

## Symptom

In [the emergency on 500 machines](full-size-runs.md), hosts reported as little as a quarter of their rates after each gap in the grants. Repairs then avoided those hosts, and took whole pieces from others.

## Cause

A confirmed capacity is replaced at once when 64 ms of consecutive slices arrive at under a third of it, and each has waited for half of its interval. On a fast link the intervals are a few milliseconds, so jitter of 8 ms met that condition whenever demand fell below a third.

## Options

One simulated link of 350 Mbit/s was saturated for 5 s, and then carried a quarter of that in reads of 37 KB. Each slice got a random delay up to the column's value. Cells give the reported Mbit/s after 9 s.

| Variant | 10 ms | 20 ms | 40 ms | 80 ms |
| --- | --- | --- | --- | --- |
| Before | 148 | 80 | 85 | |
| Our first guess: a round lowers the capacity only if the rate limited a flow | 148 | 80 | 85 | |
| A confirmed capacity never collapses, which a slowed link needs | 339 | 341 | 342 | |
| **A collapse needs 64 ms of delay** | 339 | 341 | 342 | 94 |

A link that really falls to a third builds twice as much delay as the burst lasts, so it still meets the condition.

## Open

Jitter of 80 ms still lowers the rate. The fix has not run on real machines, so its share of that emergency's 93 s is not known.
