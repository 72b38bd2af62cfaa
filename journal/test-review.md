# Independent review of changed fault tests and the transfer path

A changed fault test or checker must be as strict as before. An independent review, by a model, read the changes from `0529017` to `223367e3`. It ran only the unit tests that it added or restored, and no cluster.

## Tests and checker

| Change | Verdict |
| --- | --- |
| Emulated link | Stricter. It is one FIFO per direction, shared by a host's connections, below the protocol. It parses nothing, so probes and cancelled bytes queue too. It drops no packet, and a close discards bytes in flight, as a reset does. |
| Hosts of deleted files (`f4644995`) | As strict. Only outages, drops and corruption excuse a failed read, and collection does not. |
| Late fault record (`b2bc106a`) | As strict. The checker got no tolerance, and a fault that is still undelivered at the end fails the run. |
| Commits of a batch (`e67e796e`) | Stricter: it finds two pieces on one host. |
| A staged repair counts once | Stricter: the same reads are divided by no more repairs than commits. |
| Returned and surplus pieces | As strict for data: a release must leave `total_pieces` live pieces, and replacing a live piece must improve the spread. |
| Raft's `ListStateMachine` | As strict, and a duplicate entry now shows. The old store also saved its state at each stop. The truncation test no longer damages a real RocksDB snapshot. |
| `HostFaultTest`, `ChunkRepairerTest` | As strict. The priority test of the old link became `SlicedTransferTest`, which tests production code. |
| `WorkerTest`, `PieceServerTest` | Were weaker: nothing tested the progress timeout or a slow sliced write. `HostConnectionTest` and `PieceServerTest` now do. |
| Deleted tests | Four tested deleted classes. `TransferWarmupTest` did not, and is restored. |
| `AuditTest` | Follows a new rule: a corrupt host's pieces stop counting at its quarantine, and are marked one by one within 3 simulated hours. |
| `AuditTest`'s boot id assertion | Its removal is justified: ignoring a listing under another boot id let hosts evade audits. The test now requires that listing to count. A listing whose pages differ in boot id is still rejected. |
| `AdoptionTest` | Follows a new rule: adoption writes nothing. The checker still requires a proposal and a confirmed copy. |
| Seeds | No limit was raised, but some seeds draw other faults. Random scenarios replace the loss of all pieces by audit evasion, which includes that loss. Every third simulation seed also changes providers. |

Three exemptions in `consistent_history` are wider than before. None can hide data loss.

- A release by collection counts as a commit of its chunk, and so can excuse a wrong grant outcome (`GrantCheck`).
- The reported minimum is not checked against a health level whose oldest chunk only awaits a move. That can hide a draining chunk above the threshold (`PriorityCheck`).
- After a shard's first fence, any chunk may adopt a proposed piece, whenever it was written (`Adoptions`).

## Transfer path

The review found no wrong bytes, leaked buffer or deadlock. Each of these faults has a test that failed before its fix.

| Fault | Fix |
| --- | --- |
| A host that sent nearly all of a piece and trickled the rest was not hedged, because its mean rate predicted an early end. | The rate defers a hedge by at most one further delay. |
| A host that sent 1-byte slices and read nothing made the client queue a 65-byte receipt for each. | The client closes the connection at 4 MiB of unsent bytes. |
| Keepalive bytes were granted only at a tick, at which a sender with a full socket cannot use them. Its queued transfers could time out. | They are also granted when the socket becomes writable. |
| With no other source or target, one byte per progress timeout held a repair or a download indefinitely. | An overdue request fails after 5 minutes plus 1 s per kB. |
| An upload of no pieces reported that all hosts were full, which would mark its chunk as blocked. | It reports no full hosts. |

Two further weaknesses were found by reading, and fixed after the review, without tests of their own. A host that reports a very low rate and is chosen anyway becomes overdue only after hours. A client applies a host's `PRIORITY` frames to that host's own transfers.
