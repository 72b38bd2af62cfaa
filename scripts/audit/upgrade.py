"""A rolling upgrade from an earlier build, which runs while clients send requests."""

import random
import signal
import time

from assertions import require_equal
from certificates import create_authority, replace_shared_certificate
from cluster import Cluster, wait_until
from outages import recover_hosts, take_hosts_offline
from phases import probe_gateways, restart_process
from workload import Workload

REPAIR_TIMEOUT_S = 120


def upgrade_cluster(cluster: Cluster, workload: Workload, program: str, seed: int) -> None:
    """Replaces the hosts, and then the other processes in a random order. Every mix of builds must repair."""
    generator = random.Random(seed)
    old_level = get_feature_level(cluster)
    names = sorted(name for name in cluster.list_pids() if not name.startswith("host"))
    generator.shuffle(names)
    has_shared_certificate = not (cluster.directory / "credentials/ca-key.pem").exists()
    if has_shared_certificate:
        create_authority(cluster, program)
    cluster.program = program
    with workload.record_outage():
        cluster.send_signal(signal.SIGTERM, *(cluster.list_pids().keys() - set(names)))
        cluster.start_processes()
    with probe_gateways(workload):
        for name in names:
            recover_hosts(cluster, repair_outage(cluster, workload, generator, host_count=10))
            require_equal(f"the feature level before {name} is replaced", get_feature_level(cluster), old_level)
            print(f"replacing {name}", flush=True)
            restart_process(cluster, workload, name)
    wait_until("the feature level rises", lambda: get_feature_level(cluster) > old_level)
    time.sleep(10)
    if has_shared_certificate:
        replace_shared_certificate(cluster, workload, names)
    host_ids = repair_outage(cluster, workload, generator, host_count=25)
    workload.read_back()
    recover_hosts(cluster, host_ids)


def get_feature_level(cluster: Cluster) -> int:
    return cluster.query_json("metadata", "status")["feature_level"]


def repair_outage(cluster: Cluster, workload: Workload, generator: random.Random, host_count: int) -> list[int]:
    """Takes host_count hosts offline, among them 10 of a new chunk, waits for repair, and returns their ids."""
    key = f"saved/upgrade/{next(workload.sequence)}"
    workload.put_object(workload.ready_clients[0], key, generator, size=workload.chunk_bytes)
    (chunk,) = cluster.query_json("health", f"{workload.bucket}/{key}")["chunks"]
    other_ids = {host["id"] for host in cluster.query_json("host", "list")} - set(chunk["hosts"])
    host_ids = generator.sample(chunk["hosts"], 10) + generator.sample(sorted(other_ids), host_count - 10)
    threshold = cluster.read_config()["repair_threshold"]
    start = time.monotonic()
    take_hosts_offline(cluster, host_ids)
    wait_until(
        "every chunk is repaired", lambda: cluster.query_json("status")["worst_health"] > threshold, REPAIR_TIMEOUT_S
    )
    print(f"repaired the loss of {host_count} hosts in {time.monotonic() - start:.0f} s", flush=True)
    return host_ids
