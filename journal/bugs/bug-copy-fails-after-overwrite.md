# A copy to another key failed if its source was overwritten

Status: fixed

Found by the client audit, once it [stopped excusing this error](bug-audit-excuses.md).

## How it showed

Five copies in two runs got 503, "object version was overwritten or deleted during the read". Nothing wrong was stored.

## Cause

A copy fetches the source's first three chunk records, and the others in a second call. A download restarts on the new version if an overwrite falls between the two; a copy did not.

## Fix

Copies and part copies share the download's retry, which evaluates the source's conditions again. The audit was not rerun with it.

## Cost

Up to five attempts.

## Test

`FailureHandlingTest.copiesNewVersionWhenOldOneDisappearsBeforeItIsLocated` failed without the fix.
