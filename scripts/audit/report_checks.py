"""Compares the operator's reports with what the audit injected and with what S3 clients observe."""

import concurrent.futures
import csv
import datetime
import random
import signal
import time

from assertions import require_at_most, require_equal, require_error
from cluster import METADATA_NAMES, wait_until
from outages import leave_hosts_online, pause_repair, recover_hosts, select_hosts, take_hosts_offline, wait_for_repair

# Hosts that fail within this time belong to one incident.
INCIDENT_WINDOW_S = 30
MAX_DETECTION_S = 5
# A release needs up to 70 clean visits, at least 4 s apart.
RELEASE_TIMEOUT_S = 600


def report_loss(cluster, workload):
    """`loss` lists exactly the files below 10 pieces, all others are readable, and its host ranking is exact."""
    client, bucket = workload.clients[0], workload.bucket
    with pause_repair(cluster):
        for index in range(40):
            client.put_object(Bucket=bucket, Key=f'loss/=a,"{index}"\r\n\u00e9', Body=b"content")
        pages = client.get_paginator("list_objects_v2").paginate(Bucket=bucket)
        sizes = {entry["Key"]: entry["Size"] for entry in pages.search("Contents[]")}
        chunks_by_key = {key: cluster.admin_api.list_chunks(bucket, key) for key in sizes}

        def list_lost_keys(online_ids):
            return {
                key
                for key, chunks in chunks_by_key.items()
                if any(len(online_ids.intersection(chunk["hosts"])) < 10 for chunk in chunks)
            }

        online_ids = set(leave_hosts_online(cluster, 28))
        wait_until("health is known", lambda: cluster.query_json("loss")["health_known"])
        # Unavailable chunks adopt unrecorded pieces that earlier faults left on the remaining hosts.
        cluster.run_command("gc", "--restore", check=False)
        for key in list_lost_keys(online_ids):
            for chunk, current_chunk in zip(chunks_by_key[key], cluster.admin_api.list_chunks(bucket, key)):
                chunk["hosts"] += set(current_chunk["hosts"]) - set(chunk["hosts"])
        lost_keys = list_lost_keys(online_ids)
        require_equal("the existence of lost and readable files", 0 < len(lost_keys) < len(sizes), True)
        compare_loss_lists(cluster, bucket, sizes, lost_keys, count_part_bytes(client, bucket))
        require_error("ServiceUnavailable", client.get_object, Bucket=bucket, Key=min(lost_keys, key=sizes.get))
        ranking = cluster.query_json("loss")["recovery"]["hosts"]
        ranked_ids = [host["host_id"] for host in ranking]
        for count, host in enumerate(ranking, 1):
            expected_counts = [
                len(lost_keys - list_lost_keys(online_ids.union(host_ids)))
                for host_ids in ([host["host_id"]], ranked_ids[:count])
            ]
            require_equal(f"the counts of {host}", [host["files_alone"], host["files_cumulative"]], expected_counts)
        recover_hosts(cluster, ranked_ids[:3])
        readable_keys = set(workload.saved_keys) - list_lost_keys(online_ids.union(ranked_ids[:3]))
        with concurrent.futures.ThreadPoolExecutor(8) as executor:
            list(executor.map(lambda key: workload.read_object(client, key, random.Random(1)), readable_keys))


def count_part_bytes(client, bucket: str) -> int:
    """The uploads that faults have interrupted count toward the usage."""
    return sum(
        part["Size"]
        for upload in client.list_multipart_uploads(Bucket=bucket).get("Uploads", [])
        for part in client.list_parts(Bucket=bucket, Key=upload["Key"], UploadId=upload["UploadId"]).get("Parts", [])
    )


def compare_loss_lists(cluster, bucket, sizes, lost_keys, part_bytes):
    usage = {"name": bucket, "files": len(sizes), "bytes": sum(sizes.values()) + part_bytes}
    loss = {"unavailable_files": len(lost_keys), "unavailable_bytes": sum(map(sizes.get, lost_keys))}
    require_equal("the usage", cluster.query_json("subscriber", "usage"), [usage])
    require_equal("the affected subscribers", cluster.query_json("loss")["subscribers"], [usage | loss])
    page = cluster.admin_api.query_json("loss/files", limit=17)
    paged_rows = page["files"]
    while page["next"]:
        page = cluster.admin_api.query_json("loss/files", limit=17, after=page["next"])
        paged_rows += page["files"]
    cluster.run_command("loss", "--files", "--csv", cluster.directory / "loss.csv")
    with open(cluster.directory / "loss.csv", newline="", encoding="utf-8-sig") as file:
        csv_rows = list(csv.DictReader(file))
    expected_files = sorted((f"{bucket}/{key}", sizes[key]) for key in lost_keys)
    for rows in (paged_rows, csv_rows):
        require_equal("the unavailable files", sorted((row["path"], int(row["bytes"])) for row in rows), expected_files)


