# The leader keeps traffic rows for every provider that it ever saw

Status: fixed

Found by a review of the code (a model).

## Symptom and cause

The default provider is the host's name, so turnover creates providers without end. The cluster group's leader never removed their rows, and sent all of them in one message every second.

## Fix

Rows go when the last host record of their provider has expired. The history recorder subtracted the previous reading from the current one, so a removed row would have become negative traffic; it now adds only increases.

## Cost

When all of a provider's hosts are relabelled, up to 10 s of its traffic is not recorded.

## Test

`UsageMeterTest.forgetsProviderWithoutHostsAndReportsNoDecrease`. It fails when the rows are kept.
