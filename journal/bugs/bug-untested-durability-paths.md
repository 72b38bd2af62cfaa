# Some durability paths had no test

Status: open

Found by a review of the tests and the journal (a model).

## Now tested

| Path | Test | Result |
| --- | --- | --- |
| A host's power loss, with index files | `StorePowerLossTest` | It already covered index files, with one gap of zeros. Now any unsynced sector can be old, new or noise, and unsynced creations and deletions can fail. No piece was lost, also with 20 further seeds. |
| A host's failed fsync | The same | Found [a lost piece](bug-failed-sync-replaces-piece.md). |
| A truncated or corrupt RocksDB snapshot | `DamagedSnapshotTest` | Found [records read as absent](bug-damaged-record-reads-as-absent.md). |
| Reuse of chunk indexes while file sizes shift | `ChunkIndexReuseTest` | No index is shared, and the index space stops growing. The test failed with an allocator that frees one extent size wrongly. |

## Still untested

None of these is a known defect, so no failing test shows it.

- The search for lost pieces after a real power loss has not run since hosts have index files. The model assumes atomic sectors, and a disk that obeys flushes.
- A failed fsync of the Raft log happens inside RocksDB, and was only read.
- Direct I/O ran only on ext4, and host keepalive not under packet loss.
- `OldDiskModel` omits snapshots and empty disks.
- `RollingRestartIT` cannot show a missing feature-level check, which needs an old build. The host upgrade ran once, with 1.2 GB.
- The systemd units have never run, and distributed seed 9403 was not repeated on separate machines.
