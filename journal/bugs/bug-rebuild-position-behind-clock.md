# Terms and epochs could fall after a rebuild with a clock that is behind

Status: fixed

Found by a review of the documents (a model): the manual required a clock that is not behind the previous restore or recovery.

## Cause

A restored or recovered group starts at the wall-clock time, in milliseconds as its term and in microseconds as its index. With a clock that is behind, the fallback was the known index plus a million, which a lost log can exceed, and the known term plus 1,000. A backup holds no term, so a restored group's term then fell below the one that its callers had seen.

## Fix

Term and index come from one time. If the clock is behind a known value, that time is the highest known value plus an hour, which is 3.6 billion entries. The known values are the group's terms and indexes, and:

- for a recovery, the positions and fences of all other groups and the placement version, because a survivor may have missed an earlier recovery;
- for a restore, a floor that the command stores beside the seed.

Always adding the hour was rejected: two restores of one backup within that hour would get the same position. Adding the clock to the known value fails when an older backup is restored after a newer one.

## Cost

None.

## Tests

`GroupRebuilderTest`, and `GroupRecoveryTest.seededNodeCreatesGroupFromItsSnapshot`. Both failed with the earlier formula. A floor up to 15 s ahead of the clock causes no jump, because the recorded floor is rounded up by 10 s; the tester of the restore fixes (a model) saw by reading that a needless jump could put a later recovery below an earlier one. No run set a real clock back.
