"""The fault phases. Each takes the cluster and the workload, and runs while clients send requests."""

import concurrent.futures
import json
import random
import shutil
import signal
import time

from cluster import is_ready, wait_until


def leave_ten_pieces(cluster, workload):
    """A chunk is readable at 10 pieces, returns to 30, and is then readable from rebuilt pieces alone."""
    key = "saved/ten-pieces"
    generator = random.Random(1)

    def list_holders():
        return cluster.query_json("health", f"{workload.bucket}/{key}")["chunks"][0]["hosts"]

    workload.put_object(workload.clients[0], key, generator, size=workload.chunk_bytes)
    holders = list_holders()
    for host_ids in (holders[10:], holders[:10]):
        cluster.run_command("fault", "hosts_offline", "--hosts", ",".join(map(str, host_ids)))
        workload.read_object(workload.clients[0], key, generator)
        wait_until(f"{key} has 30 pieces", lambda: len(set(list_holders()) - set(host_ids)) == 30)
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


def pause_roles(cluster, _):
    cluster.run_command("fault", "hosts_offline", "--count", 14, "--duration-s", 40)
    for names in (["metadata-0", "worker-0"], ["metadata-1", "scheduler-0"], ["gateway-0"], ["host-0"]):
        cluster.pause_processes(7, *names)
        time.sleep(2)


def kill_all_processes(cluster, _):
    cluster.run_command("fault", "hosts_wipe", "--count", 10)
    time.sleep(2)
    cluster.send_signal(signal.SIGKILL, *cluster.list_pids())
    cluster.start_processes()


def replace_metadata_disks(cluster, _):
    """Restarts a node on an old disk while another lags, and then one on an empty disk."""
    disk = cluster.directory / "nodes/metadata-1"
    old_disk = cluster.directory / "old-disk"
    cluster.send_signal(signal.SIGSTOP, "metadata-1")
    shutil.copytree(disk, old_disk)
    cluster.send_signal(signal.SIGCONT, "metadata-1")
    time.sleep(3)
    cluster.send_signal(signal.SIGKILL, "metadata-2")
    time.sleep(6)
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
    spare_port = cluster.base_port + 500
    new_address = f"127.0.0.1:{spare_port}"
    old_address = json.loads((cluster.directory / "cluster.json").read_text())["metadata_nodes"][1]
    cluster.start_server("metadata-3", spare_port)
    log = cluster.directory / "logs/metadata-3.log"
    wait_until("metadata-3 is running", lambda: "is running" in log.read_text())
    for added_address, retired_address in ((new_address, old_address), (old_address, new_address)):
        cluster.run_command("metadata", "add", added_address)
        with concurrent.futures.ThreadPoolExecutor() as executor:
            retirement = executor.submit(cluster.run_command, "metadata", "retire", retired_address)
            time.sleep(3)
            cluster.send_signal(signal.SIGKILL, "metadata-1")
            cluster.start_processes()
            retirement.result()
    cluster.remove_server("metadata-3")


def restart_in_turn(cluster, workload):
    """Routes requests as a load balancer does, by probing the gateways' readiness every second."""

    def restart_processes():
        for name in cluster.list_pids():
            if not name.startswith("host"):
                cluster.send_signal(signal.SIGTERM, name)
                cluster.start_processes()
                wait_until("both gateways get requests", lambda: workload.ready_clients == workload.clients)
            if name.startswith("metadata"):
                wait_for_replicas(cluster)

    with concurrent.futures.ThreadPoolExecutor() as executor:
        restarts = executor.submit(restart_processes)
        while not restarts.done():
            ready_clients = [client for client in workload.clients if is_ready(client.meta.endpoint_url)]
            workload.ready_clients = ready_clients or workload.clients
            time.sleep(1)
        restarts.result()


def wait_for_replicas(cluster):
    def are_voting():
        status = cluster.query_json("metadata", "status")
        return not status["unreachable_nodes"] and all(
            replica["phase"] == "active" and replica["role"] != "non-voter" for replica in status["replicas"]
        )

    wait_until("every replica is an active voter", are_voting)


PHASES = {
    phase.__name__: phase
    for phase in (
        leave_ten_pieces,
        damage_hosts,
        drain_hosts,
        pause_roles,
        kill_all_processes,
        replace_metadata_disks,
        move_metadata,
        restart_in_turn,
    )
}

# These stop all gateways, all hosts or a majority of the metadata nodes.
PHASES_WITH_ERRORS = {phase.__name__ for phase in (pause_roles, kill_all_processes, replace_metadata_disks)}
