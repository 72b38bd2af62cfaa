# A JVM that had run a temporary cluster could hang at its exit

Status: fixed

It is fixed, by reading.

Found by a developer (a model) in the log of a full test run, whose JVM was killed 30 s after its exit began. The thread dump showed a cluster's shutdown hook waiting for its cleanup process.

## Cause

The hook repeats the cleanup of a closed cluster. `Process.onExit` waits by process id, even for a process that has already ended. The likely cause is that the id had been reused; that was not observed.

## Fix

The hook waits only for a process that is still alive.

## Cost

None.

## Test

None: it would have to control the kernel's process ids.
