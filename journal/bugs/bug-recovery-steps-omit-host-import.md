# The recovery steps omitted the host import

Status: fixed

It is fixed in the documentation; the command's output still omits it.

Found once by the tester of the operator's tools (a model). The cluster group's survivor had missed a `host import`. After the recovery, 24 of 60 files answered 503 until the import was repeated, and `status` showed no offline host.

## Cause

A recovery loses registrations as a restore does, but only the restore's steps named the import.

## Fix

The recovery steps end with the import. No test covers the text.
