# Reads of saved files fail in the one-hour soak

Status: open

Found by the unchanged `scenarios/soak.json`, in two runs of 905709d.

## How it showed

The second run shared 8 cores with four other clusters and several builds: the median load average was 82, the peak 148, and at least 4.6 GiB of memory stayed available. It had 61 `durable_upload` violations in 5,854 checks, and one stall of 30.2 s. No byte was wrong, no chunk was lost, all 204 files read back, and the other five guarantees held.

The report kept five violations per message. Those five were GETs at 561 to 566 s, after a metadata leader's pause had ended, that got 503 because no leader answered within 20 s. The other 56 were not read.

## What was done

One cause is fixed: [every attempt to reach a slow leader timed out](bug-slow-leader-never-answers.md). Whether it explains these violations is not shown, because the soak has not run since. There is no expected-failure test, because no deterministic trigger is known.
