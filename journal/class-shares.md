# Fixed shares and one reservation

## Problem

Four rules raised a repair's share of a link, and could together lift a safe chunk from weight 3 to 1,536, against the clients' 96. All were added against [stalls on slow links](bugs/bug-slow-link-stalls.md). Two depended on completed or long flows, which the small reads of the regenerating code would have defeated. Routine repair also took 9% of a link from chunks at risk.

## Removing them

The link simulation with the planner and workers of c54e3a56, seeds 1 to 3. Each row also lacks the rules above it. In the first three columns, clients saturate the links, and the limit is 30 s.

| Rule removed | First commit at 4.1 s per piece, s | At 8.2 s | At 12.4 s | Outage at a tenth of the reference rates: safety; read p99, s |
| --- | --- | --- | --- | --- |
| None | 12.3 to 17.3 | 19.5 to 19.6 | 29.7 to 30.0 | 55.2; 11.7 |
| A stalled worker uses the urgent class | 17.6 to 27.3 | 27.4 to 27.7 | 42.2 to 60.9 | 54.0; 11.7 |
| Urgent repair rises to 8 times the clients' weight | The same | The same | The same | 50.3; 8.5 |
| The weight doubles in each second without a piece | 84.6 to 121 | The same | The same | 56.4; 6.1 |
| A flow of over 5 s gets a high weight at once (seed 1) | 191 | 304 | Not finished | Not finished |

The third row's rule only delayed clients. On the reference links, none of the first three rules changed safety or read p99 by more than 0.3 s.

**Wrong guess: that fixed weights would do.** A commit needs a download and then an upload, so at 12.4 s per piece even routine repair needs over 80% of the link. With that weight, a restore on the reference links would wait behind every repair.

## Decision

The weights are 96, 32, 1 and 1, and as in Ceph's mClock, a reservation is a rate and not a weight: **the most urgent repair flow gets the share that moves it in 6 s,** at most 15/16. That is 2% of a 50 Mbit/s link, and nearly all of a link on which repair would stall. It needs no history, so a load report predicts it exactly. We chose a time per flow over a fixed rate, because it follows the piece size.

| Time per flow, s | First commit at 5.1 s per piece, s | A tenth of the reference rates: safety; read p99, s |
| --- | --- | --- |
| c54e3a56 | 12.3 to 12.5 | 55.2; 11.7 |
| 5 | 12.1 to 12.3 | 50.0; 10.3 |
| **6** | 12.4 to 12.6 | 49.8; 9.6 |
| 8 | 14.4 to 14.5 | 49.1; 8.4 |
| 10 | Not run | 47.3; 6.9 |

A longer time is better for clients, but every stall would be longer than before. These rows include [the new start of links](link-start.md).

The reservation alone failed `clientReadOvertakesTheFirstRepairsOnASlowLink`: a read of 20 kB got a sixteenth of a 0.32 Mbit/s link. Clients that were idle now get 32 KiB first, like the allowance in the original fair queueing. That leaves the long-term shares unchanged.

## Result

Both entries' changes together, with no promotion in the worker:

| Simulated | c54e3a56: safety; read p50; p99, s | After |
| --- | --- | --- |
| Reference links, 3 reads/s | 11.7; 0.43; 0.94 | 10.7; 0.33; 0.69 |
| 18 reads/s | 14.4; 0.55; 1.09 | 13.5; 0.54; 1.02 |
| Ten times the rates | 6.3; 0.15; 0.84 | 6.2; 0.11; 0.88 |
| A tenth | 55.2; 4.9; 11.7 | 49.2; 3.6; 9.1 |
| A fiftieth | 125; 27; 53 | 82; 31; 56 |
| Workers of 150 Mbit/s, 6 seeds | 27.9; 0.58; 1.65 | 26.1; 0.55; 1.30 |
| The same, second outage | 11.2; 0.57; 1.15 | 10.7; 0.51; 0.88 |

First commits took 12.4 to 12.8 s at 5.1 s per piece, 19.3 to 19.7 s at 8.2 s, and 28.7 to 29.6 s at 12.4 s. Routine repair takes 3% from chunks at risk.

## Scenarios

One run each, two at a time on 8 cores. The later build also has the lease table and the regenerating code. All four passed. Their clients ask for far more than the links carry.

| Scenario | Build | Longest stall, s | Repaired chunks | Read p99; upload p99, s | Failed requests |
| --- | --- | --- | --- | --- | --- |
| `slow-hosts-4002` | c54e3a56 | 19.25 | 20 | 40; 49 | 497 |
| | After | 22.25 | 59 | 37; 97 | 506 |
| `slow-hosts-4005` | c54e3a56 | 17.25 | 93 | 125; 253 | 142 |
| | After | 13.5 | 100 | 142; 255 | 118 |

**Two of the four client percentiles are clearly worse.** In `4002`, three times as many repairs ran, and routine repair now holds its reservation throughout, where it had half of the link until its worker stalled. We did not separate those causes. A lower bound than 15/16 would fail the case of 12.4 s per piece, which has under 2 s of slack.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/transfers.md) explains the model.

Repair also has a *reservation*, so that clients cannot stall it on a slow link: its first transfer gets the share that moves it in 6 s, up to 15/16. Clients that were idle get 32 KiB ahead of that.
