"""Audits a running test cluster while its machines fail. The caller causes the failures.

Export WIMBREL_CONFIG and the variables of a new subscriber. `run` needs all machines up at its end, and also reports
each confirmed piece that an online host has lost. `read-back` reads everything again later, for example with repair
paused and hosts offline; it needs the same client machine, without a reboot.
"""

import argparse
import concurrent.futures
import contextlib
import json
import os
import pathlib
import sys
import time

import urllib3
from admin_api import CONNECTION_COUNT, MAX_LISTED_COUNT, AdminApi
from cluster import collect_garbage, run_program
from record import check_record, load_record, save_record
from workload import Workload

REPORT_INTERVAL_S = 10
SCAN_INTERVAL_S = 5


def parse_arguments():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("action", choices=["run", "read-back"])
    parser.add_argument("--output-dir", type=pathlib.Path, required=True, help="holds the record; `run` creates it")
    parser.add_argument("--gateways", nargs="+", required=True, metavar="URL")
    parser.add_argument("--admin-url", required=True)
    parser.add_argument("--program", default="wimbrel")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration-s", type=int, default=600)
    return parser.parse_args()


def scan_pieces(admin_api, workload):
    """Returns the recorded pieces of saved keys that are not live although their hosts are online."""
    offline_hosts = admin_api.list_offline_hosts()

    def scan_key(key):
        pieces = {
            (key, chunk["offset"], host_id)
            for chunk in admin_api.list_chunks(workload.bucket, key)
            for host_id in set(chunk["piece_hosts"]) - set(chunk["hosts"]) - offline_hosts - {0}
        }
        if pieces:
            offline_hosts.update(admin_api.list_offline_hosts())
        return pieces

    with concurrent.futures.ThreadPoolExecutor(CONNECTION_COUNT) as executor:
        pieces = set().union(*executor.map(scan_key, list(workload.saved_keys)))
    return {(key, offset, host_id) for key, offset, host_id in pieces if host_id not in offline_hosts}


def watch_pieces(admin_api, workload, scans, stop_event):
    """Scans during the run, because repair later replaces a lost piece."""
    while not stop_event.wait(SCAN_INTERVAL_S):
        with contextlib.suppress(urllib3.exceptions.HTTPError):
            scans.append(scan_pieces(admin_api, workload))


def run_workload(admin_api, workload, arguments):
    arguments.output_dir.mkdir(parents=True)
    scans = []
    with workload.run_clients(
        arguments.seed,
        lambda stop_event: collect_garbage(arguments.program, {}, stop_event),
        lambda stop_event: watch_pieces(admin_api, workload, scans, stop_event),
    ):
        for _ in range(0, arguments.duration_s, REPORT_INTERVAL_S):
            with workload.report_requests(time.strftime("%T")):
                time.sleep(REPORT_INTERVAL_S)
    workload.read_back()
    save_record(workload, arguments.output_dir)
    # A shard learns late that a host has returned, so two consecutive scans must agree during faults.
    lost_pieces = scan_pieces(admin_api, workload).union(*map(set.intersection, scans, scans[1:]))
    print(f"{len(scans) + 1} scans found {len(lost_pieces)} lost pieces")
    for key, offset, host_id in sorted(lost_pieces):
        workload.violations.append(f"host {host_id} lost its piece of {key} at offset {offset}")
    inventory = json.loads(run_program(arguments.program, {}, "gc", "--dry-run", "--json"))
    print(inventory)
    if inventory["missing_pieces"] or inventory["skipped_hosts"]:
        workload.violations.append(f"every host must list its referenced pieces, but the result was {inventory}")
    run_program(arguments.program, {}, "fsck")


def read_back(admin_api, workload, arguments):
    """Reads every recorded key that has enough pieces on the hosts that are online."""
    load_record(workload, arguments.output_dir)
    files = admin_api.query_json("unavailable-files", limit=MAX_LISTED_COUNT)
    print(f"{len(admin_api.list_offline_hosts())} offline hosts, {len(files)} unavailable files")
    workload.read_back({file["path"].removeprefix(f"{workload.bucket}/") for file in files})
    print(f"{len(admin_api.list_offline_hosts())} offline hosts at the end")


def main():
    arguments = parse_arguments()
    config_file = pathlib.Path(os.environ["WIMBREL_CONFIG"])
    config = json.loads(config_file.read_text())
    admin_api = AdminApi(arguments.admin_url, config_file.parent / config["credentials_directory"])
    workload = Workload(os.environ, arguments.gateways, config["data_pieces"] * config["piece_bytes"])
    (run_workload if arguments.action == "run" else read_back)(admin_api, workload, arguments)
    return check_record(workload)


if __name__ == "__main__":
    sys.exit(main())
