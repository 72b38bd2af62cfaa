# A slow host was quarantined

Status: fixed

A host with intact pieces on a link of 0.2 Mbit/s was quarantined for failed audits. It was seen once, and the cause below follows from the code.

## Cause

A visit requested all its frames at once, with one deadline of 25 s. A repeated visit has up to ten frames of 64 KiB, which take 26 s on that link even when it is idle, and other leaders read at the same time. Each visit thus had an unanswered read, and five such visits quarantine a host. From the fourth, an intact piece could also be marked unreadable.

## Fix

A visit reads one frame after another, each with its own 25 s, and ends at the first unanswered one. Five leaders then need 0.11 Mbit/s together, and a quarter of that with the product-matrix code's frames.

Reading fewer samples from a slow host was rejected, because a corrupt host could stall to reduce its audits. A timeout on progress alone would let a host trickle one frame for hours. A host can still stretch a clean visit to 4 minutes, which raises `audits_overdue`; a visit that has found a bad piece starts no read after 25 s.

`SlowHostAuditTest` fails with one deadline for all reads.
