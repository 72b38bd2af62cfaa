# An abandoned write reverted a later, acknowledged one

Status: open

It is open if the write is ordered late and its disconnection is also unseen, and otherwise fixed.

## Symptom

Found by a review of the code (a model), and then shown on real processes of 905709d. Stalled uploads held a subscriber's share of the memory. A client sent a PUT of 600 kB, gave up and closed its connection. Its next PUT of that key got 200, but reads then returned the abandoned content.

## Cause

Writes took effect in the order of their commits, however long they had been delayed. An SDK hides its timed-out attempts, so its user sees only successes.

## Failed attempts

Three versions only looked for the disconnection. The first checked requests of 10 s, and its rerun still failed. The second checked those of 1 s, once, before the commit; the tester of the gateway fixes (a model) cut a gateway off for 15 s, and the commit's retries reverted 6 of 6 newer versions. The third also ended those retries. None could recall a commit that had been sent, or notice that a request had waited in the socket buffer of a paused gateway.

## Fix

When a write arrives, the gateway asks its shard for a ticket, after a ReadIndex. It commits only if the client is still connected once the ticket exists, so that client's next write gets a greater one. The shard remembers the tickets of its last 262,144 writes, deletions of absent keys included, and applies no write after one with a greater ticket.

If both are unconditional, the overtaken write succeeds without effect. That is linearizable without any clock: a ticket begins with the shard's count of applied requests, so a write that had finished before another began has the smaller one, also after a restore. The overtaking write therefore committed while the other ran, which can be placed immediately before it.

That position would be wrong beside a conditional write, and is unknown once the ticket is forgotten. The gateway then takes a new ticket, checks the connection again, and repeats the commit.

Every commit is now checked, whatever its age. So the probes that tell a close from a half-close had to become invisible: they are the first bytes of `HTTP/1.1 ` instead of `100 Continue`, which also works for HTTP/1.0. The checks during a commit are gone.

The tester of this fix (a model) still lost 8 of 8 newer versions after a gateway's pause, in each of three ways. A pipelined request hid the close, so such connections are now probed too. HAProxy's `mode tcp` apparently absorbs one probe, so there are now three. Its `mode http` keeps the connection open without `option abortonclose`, which is the case below. Both new tests failed before those changes, which were not rerun on real processes.

Rejected: answering 503 to every overtaken write, which fails ordinary concurrent writers; and dropping a write if anything was committed since its start, which drops the next write in favour of the abandoned one.

## What cannot be fixed

A request can be delayed before its shard hears of it, for example in a proxy, while its connection stays open. The cluster then receives exactly the messages that it would from a second client that has just sent the request and still waits. Linearizability requires that write to prevail. The signature's time cannot separate the two, because clients' clocks may differ by 15 minutes. The same holds for a write that needs a new ticket, unless live writers are to fail whenever a conditional write overtakes them.

## Attempt to detect disconnections behind proxies

The tester of the clients (a model) found two more triggers of the open case on df94df09, with a paused gateway. Behind nginx 1.22.1 with `proxy_request_buffering off` and a TLS gateway, 14 of 24 abandoned boto3 PUTs reverted the next one. Behind HAProxy 2.6 with `option abortonclose`, 5 of 5 did if a PUT of 100 kB was pipelined behind them.

One run then put a scripted server in the gateway's position. It accepted each connection 2 s after the client had closed, read the body, and tried what a gateway can do before it commits:

| Attempt | nginx, unbuffered, TLS, 250 kB | HAProxy, pipelined |
| --- | --- | --- |
| Wait 3 s for the end of the input | Still open | Still open |
| Send the gateway's three probes, 1 s apart | Still open | Still open |
| Send `100 Continue`, 1 s apart | Closed after the first | Reset after the second |

Only the last reveals the disconnection, and it is unsafe. nginx takes it for the final response: a client that was still connected got the real response as the body of the 100. For HAProxy, nothing marks the affected requests, so every write would have to wait for round trips to its client. The gateway is therefore unchanged, and the manual names the proxy settings that avoid both cases.

## Cost

- One more linearizable read per write. It runs beside an upload's transfer, but precedes a deletion's commit.
- Up to three more store reads and writes per key, and at most 524,288 small rows per shard.
- Of two overlapping writes, the one that started last now prevails, and not the one that finished last.
- A write of a half-closed or pipelining client takes one more second.
- Tickets apply from feature level 3. Below it, only the check before the commit does.

## Tests

With the order and the check disabled, 9 tests of `WriteOrderTableTest` and 5 of `AbandonedWriteTest` failed. The latter's `keepsNextWriteIfTheTicketIsLateAndNoDisconnectionIsSeen` is expected to fail. The checker accepts a superseded write only if another write took effect while it ran (`ExactReadTest`). Its first version also accepted any deletion that had not been answered; the tester of this fix (a model) found that.

In one run on real processes, the newer version survived 3 of 3 writes to a gateway that was cut off for 15 s, 8 of 8 to a paused one, and a body that arrived late on an open connection. On 905709d, all of the last nine reverted or deleted it. Six clients sent 360 PUTs, conditional PUTs and deletions to one key through two gateways; none got 503, and no following read returned a version that was finished before the write began.
