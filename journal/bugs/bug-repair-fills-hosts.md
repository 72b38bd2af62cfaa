# Repair can use the space that uploads need

Status: fixed

Found by the promise audit (a model).

## How it shows

Hosts are 72% full and a third of them leave. Restoring 30 pieces needs 108% of the remaining space, so repair fills the hosts, and uploads get 503 until space is freed. That now happens [sooner after the hosts return](bug-repair-blocked-by-garbage.md).

In one run after that correction, with 60 hosts and three outages of 12 s, 9 of 29 uploads got 503, all during the outages. The original run had failures until 34 s after the hosts had returned; its scenario was not kept, so the two are not the same.

## Cause

Uploads stop at 5% free, and repair at 0%, even for chunks that are already safe. The order should be: chunks at risk, uploads, other repair.

## Fix

Between 7.5% and 5% free, a host refuses *routine* writes: pieces that their chunk is safe without. Uploads keep that space. A repair marks each write, so a chunk at risk uses any free byte, but only for the pieces that bring it to 20. The traffic class could not serve as that mark, because a stalled worker sends routine pieces as urgent.

The host reports this state in its probe answer, and from feature level 3 it is part of its status. Placement then skips it for routine pieces, and a shard counts a safe chunk without other targets as blocked, with no read or download. Collection starts at 10% free, so trash goes first.

Once uploads have used their share, the host accepts routine repair again, in the last 5% as before. The rule needs no history, so it survives restarts.

## Runs

One each, on a shared machine at load averages of 40 to 75. `scenarios/nearly-full-hosts.json` recreates the original case: 25 client requests failed before the fix, and none with it, of 49 uploads and 147 reads. Times to safety were 10.4, 6.4 and 4.7 s before, and 12.3, 9.2 and 4.0 s after. `trash-pressure.json` passed with the fix, without a failed request.

## Faults of the first version

A tester of this fix (a model) found them on real processes.

- **Chunks at risk waited.** The urgent pieces were chosen before the download, among those of a complete repair. A repair that then stopped at safety built other indexes, all marked routine, and was refused. They are now chosen after the staging. `ChunkRepairerTest.everyStagingMakesAChunkSafeOnHostsThatDeferRoutineRepair` failed without that.
- **Moves failed for ever.** The cap per machine still counted deferring hosts, so it left a move no target. Both caps now come from the same hosts. `MultiAddressPlacementTest.movesAPieceWhileAThirdMachineDefersRoutineRepair` failed without that.
- **No report named the rule.** `explain`, the refusal of a drain and the runbook were reworded. `host list` [followed later](bug-host-list-omits-deferred-repair.md).

The tester's two cases were rerun once with these corrections. Chunks with 12 pieces took the live hosts from 8% to 0.3% free within 5 s; the stall had shown in only one of its four runs. All 112 stuck chunks were moved.

## Cost

If all hosts reach 7.5% free, safe chunks stay as low as 20 pieces until hosts return or are added, or uploads use their 2.5%. Drains and moves wait too, and `host drain` does not count such hosts as targets. Uploads still get 503 after their share, or when chunks at risk need it: the hosts are then full. Until hosts, workers and the feature level are upgraded, the old behaviour remains in part.

## Earlier options

Of these, only the first was built, as a check in the host. The expected-failure test then passed, but a host that uploads had filled refused the next routine repair, so the change was dropped. It would break the documented rule that a host below 5% free refuses uploads and not repairs.

Every option has that cost in some measure. Once repair needs more space than remains, each byte left for uploads is redundancy withheld from saved files, and uploads still stop when their share is used.

| Option | Assessment |
| --- | --- |
| Routine repair stops at 10% free | A cluster that uploads have filled to 95% would get no routine repair, and all its chunks would fall to 20 pieces |
| The host keeps space for uploads that no repair may use | Blocks chunks at risk while space is free |
| The host refuses routine repair, and does not report itself full | Workers download sources in vain. Beyond 256 refusals the attempt counts against the worker, which slows urgent repair. |
| `full` means that routine repair has used its share, 2.5% of the last 10%. Uploads and urgent repairs also use full hosts that report free bytes. | The right order. It changes the host, placement and the shard's test for blocked chunks together, and needs a feature level, or old processes would lose the last 7.5%. |

## Tests

`SpaceReclamationTest.acceptsAnUploadAfterRoutineRepairHasUsedAllThatItMay` was the expected failure. It, `defersOnlyRoutineRepairAndOnlyWhileUploadsCanUseTheSpace`, both `DeferredRepairTest.safeChunk...` cases and the two `ChunkRepairerTest` cases about deferring hosts failed with the rule disabled.

The fix widened [a bug in moves](bug-full-provider-stops-moves.md). Its correction exempts moves between providers from the rule, and replaces the test of the machine cap named above.
