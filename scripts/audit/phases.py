"""The fault phases. Each takes the cluster and the workload, and runs while clients send requests."""

import collections
import concurrent.futures
import contextlib
import json
import random
import shutil
import signal
import threading
import time
from collections.abc import Iterator

from cluster import Cluster, is_ready, wait_until
from outages import select_hosts, take_hosts_offline
from workload import Workload


def leave_ten_pieces(cluster, workload):
    """A chunk is readable at 10 pieces, is repaired, and is then readable from rebuilt pieces alone.

    The first repair races with the detection, and need not replace the pieces of hosts that were marked offline
    after it could begin. The second one begins after the detection, and must reach 30 pieces.
    """
    threshold = cluster.read_config()["repair_threshold"]
    key = "saved/ten-pieces"
    generator = random.Random(1)

    def list_holders():
        return cluster.query_json("health", f"{workload.bucket}/{key}")["chunks"][0]["hosts"]

    def wait_for_pieces(offline_ids, count):
        wait_until(f"{key} has {count} pieces", lambda: len(set(list_holders()) - set(offline_ids)) >= count)

    workload.put_object(workload.clients[0], key, generator, size=workload.chunk_bytes)
    holders = list_holders()
    cluster.run_command("fault", "hosts_offline", select_hosts(holders[10:]))
    workload.read_object(workload.clients[0], key, generator)
    wait_for_pieces(holders[10:], threshold + 1)
    cluster.run_command("repair", "pause")
    try:
        wait_until("no repair runs", lambda: not cluster.query_json("status")["started_chunks"])
        take_hosts_offline(cluster, holders[:10])
        workload.read_object(workload.clients[0], key, generator)
    finally:
        cluster.run_command("repair", "resume")
    wait_for_pieces(holders, 30)
    cluster.run_command("fault", "hosts_recover")


def damage_hosts(cluster, _):
    for arguments in (
        "hosts_offline --count 10 --duration-s 25",
        "hosts_slow --count 8 --latency-ms 700 --duration-s 25",
        "hosts_flap --count 5 --period-s 3 --duration-s 25",
        "hosts_full --count 8 --duration-s 20",
        "hosts_corrupt --count 4 --fraction 0.5",
        "hosts_drop_pieces --count 3 --fraction 0.5",
        "hosts_wipe --count 3",
    ):
        cluster.run_command("fault", *arguments.split())
    time.sleep(20)


def drain_hosts(cluster, workload):
    health = cluster.query_json("health", f"{workload.bucket}/{workload.saved_keys[-1]}")
    host_ids = health["chunks"][0]["hosts"][:3]
    cluster.run_command("host", "drain", "--wait", *host_ids)
    cluster.run_command("host", "remove", *host_ids)


def recode_chunks(cluster: Cluster, _: Workload) -> None:
    """Converts stored chunks to the other code, while hosts fail and a worker is killed."""
    config_path = cluster.directory / "recoding.json"
    config_path.write_text(json.dumps(cluster.read_config() | {"erasure_code": "reed_solomon"}))

    def wait_for_chunks(chunk_count: int) -> None:
        wait_until(
            f"{chunk_count} chunks are recoded",
            lambda: cluster.query_json("repair", "recode", "status")["recoded_chunks"] >= chunk_count,
        )

    cluster.run_command("repair", "recode", "start", "--config", config_path)
    try:
        wait_for_chunks(50)
        cluster.run_command("fault", "hosts_offline", "--count", 5, "--duration-s", 10)
        cluster.send_signal(signal.SIGKILL, "worker-0")
        cluster.start_processes()
        wait_for_chunks(500)
    finally:
        cluster.run_command("repair", "recode", "stop")


def pause_roles(cluster, workload):
    cluster.run_command("fault", "hosts_offline", "--count", 14, "--duration-s", 40)
    for names in (["metadata-0", "worker-0"], ["metadata-1", "scheduler-0"], ["gateway-0"]):
        cluster.pause_processes(7, *names)
        time.sleep(2)
    # This process serves every host.
    with workload.record_outage():
        cluster.pause_processes(7, "host-0")
    time.sleep(2)


def kill_all_processes(cluster, workload):
    cluster.run_command("fault", "hosts_wipe", "--count", 10)
    time.sleep(2)
    with workload.record_outage():
        cluster.send_signal(signal.SIGKILL, *cluster.list_pids())
        cluster.start_processes()


