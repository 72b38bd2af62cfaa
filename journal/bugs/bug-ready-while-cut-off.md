# A gateway without metadata reported itself ready

Status: fixed

## Symptom

Found by the tester who checks a record of requests (a model). A gateway that was cut off from all metadata nodes answered 200 to `/-/ready` on its S3 port, while every request got 503. A load balancer would have kept using it.

## Cause

That handler tested only for a shutdown. The one on the admin port asks the cluster group.

## Fix

A probe waits up to 4 s for the next refresh of the subscribers. Probes need no key, so they share the refresh that already limits unknown keys to ten metadata reads per second.

## Cost

A probe takes a round trip. While the cluster group has no leader, no gateway is ready, as documented, although shards could serve requests for another minute.

## Test

`FailureHandlingTest.failsReadinessWhileClusterGroupIsUnreachable` failed with the check disabled. A rerun of the tester's case got 503 at both probes.
