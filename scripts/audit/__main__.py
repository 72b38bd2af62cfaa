"""Checks what S3 clients observe while hosts and processes fail. It shares no code with Wimbrel."""

import argparse
import collections
import concurrent.futures
import dataclasses
import json
import pathlib
import sys
import threading
import time

from cluster import Cluster
from linearizability import find_violation
from phases import PHASES
from workload import CONTENDED_KEYS, Workload

CLIENT_COUNT = 8
PHASE_INTERVAL_S = 5


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 scripts/audit", description=__doc__)
    parser.add_argument("--output-dir", type=pathlib.Path, required=True, help="a directory that does not exist")
    parser.add_argument("--program", default=str(pathlib.Path(__file__).resolve().parents[2] / "wimbrel"))
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--piece-bytes", type=int, default=70_000)
    parser.add_argument("--base-port", type=int, default=13_000)
    parser.add_argument("--phases", nargs="+", choices=PHASES, default=list(PHASES))
    return parser.parse_args()


def collect_garbage(cluster, stop_event):
    """The short grace period makes collection race with uploads."""
    while not stop_event.wait(10):
        cluster.run_command("gc", "--grace-s", 2, check=False)


def run_phases(cluster, workload, arguments):
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT + 1) as executor:
        tasks = [executor.submit(collect_garbage, cluster, stop_event)] + [
            executor.submit(workload.run_client, arguments.seed * CLIENT_COUNT + index, stop_event)
            for index in range(CLIENT_COUNT)
        ]
        try:
            time.sleep(PHASE_INTERVAL_S)
            for name in arguments.phases:
                start, first_index = time.monotonic(), len(workload.requests)
                PHASES[name](cluster, workload)
                time.sleep(PHASE_INTERVAL_S)
                requests = workload.requests[first_index:]
                errors = collections.Counter(f"{action} {code}" for _, _, action, code in requests if code)
                print(f"{name}: {time.monotonic() - start:.0f} s, {len(requests)} actions, {dict(errors)}", flush=True)
        finally:
            stop_event.set()
        for task in tasks:
            task.result()


def count_rejected_stale_histories(operations_by_key):
    """Shows that the search can fail: reads that are moved 5 s later return stale values."""

    def delay_read(operation):
        delay_s = 0 if operation.written else 5
        return dataclasses.replace(operation, start=operation.start + delay_s, end=operation.end + delay_s)

    return sum(bool(find_violation(list(map(delay_read, operations_by_key[key])))) for key in CONTENDED_KEYS)


def find_logged_secrets(cluster):
    secrets = [
        cluster.environment["AWS_SECRET_ACCESS_KEY"],
        (cluster.directory / "credentials/admin.token").read_text().strip(),
        (cluster.directory / "credentials/master.key").read_text().strip(),
    ]
    for host_list in cluster.directory.glob("nodes/*/hosts.csv"):
        secrets += [row.rsplit(",", 1)[1] for row in host_list.read_text().splitlines()[2:]]
    logs = {log: log.read_text() for log in cluster.directory.glob("logs/*")}
    return [f"{log} contains a secret" for log, text in logs.items() if any(secret in text for secret in secrets)]


def main():
    arguments = parse_arguments()
    arguments.output_dir.mkdir(parents=True)
    settings = {
        "piece_bytes": arguments.piece_bytes,
        "backup_interval_s": 20,
        "backup_retention_count": 1,
        "trash_retention_s": 40,
    }
    cluster = Cluster(arguments.program, arguments.output_dir.resolve() / "cluster", arguments.base_port, settings)
    try:
        cluster.start_processes()
        workload = Workload(cluster.environment, cluster.endpoints, 10 * arguments.piece_bytes)
        run_phases(cluster, workload, arguments)
        workload.read_back()
        cluster.run_command("fsck")
    finally:
        cluster.stop_processes()
    record = {"operations": list(map(dataclasses.asdict, workload.operations)), "requests": workload.requests}
    (arguments.output_dir / "record.json").write_text(json.dumps(record))
    operations_by_key = workload.group_operations()
    violations = workload.violations + find_logged_secrets(cluster)
    violations += [f"no order explains {found}" for found in map(find_violation, operations_by_key.values()) if found]
    summary = {
        "successful_actions": sum(code is None for *_, code in workload.requests),
        "checked_operations": len(workload.operations),
        "keys": len(operations_by_key),
        "rejected_stale_histories": count_rejected_stale_histories(operations_by_key),
        "violations": violations,
    }
    print(json.dumps(summary, indent=2))
    return 1 if violations or not summary["rejected_stale_histories"] else 0


if __name__ == "__main__":
    sys.exit(main())
