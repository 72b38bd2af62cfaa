# A delayed write lowered `Last-Modified`

Status: fixed

It is fixed from feature level 3.

Found by the tester of the client record (a model), in 3 of 3 runs, and in none of 3 without the fault. Two PUTs of one key overlapped, and one gateway was cut off from the metadata for 4.5 s. Its version replaced the other with a date 3 s earlier. `If-Modified-Since` then got 304, and a download that resumed with `If-Unmodified-Since` mixed both versions.

## Cause

The gateway reads its clock before the commit, and the shard saved that time. A gateway whose clock is behind has the same effect.

## Fix

The shard saves the later of its leader's time and the replaced version's time, for PUTs, completions and metadata updates. A copy reports that saved time.

Using only the replaced version's time would leave both versions with one date, and the conditions as wrong. Adding a second to it would let a key that is overwritten often drift into the future.

The first fix also kept the gateway's time if that was later. Its tester (a model) set one gateway's clock 120 s ahead, and all later versions of 3 of 3 keys shared that date.

## Cost

Two response fields. Versions that are saved within one second still share a date, as do those after a version from a leader whose clock was ahead, until that time has passed.

## Tests

`ModificationTimeTest.savesNoTimeBeforeTheCommitOrTheReplacedVersion` and `SelfCopyTest.reportsTheModificationTimeThatTheShardSaved` failed in all cases with the fix disabled. `ignoresAGatewayClockThatIsAhead` failed with the first fix.
