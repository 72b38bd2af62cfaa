# What a host controls

## Problem

An audit waited until the host had been listed under its current boot id, because after a metadata restore a recorded piece may be in the trash. A host that changed its boot id during every listing was never audited.

| Option | Result |
| --- | --- |
| Wait for the listing, with a deadline | The host still delays each audit by the deadline |
| Audit at client priority, which also reads the trash | 833 reads/s compete with clients, and the piece stays in the trash |
| On `NOT_FOUND`, restore that piece and read it again (chosen) | Two more requests per missing sample, and no dependency |

The first test of this passed on the old code: its listing failed at once, before the next boot id. The boot id must change while the listing is open.

In `scenarios/evaded-audits.json`, 18 of 60 hosts evade. All were quarantined 9–42 s after the fault, and no bad piece stayed undetected (one run, shared machine). One of 106 uploads, at the start of the run, failed with 503 and 19 live pieces; the shard drops a piece whose host changed its boot id after acknowledging it.

## Every value and delay

| The host controls | What it could do | Now |
| --- | --- | --- |
| Boot id in probes | Avoid audits; invalidate every listing; cause a reconciliation per change | Audits ignore it. A listing needs only one boot id across its pages. Attempts back off to 60 s. Each change is still a host event, at most one per probe. |
| Boot id in write acknowledgements | Accept pieces that never commit | The upload compares it with the host's record |
| When it is online | Be offline at its fixed phase of the round; reset the unanswered count by going offline | A missed visit runs on its return, and the count stays |
| Which reads it answers | Ignore reads of lost pieces only | The same piece is requested again, and marked if only it stays unanswered |
| Read latency | Hold one of 1,024 visits, a shared batch of rechecks, or one of 4 source confirmations | Each host has its own task, limited by rate and by a total deadline |
| Request class | Serve audits but not clients or workers | Their reports mark its pieces; transport errors are confirmed in the urgent repair class |
| Listing latency | Hold one of 16 slots for 2 minutes, and with it the next pass of every shard | Passes overlap, and slots are shared by used time |
| Listing size and cursors | Use a core for 2 minutes | Cursors must rise, and a listing ends 16 million entries above the references |
| Listed pieces | List lost pieces; invent garbage that uses up the pass's cap; invent adoptable pieces | Audits read; half of the cap is reserved per host; at most 65,536 candidates, each authenticated |
| Trash, restore and expiry answers | Take 10 s for each of 256 requests (43 minutes); inflate counts | One deadline of 2 minutes; counts are limited to the request. Byte totals in reports remain its claim. |
| Free, stored and trash bytes | Attract pieces | Limited to the registered capacity |
| Full flag | Refuse the rewrite of an adopted piece | Adoption writes nothing |

## Sharing the slots

With 48 regular slots and 16 for hosts that had been slow, three delays remained. Hosts that stalled for the first time held the regular slots for 2 minutes, once per shard: 3 hours for 400 hosts and 11 shards (computed). An honest host that had failed once queued behind all of them. And a node collected its shards one after another, so one host delayed each by 2 minutes.

| Option | Result |
| --- | --- |
| No slots | 2 to 10 MB per listing, times 5,000 hosts |
| Classify by the last attempt | A host alternates fast and stalled attempts |
| Queues with growing time limits | Divides the slots when all hosts are slow, and charges a host anew in each shard |
| Least attained service per host, with revocation (chosen) | Below |

`InventorySlotsTest`, in simulated time, with 11 shards:

| Case | Time |
| --- | --- |
| A 0.25 s attempt behind 400 hosts that have just begun to stall | 12.25 s |
| The next such attempt | 0.5 s |
| Eleven such attempts of one host, behind those 400 | 62 s |
| A 40 s attempt among them | 292 s |
| 5,000 honest hosts that all need 1, 3 or 20 s, against no revocation | 1.00×, 1.06×, 1.05× |

The first version charged only elapsed time. All passes then chose the same unused host at once, which made it the most used one 2 s later: the 3 s case took 2.1×, and the eleven attempts 114 s. With that, and usage halving every 10 minutes, the 20 s case never ended. A grant now charges 2 s in advance, and the half-life is an hour.

The delay is bounded, not zero: nothing tells a stalling host from a slow one until it has had its turn. If the references do not fit on the disk, a pass's next batch still waits for the slow hosts of the previous one.

## Incidents

A stall counted as one failed audit per visit and node, and nothing reset the count. Now the count is 0 or 1. Each node sees only its own shards, so a release needs the consent of every shard's leader. Only a node that saw the failure proposes the end of a quarantine; others wait an hour.

