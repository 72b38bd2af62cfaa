# `metadata retire` reported a lack of space that did not exist

Status: fixed

Found by the tester of upgrades and metadata (a model). Retiring one of five nodes printed "no usable node has disk space" for every group, and then succeeded.

## Cause and fix

The report looked for a target among the nodes without a replica. A group that is on every remaining node only shrinks, so it now needs none.

## Cost

None.

## Test

`MembershipWatchdogTest.groupThatShrinksNeedsNoTarget` failed without the fix.
