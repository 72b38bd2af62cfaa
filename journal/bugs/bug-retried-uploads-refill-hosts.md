# Retried uploads fill the hosts that collection has just freed

Status: fixed

Found by CI. `SpacePressureIT.repairsAndAcceptsUploadsAfterTrashHasFilledEveryHost` failed once: an upload that was repeated every 100 ms failed for two minutes, although the hosts held mostly trash. That run's logs were not kept.

## Causes

- An upload wrote its pieces even if fewer than 20 hosts had space. Collection frees hosts over several seconds, and each failed attempt left garbage on the first ones. If they are freed in groups of under 20, no attempt can succeed.
- A shard had one pending epoch. Garbage that was written during its 60 s belonged to it, and waited for the next epoch's fence too: up to 122 s.

The unchanged test passed in all of 12 runs on a busy machine. A copy that uploaded directly after `gc` showed the first cause: the first freed host went from 16 pieces to 55, its limit, before the others were freed. That these causes failed the CI run is inferred.

A wrong guess was that hosts with over 10% free keep their trash and stop the upload. A failing upload fills nearly all hosts, also with unequal capacities.

## Fix

An upload fails before it writes if the hosts' records show too few live hosts with space. The same holds if they cannot meet the spread over providers, where each attempt left 20 pieces at the last provider.

That check first broke the warm-up of new processes, whose in-memory hosts reported no free space. `TransferWarmupTest` showed it.

A shard starts a further epoch while others are pending, at most every 20 s. Each keeps its whole grace. Fencing garbage after 10 s was rejected, because a test requires that a write without a lease keeps its 60 s.

## Cost

Uploads resume when the freed space has been probed and published, a few seconds after it is free. Hosts that are low on space and keep receiving pieces get up to three times as many fences, each with a pass. A file that is larger than the free space still fills the hosts until the next fence.

## Tests

`UploadSpreadTest.writesNoPieceUntilEnoughHostsHaveSpace`, `rejectsAChunkThatDependsOnOneProvider` and `SpaceReclamationTest.collectsGarbageOfAPendingEpochAfterOneGrace` failed without the fixes. `SpacePressureIT` is unchanged.
