"""Saves, loads and checks the record of a workload."""

import collections
import dataclasses
import json

from linearizability import Operation, find_violation
from version_rules import find_version_violations
from workload import CONTENDED_KEYS


def save_record(workload, output_directory):
    record = {
        "operations": list(map(dataclasses.asdict, workload.operations)),
        "version_events": list(map(repr, workload.version_events)),
        "requests": workload.requests,
        "contents": {etag: (content.start, content.stop) for etag, content in workload.slices_by_etag.items()},
    }
    (output_directory / "record.json").write_text(json.dumps(record))


def load_record(workload, output_directory):
    record = json.loads((output_directory / "record.json").read_text())
    workload.operations = [Operation(**fields) for fields in record["operations"]]
    workload.slices_by_etag = {etag: slice(*bounds) for etag, bounds in record["contents"].items()}


def check_record(workload):
    """Prints a summary, and returns the exit status."""
    operations_by_key = workload.group_operations()
    violations = [f"no order explains {found}" for found in map(find_violation, operations_by_key.values()) if found]
    violations += find_version_violations(workload.version_events) + workload.violations
    summary = {
        "successful_actions": sum(request.error_code is None for request in workload.requests),
        "checked_operations": len(workload.operations),
        "version_events": collections.Counter(type(event).__name__ for event in workload.version_events),
        "keys": len(operations_by_key),
        "rejected_stale_histories": count_rejected_stale_histories(operations_by_key),
        "violations": violations,
    }
    print(json.dumps(summary, indent=2))
    return 1 if violations or not summary["rejected_stale_histories"] else 0


def count_rejected_stale_histories(operations_by_key):
    """Shows that the search can fail: reads that are moved 5 s later return stale values."""

    def delay_read(operation):
        delay_s = 0 if operation.written else 5
        return dataclasses.replace(operation, start=operation.start + delay_s, end=operation.end + delay_s)

    return sum(bool(find_violation(list(map(delay_read, operations_by_key[key])))) for key in CONTENDED_KEYS)
