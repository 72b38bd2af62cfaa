# `host remove` fails while a shard's leader runs the previous release

Status: fixed

Found by the tester of the upgrade (a model), in a cluster with both builds. The fix for unchecked pieces had introduced it.

The command asked each shard for its unverified hosts, and meant to skip a leader that lacks the call. But the RPC client retries `UNIMPLEMENTED`, so the command failed after 20 s. It now asks only from feature level 3, at which every node has the call.

There is no regression test, because it needs two builds. `HostRemovalIT` covers the check at level 3.
