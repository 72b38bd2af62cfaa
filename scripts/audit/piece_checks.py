"""Checks of docs/returned-pieces.md, docs/providers.md and docs/formats/host-log.md."""

import collections
import csv
import random
import signal
import time

from assertions import require_at_most, require_equal
from cluster import wait_until
from outages import pause_repair, recover_hosts, take_hosts_offline, wait_for_repair


def store_chunk(cluster, workload, key):
    """Saves a file of one full chunk, and returns a function that queries that chunk."""
    workload.put_object(workload.clients[0], key, random.Random(1), size=workload.chunk_bytes)
    return lambda: cluster.admin_api.list_chunks(workload.bucket, key)[0]


def read_from_hosts(cluster, workload, key, host_ids):
    """Takes the chunk's other hosts offline, and reads it whole and in ranges."""
    (chunk,) = cluster.admin_api.list_chunks(workload.bucket, key)
    take_hosts_offline(cluster, set(chunk["piece_hosts"]) - {0} - set(host_ids))
    generator = random.Random(1)
    for client in workload.clients:
        for action in (workload.read_range, workload.read_range, workload.read_object):
            action(client, key, generator)


def complete_chunk(cluster, workload):
    """A repair that begins after the whole outage is known takes a chunk from 10 pieces to 30, within its indexes."""
    key = "saved/completed"
    with pause_repair(cluster):
        get_chunk = store_chunk(cluster, workload, key)
        holders = get_chunk()["hosts"]
        read_from_hosts(cluster, workload, key, holders[-10:])
        cluster.run_command("repair", "resume")
        wait_until(f"{key} has 30 pieces", lambda: len(set(get_chunk()["hosts"]) - set(holders[:-10])) == 30)
        cluster.run_command("repair", "pause")
        index_count = {"reed_solomon": 40, "product_matrix": 49}[get_chunk()["code"]]
        require_at_most("the count of locations", len(get_chunk()["piece_hosts"]), index_count)
        read_from_hosts(cluster, workload, key, [host for host in get_chunk()["hosts"] if host not in holders][-10:])


def count_returned_pieces(cluster, workload):
    """Pieces of returning hosts count without a repair, and a drain releases one without a transfer."""
    key = "saved/returned"
    with pause_repair(cluster):
        get_chunk = store_chunk(cluster, workload, key)
        absent_ids = get_chunk()["hosts"][:8]
        take_hosts_offline(cluster, absent_ids)
        cluster.run_command("repair", "resume")
        wait_for_repair(cluster)
        cluster.run_command("repair", "pause")
        expected_ids = set(get_chunk()["hosts"] + absent_ids)
        recover_hosts(cluster, absent_ids)
        wait_until("returned pieces are live", lambda: set(get_chunk()["hosts"]) == expected_ids)
        require_equal("health and surplus", (get_chunk()["health"], get_chunk()["surplus"]), (30, 8))
        cluster.run_command("repair", "resume")
        drained_id = absent_ids.pop()
        cluster.run_command("host", "drain", "--wait", drained_id)
        cluster.run_command("host", "cancel-drain", drained_id)
        require_equal("the hosts after a drain", set(get_chunk()["hosts"]), expected_ids - {drained_id})
        cluster.run_command("repair", "pause")
        read_from_hosts(cluster, workload, key, absent_ids + get_chunk()["hosts"][-3:])


def spread_relabelled_hosts(cluster, workload):
    """If 15 holders of a chunk become one provider, pieces move until no chunk exceeds the cap. Health never falls."""
    get_chunk = store_chunk(cluster, workload, "saved/spread")
    initial_chunk = get_chunk()
    host_ids = set(initial_chunk["hosts"][:15])
    addresses = {host["address"] for host in cluster.query_json("host", "list") if host["id"] in host_ids}
    rows = list(csv.DictReader((cluster.directory / "nodes/host-0/hosts.csv").read_text().splitlines()[1:]))
    providers = {host["address"]: host["provider"] for host in cluster.query_json("host", "list")}

    def import_hosts(get_provider):
        with open(cluster.directory / "relabelled.csv", "w", newline="") as file:
            writer = csv.DictWriter(file, rows[0].keys())
            writer.writeheader()
            writer.writerows(
                row | {"provider": get_provider(row["address"])} for row in rows if row["address"] in addresses
            )
        cluster.run_command("host", "import", "--trust-providers", file.name)

    def meets_cap(chunk):
        counts = collections.Counter(host_id in host_ids for host_id in chunk["piece_hosts"] if host_id)
        return counts[True] <= 5 or counts[False] >= 25

    def is_spread():
        require_at_most("the decrease of health", initial_chunk["health"] - get_chunk()["health"], 0)
        spread = cluster.admin_api.query_json("status")["spread"]
        return meets_cap(get_chunk()) and not spread["recounting"] and not spread["misplaced_chunks"]

    import_hosts(lambda _: "merged")
    try:
        wait_until("no chunk is misplaced", is_spread)
        for key in workload.saved_keys:
            chunks = cluster.admin_api.list_chunks(workload.bucket, key)
            require_equal(f"the misplaced chunks of {key}", [chunk for chunk in chunks if not meets_cap(chunk)], [])
    finally:
        import_hosts(providers.get)


def damage_host_index(cluster, workload):
    """A killed host loses no piece if its index files are damaged, truncated or missing."""
    generator = random.Random(1)

    def flip_bits(path):
        content = bytearray(path.read_bytes())
        for offset in generator.sample(range(len(content)), min(20, len(content))):
            content[offset] ^= 1
        path.write_bytes(content)

    def truncate_file(path):
        content = path.read_bytes()
        path.write_bytes(content[: len(content) // 2])

    def delete_file(path):
        path.unlink()

    def list_live_pieces():
        return {
            (key, chunk["offset"], host_id)
            for key in workload.saved_keys
            for chunk in cluster.admin_api.list_chunks(workload.bucket, key)
            for host_id in chunk["hosts"]
        }

    with pause_repair(cluster):
        cluster.run_command("gc", "--grace-s", 1)
        offline_ids = cluster.admin_api.list_offline_hosts()
        for damage_file in (flip_bits, truncate_file, delete_file):
            store_chunk(cluster, workload, f"saved/{damage_file.__name__}")
            live_pieces = list_live_pieces()
            cluster.send_signal(signal.SIGKILL, "host-0")
            paths = list(cluster.directory.glob("nodes/host-0/pieces/*.index"))
            require_equal("the existence of index files", bool(paths), True)
            for path in paths:
                damage_file(path)
            cluster.start_processes()
            wait_until("hosts are online", lambda: cluster.admin_api.list_offline_hosts() == offline_ids)
            wait_until("hosts are reconciled", lambda: not cluster.query_json("gc", "--restore")["skipped_hosts"])
            time.sleep(2)
            require_equal(f"the pieces lost by {damage_file.__name__}", live_pieces - list_live_pieces(), set())
