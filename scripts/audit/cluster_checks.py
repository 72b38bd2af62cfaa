"""Checks of storage, repair and the operator commands."""

import collections
import random
import shutil
import signal
import time

from assertions import require_at_most, require_equal, require_error
from cluster import HOST_COUNT, METADATA_NAMES, Cluster, wait_until
from outages import leave_hosts_online, pause_repair, recover_hosts, select_hosts, take_hosts_offline, wait_for_repair
from phases import wait_for_replicas
from s3_checks import create_subscriber_client
from version_workload import VersionWorkload
from workload import Workload


def list_holders(cluster, request):
    return cluster.query_json("health", f"{request['Bucket']}/{request['Key']}")["chunks"][0]["hosts"]


def encrypt_stored_data(cluster, workload):
    """Neither a host's disk nor a metadata backup has the content or the key of a file."""
    marker = "plaintext-marker"
    for count in (1, workload.chunk_bytes // len(marker)):
        workload.clients[0].put_object(Bucket=workload.bucket, Key=f"{marker}/{count}", Body=marker * count)
    cluster.run_command("metadata", "backup", "--output-dir", cluster.directory / "searched-backup")

    def search_files(pattern):
        """Returns False if a listed file was deleted: compaction may have copied its records to an unlisted one."""
        paths = sorted(cluster.directory.glob(pattern))
        try:
            for path in paths:
                require_equal(f"the count of plaintexts in {path}", path.read_bytes().count(marker.encode()), 0)
        except FileNotFoundError:
            return False
        return bool(paths)

    patterns = ("nodes/host-*/pieces/*", "searched-backup/*")
    wait_until("a search reads every file", lambda: all(map(search_files, patterns)))


def upload_to_few_hosts(cluster, workload):
    """An upload needs 20 hosts, and its health and that of its ancestors count only confirmed pieces."""
    client = workload.clients[0]
    request = {"Bucket": workload.bucket, "Key": "few-hosts/directory/file"}
    with pause_repair(cluster):
        host_ids = leave_hosts_online(cluster, 20)
        client.put_object(**request, Body=b"previous")
        for path in ("few-hosts/", "few-hosts/directory/", request["Key"]):
            health = cluster.query_json("health", f"{workload.bucket}/{path}")["health"]
            require_equal(f"the health of {path}", health, 20)
        take_hosts_offline(cluster, host_ids[:1])
        require_error("ServiceUnavailable", client.put_object, **request, Body=b"rejected")
        take_hosts_offline(cluster, host_ids[1:10])
        require_equal("the content at 10 pieces", client.get_object(**request)["Body"].read(), b"previous")
        take_hosts_offline(cluster, host_ids[10:11])
        paths = [file["path"] for file in cluster.query_json("files", "--unavailable", "--limit", 10_000)]
        require_equal("the count of unavailable entries", paths.count(f"{workload.bucket}/{request['Key']}"), 1)
        wait_until("an alert is raised", lambda: "chunks_unavailable" in cluster.run_command("status", "--json"))


def predict_outage(cluster, workload):
    """`impact` predicts the histogram after an outage, and `explain` and `host remove` agree with it."""
    request = {"Bucket": workload.bucket, "Key": "predicted"}
    with pause_repair(cluster):
        workload.clients[0].put_object(**request, Body=b"content")
        host_ids = list_holders(cluster, request)
        providers = [host["provider"] for host in cluster.query_json("host", "list") if host["id"] in host_ids]
        require_at_most("the piece count of a provider", max(collections.Counter(providers).values()), 5)
        impact = cluster.query_json("impact", select_hosts(host_ids[:11]))
        cluster.run_command("host", "remove", *host_ids[:11], check=False)
        require_equal("the holders after an unsafe removal", list_holders(cluster, request), host_ids)
        take_hosts_offline(cluster, host_ids[:11])
        time.sleep(2)
        status = cluster.query_json("status")
        for key in ("health_histogram", "unsafe_chunks", "unavailable_chunks"):
            require_equal(key, status[key], impact[key])
        explanation = cluster.query_json("explain", f"{workload.bucket}/predicted")
        require_equal("the explanation", (explanation["health"], explanation["state"]), (19, "paused"))


def repair_open_upload(cluster, workload):
    """An open upload cannot complete below 20 pieces, and is repaired like a file."""
    client = workload.clients[0]
    request = {"Bucket": workload.bucket, "Key": "open/upload"}
    upload = request | {"UploadId": client.create_multipart_upload(**request)["UploadId"]}

    def get_health():
        (child,) = cluster.query_json("health", f"{workload.bucket}/open/")["children"]
        return child["health"]

    with pause_repair(cluster):
        host_ids = leave_hosts_online(cluster, 20)
        etag = client.upload_part(**upload, PartNumber=1, Body=b"content")["ETag"]
        upload["MultipartUpload"] = {"Parts": [{"PartNumber": 1, "ETag": etag}]}
        take_hosts_offline(cluster, host_ids[:1])
        wait_until("the upload has 19 pieces", lambda: get_health() == 19)
        require_error("ServiceUnavailable", client.complete_multipart_upload, **upload)
        cluster.run_command("fault", "hosts_recover")
        cluster.run_command("repair", "resume")
        wait_until("the upload is repaired", lambda: get_health() > cluster.read_config()["repair_threshold"])
        client.complete_multipart_upload(**upload)
        require_equal("the content", client.get_object(**request)["Body"].read(), b"content")


def repair_old_version(cluster: Cluster, workload: Workload) -> None:
    """A version behind a delete marker is reported, repaired, and then readable from rebuilt pieces alone."""
    client = create_subscriber_client(cluster, "create", "repaired")
    client.put_bucket_versioning(Bucket="repaired", VersioningConfiguration={"Status": "Enabled"})
    request, content = {"Bucket": "repaired", "Key": "key"}, random.Random(1).randbytes(workload.chunk_bytes)
    with pause_repair(cluster):
        version_id = client.put_object(**request, Body=content)["VersionId"]
        host_ids = list_holders(cluster, request)
        client.delete_object(**request)
        cluster.run_command("gc", "--grace-s", 1)
        take_hosts_offline(cluster, host_ids[9:])
        paths = [file["path"] for file in cluster.query_json("files", "--unavailable", "--limit", 10_000)]
        require_equal("the count of unavailable entries", paths.count(f"repaired/key?versionId={version_id}"), 1)
        recover_hosts(cluster, host_ids[9:10])
        cluster.run_command("repair", "resume")
        wait_for_repair(cluster)
        cluster.run_command("repair", "pause")
        take_hosts_offline(cluster, host_ids[:10])
        require_equal("the content", client.get_object(**request, VersionId=version_id)["Body"].read(), content)


def limit_repair_traffic(cluster, workload):
    """Each repair downloads at least one chunk's bytes. The tolerance is 2 s of traffic."""
    request = {"Bucket": workload.bucket, "Key": "limited"}
    threshold = cluster.read_config()["repair_threshold"]

    def count_degraded_chunks():
        chunks = cluster.query_json("health", f"{workload.bucket}/limited", "--limit", 100)["chunks"]
        return sum(chunk["health"] <= threshold for chunk in chunks)

    workload.clients[0].put_object(**request, Body=bytes(100 * workload.chunk_bytes))
    with pause_repair(cluster):
        cluster.run_command("repair", "limit", 1)
        take_hosts_offline(cluster, list_holders(cluster, request)[:20])
        time.sleep(2)
        degraded_count, start = count_degraded_chunks(), time.monotonic()
        cluster.run_command("repair", "resume")
        time.sleep(10)
        repaired_mib = (degraded_count - count_degraded_chunks()) * workload.chunk_bytes / (1 << 20)
        require_at_most("the repaired MiB", repaired_mib, time.monotonic() - start + 2)
        cluster.run_command("repair", "limit", 0)
        wait_until("repair ends", lambda: not count_degraded_chunks())
        workload.clients[0].delete_object(**request)


def quarantine_corrupt_host(cluster, workload):
    """Audits find a corrupt host without a client read."""
    request = {"Bucket": workload.bucket, "Key": "audited"}
    workload.clients[0].put_object(**request, Body=b"content")
    host_id = list_holders(cluster, request)[0]
    cluster.run_command("fault", "hosts_corrupt", "--hosts", host_id)
    selection = ["--condition", "quarantined", "--hosts", host_id]
    wait_until(f"host {host_id} is quarantined", lambda: cluster.query_json("host", "list", *selection))
    wait_until("its piece is not live", lambda: host_id not in list_holders(cluster, request))


def restore_metadata(cluster: Cluster, *arguments: object) -> None:
    cluster.send_signal(signal.SIGKILL, *METADATA_NAMES)
    for name in METADATA_NAMES:
        shutil.rmtree(cluster.directory / "nodes" / name)
    cluster.run_command("metadata", "restore", "--data-dir", cluster.directory / "nodes/metadata-0", *arguments)
    cluster.start_processes()
    cluster.run_command("gc", "--restore")


def restore_versions(cluster: Cluster, workload: Workload) -> None:
    """Versions, locks, settings, usage and bills outlast the loss of every metadata node after backup_lag_s."""
    versions = VersionWorkload(cluster, workload, "restored")
    with versions.run_clients(seed=1):
        time.sleep(20)
    time.sleep(cluster.read_config()["backup_lag_s"])
    restore_metadata(cluster)
    with versions.run_clients(seed=2):
        time.sleep(20)
    versions.read_back()
    versions.delete_subscriber()


def restore_backup(cluster, workload):
    """A restore returns every file, although later deletions were collected and repair moved pieces.

    A key that was rotated after the backup stays revoked.
    """
    revoked_client = create_subscriber_client(cluster, "create", "rotated")
    backup_directory = cluster.directory / "restored-backup"
    workload.put_object(workload.clients[0], "saved/last-before-backup", random.Random(1))
    cluster.run_command("metadata", "backup", "--output-dir", backup_directory)
    current_client = create_subscriber_client(cluster, "rotate-key", "rotated")
    cluster.run_command("fault", "hosts_offline", "--count", HOST_COUNT // 4, "--duration-s", 10)
    time.sleep(15)
    for key in workload.saved_keys[-50:]:
        workload.clients[0].delete_object(Bucket=workload.bucket, Key=key)
    cluster.run_command("gc", "--grace-s", 1)
    restore_metadata(cluster, backup_directory)
    workload.read_back()
    require_error("InvalidAccessKeyId", revoked_client.list_objects_v2, Bucket="rotated")
    current_client.list_objects_v2(Bucket="rotated")


def recover_lost_majority(cluster, workload):
    """`metadata recover` returns every file from one surviving disk."""
    wait_for_replicas(cluster)
    cluster.send_signal(signal.SIGKILL, *METADATA_NAMES[:2])
    for name in METADATA_NAMES[:2]:
        shutil.rmtree(cluster.directory / "nodes" / name)
    cluster.run_command("metadata", "recover", "--accept-data-loss")
    cluster.start_processes()
    wait_for_replicas(cluster)
    workload.put_object(workload.clients[0], "saved/recovered", random.Random(1))
    workload.read_back()