def record_incident(cluster, workload):
    """An incident has the outage's hosts, start, peak and time to safety. It and the actions survive a crash."""
    workload.put_object(workload.clients[0], "saved/incident", random.Random(1))
    host_ids = cluster.admin_api.list_chunks(workload.bucket, "saved/incident")[0]["hosts"][:14]
    time.sleep(INCIDENT_WINDOW_S)
    with pause_repair(cluster):
        injection_time = time.time()
        take_hosts_offline(cluster, host_ids)
        detection_time = time.time()
        time.sleep(5)
        unsafe_count = cluster.query_json("status")["unsafe_chunks"]
        cluster.send_signal(signal.SIGKILL, *METADATA_NAMES)
        cluster.start_processes()
        resume_time = time.time()
        cluster.run_command("repair", "resume")
        wait_for_repair(cluster)

        def get_incident():
            return max(cluster.query_json("incidents"), key=lambda incident: incident["id"])

        wait_until("the incident ends", lambda: get_incident()["ended_at"])
        incident = get_incident()
        require_equal("the hosts", sorted(incident["hosts"]), sorted(host_ids))
        require_equal("peak_unsafe_chunks", incident["peak_unsafe_chunks"], unsafe_count)
        start_time = datetime.datetime.fromisoformat(incident["started_at"]).timestamp()
        safety_time = start_time + incident["time_to_safety_s"]
        times = [injection_time, start_time, detection_time, resume_time, safety_time, time.time()]
        require_equal("the times of injection, start, detection, resume, safety and now", times, sorted(times))
        actions = sorted(cluster.query_json("actions"), key=lambda action: action["time"])
        commands = [action["command"] for action in actions[-2:]]
        require_equal("the last actions", commands, ["repair pause", "repair resume"])


def distrust_returning_hosts(cluster, workload):
    """`status` never says safe when 21 holders of a chunk return with corrupt pieces. A clean check releases them."""
    workload.put_object(workload.clients[0], "saved/distrusted", random.Random(1))
    host_ids = cluster.admin_api.list_chunks(workload.bucket, "saved/distrusted")[0]["hosts"][:21]
    with pause_repair(cluster):
        cluster.run_command("fault", "hosts_offline", select_hosts(host_ids), "--duration-s", 15)
        deadline = time.monotonic() + 30
        wait_until("hosts are offline", lambda: cluster.admin_api.list_offline_hosts().issuperset(host_ids))
        cluster.run_command("fault", "hosts_corrupt", select_hosts(host_ids))
        require_no_safety_claim(cluster, deadline)
        offline_ids = cluster.admin_api.list_offline_hosts().intersection(host_ids)
        require_at_most("the count of hosts that have not returned", len(offline_ids), 0)
        cluster.run_command("fault", "hosts_recover")
        selection = ["--condition", "quarantined", select_hosts(host_ids)]
        wait_until("the quarantines end", lambda: not cluster.query_json("host", "list", *selection), RELEASE_TIMEOUT_S)


def report_total_outage(cluster, workload):
    """While no host answers, `status` does not say safe and `host remove` refuses a host with pieces."""
    host_id = cluster.admin_api.list_chunks(workload.bucket, workload.saved_keys[-1])[0]["hosts"][0]
    with pause_repair(cluster):
        cluster.send_signal(signal.SIGSTOP, "host-0")
        try:
            time.sleep(MAX_DETECTION_S)
            require_no_safety_claim(cluster, time.monotonic() + 10)
            cluster.run_command("host", "remove", host_id, check=False)
        finally:
            cluster.send_signal(signal.SIGCONT, "host-0")
        removed_hosts = cluster.query_json("host", "list", "--condition", "removed", select_hosts([host_id]))
        require_equal("the removed hosts", removed_hosts, [])


def require_no_safety_claim(cluster, deadline):
    while time.monotonic() < deadline:
        status = cluster.admin_api.query_json("status")
        require_equal(f"the claim of safety with {status['hosts_by_condition']}", status["safety"] == "safe", False)
        time.sleep(0.02)
