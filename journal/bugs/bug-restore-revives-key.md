# A restore on a node that missed a revocation makes the key valid again

Status: fixed

Found by a review of the journal and the manual (a model). The manual told operators to share `backup_directory`, but its default is a private directory on each node.

## Symptom and cause

Stop one of three nodes, rotate a key, and restore on that node: the old key was valid. The restore read only the local `keys`. The leader also ignored whether its peers had stored a revocation, so an acknowledged one could exist on one disk only.

## Fix

A restore or recovery asks every other member for its key records, and takes the newest of each subscriber. A restore creates its groups only once all nodes run, and waits, with an alert, until all have answered. A revocation is acknowledged only after a majority of the reachable nodes has synced it.

## Mistakes in the first fix

The tester of this fix (a model) found both.

- It required a majority of all members. After a recovery from one node of three, `rotate-key` then revoked the key and returned none, which locked the subscriber out.
- It went on when a node failed to send its records, which could revive a key that only that node knew.

`stoppedNodesPreventRestoreButNoRevocation` covers both; it was written after their correction.

A review of the code (a model) found a third. A node recognized a restore by the copied `keys` directory, so a restore with `--allow-revoked-keys` and no such directory did not wait for the other nodes' records. It now recognizes the restored snapshot itself. The same test failed without that correction.

## Rejected

- Requiring every node for a revocation: no key could be issued while one node is down.
- Letting a returning node revoke the key again. The restore republishes each record with a higher version, so the node cannot tell a rotation that it missed from one that the cluster lost without a new replicated field; and the key would work until then.

## What no fix can cover

If every directory that holds a revocation is lost or unreachable, the remaining data equals that of a cluster in which it never happened. Only invalidating all 60,000 keys at each restore would be safe then.

## Cost

A rotation reports an error if half of the reachable nodes cannot write to `backup_directory`; the key is revoked all the same. A recovery waits up to 10 s for a silent node.

## Test

`PrivateKeyDirectoriesTest`, on three real metadata nodes. Its first two tests failed without the fix: the first with the revoked key, the second with an acknowledgement.
