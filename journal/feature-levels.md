# Feature levels

## Problem

Every format change so far required stopping all processes. A new leader could append a command that an old follower cannot apply. Worse, protobuf ignores unknown fields, so an old follower could apply an extended command differently, without an error.

## Options

These were compared by analysis; only the chosen ones were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who raises the level? | An operator command. It keeps a downgrade possible, but a forgotten step leaves data-loss fixes disabled. | The cluster group's leader, once every process supports the level. One old process keeps the downgrade possible. |
| How does a shard learn it? | Reading the node's cluster view during apply, which differs between replicas. A new command field, which old builds would ignore. | The log entry's format version is the level plus a constant. Builds without levels already stop at a later version. |
| Where is it stored? | A file in the data directory, which is not atomic with the state and is missing from snapshots. | The store's format version, by the same rule. Snapshots and backups carry it without further code. |
| How are stateless processes counted? | A replicated registry, which needs expiry and writes the log. | Every RPC has a header with the caller's level. Nodes report recent older callers, and reject them once the level has risen. |

An old process that is paused for more than about 8 s does not hold the level. It is rejected when it resumes, and needs the new build.

## Wrong guesses

- "A new cluster starts at the highest level" first ran only before the first host registration. A test that created a subscriber and took a backup at once got a backup of level 1.
- Running it before subscriber creation too did not fix that test. The survey had to wait for its channels, which fail at once while they reconnect after the start.

## Evidence

`RollingRestartIT` starts every trusted process with `getSupportedLevel` patched to 1 in its class file, and replaces them one at a time under clients that never retry. One old worker holds the level until it is replaced. Afterwards an old worker and an old metadata node refuse to start. The old build is this code at level 1, so the test cannot show that a feature lacks its level check; that needs two released builds.

`scripts/audit --upgrade-from` runs two real builds. It upgraded `c54e3a56` to level 4 in two orders, one of them with all metadata nodes first, under clients that never retry. Each mix of builds repaired the loss of 10 of 90 hosts. After the loss of 25, every key was read back, with no violation in 129,000 actions.

`StoredDataIT` reads data and a backup of commit `0529017`, waits for level 2, and reads them again. That archive was written with a multipart upload, an overwrite, a deletion, a drained host and trash, and its processes were killed.
