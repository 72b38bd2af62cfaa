"""Replaces the shared certificate of an earlier release as docs/security.md describes, while clients send requests."""

import shutil

from assertions import PromiseViolation, require_equal
from cluster import Cluster, run_program
from phases import probe_gateways, restart_process
from workload import Workload


def create_authority(cluster: Cluster, program: str) -> None:
    """Precedes the upgrade, whose restarts load the new authority. Keeps a copy of what every machine had."""
    shared_directory = cluster.directory / "shared"
    shutil.copytree(cluster.directory / "credentials", shared_directory / "credentials")
    shutil.copy(cluster.directory / "cluster.json", shared_directory)
    run_program(program, cluster.environment, "node", "create-authority")
    shutil.copy(cluster.directory / "credentials/ca.pem", shared_directory / "credentials")


def replace_shared_certificate(cluster: Cluster, workload: Workload, names: list[str]) -> None:
    cluster.run_command("node", "issue", "operator", "--role=admin", "--output-dir", cluster.directory / "credentials")
    with probe_gateways(workload):
        for name in names:
            require_failure(cluster, "still use the shared certificate", "node", "revoke", "shared")
            print(f"certifying {name}", flush=True)
            bundle_directory = cluster.directory / "bundles" / name
            cluster.run_command("node", "issue", name, "--role", name.split("-")[0], "--output-dir", bundle_directory)
            restart_process(cluster, workload, name)
    shared_query = ("host", "list", "--config", cluster.directory / "shared/cluster.json")
    cluster.run_command(*shared_query)
    cluster.run_command("node", "revoke", "shared")
    require_failure(cluster, "the shared certificate is revoked", *shared_query)
    states = {node["name"]: node["state"] for node in cluster.query_json("node", "list")["nodes"]}
    expected_states = dict.fromkeys([*names, "operator"], "connected") | {"shared": "revoked"}
    require_equal("the certificates", states, expected_states)


def require_failure(cluster: Cluster, expected_message: str, *arguments: object) -> None:
    try:
        cluster.run_command(*arguments)
    except RuntimeError as error:
        if expected_message not in str(error):
            raise
    else:
        raise PromiseViolation(f"{arguments} must fail with '{expected_message}', but succeeded")
