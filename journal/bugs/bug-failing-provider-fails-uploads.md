# A large provider that failed all writes failed uploads

Status: fixed

Found by a review of the code (a model).

## How it showed

With two providers, of which one answers every write with a storage error, the production write path confirmed 15 pieces and failed, although hundreds of healthy hosts were online. Unreachable and full hosts had the same effect.

## Cause

A failed request freed its share of the provider cap, so the next one went to the same provider. A piece used up its five requests there.

## Fix

The last two requests of a piece avoid the providers at which a request of this upload has failed, or else those that the piece has tried. Moves that only serve the cap still never exceed it.

Not counting storage errors, like refusals for lack of space, was rejected: it only raises the provider size at which uploads fail.

## Cost

A piece that fails three times may exceed the cap, and is moved later.

## Test

`ChunkWriterTest.storesEveryPieceWhileLargeProvidersFailAllWrites` failed in all four cases without the fix.
