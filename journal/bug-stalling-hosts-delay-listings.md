# Stalling hosts delay the listings of others

Status: open

Found by a review of the journal (a model). The manual said that a host cannot delay the others by stalling.

## How it shows

In simulated time, a listing that needs 40 s takes 292 s among 400 stalling hosts. If a pass's references do not fit on the disk, its next batch waits up to 2 minutes for the slow hosts of the previous one.

## Cause

A listing needs 2 to 10 MB, so a node runs 64 at once. Nothing tells a stalling host from a slow one until both have had the same time, and an interrupted listing starts again.

## What was done

The delay itself was not attempted. It needs listings that can be suspended: the cursor, and the references and candidates on disk. Asking for the first page outside a slot would stop only hosts that send nothing.

Two other designs were rejected without being built. Charging less for time in which a host lists referenced pieces fails against one that lists its real pieces slowly, and would rank it above honest hosts whose pieces are being adopted. Downloading interrupted listings to disk outside the slots still needs a limit, because each holds a page of 224 KiB and shares the node's link, so more stalling hosts would have the same effect.

Its consequences are smaller now. A host that is not listed [justifies no release and no early deletion](bug-unchecked-pieces.md), and one that returned does not make `status` say safe until it is listed.

A host that ignores reads is still quarantined only after five visits, about two minutes. That is deliberate: a whole round must show first that the fault is not the auditing node's. It is unverified from the second visit, and client reads hedge around it.

## Test

`InventorySlotsTest.delaysNoSlowHostForStallingOnes` is expected to fail.
