# One full disk kept every restarted node from rejoining

Status: fixed

Found by the tester of metadata replication (a model).

## How it showed

One of five nodes had a full disk, but stayed active on its preallocated log. Each other node that restarted stayed `waiting`, and after three restarts no group had a leader.

## Cause

The startup check needs every replica that answers to store the fence, and the full node could not write its record.

## Fix

A replica that cannot store a peer's fence keeps it in memory. It loses that fence only by restarting, and its own check then obtains the fence again. The starting replica still stores its own. In `OldDiskModel`, one replica now never stores a peer's fence; 0 of 350,000 runs lost an entry.

Stopping the full replica instead was rejected: with three voters, that would stop a group that still had a majority.

## Cost

None.

## Test

`RaftRuntimeTest.peerThatCannotStoreTheFenceDoesNotBlockRestarts`. It failed without the fix. The tester's script was not rerun.
