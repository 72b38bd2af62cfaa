# Garbage collection rejected slow uploads

Status: fixed

## Symptom

Found by the fault scenarios, and the case of a pausing client by a review of the code (a model). In `slow-hosts-4005`, 12 of 167 uploads failed for an old write epoch. So did an upload whose client paused across `gc --grace-s 2`; with the fix it returned 200. In one rerun of the scenario, none of its 167 uploads failed for an old epoch. That run violated `no_stall`, with 30 s without a repair.

## Cause

The fence followed a fixed grace, whatever writes were running. A stored chunk was also committed only by the request's thread, which could be blocked in a read from the client for 75 s.

## Fix

From feature level 3, a gateway leases the oldest epoch of its uncommitted chunks from the shard's leader, and the fence stays below leased epochs. The lease is not replicated: losing it can fail a write, but the fence still decides what is safe. A second thread commits stored chunks after 5 s, so a client cannot prolong a lease.

## Rejected options and wrong guesses

Writing a rejected chunk again needs its plaintext until the commit, and never ends if every attempt outlasts the grace. Earlier attempts [limited the backlog](../download-admission.md), which made the failure rarer.

## Cost

Collection of an epoch waits for its slowest write, and for 20 s after a gateway dies. A gateway with long requests calls each of their shards twice per second.

## Test

`EpochLeasesTest.acceptsSlowWriteOfLeasedEpochAndFencesItAfterRelease`, and `leasesEpochUntilSlowWriteIsCommitted` and `commitsStoredChunksWhileClientPauses` of `SlowRequestTest`, failed with the fix disabled.
