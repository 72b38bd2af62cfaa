# Audits and garbage collection

## Problem

A host that lost 30% of its pieces must be caught within 2 minutes, among 5,000, without taking much CPU or bandwidth from repair. Collection must never remove a referenced piece, even after a metadata restore.

## What a sample reads

Eighteen samples miss a 30% loss with probability 0.16%, which makes 833 reads/s. Computed for 768 KiB pieces:

| Read | Traffic | Misses |
| --- | --- | --- |
| The whole piece | 655 MB/s | Nothing |
| One random frame (chosen) | 55 MB/s | Damage in other frames, until a later sample |
| Always the first frame | 55 MB/s | A host that keeps only first frames |

## Traffic of a small cluster

A cluster with 47 MiB of files showed 141 MiB of maintenance traffic in 2 minutes. That is exactly the size of its pieces, so we first suspected that uploads were counted as maintenance. They are not. With 47 files of 1 MiB on 100 idle hosts, `capacity` showed 100, 98 and 87 MB in three periods of 113 s, all sent by the hosts, and no collection ran. Nine frames with a mean of 56 kB, per host and 54 s, predict 105 MB; full frames would give 125 MiB in 2 minutes.

So it is all audits, at 9 kB/s per host. The sample size follows from the detection target, and hardly from the number of pieces: 18 samples of 1.8 million, or 9 of 14. We kept the rate. It is 0.1% of a 100 Mbit/s link, and 2.4% of a full host per month; scaling it with the stored bytes would give up the target for small hosts.

## Where samples come from

The first plan was a random position in each host's list in the host index. But that call decoded the whole list under the shard's lock: 56,000 entries per sample at full size with 32 shards. Random chunk records are cheaper, because one record gives a sample to 30 hosts. The index is now the fallback for hosts that the records miss, whose lists are short. The audit threads use 2% of a core at 5,000 hosts.

Equal samples per shard would fail when one subscriber holds most of the data, so shards get samples by chunk count.

## Reading references

Going through the host index reads each chunk record 30 times in a full pass. Holding all references takes 16 bytes per piece, 4.5 GB for a shard of 9 million chunks. The first version instead scanned the table for as many hosts as fit in a million references. That took 4.9–8.6 s for 4.0–6.3 million pieces on an idle cluster, and 22–33 s for 1.9–4.2 million while loading saturated the VM.

The number of scans grew with the shard, so the cost was quadratic: about 270 scans at 9 million chunks (computed). A pass now scans once and spills.

| Spill layout | Cost |
| --- | --- |
| A file per host | 5,000 descriptors, or an open per append |
| A file per batch of hosts | Host sizes must be known before the scan to bound a batch |
| One file, each host's segments linked backward (chosen) | One random read of about 3 kB per host and million references |

A reference lost from the spill would make a live piece look like garbage. So each link carries the checksum of the segment that it points to, and any mismatch ends the pass before that host is listed. A full disk stops the replica, so the spill takes at most a quarter of the free space, and beyond that the pass falls back to more scans.

The fence argument does not depend on the age of the scan: later commits have epochs at or above the fence. The set of unavailable chunks does age, so a pass extends it every second. An earlier version compared counts, which missed one chunk that failed while another recovered.

The spill alone, with 5,000 hosts and a 64 MiB heap; thread CPU time of one run on a loaded 8-core VM.

| Chunks | References | Buffer and write, s | Read, s |
| --- | --- | --- | --- |
| 1 million | 30 million | 3.4 | 0.9 |
| 3 million | 90 million | 8.7 | 2.6 |
| 9 million | 270 million | 26.3 | 7.2 |

A whole pass over 9 million chunks, with 270 million references and 2.5 million garbage pieces on 5,000 hosts, took 100 s and 128 s of process CPU time in a 2 GiB heap (one run, shared 8-core VM). The shard was real. Listings were computed in the same process, so the figure excludes the network and the hosts' disks. Command: `WIMBREL_LOG_LEVEL=WARN ./mvnw -pl testkit -am test -Dtest=CollectionPassBenchmark -Dsurefire.failIfNoSpecifiedTests=false`.

## Restoring moved chunks

Restoring from the trash is not enough after a metadata restore: repair may have moved every piece to hosts that the old record does not name. Those pieces look like garbage. So pieces of unavailable chunks are never collected, and are adopted once they verify.

Recording such a piece directly would race with a delayed trash request for its old epoch.

