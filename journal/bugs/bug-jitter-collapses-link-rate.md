# Jitter on a lightly used link lowered its reported rate

Status: fixed

## Symptom

In [the emergency on 500 machines](../full-size-runs.md), hosts reported as little as a quarter of their rates after each gap in the grants. Repairs then avoided those hosts, and took whole pieces from others.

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

Before and after alternated on an idle VM, with 10 or 11 cores per scenario, and all runs passed. The first pair was often preempted. `skewed-links` lasted 50 s and `outage-1000` 35 s.

| Time to safety, s | Before | After |
| --- | --- | --- |
| `outage-400` | 9.1; 7.8; 7.9 | 8.2; 7.8; 7.7 |
| `outage-1000` | 24.7; 22.1; 22.4 | 22.4; 21.2; 22.3 |
| `skewed-links` | 33.0; 32.7; 31.5 | 30.2; 32.0; 29.9 |

At 9796f246, `skewed-links` had taken 38.6, 39.2 and 33.9 s over its full duration. Which change since then gained the rest was not measured.

## Open

Jitter of 80 ms still lowers the rate. The fix has not run on real machines, so its share of that emergency's 93 s is not known.
