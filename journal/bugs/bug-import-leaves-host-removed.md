# Importing a removed host succeeds, but leaves it removed

Status: fixed

Found by a review of the code (a model).

## Symptom and cause

`host import` exited with 0 and said that the host would be online after its first probe. The registration kept the status of a known identity, and removed hosts are never probed. Only after the record had expired did the same command work, so a mistaken removal could not be undone for days.

## Fix

The import clears `removed` and `draining`, and sets the host offline. It then returns like any other host: probed, listed and audited. This uses an existing command, so it needs no feature level. An error was considered instead, but it would fail the documented import of all lists after a restore, and leave no way to get at the host's pieces.

## Cost

An operator who imports an old list must first delete the rows of hosts that should stay removed.

## Test

The last step of `HostRemovalIT`. Without the fix, 20 of 30 hosts stayed live.
