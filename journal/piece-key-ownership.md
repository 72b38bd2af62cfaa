# Piece keys keep the shard id

## Problem

A host stores a piece under `(shard id, chunk id, piece index)`, and a shard collects whatever it does not reference under its id. Moving a subscriber's records to another shard would therefore lose the data. A move must transfer no piece. Feature level 4 changes the chunk record anyway, so the question was whether keys should name a partition from now on: data that is written without one can never be split.

## Options

These were compared by analysis, for 2 PB, 60,000 subscribers and 5,000 hosts. None is built yet.

| Option | Moves data of earlier releases | Cost |
| --- | --- | --- |
| Copy the files | Yes | 33 GB of downloads and 100 GB of uploads per mean subscriber. |
| Keys name one of about 1,000 partitions, which map to shards | No: each old shard is one partition | A move takes 60 other subscribers along. Epochs, fences and listings are per partition, so a pass makes 5 million listings instead of 15,000. |
| One partition per subscriber | No | 65,536 ids that are never reused are too few, and a pass makes 300 million listings. |
| Hosts rename their pieces | Yes | 30 synced log records per chunk, and a new host log format. An offline host misses the rename, so the record needs the old key anyway. An older backup names the old keys. |
| **The record names the shard id in each piece's key** | Yes | About 30 bytes per moved record. The owner also lists hosts under the ids that it has imported from. |

## Decision

Keys stay as they are, and their id means "the shard that wrote the piece". The first assumption was that partitions had to be introduced early. But they cannot move any subscriber that exists today, so the last option is needed in any case, and with it partitions add nothing.

A move will work as follows:

- A moved record gets a list of key shard ids by piece index. An empty list means the record's own shard, so stored records need no migration.
- Repairs write under the owner's id and epoch. Epochs and fences stay per shard, and the set of foreign pieces only shrinks.
- The source shard keeps the ids of the exported chunks, and collects none of their pieces until the owner reports that it no longer references them. Trash retention then covers older backups, as for a deletion.

The record therefore needs no change now. The one thing that could not be changed later is what the cryptography binds: neither piece format, nor the wrapped key, includes a shard or subscriber id, and a later format must not either.
