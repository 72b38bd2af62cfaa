"""A complete linearizability search over the operations of one key."""

import dataclasses
import math

ABSENT = "absent"


@dataclasses.dataclass(frozen=True)
class Operation:
    """A read sets `expected`, a write sets `written`, and a conditional write sets both.

    Values are ETags or ABSENT. A write without a definite answer has an infinite `end`: it may
    take effect at any later time, or never.
    """

    key: str
    start: float
    end: float
    expected: str | None = None
    written: str | None = None


def find_violation(operations):
    """Returns the first operation that no order explains, or None. Written ETags are unique."""
    first_observations = {}
    for operation in sorted(operations, key=lambda operation: operation.end):
        first_observations.setdefault(operation.expected, operation.end)
    events = []
    for index, operation in enumerate(operations):
        end = operation.end
        if end == math.inf and operation.written == ABSENT:
            events.append((operation.start, "indeterminate_delete", index))
            continue
        if end == math.inf:
            end = max(operation.start, first_observations.get(operation.written, math.inf))
        if end < math.inf:
            events += [(operation.start, "call", index), (end, "return", index)]

    # A state is (value, open operations that have taken effect, indeterminate deletes used).
    states = {(ABSENT, frozenset(), 0)}
    open_operations = {}
    delete_count = 0
    for _, kind, index in sorted(events):
        if kind == "indeterminate_delete":
            delete_count += 1
        elif kind == "call":
            open_operations[index] = operations[index]
        else:
            reachable_states = expand_states(states, open_operations, delete_count)
            fewest_deletes = {}
            for value, applied, used_count in sorted(reachable_states, key=lambda state: state[2]):
                if index in applied:
                    fewest_deletes.setdefault((value, applied - {index}), used_count)
            states = {(*state, used_count) for state, used_count in fewest_deletes.items()}
            del open_operations[index]
            if not states:
                return operations[index]
    return None


def expand_states(states, open_operations, delete_count):
    """Returns every state that some sequence of the open operations reaches."""
    reached = set(states)
    stack = list(states)
    while stack:
        value, applied, used_count = stack.pop()
        successors = {
            (operation.written or value, applied | {index}, used_count)
            for index, operation in open_operations.items()
            if index not in applied and operation.expected in (None, value)
        }
        if used_count < delete_count and value != ABSENT:
            successors.add((ABSENT, applied, used_count + 1))
        stack += successors - reached
        reached |= successors
    return reached
