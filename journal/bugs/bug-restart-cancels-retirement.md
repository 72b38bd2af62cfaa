# A node's restart cancelled a retirement, and the command still succeeded

Status: fixed

Found by the tester of metadata replication (a model).

## How it showed

Two nodes were added with `metadata add`, and `metadata_nodes` was updated. Later, while `metadata retire` ran for those nodes, another node restarted. The command exited with 0 although both were still members. Stopping them made two shards unavailable.

## Cause

A starting node submits the difference between `metadata_nodes` and the list of its previous start. That repeated the old addition, which cancels a retirement. The command only waited for moves to end.

## Fix

Each node records, in `membership-edits.json`, the nodes that it has seen added or retired contrary to its list. An edit for such a node only records that change, and is not submitted. `add` and `retire` also fail unless the final members are what they asked for, which covers a node that was down for the first change.

Ignoring only the addition of a retiring node was rejected: it misses a completed retirement, and the mirror case.

## Cost

A node that was added and retired by commands cannot be added again by an edit until the restarted node has restarted once in between; `metadata add` works.

## Test

`MembershipFileTest`. Its two cases of recorded changes failed without the fix. The command's final check has no test, and the tester's script was not rerun.