def replace_metadata_disks(cluster, workload):
    """Restarts a node on an old disk while another lags, and then one on an empty disk."""
    disk = cluster.directory / "nodes/metadata-1"
    old_disk = cluster.directory / "old-disk"
    cluster.send_signal(signal.SIGSTOP, "metadata-1")
    shutil.copytree(disk, old_disk)
    cluster.send_signal(signal.SIGCONT, "metadata-1")
    time.sleep(3)
    cluster.send_signal(signal.SIGKILL, "metadata-2")
    time.sleep(6)
    # Only this step stops a majority of the metadata nodes.
    with workload.record_outage():
        cluster.send_signal(signal.SIGKILL, "metadata-1")
        shutil.rmtree(disk)
        old_disk.rename(disk)
        cluster.start_processes()
        wait_for_replicas(cluster)
    cluster.send_signal(signal.SIGKILL, "metadata-0")
    shutil.rmtree(cluster.directory / "nodes/metadata-0")
    cluster.start_processes()
    wait_for_replicas(cluster)


def move_metadata(cluster, _):
    """Moves every replica of one node to a new node and back, with a kill during each move."""
    new_address = start_metadata_node(cluster, 3)
    old_address = cluster.read_config()["metadata_nodes"][1]
    for added_address, retired_address in ((new_address, old_address), (old_address, new_address)):
        cluster.run_command("metadata", "add", added_address)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            retirement = executor.submit(cluster.run_command, "metadata", "retire", retired_address)
            time.sleep(3)
            cluster.send_signal(signal.SIGKILL, "metadata-1")
            cluster.start_processes()
            retirement.result()
    cluster.remove_server("metadata-3")


def lose_metadata_nodes(cluster, _):
    """On six nodes, groups have five replicas, outlast two failed nodes, and replace a dead one by themselves."""
    addresses = {f"metadata-{index}": start_metadata_node(cluster, index) for index in (4, 5, 6)}

    def has_five_voters():
        replicas = cluster.query_json("metadata", "status", check=False)["replicas"]
        voter_counts = collections.Counter(replica["group"] for replica in replicas if is_voting(replica))
        return list(voter_counts.values()) == [5] * (cluster.read_config()["shard_count"] + 1)

    for name in ("metadata-4", "metadata-5"):
        cluster.run_command("metadata", "add", addresses[name])
    wait_until("every group has five voters", has_five_voters)
    cluster.pause_processes(8, "metadata-0", "metadata-1")
    cluster.run_command("metadata", "add", addresses["metadata-6"])
    cluster.remove_server("metadata-4")
    cluster.send_signal(signal.SIGKILL, "metadata-5")
    time.sleep(5)
    start_metadata_node(cluster, 5)
    wait_until("every group has five voters without metadata-4", has_five_voters)
    cluster.send_signal(signal.SIGKILL, "metadata-0", "metadata-2")
    time.sleep(8)
    cluster.start_processes()
    wait_until("every group has five voters after the restart", has_five_voters)
    for name, address in addresses.items():
        cluster.run_command("metadata", "retire", address)
        if name in cluster.added_servers:
            cluster.remove_server(name)
    wait_for_replicas(cluster)


def start_metadata_node(cluster, index):
    """Starts a node that the configuration does not list, and returns its address."""
    name, port = f"metadata-{index}", cluster.base_port + 500 + index
    cluster.start_server(name, port)
    wait_until(f"{name} is running", lambda: "is running" in (cluster.directory / f"logs/{name}.log").read_text())
    return f"127.0.0.1:{port}"


def restart_in_turn(cluster, workload):
    with probe_gateways(workload):
        for name in cluster.list_pids():
            if not name.startswith("host"):
                restart_process(cluster, workload, name)


def restart_process(cluster: Cluster, workload: Workload, name: str) -> None:
    cluster.send_signal(signal.SIGTERM, name)
    cluster.start_processes()
    wait_until("both gateways get requests", lambda: workload.ready_clients == workload.clients)
    if name.startswith("metadata"):
        wait_for_replicas(cluster)


@contextlib.contextmanager
def probe_gateways(workload: Workload) -> Iterator[None]:
    """Routes requests as a load balancer does, by probing the gateways' readiness every second."""
    stop_event = threading.Event()

    def update_clients() -> None:
        while not stop_event.is_set():
            ready_clients = [client for client in workload.clients if is_ready(client.meta.endpoint_url)]
            workload.ready_clients = ready_clients or workload.clients
            stop_event.wait(1)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        probes = executor.submit(update_clients)
        try:
            yield
        finally:
            stop_event.set()
        probes.result()


def is_voting(replica):
    return replica["phase"] == "active" and replica["role"] != "non-voter"


def wait_for_replicas(cluster):
    def are_voting():
        status = cluster.query_json("metadata", "status")
        return not status["unreachable_nodes"] and all(map(is_voting, status["replicas"]))

    wait_until("every replica is an active voter", are_voting)


PHASES = {
    phase.__name__: phase
    for phase in (
        leave_ten_pieces,
        damage_hosts,
        drain_hosts,
        recode_chunks,
        pause_roles,
        kill_all_processes,
        replace_metadata_disks,
        move_metadata,
        lose_metadata_nodes,
        restart_in_turn,
    )
}
