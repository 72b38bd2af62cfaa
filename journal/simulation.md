# Deterministic simulation

## Problem

The scheduler's defects need a specific interleaving of a lost message, a pause and a host event. A
scenario on real processes takes minutes and tries one interleaving.

The plan was a fake in-memory shard, on the guess that RocksDB would be too slow for 100,000 seeds.
The real shard state machine on tmpfs ran about 10 seeds per second per thread, with a flat profile,
so the fake was never written.

## Defects that it found

All of these passed the unit tests and the first 2,000 seeds, and the code with the first two passed
`process-faults.json`.

| Frequency | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 2 in 15,000 seeds | Inversion of 30–32 s | A leader regained its lease after a long outage, and gave host events from the outage the 1 s allowance of new ones | After a lapse it refreshes its view, and shards must catch up first |
| 2 in 15,000 | Inversion of 24–28 s | A leader yielded, but the release was lost. It then renewed the same term with empty state, so shards kept marks that nobody would release. | A new holder id after every term |
| 2 in 29,000 | 4.4 and 5.4 reads per repair | Blocked chunks were reread whenever a host returned | See [the protocol](scheduling-protocol.md) |
| 3 in 100,000 | Inversion of 22–36 s | A leader with an expired lease kept polling and learned a low minimum that it could not store. The shard went silent, and the successor held it at the older minimum. | No polls without a lease. This bounds what a scheduler knows and cannot pass on; the successor still cannot order chunks that it never heard of. |

A wrong guess about the second row exposed another defect: a poll answered by two successive shard
leaders leaked the second one's marks. The simulation could not produce that, because it delivered a
request only to the incarnation that ran when it was sent. It now delivers to any.

## A defect in the checker

8 of about 1,500 seeds reported inversions of 2.5–21 s that were not real. A host event committed in the
cluster group just before a repair commit, and the shard had not applied it yet. The checker counted
the resulting health as known since before the repair, although it is known from that host event. The
first correction reset every health level to the latest event, which an independent review by a model found too
lenient. Each level now dates from the event that brought the missing pieces to its count.

A second review, by a model, compared the corrected and the original checker on 1,500 seeds from
700,000. The correction follows the definition of "known", at a small cost in sensitivity:

| Production code | Failing seeds, corrected | Failing seeds, original |
| --- | --- | --- |
| Unchanged | 0 | 2 |
| Returned chunks do not gate dispatch | 154 | 158 |
| Partial repairs do not gate dispatch | 3 | 8 |

## Can it fail?

Each row removes one mechanism from the production code.

| Mutation | Failing seeds of 100 |
| --- | --- |
| First-in, first-out upload heap | 80 |
| Queued healths are not rechecked | 29 |
| A silent shard holds nothing | 18 |
| Lost grants are not returned | 18 |
| Lost refills are not returned | 16 |
| Returned chunks do not gate dispatch | 11 |
| The lease never expires locally | 1 |
| Blocked chunks do not gate dispatch | 0 |

The last row was a weak workload: filling up to 12 hosts rarely blocked a chunk. With all but 0–7 hosts
full, 25 of 200 seeds fail, and the same change found the defect in reads per repair.
