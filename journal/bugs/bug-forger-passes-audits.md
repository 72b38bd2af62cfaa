# A host that forged only contributions passed its audits

Status: fixed

A forged [contribution](../contributions.md) made its host suspect. Audits read only stored frames, so they released the host about half a minute later, and it could spoil repairs for ever.

| Option | Result |
| --- | --- |
| Quarantine after several reports from workers | One worker with faulty memory could quarantine every host, and audits would still release a forger. |
| Read contributions in every audit | Each reads a whole piece from the disk, twelve times the bytes of a frame, although repairs already sample every host. |
| **Read contributions while a host is suspect** | Chosen, for every third sample. The evidence is the auditor's own, and the rules for quarantine and release are unchanged. |

A repeated visit reads only frames, so the larger response cannot get a slow host quarantined. A host that ignores requests for contributions therefore stays suspect.

A host that tells metadata nodes that it computes no contributions, or that forges only at the priority of repair, still passes. It loses each piece about which it lies. `ProductMatrixAuditTest` has the test.
