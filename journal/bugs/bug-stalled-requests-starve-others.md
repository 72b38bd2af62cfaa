# Stalled requests of one subscriber starved others

Status: fixed

## Symptom

Found by the tester who checks a record of requests (a model), on a gateway with a heap of 512 MiB. Two subscribers each sent only the headers of 30 DeleteObjects, and a third's GET got no answer in 70 s. One abandoned DeleteObjects of 8 MiB beside six slow downloads also blocked a GET for over 60 s.

## Cause

- Subscribers that held equally much were served in the order of their requests. After its stalled request was closed, a subscriber held nothing again, and its next request was the oldest. Others waited 10 s for each.
- An XML body reserved its parser's memory, up to 93 MiB, before its first byte. Nothing overtakes the first waiter, and no download yields to a request that would hold more than it does.

## Fix

Equal subscribers take turns. A body reserves at most 24 MiB, less than a copy. The parser takes working memory, which no client can hold, and only once the body is complete. Downloads also [queue separately](bug-downloads-wait-under-overload.md).

The tester of the gateway fixes (a model) saw that a copy blocks all others in the same way where it exceeds an eighth of the memory. Slow clients now yield to any waiter whose direction holds nothing; see `SlowRequestTest.slowDownloadYieldsItsMemoryToAnotherSubscriber`.

Letting smaller requests overtake was rejected, because it would starve the completions of large uploads on a busy gateway.

## Cost

A started request no longer precedes the new ones of other subscribers. A large document also waits for working memory.

## Tests

`MemoryBudgetTest` and `OverloadIsolationTest.startsDownloadWhileLargestDocumentIsWithheld` failed without the fix. In one rerun of the tester's three cases, each GET took under a second.
