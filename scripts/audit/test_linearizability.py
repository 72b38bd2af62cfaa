"""Run with: python3 -B -m unittest discover -s scripts/audit"""

import math
import random
import unittest

from linearizability import ABSENT, Operation, find_violation


def create_write(start, written, end=None, expected=None):
    return Operation("key", start, end or start + 1, expected, written)


def create_rejection(start, rejected):
    return Operation("key", start, start + 1, rejected=rejected)


def has_order(operations, value=ABSENT):
    """The reference: tries every order, in which indeterminate writes are optional."""
    first_end = min((operation.end for operation in operations), default=math.inf)
    return first_end == math.inf or any(
        has_order(operations[:index] + operations[index + 1 :], operation.written or value)
        for index, operation in enumerate(operations)
        if operation.start <= first_end and operation.expected in (None, value) and operation.rejected != value
    )


def draw_history(generator):
    values = [ABSENT]
    operations = []
    for index in range(generator.randint(2, 7)):
        start = index + generator.random()
        end = start + 3 * generator.random()
        condition = generator.choice(values)
        kind = generator.choice(["put", "conditional_put", "delete", "read", "rejection"])
        if kind in ("conditional_put", "rejection") and condition != ABSENT:
            # A client learns an ETag from a read.
            operations.append(Operation("key", start - 0.5, start - 0.1, condition))
        if kind == "read":
            operations.append(Operation("key", start, end, condition))
        elif kind == "rejection":
            operations.append(Operation("key", start, end, rejected=condition))
        else:
            values.append(ABSENT if kind == "delete" else f"etag-{index}")
            expected = condition if kind == "conditional_put" else None
            operations.append(Operation("key", start, generator.choice([end, math.inf]), expected, values[-1]))
    return operations


class LinearizabilityTest(unittest.TestCase):
    def test_finds_rejection_of_current_value(self):
        rejection = create_rejection(2, "a")
        self.assertEqual(rejection, find_violation([create_write(0, "a"), rejection]))

    def test_finds_rejected_creation_of_absent_key(self):
        self.assertIsNotNone(find_violation([create_rejection(0, ABSENT)]))

    def test_accepts_rejection_after_overwrite(self):
        self.assertIsNone(find_violation([create_write(0, "a"), create_write(2, "b"), create_rejection(4, "a")]))

    def test_accepts_rejection_after_indeterminate_write_unless_old_value_returns(self):
        operations = [create_write(0, "a"), create_write(2, "b", math.inf), create_rejection(4, "a")]
        self.assertIsNone(find_violation(operations))
        self.assertIsNotNone(find_violation([*operations, Operation("key", 6, 7, "a")]))

    def test_agrees_with_exhaustive_search(self):
        for seed in range(20_000):
            operations = draw_history(random.Random(seed))
            self.assertEqual(has_order(operations), find_violation(operations) is None, f"seed {seed}: {operations}")
