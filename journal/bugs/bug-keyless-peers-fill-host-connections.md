# Peers without a key could keep the cluster out of a host

Status: fixed

Found by a review of the code (a model).

## How it showed

With 4,096 idle sockets open to a production piece server, it closed the next connection, which had the key. With `--count`, each host allowed that many, so they could also use up the process's file descriptors.

## Cause

One limit counted authenticated and unauthenticated connections, and refused the newest.

## Fix

The limit per host counts only authenticated connections. A process keeps 4,096 others, and closes the oldest for a new one. A client authenticates within one round trip, so only a flood of over 4,096 connections per round trip displaces it; that is a matter for the network.

## Cost

If over 4,096 clients' handshakes with one process overlap, the oldest fail and are retried.

## Test

`PieceServerTest.servesAClientWhileIdlePeersWithoutAKeyFillTheConnectionLimit` failed without the fix.
