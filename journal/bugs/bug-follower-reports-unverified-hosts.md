# A node that led no shard reported unverified hosts

Status: fixed

Found by two testers (models).

## How it showed

For about a minute after a metadata node restarted, `status` said `safe` and listed `hosts_unverified`, whose runbook says that health is unknown.

## Cause

Every node raised the alert from its own audits. Safety depends only on those of the shard leaders, so `safe` was right and the alert was not. This is from reading; the testers' runs were not repeated.

## Fix

Only a node that leads a shard raises it. There is no cost: a new leader computes the alert with each status that it answers.

## Test

`UntrustedHostTest.reportsUnverifiedHostsOnlyWhileItLeadsAShard` failed without the fix.
