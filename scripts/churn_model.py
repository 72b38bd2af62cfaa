#!/usr/bin/env python3
"""Prints how often ideal repair loses chunks, in the model of journal/sustained-churn.md.

The cluster is that of scenarios/limits/churn-070.json. Needs numpy.
"""

from dataclasses import dataclass

import numpy as np

HOST_COUNT = 100
CHUNK_COUNT = 2340
DURATION_S = 240
SEED_COUNT = 30
DATA_PIECES = 10
TOTAL_PIECES = 30
REPAIR_THRESHOLD = 27
# Each element is a tenth of the hosts, in pieces of 96 KiB per second.
LINK_RATES = np.array([6.25] * 6 + [2.5] * 3 + [1.0]) * 1e6 / 8 / 98304
# A link's unused time counts for this long.
MAX_CREDIT_S = 3


@dataclass(frozen=True)
class Policy:
    name: str
    # Repairs pass this many worse chunks whose sources are busy, as started repairs do.
    max_passed_count: int
    prefers_empty_hosts: bool


POLICIES = (
    Policy("worst first", 150, False),
    Policy("worst first, emptiest targets", 150, True),
    Policy("any order, emptiest targets", CHUNK_COUNT, True),
)


def repair_chunks(
    policy: Policy, pieces: np.ndarray, rates: np.ndarray, credits: np.ndarray
) -> None:
    """Completes chunks at once, as far as the credits of the uplinks and downlinks allow."""
    uplinks, downlinks = credits
    healths = pieces.sum(axis=1)
    stored_counts = pieces.sum(axis=0)
    passed_count = 0
    for chunk in np.argsort(healths):
        if healths[chunk] > REPAIR_THRESHOLD or passed_count == policy.max_passed_count:
            return
        if healths[chunk] < DATA_PIECES:
            continue
        sources = np.flatnonzero(pieces[chunk] & (uplinks >= 1))
        targets = np.flatnonzero(~pieces[chunk] & (downlinks >= 1))
        missing_count = TOTAL_PIECES - healths[chunk]
        if len(sources) < DATA_PIECES or len(targets) < missing_count:
            passed_count += 1
            continue
        uplinks[sources[np.argsort(((1 - uplinks) / rates)[sources])[:DATA_PIECES]]] -= 1
        costs = (stored_counts if policy.prefers_empty_hosts else 1 - downlinks) / rates
        targets = targets[np.argsort(costs[targets])[:missing_count]]
        downlinks[targets] -= 1
        stored_counts[targets] += 1
        pieces[chunk, targets] = True


def count_lost_chunks(policy: Policy, percent_per_hour: int, seed: int) -> int:
    random = np.random.default_rng(seed)
    rates = np.resize(LINK_RATES, HOST_COUNT)
    credits = np.zeros((2, HOST_COUNT))
    host_ranks = random.random((CHUNK_COUNT, HOST_COUNT)).argsort(axis=1)
    pieces = host_ranks < random.integers(21, TOTAL_PIECES + 1, (CHUNK_COUNT, 1))
    for _ in range(DURATION_S):
        replaced = random.random(HOST_COUNT) < percent_per_hour / 100 / 3600
        pieces[:, replaced] = False
        rates[replaced] = random.choice(LINK_RATES, replaced.sum())
        credits = np.minimum(credits + rates, MAX_CREDIT_S * rates)
        repair_chunks(policy, pieces, rates, credits)
    return int((pieces.sum(axis=1) < DATA_PIECES).sum())


def main() -> None:
    for policy in POLICIES:
        for percent_per_hour in (2000, 2500, 3000, 3500):
            losing_count = sum(
                count_lost_chunks(policy, percent_per_hour, seed) > 0 for seed in range(SEED_COUNT)
            )
            print(
                f"{policy.name}, {percent_per_hour}% per hour: "
                f"{losing_count} of {SEED_COUNT} seeds lose chunks",
                flush=True,
            )


if __name__ == "__main__":
    main()
