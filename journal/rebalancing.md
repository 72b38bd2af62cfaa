# Making room on full hosts

## Problem

Nothing moved when hosts filled unevenly. With ten full providers and a new one, uploads either [depend on the new one](bugs/bug-full-providers-waive-spread.md) or are refused for ever. In a review, 15 large hosts joined 40 full ones, and uploads were refused with 60% of the capacity free. And [a provider with no free byte](bugs/bug-full-provider-stops-moves.md) kept whole chunks.

## Design

One plan says where the stored data fits: a provider cap, and a share of the chunks for each host. `SpaceModel` finds the most data that fits under the rules, and the shares follow from that. A further level of failure domain is one more `min` in it.

The plan reaches shards, workers, gateways and the history checker in the host statuses. Each shard's leader compares its own piece counts with the shares, and requests moves. A request sets the flag that drains and misplaced chunks use, so the scheduler and the workers did not change.

The alternatives were compared by reasoning; only the chosen design was built.

| Option | Why not |
| --- | --- |
| Drain the fullest hosts for a while | A drain marks all chunks of a host at once, and removes it as a target of the uploads that it is meant for. |
| Move from full hosts to empty ones, by the existing cap | That cap is 30 while the old hosts are full, and 5 once they have room. The pieces would move back. |
| Stop when a host reports enough space | A moved piece stays until collection, at least 60 s later. A small cluster moves everything in that time. |
| Take the amount of data from the hosts' reports | Moved pieces count twice, which raises the cap, which moves more. By calculation, a cap of 5 rose to 10, and fell again after collection. |
| A bit for each chunk, kept by host events | It changes the checkpoint, and only the record tells whether a move has a target. |

**No cycles.** The plan does not depend on where pieces are. A move needs a source above its share and a target that is no source, and stays within the cap, so it makes no chunk misplaced. The cap rises at 80% of what fits, and falls at 70%.

**Bounds, by calculation.** A pass holds one bit per chunk, 36 MiB for all leaders at 300 million chunks, and 256 records per shard. It reads each record once, at most 1,280 per second and shard, and passes that move nothing back off to 16 minutes. A chunk without a target is never granted, so those reads are maintenance and not repair. Nothing was measured at that size.

## Failures and wrong guesses

- **Uploads of 20 pieces are harmless meanwhile.** They went to the 15 new hosts and 5 old ones, and their repair took the old hosts to 0 bytes. Then 24 chunks were blocked at health 23, nothing healthier could start, and 315 chunks stayed queued until the run ended. While a host is a source, an upload now needs enough hosts to need no repair. Letting moves overtake blocked chunks would break `priority_order`.
- **Placement by free space keeps the balance afterwards.** Each of the 15 hosts must get a piece of every chunk, but a weight is capped at twice the median. The plan now marks such hosts as oversized, and uploads use them first.
- **Age groups do not matter here.** Oversized hosts used up the cap of the group that they shared with the youngest old hosts, which then stayed emptier. They now belong to no group.
- **The cap may rise to 20.** A chunk with 20 pieces at one provider depends on it after losing one other piece, and is not repaired until 27. The limit is 18, which costs a sixth of the attainable space beside one large provider.

## Runs

40 hosts of 8 MiB were filled, and 15 of 32 MiB joined. One piece per host and the reserve leave 24% of the capacity free at best. Each row is one run on a shared machine, with the changes of the rows above it.

| Change | Free when uploads stop | End state |
| --- | --- | --- |
| Moves | 27% | 68 degraded chunks, repair blocked, 33 hosts with no free byte |
| Oversized hosts first, and no short uploads meanwhile | 26% | No degraded chunk |
| Oversized hosts outside the age groups | 24% | All 1,319 chunks complete |

In the last run, 653 repairs moved the pieces of 652 chunks, and uploads resumed within 70 s of the import, most of it the wait for collection. In a similar run, 651 of 653 chunks ended with exactly the necessary 15 pieces on new hosts. A move of 10 pieces or more rebuilds them, which downloads less than copying.

`scenarios/rebalancing-faults.json` kills a worker and the metadata leader, pauses the scheduler, and takes and wipes hosts while pieces move. One run kept every guarantee, with 1.04 reads per repair.

## Lowered capacity

The recorded bytes of a host were limited to its capacity, which hid an excess. They may now stay above it, but only fall. Such a host counts as full, and is a source even in a balanced cluster. It keeps 80% of its new size: going down to its share would move 0.18 instead of 0.12 of its old size in the planner's test, where the excess is 0.1.

## Drains from slow hosts

A drain always copied, so its host's link set the pace. The [costs of repair plans](repair-plans.md) already weigh a copy against a rebuild, and no further mechanism was needed. One run, with 60 hosts and pieces of 64 KiB, on a machine with a load of 76:

| Link of the drained host | Repairs | `host drain --wait` | Copies alone, by calculation | Repair traffic |
| --- | --- | --- | --- | --- |
| Unlimited | 405 | 9.0 s | | 118 MB |
| 8 Mbit/s | 388 | 18.3 s | 25 s | 190 MB |
| 1 Mbit/s | 361 | 11.7 s | 189 s | 262 MB |

Copies alone would move about 50 MB, so even the unlimited host had some pieces rebuilt. Since then, a repair without a survey weighs its bytes by their predicted duration. With that rule, 469 pieces left a host of 1 Mbit/s in 31 s with 118 MB, against 246 s for copies.

## Open

- A host that restarts with less capacity looks like one with a small disk. It sheds pieces only after another import.
- The plan ignores the cap per address. A move that it refuses fails, and is postponed.
- A cluster that is completely full and already has blocked chunks needs enough new hosts to unblock them.

## The order of moves

A request first shared the flag of drains, so its chunk was ordered by health, and a move at 28 could start before a drain at 30. Requesting only while no shard has a waiting chunk would still let earlier requests pass a new drain. So requests left the health tree, and have a rank above every health, which the scheduler orders like any other. That also ended their withdrawal during each checkpoint.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/providers.md) explains the model.

From feature level 4, once a host is 80% full, the cluster group's leader plans where the stored data fits. The plan depends only on the hosts' sizes and the amount of data, so moves never cycle.

- **Caps** rise until the data takes at most 80% of what fits, but not above 18.
- **A host's share** is proportional to its size, within the caps and one piece per chunk. Uploads use first the hosts that these limits keep from filling.
- **Pieces move** if uploads could use under 95% of the attainable space: from hosts that are 85% full and above their share, to hosts below theirs. `spread.rebalancing_hosts` counts the former.
- **A host that is imported again with less capacity** than it uses sheds pieces until it is 80% full.