In a scenario with 12 of 60 hosts patched to ignore reads for 200 s, they were quarantined after 114–138 s, and released 32–50 s after the stall ended.

| Check of a suspect host | Bytes, computed for 1.8 million pieces |
| --- | --- |
| Every piece, at 80 per second and shard | 1.4 TB |
| 63 frames per bad sample, up to 630 (chosen) | 4–41 MB, at 1.2 Mbit/s |

The sample no longer finds every bad piece, so the quarantine threshold fell from 5% to 1%. A quarantined host's valid pieces no longer count one by one, except in unavailable chunks; repair replaces them where health requires it.

Rejected or corrected on the way:

- **Release after clean samples alone.** Samples skip marked pieces. A host that corrupts everything soon has no others, so it looks clean. The last bad piece must verify too.
- **Trust an unanswered read whenever probes succeed.** Audits have the lowest priority, so a saturated link, or a node that receives only small packets, would quarantine every host. The read is repeated at client priority, and silence of a majority only raises an alert.
- **Repeat an unanswered read after 4 s.** Reads that fail at once would reach quarantine in 16 s, before half a round shows that the node is at fault. The interval is 25 s.

## Chunks that only offline hosts complete

| Option | Result |
| --- | --- |
| A replicated mark that makes a piece live on an offline host | Overstates health when the host then dies, and no event corrects it |
| Grant every unavailable chunk | Lost chunks occupy the workers and break `bounded_reads` |
| The leader reads ten pieces of each chunk | Doubles the download, through one node |
| One frame per offline host, and a flag in the leader's memory (chosen) | A failed attempt clears the flag, and the next sweep decides again |

The first run of `scenarios/slow-sources.json` did not reach this code. Probes now wait 30 s, so hosts with 7 s latency were online again within 6 s. The flag matters for hosts that serve reads but fail probes. With those 85 of 120 hosts patched to ignore probes instead, there were 125 grants below health 10, the last 5.1 s after the fault. All 200 chunks were repaired, at 2.62 reads each.

## Hosts that return with damage

The [promise audit](promise-audit.md) returned 30 of 40 hosts with 30% of their pieces corrupt, and `status` said `safe` for 4.9 s. Calling health unknown for any suspect host would make it always unknown at 5,000 hosts. So it is unknown when the suspect and unaudited returned hosts exceed both 5% of the live ones and the number that a repaired chunk can lose safely. A returning host is also audited at once. The same reproduction then went from `unavailable` to `unknown`, and never showed `safe`. The auditor steps once per second, so a window of that length remains. Damage on a host that never leaves is unknown to the cluster until a sample finds it.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/maintenance.md) explains the model.

Each host gets a *visit* every 54 s, and when it returns. A visit reads one frame, of at most 64 KiB, from each of 9 random pieces; the leaders divide those among them. By calculation, that catches a 30% loss within 2 minutes, and a 1% loss within an hour, with probability 99.8%. Each read has the lowest priority and its own 25 s, and is repeated at client priority if unanswered.

| State | Entered after | Effect |
| --- | --- | --- |
| Suspect | A bad sample, a corrupt piece in a repair or download, or 3 visits with an unanswered read | The host is reconciled, and visited every 4 s; every third sample is then a computed contribution. A frame of each piece that a chunk's safety may depend on is read at urgent priority, worst chunk first. Those reads count as samples only if they take over 10 s or number 1,024. |
| Quarantined | 4 further bad samples that make up 1% of those read, or 5 such visits | It gets no new pieces, and its pieces stop counting, except those of [unavailable chunks](../docs/maintenance.md#unavailable-chunks) that verify whole. |
| Released | A complete listing, and 7 consecutive clean visits per bad sample (at most 70), at every leader | A quarantine ends once the last bad piece verifies, a listing explains the loss, or an hour passes without failure. |

A valid frame says nothing about the rest of its piece. If most hosts are silent, or the node cannot probe the host either, silence only makes the host unverified and raises `audits_overdue`. Pieces marked unreadable are reread at 64 KiB/s per host and node, and count again if they verify.

A host is *unverified* while it is suspect, after it ignores a read at client priority, and from a return or restart until a listing and a clean visit. Each node samples a return with a whole visit of its own. Health is reported as unknown if a shard is safe only with its unverified hosts, or if they exceed both 5% of the live hosts and the 8 that a repaired chunk can lose safely. `host remove` does not rely on unverified hosts either.

A host is *checked* if it is not unverified, and the current shard leader has listed it. Only pieces on checked hosts justify the release or early deletion of another piece. The check is a sample, so slight damage can pass it.
