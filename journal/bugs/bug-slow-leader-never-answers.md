# A slow metadata leader never got to answer

Status: fixed

Found by a soak on a machine with a load average of 60 to 67, in which requests failed with "no metadata leader answered within 20000 ms".

## Cause

Every attempt of a call had 3.3 s. A leader that needed longer got six attempts, whose work added to its load, and none could succeed. This follows from the code; that soak's logs were not kept, so it is not proven to be its only cause.

## Fix

The timeout for a node doubles whenever that node exceeds it, within the call's total. A call still leaves a silent node after about 1.5 s if another node leads.

## Cost

None while leaders answer within 3.3 s.

## Test

`MetadataClientTest.leaderThatIsSlowerThanTheFirstAttemptAnswersALaterOne`. It failed without the fix. The overloaded soak was not rerun.