| Protection | Result |
| --- | --- |
| Rewrite the piece in the current epoch (first version) | A full host refuses, and the chunk stays unreadable |
| None; restore from the trash later | Trash can expire early on a full host |
| Raise the stored epoch in place | A disk write per piece, and a new log format |
| `RETAIN`: the host ignores fences up to the current epoch until it restarts, and trash requests name a boot id (chosen) | One number per host and shard, in memory |

The adoption commits with that epoch and boot id. A collection with a higher fence or a later boot id read its references after the commit, or has made the shard reject it.

Adoption cannot be tied to the first reconciliation. A restored cluster believes that dead hosts are online until probes fail. A rise of the unavailable count used to start a search. Comparing the sets of chunks would fail too: a chunk can stay unavailable while it loses a piece for which a spare exists. The trigger is now a hash of their records and live pieces.

Recoverable chunks adopt only pieces below the committed fence. Otherwise a pass would take pieces that a worker is about to commit, and its repair would count as failed. They verify one frame: whole pieces would pass 12 times the bytes through one node.

## Slow hosts in a pass

A pass used `Gatherers.mapConcurrent(16, …)`, in the belief that it keeps 16 hosts in progress. Its source shows an ordered window: it starts no new task while the oldest one runs. One host that did not answer therefore stopped the pass after 15 more, for its 10 s timeout, and such waits added up. A pool of 16 threads replaced it, and later [separate slots for slow hosts](untrusted-hosts.md). `GarbageCollectionTest` blocks one of 40 hosts and expects the other 39 to start.

Adoption had no bound at all. A host could list 65,536 entries for an unavailable chunk and answer each read just before its 25 s timeout, which computes to 19 days. It now shares 2 minutes with the listing.

## Measured cost

One run of `./wimbrel scenario run scenarios/silent-loss.json --output-dir DIR` (5,000 hosts, 15 million pieces of 256 bytes, 3 shards, no client reads), on a shared 8-core AMD EPYC VM, before commit 21cb7d6 and so before references were spilled:

| Quantity | Value |
| --- | --- |
| First failed audit of 40 hosts that dropped or corrupted 30% of their pieces | all within 58 s |
| Quarantine of the 20 corrupting hosts | all within 59 s |
| Audit threads of all metadata nodes, network threads excluded | 2% of a core |
| Collection pass over one shard of 4.0–6.3 million pieces, otherwise idle | 4.9–8.6 s |

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/maintenance.md) explains the model.

Every 2 s a leader rereads the pieces of unavailable chunks, least healthy first, up to 20,000 chunks per second. It also asks each offline host for one frame. If enough hosts answer to rebuild a chunk, it is repaired before all others.

A leader compares a host's listing with the chunk table when it starts to lead, when the host restarts, returns or changes audit state, and during collection. It *searches* all hosts when a restored cluster finds hosts offline, and when unavailable chunks change. While any remain, it searches again after 10 s, and then at tripling intervals up to `gc_interval_s`.

A referenced piece is marked unreadable if missing, and restored if trashed. An unreferenced piece that verifies whole is adopted by an unavailable chunk that lacks it; of more than a million, each search takes a random million. Pieces from before the last [fence](../docs/maintenance.md#garbage-collection) or metadata restore are also adopted by the million least healthy other chunks.

A record names a host once. An adopted piece replaces its host's recorded piece if that is not live, or if another host can supply it to an unavailable chunk. Such a chunk also adopts from quarantined hosts. Its repair can also read a host's second piece, so any 10 distinct pieces recover it.

Memory limits a node to 64 listings at once. Hosts that have used the least time go first, and one that has used far more than a waiting host is interrupted and queued again. An attempt ends after 2 minutes, and is retried with a backoff. 400 stalling hosts delay a short listing by about 12 s, and one of 40 s by about 4 minutes (simulated).

1. Starts a new epoch, and gives writes in progress 60 s to commit.
2. Commits a *fence*, after which it rejects commits of pieces from older epochs. A gateway leases the epoch of its uncommitted chunks, and the fence stays below leased epochs, so an upload is not rejected for being slow. The lease of a gateway that stops answering expires after 20 s.
3. Reads all references, including unreadable pieces and open uploads. Chunks whose keys are damaged, up to 1,000, then count as unavailable, and the log names them.
4. Reconciles each online host. An incomplete listing changes nothing.
5. Trashes unreferenced pieces of those epochs, except those of unavailable chunks. Running downloads can still read them.
6. Deletes unreferenced trash older than `trash_retention_s`.
7. Releases [surplus spare pieces](../docs/returned-pieces.md#rules) of up to a million chunks.

A pass keeps a million references in memory, and writes the rest to the data directory, at 16 bytes each. It uses at most a quarter of the free space; hosts that do not fit wait for the others, and for another scan.
