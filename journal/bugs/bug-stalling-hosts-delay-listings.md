# Stalling hosts delay the listings of others

Status: open

Found by a review of the journal (a model). The manual said that a host cannot delay the others by stalling.

## How it shows

In simulated time, a listing that needs 40 s takes 292 s among 400 stalling hosts. If a pass's references do not fit on the disk, its next batch waits up to 2 minutes for the slow hosts of the previous one.

## Cause

A listing needs 2 to 10 MB, so a node runs 64 at once. Nothing tells a stalling host from a slow one until both have had the same time, and an interrupted listing starts again.

## What was done

No order of the slots can remove the delay. If the slow host is the last to be tried, 401 hosts must each have had 40 s in 64 slots, which takes 251 s. With 512 slots, and so up to 5 GB, the test still failed, because each host is listed for 11 shards. A fix needs listings that can be suspended: the cursor, and the references and candidates on disk. Asking for the first page outside a slot would stop only hosts that send nothing.

Two other designs were rejected without being built. Charging less for time in which a host lists referenced pieces fails against one that lists its real pieces slowly, and would rank it above honest hosts whose pieces are being adopted. Downloading interrupted listings to disk outside the slots still needs a limit, because each holds a page of 224 KiB and shares the node's link, so more stalling hosts would have the same effect.

Its consequences are smaller now. A host that is not listed [justifies no release and no early deletion](bug-unchecked-pieces.md), and one that returned does not make `status` say safe until it is listed.

A host that ignores reads is still quarantined only after five visits, about two minutes. That is deliberate: a whole round must show first that the fault is not the auditing node's. It is unverified from the second visit, and client reads hedge around it.

In simulated time that took 134 to 172 s in six runs. An attempt with rounds of 18 s, three visits and no pause between them took 77 to 93 s, and was dropped. One minute would also need visits of at most 14 s instead of 25. But an idle host of 0.4 Mbit/s needs 12 s for a visit's nine samples, so any load would quarantine it.

## Test

`InventorySlotsTest.delaysNoSlowHostForStallingOnes` and `UnresponsiveHostQuarantineTest.quarantinesAHostThatIgnoresReadsWithinOneMinute` are expected to fail.
