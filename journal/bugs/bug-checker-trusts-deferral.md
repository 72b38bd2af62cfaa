# The checker trusted a host's `defers_routine_repair`

Status: fixed

Found by the tester of the space for uploads (a model), by reading. Since hosts [keep space for uploads](bug-repair-fills-hosts.md), the checker excused the missing repair of a safe chunk whose possible targets all had that flag. A wrong or stuck flag could therefore stop repair in a run that passed.

## Cause

The history had neither capacities nor piece lengths, so the checker could not know a host's free space.

## Fix

The history records both, and `RepairDeferrals` derives which hosts may defer. On other hosts the flag excuses nothing, in the stall and starvation checks and in the count of repairs. The flag gets 10 s to follow a change. The attainable provider cap [no longer depends on the flag](bug-full-provider-stops-moves.md).

## Test

Six of the 14 cases of `RepairDeferralTest` failed without the fix.

`nearly-full-hosts.json` and `trash-pressure.json` passed once each with it. Their 11,685 samples of a reachable host with the flag were all justified, and the flag was at most 1.4 s late. No real run has tested the allowance for writes that a kill leaves unrecorded.

In that run of `nearly-full-hosts.json`, 8 of 49 uploads got 503, all during the third outage, when 26 of the 60 hosts had at most 5% free.
