#!/usr/bin/env python3
"""Prints the minutes to safety for each safety margin, in the model of journal/safety-margin.md.

Needs scipy.
"""

import functools
import itertools
import math
from collections import defaultdict
from collections.abc import Callable

from scipy.optimize import linprog
from scipy.stats import multinomial

SAFE_HEALTH = 20
CHUNK_COUNT = 300e6
HOST_COUNT = 5000
LINK_FRACTIONS = (0.6, 0.3, 0.1)
# The reference links without the clients' tenth, in pieces of 768 KiB per second.
LINK_PIECES_PER_S = tuple(0.9 * mbit * 1e6 / 8 / 786432 for mbit in (50, 20, 8))
RETURN_FRACTION = 0.9
MEAN_ABSENCE_S = 1800
STEP_S = 10
MAX_DURATION_S = 6 * 3600

# Chunk counts by health and by the number of pieces that will return.
Chunks = defaultdict[tuple[int, int], float]
# Maps the pieces that a safe chunk is expected to lose during the emergency to a margin.
Policy = Callable[[float], int]


def create_chunks(offline_fraction: float) -> Chunks:
    chunks: Chunks = defaultdict(float)
    for health in (28, 29, 30):
        for lost_count in range(health - 9):
            chunks[health - lost_count, 0] += (
                CHUNK_COUNT / 3 * math.comb(health, lost_count)
                * offline_fraction**lost_count * (1 - offline_fraction) ** (health - lost_count)
            )
    return chunks


def apply_churn(chunks: Chunks, departures_per_s: float) -> None:
    for (health, absent_count), count in list(chunks.items()):
        if count < 1:
            continue
        departed = count * health * departures_per_s * STEP_S
        returned = count * absent_count * STEP_S / MEAN_ABSENCE_S
        chunks[health, absent_count] -= departed + returned
        chunks[health - 1, absent_count + 1] += departed * RETURN_FRACTION
        chunks[health - 1, absent_count] += departed * (1 - RETURN_FRACTION)
        if absent_count > 0:
            chunks[health + 1, absent_count - 1] += returned


def list_splits(total: int) -> list[tuple[int, int, int]]:
    return [(a, b, total - a - b) for a in range(total + 1) for b in range(total - a + 1)]


@functools.cache
def plan_repairs(health: int, min_built_count: int) -> tuple[float, dict[int, float]]:
    """Returns the least host-seconds per repair, and the share of each count of built pieces."""
    splits = list_splits(health)
    # A plan builds count pieces from 19 - count sources, of which each sends count / 9 pieces.
    plans = [
        (split_index, count, sources)
        for split_index, split in enumerate(splits)
        for count in range(min(9, min_built_count), 10)
        for sources in itertools.product(*(range(size + 1) for size in split))
        if sum(sources) == 19 - count
    ]
    solution = linprog(
        c=[0] * len(plans) + [1],
        A_ub=[
            [sources[link] * count / 9 for _, count, sources in plans] + [-fraction * rate]
            for link, (fraction, rate) in enumerate(zip(LINK_FRACTIONS, LINK_PIECES_PER_S))
        ],
        b_ub=[0] * len(LINK_FRACTIONS),
        A_eq=[[plan[0] == index for plan in plans] + [0] for index in range(len(splits))],
        b_eq=multinomial.pmf(splits, health, LINK_FRACTIONS),
    )
    shares: defaultdict[int, float] = defaultdict(float)
    for (_, count, _), share in zip(plans, solution.x):
        shares[max(count, min_built_count)] += share
    return solution.fun, shares


def repair_chunks(chunks: Chunks, target_health: int, host_seconds: float) -> float:
    """Repairs worst first for host_seconds, and returns the chunk count."""
    repaired_count = 0.0
    for health, absent_count in sorted(key for key in chunks if key[0] < SAFE_HEALTH):
        cost, shares = plan_repairs(max(10, health), target_health - health)
        count = min(chunks[health, absent_count], host_seconds / cost)
        chunks[health, absent_count] -= count
        for built_count, share in shares.items():
            chunks[health + built_count, absent_count] += count * share
        host_seconds -= count * cost
        repaired_count += count
    return repaired_count


def count_at_risk(chunks: Chunks) -> float:
    return sum(count for (health, _), count in chunks.items() if health < SAFE_HEALTH)


def measure_minutes(offline_count: int, churn_percent_per_h: float, policy: Policy) -> float:
    chunks = create_chunks(offline_count / HOST_COUNT)
    departures_per_s = churn_percent_per_h / 100 / 3600
    host_seconds = (HOST_COUNT - offline_count) * STEP_S
    remaining_s = 0.0
    for elapsed_s in range(STEP_S, MAX_DURATION_S, STEP_S):
        apply_churn(chunks, departures_per_s)
        margin = policy(SAFE_HEALTH * departures_per_s * remaining_s)
        repaired_count = repair_chunks(chunks, SAFE_HEALTH + margin, host_seconds)
        if count_at_risk(chunks) < 1:
            return elapsed_s / 60
        remaining_s = count_at_risk(chunks) / repaired_count * STEP_S
    return math.inf


def main() -> None:
    policies: dict[str, Policy] = {
        "0": lambda _: 0,
        "1": lambda _: 1,
        "2": lambda _: 2,
        "0.1": lambda loss: min(2, int(loss + 0.9)),
        "0.25": lambda loss: min(2, int(loss + 0.75)),
        "0.5": lambda loss: min(2, int(loss + 0.5)),
        "1.0": lambda loss: min(2, int(loss)),
    }
    print("offline", "churn_%/h", *policies, sep="\t")
    for offline_count in (700, 1000):
        for churn_percent_per_h in (0, 0.5, 1, 2, 3, 5, 10):
            minutes = [
                f"{measure_minutes(offline_count, churn_percent_per_h, policy):.1f}"
                for policy in policies.values()
            ]
            print(offline_count, churn_percent_per_h, *minutes, sep="\t")


if __name__ == "__main__":
    main()
