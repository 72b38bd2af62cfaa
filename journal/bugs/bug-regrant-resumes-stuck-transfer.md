# A second grant resumed a stuck transfer

Status: fixed

In seed 36 of the [generated emergencies](../generated-emergencies.md), a chunk stored no piece for 58 s. Its lease had expired, and its next grant went to the same worker, which [resumed the transfer](../repair-leases.md#expiry-does-not-cancel) that had caused the expiry.

Resuming assumed that the worker's link was the cause, so that a second transfer would be as slow. But a transfer can also be stuck on its sources. Links serve the older of two transfers first, so a second one delays nothing in the first case, and chooses new sources in the other.

Every grant now starts a transfer, which removed a transition and a table from the worker. The cost is that of any expiry: one more transfer, with a timeout that doubles.

`WorkerTest.nextGrantOfAnExpiredChunkCommitsWhileTheFirstTransferIsStuck` replaces the test that required resuming. Seed 36 was not run again; it had shown the stall in one of two runs, and why that transfer was stuck is unknown.
