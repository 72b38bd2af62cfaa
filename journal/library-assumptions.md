# Library assumptions

Each assumption that the code makes about a library or the kernel was compared with its source or documentation. Seven did not hold: the five under Mismatches, and two of [direct I/O and S3 clients](#direct-io-non-blocking-reads-and-s3-clients). No fault test had found the five, because each needs a failed write, a kill inside one library call, a check of the temporary directory, or minutes of real packet loss.

SOFAJRaft 1.4.1, `grpc-stub` 1.85.1 and `netty-transport` 4.2.21 were read from their source jars. RocksDB's C++ code (`563d4b14e0`, version 11.14), the rest of gRPC (`5966d30f15`) and Jetty (`882721af0e4`) were read from repository snapshots, which are not the pinned releases.

## Mismatches

| Assumption | What happens | Effect | Fix |
| --- | --- | --- | --- |
| A snapshot that SOFAJRaft publishes is complete, and RocksDB refuses a damaged one | `CopySession.onFinished` closes a buffered stream with `closeQuietly`, which hides a failed last write or fsync. RocksDB's log reader takes a truncated MANIFEST for a crash. | Reproduced from the truncated file on: a MANIFEST cut from 415 to 355 bytes loaded at applied index 2 instead of 3, and at 175 bytes as an empty store. The replica would continue without those entries. | `SnapshotFiles` records and checks each size and the applied index (`5baf185`). |
| `RocksDBLogStorage.truncateSuffix` is atomic | It makes two synced writes: entries, then configurations. `load` reads every stored configuration, and `ConfigurationManager.add` refuses a later one at the same index. | Reproduced by making only the first write: a log that ended at index 1 reported the voters of the removed entry 2. | `RaftLogStorage.init` loads only configurations that are in the log (`5baf185`). |
| A snapshot that fails leaves the state intact, so it can be retried | The snapshot flushes the host index, which empties its delta while up to 64 KiB are still in a buffered stream. | Reproduced on a full tmpfs: after a successful retry the index had none of a host's 100 pieces, and that host's outage left health at 3 instead of 2. Such chunks would not be repaired. | The replica stops, and rebuilds cached health at its restart (`5da725d`). |
| A killed process leaves no files outside its data directory | RocksDB's `NativeLibraryLoader` relies on `deleteOnExit`. | 17 MB per kill | `RocksDbLibrary` (`67ea86c`) |
| A host learns that a client is gone | `SO_KEEPALIVE` is off by default, and the host closed only unauthenticated connections and stalled writes. | By reading: each client that vanished kept one of the host's 4,096 connections until a restart. | Keepalive and `TCP_USER_TIMEOUT` (`172629a`); not tested under packet loss. |

## SOFAJRaft

| Assumption | Evidence |
| --- | --- |
| An entry is synced before a follower acknowledges it or the leader counts itself | `RocksDBLogStorage` writes with `sync`. `AppendBatcher.flush` runs the closures afterwards, with an error status after a failure. |
| Term and vote are durable before a vote is granted or requested | `ProtoBufFile.save` syncs the file, renames it and syncs the directory. `NodeImpl` grants and requests nothing if that fails. |
| ReadIndex needs a majority and a commit in the leader's term | `NodeImpl.readLeader`. It asks only the new voters during joint consensus, so `RaftNode` refuses reads then. |
| An exception in `onApply` stops the replica | `FSMCallerImpl.doCommitted`. It still advances the applied index, so `RaftNode` checks for a failure after each ReadIndex. |
| A proposal for an ended term is not appended | `executeApplyingTasks` compares `expectedTerm`. |
| The log is truncated only behind a published snapshot | `LocalSnapshotStorage.close` renames with a directory sync. `LogManagerImpl.setSnapshot` truncates to the previous snapshot if the log contains the new one. |
| `getLastLogId(true)` is a synced position | It passes through the disk thread's queue. |
| Every change of voters uses joint consensus, after the new ones catch up | `ConfigurationCtx.nextStage` |
| The state machine must close the reader of a received snapshot, and no other | `SnapshotExecutorImpl.init` closes its reader; `InstallSnapshotDone` never does. `FSMCallerImpl.doSnapshotLoad` does not use the reader afterwards. |
| A follower that is catching up can answer `EBUSY` | `NodeImpl.handleAppendEntriesRequest`, when its log buffer is full or it is installing a snapshot |
| Threads can share a cached log entry, and peers still verify it | `Replicator` and the driver read slices of its buffer. The follower calls `isCorrupted` on its own copy. |
| The inherited `reset` leaves an entry of term 0 | `RocksDBLogStorage.reset`, which `RaftLogStorage` replaces |

`getLastLogIndex` does not check its iterator's status, and RocksDB's default `kPointInTimeRecovery` drops everything after a damaged WAL record. Either can shorten a log silently. That equals a rolled-back disk, which the start-up fence covers for one replica at a time.

## RocksDB

| Assumption | Evidence |
| --- | --- |
| A checkpoint contains writes made without a WAL | The Java binding passes the default `log_size_for_flush` of 0, which always flushes. In the experiment above, an intact snapshot had the last write. |
| A checkpoint is durable | `checkpoint_impl.cc` syncs copies and the directory, and returns their errors. |
| Options that are set through properties take effect | A running store's `OPTIONS` file has `uncache_aggressiveness` and `memtable_op_scan_flush_trigger`. The second applies to forward scans only. |
| A scan bound may contain zero bytes | `slice.cc` copies the array with its length. |
| Reads detect damaged blocks | `verify_checksums` and `paranoid_checks` default to true. `DatabaseReader` checks the status after each complete scan. |

## Netty, gRPC and Jetty

| Assumption | Evidence |
| --- | --- |
| Releasing a file region leaves the shared segment open | Only `DefaultFileRegion.deallocate` closes it, and `PieceRange` overrides that. |
| An unread connection becomes unwritable | `DefaultMessageSizeEstimator` counts a file region as 0 bytes, so only its frame header counts. A region holds no buffer, so memory stays bounded. |
| A response to a cancelled call does not throw | `ServerCalls`: true for unary calls, and for streams with a cancel handler |
| A blocked handler sees readiness and cancellation | `ServerCallImpl.isReady` asks the stream directly. `ServerImpl` cancels the context on a separate executor. |
| A status with a cause is local | `Status` does not transmit causes. |
| `ClientCall` needs a lock except for `request` | Its Javadoc; `PeerStream` follows it. |
| A 10 s keepalive takes effect; `resetConnectBackoff` reconnects at once | `KeepAliveManager` has a minimum of 10 s; the Javadoc of `ManagedChannel` |
| A truncated request body is an error, not the end of the body | `HttpConnection.earlyEOF`. The gateway also counts the bytes. |
| A short response never looks complete | `HttpChannelState` fails a response whose length differs from `Content-Length`. |
| Ignoring the idle timeout still ends stalled clients | The Javadoc of `Request.addIdleTimeoutListener`: listeners run only without a pending read or write. |
| `Content.Sink.write` returns after the write completes | It blocks on the write's callback. |

The gateway implements S3 itself, so its assumptions about S3 are tested with real clients; see [promise-audit.md](promise-audit.md).

## Direct I/O, non-blocking reads and S3 clients

The kernel rows come from excerpts and patches of several Linux versions, not from one release.

| Assumption | Evidence |
| --- | --- |
| `fdatasync` on one descriptor covers direct writes through another | `ext4_sync_file` acts on the inode, and flushes the device's cache unless the journal commit does. |
| Read-ahead during a direct append leaves no stale page | `iomap_dio_complete` invalidates the range after the write, but tolerates a failure. On ext4, 60,712 reads of the newest records during 9,000 mixed appends were correct, as was every record before and after eviction. Other file systems are untested; a stale page would fail authentication. |
| `RWF_NOWAIT` waits for no disk read | The comment of `generic_file_read_iter`. Depending on the version, it starts read-ahead or returns a short read instead. A host treats every short read as a miss. |
| **Did not hold:** a new data directory is durable | A host synced the directory but not its entry in the parent. It now syncs every directory that it creates (`8c980e2`). Found by reading. |
| **Did not hold:** a presigned GET has only documented parameters | The AWS SDK for JavaScript 3.1203 adds `x-amz-checksum-mode`, as does the one for Go (aws-sdk-go-v2, pull request 3530). The gateway refused unknown parameters, and now accepts this one (`0ece42f`). |

## fsync

After a failed fsync, Linux can mark the pages clean, and a second fsync succeeds ([EDB, "Lost async page write (Linux) and fsync() errors"](https://knowledge.enterprisedb.com/hc/en-us/articles/13522554539164-Lost-async-page-write-Linux-and-fsync-errors)). No I/O error was injected; these rows come from reading.

| Case | What the code does |
| --- | --- |
| Failed fsync of the piece log | Fails the whole batch, and truncates to the last synced length before the next one |
| Failed fsync of the Raft log | Stops the replica, which passes the start-up fence again |
| Failed fsync of a downloaded snapshot | Synced it again, which proves nothing; see the first mismatch |
| New or renamed files | Segments, the replica record, store generations, checkpoints and key files sync their directory. |
| Torn append | Recovery verifies each record of the last segment, and a header's checksum includes its location. |
| Torn state change | The state is one aligned 8-byte word with its complement. A damaged one reads as live. |
