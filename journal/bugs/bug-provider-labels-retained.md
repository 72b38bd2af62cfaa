# Gateways and workers kept every provider label forever

Status: fixed

Found by a review of the code (a model). The default label is the host name, so turnover adds about 1.3 million a year.

## Cause

`HostTracker` numbered the labels in a map that never shrank.

## Fix

It uses the hash that shards use, and keeps no map. Placement now also agrees with the shards on two labels whose hashes collide. There is no cost.

## Test

`PlacementTest.retainsNoProviderOfAHostThatIsGone` failed without the fix.
