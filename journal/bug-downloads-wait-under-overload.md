# Reads of saved files wait for minutes under overload

Status: open

## Symptom

Found by the fault scenarios. In one run of `restore-peak` behind a saturated tunnel, 26 reads failed after 300 s. In `slow-hosts-4005`, the 99th percentile of reads was 162 s, and 250 s in one rerun on a busy machine after the related changes below.

## Cause

Those runs ask for more than their links carry, so some queue must grow. The gateway makes it worse in one way: slow transfers keep their working memory until they end, so a read whose own hosts are fast waits behind them.

## Fix

None. Related changes help only at the edges: subscribers that hold more memory yield it, requests whose clients have left no longer wait for a slot, and slow uploads are no longer rejected after they have used the links.

## Rejected options and wrong guesses

No fix was built. Cancelling slow transfers for waiting ones discards bytes that have crossed the scarce link, and the gateway cannot tell beforehand which read would be fast. Failing early was [tried before](download-admission.md), and failed more requests.

## Test

`LimitsTest.startsDownloadWhileSlowTransfersHoldAllMemory` is expected to fail.
