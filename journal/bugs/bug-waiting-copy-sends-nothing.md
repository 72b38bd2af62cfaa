# A waiting copy sent no keep-alive

Status: fixed

## Symptom

Found by a review of the code (a model). A copy that waited for a slot, for memory or for hosts stayed silent, so its client could time out.

## Cause

The keep-alive was sent only between two reads of the source.

## Fix

Every wait of a copy for slots, memory or transfers sends it. One call to a shard can still delay it by 20 s.

## Cost

A copy that has waited 10 s reports any error in the body of a 200 response.

## Test

`SlowRequestTest.keepsWaitingCopyAlive` failed with the fix disabled.
