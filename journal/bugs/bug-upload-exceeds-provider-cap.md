# Uploads exceeded the provider cap although hosts within it answered

Status: fixed

Found in the journal by a model that listed the known bugs: just after a restart of all hosts, two chunks had over 20 pieces at one provider.

## Cause

A host that confirms a write with a boot id that the process does not know yet is avoided for 10 s, like one that refuses a write. Before it exceeded the cap, placement tried one *suspect* host within it, but none that was avoided for this reason. So after a restart, the providers that answered first were the ones to be skipped. This cause was found by reading; the recorded run was not repeated.

## Fix

Before a piece exceeds the cap, any host within the cap is tried once.

An upload still exceeds the cap when the other providers are offline or fail, and moves correct that later. It is [refused if it would depend on one provider](bug-upload-depends-on-one-provider.md).

## Cost

While a whole provider refuses writes, each of its pieces costs one more refused request.

## Test

`PlacementTest.keepsProviderCapWhenMostHostsHaveRecentlyRefusedAWrite` failed without the fix.
