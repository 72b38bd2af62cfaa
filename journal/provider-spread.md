# Spreading chunks over providers

[Failure domains](failure-domains.md) extend its caps to regions and subnets.

## Problem

At 0529017, with three of four providers offline, repair and uploads put all 30 pieces on the fourth,
and nothing moved them afterwards. `ProviderSpreadIT`, without its new status checks, shows it: 15 s after the
providers returned, `impact --provider` put all 20 chunks at health 0, and after that provider was wiped the
first read failed with "0 were read".

Placement had two more faults, each with a failing case in `PlacementTest`. It preferred any responsive
host to a suspected one within the cap, and a process suspects most hosts just after they restart. And
a hedge counted its own overdue request, so with exactly six providers a hedge could exceed the cap.

## Finding the chunks that can move

A chunk must wait only if a piece can move. Otherwise it blocks healthier chunks, or its record is read
again and again without a commit. These options were compared by calculation; only the last was built.

| Option | Why not |
| --- | --- |
| One bit, "above `max_pieces_per_provider`" | With five providers or fewer it is set on every chunk, and only a record read tells whether a move exists: 300 million reads per change of hosts. |
| Live pieces per provider, updated by host events | A counter per chunk and provider, or reading all of a provider's lists for each host event. |
| One byte per chunk for its required cap | 286 MiB on top of 1.73 GiB misses 2 GiB. |
| The same number, stored as bit planes of its excess | Chosen. No memory without excess, and at most 5 bits per chunk. |

Each chunk has a required cap, which changes only with its record. The shard has one attainable cap,
which changes only with host events. If a chunk has more than E pieces at provider P, it has fewer than 30 − E
elsewhere. So if the other providers have 30 − E accepting hosts, counting at most E each, one of them is free
and at a provider below E. Comparing two numbers therefore replaces the read.

The flag shares the draining bit of the state byte, so the tree, the heap and the scheduler did not change.

`bench health --chunks 37500000 --files 5000000 --shards 4`, an eighth of the full size, one run each on a
shared machine:

| Options | Live heap, MB | Index read for the outage, MB | Outage CPU, ms |
| --- | --- | --- | --- |
| None | 211.9 | 135 | 570 |
| `--surplus-pieces 10` | 212.6 | 155 | 630 |
| `--surplus-pieces 10 --misplaced` | 236.7 | 155 | 620 |

The worst case extrapolates to 184 MiB more at 300 million chunks, or 1.91 GiB.

## Wrong guesses

- **Counting all recorded pieces is enough.** It was, until repairs began to keep the locations of offline
  pieces. Six providers hold 5 each and one is lost for good: repair leaves 6 on each of five, but with the 5
  dead locations the record still meets a cap of 5, and a new provider got nothing. The record now marks the
  pieces that were not live at its last replacement, and must also meet the cap without them. If the provider
  does return, the chunk's repair only releases pieces and moves no bytes.
- **A failed move can be a blocked chunk.** One chunk at health 27 whose only target refuses writes would hold
  every drain and move at 28 to 30. Postponing only that chunk costs one read per misplaced chunk when a whole
  provider answers probes and fails writes; postponing all on any failure lets one chunk starve the rest. So
  failures postpone single chunks until they exceed a read budget.
- **Relabelling can be applied in the log.** The first labels affect all 9 million records of a shard, and would
  stop its writes meanwhile. The recount runs in the background. It suspends moves, because splitting one provider
  into many lowers the attainable cap at once, while the required caps are still the old ones.
- **The simulation's model can use the cluster's host statuses.** Seed 72 showed that a shard marks superseded
  pieces by the events that it has applied, which lag.

## Result

`scenarios/provider-outages.json`, one run on a shared machine: three of four providers went offline in turn and
returned together. All guarantees held over 4,499 repairs, with 2.29 reads per repair and no client error.
600 simulation seeds, a third of them with providers and relabelling, passed with at most 2.35 reads per repair.
