# Retried writes collapsed a shard

Status: fixed

## Symptom

Found by a bulk load, and listed as unconfirmed by a review of the journal and the documents (a model). 20 of 24 loaders [failed after 180 s of timeouts](../control-plane-throughput.md). The fix had a unit test, but had never run under overload.

## Cause

Once the queue exceeded the timeout of an attempt, every retry was replicated again. That is inferred from the logs of the first run. The queue was also shared in arrival order, so one subscriber's backlog made all others time out.

## Fix

A retry already joined its pending write. Subscribers now also take turns, and those with a backlog may fill only half of the queue.

One run overloaded a real shard with 1,000 concurrent PUTs of keys with 1,019 slashes, each retried by the gateway every 3.3 s. 471 returned 200, and 529 got 503 after their timeout. All 1,000 had been saved when the queue drained after 48 s, and all 435 requests of other subscribers succeeded, the slowest in 4.1 s. The original load of 300 million chunks was not repeated.

## Cost

None was measured. Commands of different subscribers no longer commit in arrival order, which nothing promised.

## Test

`ProposalBatcherTest.replicatesRetryOnlyAfterPendingAttemptHasFailed` predates this entry. `limitsDeepKeysPerEntryAndLetsSubscribersTakeTurns` in the same class failed with the limit on entries disabled.
