# A write that waited for a host's memory was taken for a silent host

Status: fixed

Found by a review of the code (a model).

## How it showed

One client of a production piece server took the write memory and paused. A second client's write got no frame at all, which a real client takes for a failure after 12 s.

## Cause

A write had no stream until it had memory, so it got no keepalive credit. A paused client kept its memory for 30 to 60 s. Routine repairs could take all of it, small requests overtook large ones without end, and cancelled requests stayed in the queue.

## Fix

- A waiting write gets one byte of credit per second, into a buffer of that size. Released clients understand this, so the protocol is unchanged.
- While writes wait, a connection with an incomplete payload is closed after 12 s of silence. A running client would have given up by then.
- Routine repairs and maintenance leave a quarter of the memory free. Requests wait in order, and a cancelled one leaves the queue.

A new frame type for "still waiting" was rejected, because it would need a new protocol version.

## Cost

Routine repairs have a quarter less buffer memory. A client that is paused for over 12 s may have to repeat its writes.

## Tests

`PieceServerTest.keepsAWaitingWriteAliveAndGivesItTheMemoryOfAPausedClient` failed without the fix. `RequestMemoryTest` covers the order and the reserve; it needs the new interface, so it was not run on the old code.
