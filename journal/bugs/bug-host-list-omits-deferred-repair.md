# `host list` showed a host that defers routine repair as usable

Status: fixed

Found by the tester of [the space that hosts keep for uploads](bug-repair-fills-hosts.md) (a model). A host with 5 to 7.5% free refused drains, moves and repairs of safe chunks, but its only condition was `online`.

## Cause

The reports had no condition for the new status flag.

## Fix

`defers_routine_repair` is a condition in `host list`, `host providers`, `status`, their JSON, the metrics and the dashboard. Below feature level 3 the flag is not recorded, so it is not shown.

## Test

`HostQueryTest.reportsThatHostDefersRoutineRepair` failed without the fix.
