# One partitioned metadata node quarantined healthy hosts

Status: fixed

Found by the tester of hosts and pieces (a model), on real processes.

## How it showed

One of three metadata nodes lost its route to 17 of 36 hosts. It quarantined all 17 within three minutes. `status` reported every chunk at risk, although all pieces were intact.

## Cause

Unanswered audit reads counted against a host unless more than half of all hosts were silent.

That exception had the opposite fault, which the tester found by reading. It erased the silent hosts' counts, so they stayed verified, and `status` could say `safe` while most hosts served nothing.

## Fix

A repeated read is sent with a probe on the connection of failure detection, which a host cannot ignore and stay online. If the host answers neither, the visit does not count toward a quarantine; failure detection, which takes two nodes, decides. Whoever is at fault, a host that ignores a repeated read stays unverified on that node.

## Cost

Health may be unknown during such a partition. A host that ignores one node completely is not quarantined by that node.

## Tests

`UntrustedHostTest.blamesNoHostThatThisNodeCannotProbe` failed without the fix. So did `raisesAnAlertAndQuarantinesNothingWhenMostHostsAreUnanswered`, which now also requires `hosts_unverified`.

With the fix, the tester's script had no quarantine and no failed request in a partition of four minutes; health was unknown.
