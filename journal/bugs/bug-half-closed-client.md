# A half-closed client lost its download after 10 s

Status: fixed

## Symptom

Found by a review of the code (a model). A client that closed its sending side after the request was taken for gone, as soon as a request older than 10 s waited for the cluster.

## Cause

The end of the input was the only sign of a disconnection, but it looks the same after a half-close.

## Fix

Before the response, the gateway sends the first bytes of the status line one at a time, which a closed socket answers with a reset. Within a response nothing can be inserted. There, the end of the input counts as a disconnection only if it arrives during a wait, over 10 s after the request; otherwise the next write decides.

## Rejected options and wrong guesses

Removing the check would let an overloaded gateway spend its bandwidth on clients that have timed out.

## A second bug

The tester of this fix (a model) found that a half-closed copy still failed. Its keep-alive started the response at 10 s, and the next check took the old end of the input for a new one. An early end is now remembered. `SlowRequestTest.finishesWaitingCopyOfHalfClosedClient` failed without that.

## Cost

An abandoned request that has no response yet is noticed a second later. A client that half-closes only long after its request, during a wait, is still dropped.

## Test

`answersHalfClosedClientAfterLongWait` and `finishesLongDownloadOfHalfClosedClient` of `SlowRequestTest` failed with the fix disabled.
