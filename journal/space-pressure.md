# Trash that blocks repair

The handling of trash that a backup needs is superseded by [the earliest restorable time](earliest-restorable-time.md).

## Problem

Trash stays for a week and uses capacity. A few provider outages filled every host with replaced pieces; after the next outage, repair was blocked and uploads failed. On commit `0529017`, `SpacePressureIT` is still waiting for repair after 2 minutes.

## Who deletes

Only the last option was built.

| Option | Assessment |
| --- | --- |
| The host evicts trash when a repair write does not fit | No delay. But after a metadata restore, referenced pieces are in the trash, and the host cannot know that. |
| The same, under a lease from each shard | The lease outlives a restore. The host still cannot recognize surplus pieces or uncollected garbage. |
| Shards run extra collection passes, and a reserve covers their delay | Expiry follows reconciliation by construction. 5% of 1.2 TB lasts 2.7 hours at 50 Mbit/s. A tiny host can refuse repairs for some seconds. |

The reserve is a fraction of the space that a host really has. A fraction of the configured capacity would refuse every upload on a small disk.

## What a backup needs

The first idea was age alone: trash older than the oldest backup. With two days of backups, that keeps all trash of a recent outage, and uploads stay refused. But a restore adopts a chunk's present pieces, so a replaced piece is never needed. Only pieces of deleted chunks are. The pass therefore keeps the scanned chunk ids in a sorted array. A Bloom filter was rejected: one false positive would delete a chunk's pieces on all hosts, without an alert.

Each metadata node reports the age of its oldest backup. A node that does not answer counts as holding a very old one.

## Restores

Reconciling only the host itself is not enough. Restored records name pieces that have been deleted elsewhere, so a chunk looks healthy and its real pieces look redundant. The passes wait until every online host is reconciled once, or overdue, so that no host can hold them back forever.

## The last resort

Shards act independently. Each waits 10 s, so that the others delete their unneeded trash first, probes the host again, and deletes only its share of the lacking bytes. Listings carry no trash times, so it finds the oldest trash by dry runs with falling ages. It stops at the reserve, so uploads never displace trash that a backup needs.

## Measured

One run of `scenarios/trash-pressure.json` on a shared machine: ten provider outages of 12 s on 100 half-full hosts of 1 MiB, then the loss of 40 hosts. No guarantee was violated, the passes freed 32 MB, and time to safety was 5.0 s. But repair was then blocked at health 21 for about a minute, so the backlog took 72 s to drain, and 4 of 28 uploads failed. The likely cause, not confirmed: garbage newer than the last fence cannot be collected until writes in progress have had their 60 s, and a reserve of 52 kB does not cover that.

## Rules in detail

These are the rules and constants at `ea886b6f`. [The manual](../docs/maintenance.md) explains the model.

Trash uses capacity, so shards run extra passes for hosts that are low on space, with 8 bytes of memory per chunk. A piece above the fence cannot be deleted; a pass that finds one starts an epoch within 20 s, and fences it 60 s later. Surplus pieces wait only 10 s while no chunk needs repair.

- **Below 10% free,** surplus pieces below the fence are released and deleted. So is the trash that nothing needs:
  - A piece of an existing chunk that has 20 live pieces, or that same piece, on [checked hosts](../docs/maintenance.md#checked-hosts).
  - A piece of a deleted chunk that was trashed before the [earliest restorable time](../docs/backup.md#restoring) and the oldest running download.
- **From 7.5% to 5%,** the host keeps its space for uploads, moves between failure domains, and the pieces that bring a chunk at risk to 20. A safe chunk counts as blocked if only such hosts remain, and `host list` shows the condition `defers_routine_repair`.
- **Below 5%,** the host refuses uploads, but not repairs. While too few hosts accept them, an upload gets 503 and writes no piece.

If too few hosts have 7.5% free to take uploads, and restores need their trash, the earliest restorable time advances. Every 10 s the window halves; below 20 minutes it closes. Each step is stored in the backup target and raises `trash_expired_early` before anything is deleted. While the target is unusable, trash stays for `trash_retention_s`.
