"""Checks what S3 clients observe while hosts and processes fail. It shares no code with Wimbrel."""

import argparse
import pathlib
import sys
import time

from accounts import create_key_clients
from assertions import record_failure
from availability import find_unexplained_failures
from checks import CHECKS
from cluster import Cluster, collect_garbage
from phases import PHASES
from record import check_record, save_record
from upgrade import upgrade_cluster
from version_workload import VersionWorkload
from workload import Workload

PHASE_INTERVAL_S = 5


def parse_arguments():
    parser = argparse.ArgumentParser(prog="python3 scripts/audit", description=__doc__)
    parser.add_argument("--output-dir", type=pathlib.Path, required=True, help="a directory that does not exist")
    parser.add_argument("--program", default=str(pathlib.Path(__file__).resolve().parents[2] / "wimbrel"))
    parser.add_argument("--upgrade-from", help="the program of a release with a lower feature level, to start with")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--piece-bytes", type=int, default=70_000)
    parser.add_argument("--base-port", type=int, default=13_000)
    parser.add_argument("--phases", nargs="*", choices=PHASES, default=list(PHASES))
    parser.add_argument("--checks", nargs="*", choices=CHECKS, default=list(CHECKS))
    return parser.parse_args()


def run_phases(cluster, workload, arguments):
    with workload.run_clients(
        arguments.seed, lambda stop_event: collect_garbage(arguments.program, cluster.environment, stop_event)
    ):
        time.sleep(PHASE_INTERVAL_S)
        if arguments.upgrade_from:
            with workload.report_requests("upgrade"), record_failure("upgrade", workload):
                upgrade_cluster(cluster, workload, arguments.program, arguments.seed)
        workload.append_clients = create_key_clients(cluster, "key", "create", workload.bucket, "--access=append")
        versions = VersionWorkload(cluster, workload, "versioned")
        with versions.run_clients(arguments.seed):
            time.sleep(PHASE_INTERVAL_S)
            for name in arguments.phases:
                with workload.report_requests(name):
                    with record_failure(name, workload):
                        PHASES[name](cluster, workload)
                    time.sleep(PHASE_INTERVAL_S)
    for request in find_unexplained_failures(workload.requests, workload.outages):
        workload.violations.append(f"no outage explains {request}")
        print(workload.violations[-1], flush=True)
    versions.read_back()
    with record_failure("delete_subscriber", workload):
        versions.delete_subscriber()


def run_checks(cluster, workload, names):
    for name in names:
        start = time.monotonic()
        with record_failure(name, workload):
            CHECKS[name](cluster, workload)
            print(f"{name}: {time.monotonic() - start:.0f} s", flush=True)
    with record_failure("fsck", workload):
        cluster.run_command("fsck")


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
        "metadata_replacement_delay_s": 30,
    }
    if not arguments.upgrade_from:
        settings["lifecycle_day_s"] = 20
    program = arguments.upgrade_from or arguments.program
    cluster = Cluster(program, arguments.output_dir.resolve() / "cluster", arguments.base_port, settings)
    try:
        cluster.start_processes()
        workload = Workload(cluster.environment, cluster.endpoints, 10 * arguments.piece_bytes)
        run_phases(cluster, workload, arguments)
        workload.read_back()
        run_checks(cluster, workload, arguments.checks)
    finally:
        cluster.stop_processes()
    save_record(workload, arguments.output_dir)
    workload.violations += find_logged_secrets(cluster)
    return check_record(workload)


if __name__ == "__main__":
    sys.exit(main())
