"""Causes outages of chosen hosts, and waits for their effects."""

import contextlib

from cluster import wait_until


@contextlib.contextmanager
def pause_repair(cluster):
    """At the end of the block, hosts return and repair finishes, so that the next check sees constant health."""
    online_count = cluster.query_json("status")["hosts_online"]
    cluster.run_command("repair", "pause")
    try:
        yield
    finally:
        cluster.run_command("fault", "hosts_recover")
        cluster.run_command("repair", "limit", 0)
        cluster.run_command("repair", "resume")
        wait_until("hosts are online", lambda: cluster.query_json("status")["hosts_online"] >= online_count)
        wait_for_repair(cluster)


def wait_for_repair(cluster):
    def is_repaired():
        status = cluster.query_json("status")
        return (
            status["health_known"]
            and status["worst_health"] > cluster.read_config()["repair_threshold"]
            and not status["started_chunks"]
        )

    wait_until("repair ends", is_repaired)


def leave_hosts_online(cluster, online_count):
    cluster.run_command("fault", "hosts_recover")
    host_ids = [host["id"] for host in cluster.query_json("host", "list", "--condition", "online")]
    unusable_hosts = cluster.query_json("host", "list", "--condition", "quarantined,removed")
    usable_ids = sorted(set(host_ids) - {host["id"] for host in unusable_hosts})[:online_count]
    take_hosts_offline(cluster, set(host_ids) - set(usable_ids))
    return usable_ids


def take_hosts_offline(cluster, host_ids):
    change_hosts(cluster, "hosts_offline", host_ids, previous_condition="online")


def recover_hosts(cluster, host_ids):
    change_hosts(cluster, "hosts_recover", host_ids, previous_condition="offline")


def change_hosts(cluster, action, host_ids, previous_condition):
    selection = select_hosts(host_ids)
    cluster.run_command("fault", action, selection)
    wait_until(
        f"no host of {selection} is {previous_condition}",
        lambda: not cluster.query_json("host", "list", "--condition", previous_condition, selection),
    )


def select_hosts(host_ids):
    return "--hosts=" + ",".join(map(str, host_ids))
