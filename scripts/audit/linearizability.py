"""A complete linearizability search over the operations of one key."""

import collections
import dataclasses
import math

ABSENT = "absent"

# The value of a write without a definite answer that no read returned.
UNOBSERVED = "unobserved"


@dataclasses.dataclass(frozen=True)
class Operation:
    """A read sets `expected`, a write sets `written`, and a conditional write sets both.

    A write that failed its precondition sets only `rejected`, the value that the key did not have.
    Values are ETags or ABSENT. A write without a definite answer has an infinite `end`: it may
    take effect at any later time, or never.
    """

    key: str
    start: float
    end: float
    expected: str | None = None
    written: str | None = None
    rejected: str | None = None


def find_violation(operations):
    """Returns the first operation that no order explains, or None.

    Written ETags are unique, and the ETag of a condition comes from a read in operations.
    """
    first_observations = {}
    for operation in sorted(operations, key=lambda operation: operation.end):
        first_observations.setdefault(operation.expected, operation.end)
    events = []
    for index, operation in enumerate(operations):
        end = operation.end
        if end == math.inf and operation.written != ABSENT:
            end = max(operation.start, first_observations.get(operation.written, math.inf))
        if end < math.inf:
            events += [(operation.start, "call", index), (end, "return", index)]
        else:
            events.append((operation.start, "indeterminate", index))

    # A state is (value, open operations that have taken effect, indeterminate writes used).
    states = {(ABSENT, frozenset(), frozenset())}
    open_operations = {}
    indeterminate_writes = {}
    for _, kind, index in sorted(events):
        if kind == "indeterminate":
            indeterminate_writes[index] = operations[index]
        elif kind == "call":
            open_operations[index] = operations[index]
        else:
            reachable_states = expand_states(states, open_operations, indeterminate_writes)
            states = prune_states(
                (value, applied - {index}, used) for value, applied, used in reachable_states if index in applied
            )
            del open_operations[index]
            if not states:
                return operations[index]
    return None


def prune_states(states):
    """Drops each state that differs from another only by having used more indeterminate writes."""
    used_sets = collections.defaultdict(list)
    for value, applied, used in sorted(states, key=lambda state: len(state[2])):
        if not any(other <= used for other in used_sets[value, applied]):
            used_sets[value, applied].append(used)
    return {(*state, used) for state, sets in used_sets.items() for used in sets}


def expand_states(states, open_operations, indeterminate_writes):
    """Returns every state that some sequence of the open operations reaches."""
    reached = set(states)
    stack = list(states)
    while stack:
        value, applied, used = stack.pop()
        pending = {index: operation for index, operation in open_operations.items() if index not in applied}
        successors = {
            (operation.written or value, applied | {index}, used)
            for index, operation in pending.items()
            if operation.expected in (None, value) and operation.rejected != value
        }
        # An indeterminate write is only applied if a pending operation requires its effect.
        required_values = set()
        if value != ABSENT and any(ABSENT == other.expected or value == other.rejected for other in pending.values()):
            required_values.add(ABSENT)
        if any(value == other.rejected for other in pending.values()):
            required_values.add(UNOBSERVED)
        for new_value in required_values:
            # A conditional write is used first, because an unconditional one applies in every state.
            candidates = [
                (write.expected is None, index)
                for index, write in indeterminate_writes.items()
                if index not in used
                and write.expected in (None, value)
                and (write.written == ABSENT) == (new_value == ABSENT)
            ]
            if candidates:
                successors.add((new_value, applied, used | {min(candidates)[1]}))
        stack += successors - reached
        reached |= successors
    return reached
