# Released pieces filled the hosts and blocked repair

Status: fixed

Found in the space-pressure runs and the promise audit (models).

## How it showed

In `scenarios/trash-pressure.json`, after the last outage, chunks stayed at risk for 45 s, and 946 chunks were still blocked at health 20 or more when the run ended 95 s later. Nine client requests failed.

## Causes

- A host that was low on space released all its surplus pieces, also those above the fence. They could be neither deleted nor adopted until a later fence, so they used space and protected nothing.
- The fence advanced only as a side effect of a pass, and passes backed off to `gc_interval_s` while a host's space stayed the same. After a long outage, a surplus could stay for an hour.
- Release, trash and deletion took three passes.

## Fix

A pass releases only pieces that the host can trash, and trashes and deletes them at once. A piece above the fence requests a fence, which has its own timer and then makes all low hosts due. The backoff ends at 100 times the duration of a scan, but at least 8 s.

While no chunk needs repair, no write of a repair is worth waiting for, and uploads lease their epochs. A fence for surplus pieces then waits 10 s instead of 61 s.

Rejected: a separate short fence for repairs, which would reject a slow repair forever; and trashing a released piece above the fence, which a second grant of the same repair could still commit.

The unchanged scenario then reached safety in 4.9 s, finished its last repair within 10 s, and failed no request. Each build ran once, on a shared machine. The second run was short of CPU in its first minute, and its first outages caused fewer repairs.

## Cost

One more request per 1,024 surplus pieces. Futile passes of a small shard repeat every 8 s. Repair can [still use the space that uploads need](bug-repair-fills-hosts.md).

## Test

`SpaceReclamationTest.releasesASurplusPieceOnlyWhenItCanBeDeleted`; its first version, with the 61 s fence, failed on the old code. It replaces a test whose surplus piece had no bytes, and makes the same final checks.
