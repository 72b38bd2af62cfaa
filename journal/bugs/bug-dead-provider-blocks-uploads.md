# A lost chunk kept a dead provider registered, which stopped uploads

Status: fixed

Found by the tester of [the refusal of uploads at one provider](bug-upload-depends-on-one-provider.md) (a model), in one complete run. One of two providers of 24 hosts failed with the only pieces of a file. Uploads got 503. `host remove` refused because of the lost chunk, and `host drain` because only 24 hosts had space. A developer (a model) reproduced all three on real processes, in one run.

## Cause

Uploads require a spread that the registered hosts could attain, so dead hosts must be removed or drained. A removal counts chunks that are already unavailable, and a drain needed 30 targets even for offline hosts.

## Fix

A drain needs no targets if none of its hosts is live, because it then takes no target away. The 503, both refusals and the runbook name that command.

`host remove` still refuses, on purpose: it would give up the only pieces of a chunk, which a drain keeps.

In one rerun, uploads resumed within a second of the drain. When the provider returned, the unavailable file was read correctly. Within 35 s of `host cancel-drain`, all chunks had 30 pieces and none was misplaced.

## Cost

Files that are uploaded after such a drain can depend on one provider. Hosts that return stay draining until the operator cancels that. Until then, with under 30 other hosts, `repair_blocked` is active.

## Test

Both cases of `HostControlTest.drainsHostsThatAreNotLiveWithoutEnoughTargets` failed without the fix.
