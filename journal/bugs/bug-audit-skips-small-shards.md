# Hosts whose pieces were in a small shard passed audits without a read

Status: fixed

Found by the tester of hosts and pieces (a model), on real processes.

## How it showed

21 holders of a shard with 10 chunks stopped, and another shard got 10,000 chunks on other hosts. The 21 returned with every piece corrupt. `status` said `safe` for over two minutes, while reads failed.

## Cause

A visit's 9 samples were divided by the shards' chunk counts. The large shard got almost all of them and had no piece on those hosts, and a visit without a sample is clean.

## Fix

Samples are divided by each shard's pieces on that host. A leader estimates them from the records that it samples anyway, counts them exactly if those name none, and fetches the other leaders' estimates once per round.

A whole visit from every node was rejected: five nodes would take 55 kB/s of each host's link. A minimum of one sample per node was rejected too, because it would miss a 30% loss half of the time after two minutes.

The same tester suspected another visit that never happened: the auditor forgot a removed host, so one that was imported again counted as new. It now keeps that state.

A tester of this fix (a model) found a third by reading. Pieces marked unreadable were drawn and then discarded, so a host that had once lost its pieces got almost no reads of its new ones. They are now excluded before the draw. `drawsSamplesOnlyFromPiecesThatAreNotMarkedUnreadable` failed without that.

## Cost

One message of a few bytes per host, for each shard, node and round. Until the cluster reaches feature level 3, every node does make a whole visit.

## Tests

`UntrustedHostTest.auditsAHostWhosePiecesAreAllInASmallShard` and `distrustsARemovedHostThatIsRegisteredAgain` failed without the fix.

With the fix, the first tester's script, on one metadata node, reported `unknown` and then `unavailable`.
