# One host could stop all transfers of a gateway or worker

Status: fixed

Found by a review of the code (a model).

## How it showed

With the production link scheduler in virtual time, four flows that claimed a delay of 100 ms lowered an unlimited link to 164 kB/s. Sixteen flows then took credit and delivered a byte every 50 ms. A read of 100 kB from a healthy host took 76.8 s. It now takes 3.4 s, even if the four flows come from four identities. It was not run on real processes.

## Cause

- A delay counted as the link's own if four *flows* shared it, and one host can have four.
- The capacity could then fall to 1 kB/s.
- Any delivered byte kept a flow's whole credit in the window.

## Fix

The delay must come from four hosts. A client's capacity is at least 480 kB/s, below which its slices are too small to count as evidence anyway. A host's flow leaves the window unless it delivers a third of its outstanding bytes within the stall timeout. Hosts keep the old rule, because their peers are trusted.

**Wrong guess: that trickling alone stalls a link.** The first test passed on the old code. At an honest capacity, probing widens the window by that capacity each second, so 16 trickling pieces delayed a read on a 20 Mbit/s link to only 6.3 s (now 3.4 s). The long stall needs the false delay too.

A bound on each host's share of the window was rejected, because one machine can have many identities.

Each trickling request still holds the window for one stall timeout, a few tenths of a second, before it is hedged.

## Cost

`bench links --workers 4 --chunks 250 --reads-per-s 3`, seeds 1 to 3, with all transfer and repair fixes up to this one: time to safety 10.2, 11.1 and 9.4 s, against 10.2, 9.8 and 10.3 s at 905709d; read p50 0.58, 0.42 and 0.37 s, against 0.36, 0.36 and 0.38 s.

Repair throughput on simulated client links of 8 to 100 Mbit/s changed by about 1% or less. On the 8 Mbit/s link, which the client did not pace before or after, one read behind 12 repairs took 15.3 s instead of 11.4 s.

## Tests

`LinkSchedulingTest.delaysThatOneHostReportsDoNotLimitAClientsLink` failed without the fix. `hostsThatLimitAClientsLinkAndThenTrickleDoNotHoldItsWindow` allows 10 s for the read above.
