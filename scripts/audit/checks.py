"""Checks of single promises. Each takes the cluster and the workload, and runs after the clients stop."""

import base64
import json
import random
import shutil
import signal
import time

import urllib3
from cluster import HOST_COUNT, parse_environment, wait_until
from workload import REQUEST_ERRORS, create_client, get_error_code

CHECKSUM_BYTES = {
    "ContentMD5": 16,
    "ChecksumCRC32": 4,
    "ChecksumCRC32C": 4,
    "ChecksumCRC64NVME": 8,
    "ChecksumSHA1": 20,
    "ChecksumSHA256": 32,
}
METADATA_NAMES = ["metadata-0", "metadata-1", "metadata-2"]


class PromiseViolation(Exception):
    pass


def require_equal(description, actual, expected):
    if actual != expected:
        raise PromiseViolation(f"{description} must be {expected!r:.200}, but was {actual!r:.200}")


def require_error(expected_code, method, **request):
    require_equal(f"the error of {method.__name__} {request!r:.200}", try_request(method, **request), expected_code)


def try_request(method, **request):
    """Returns the error code, or None."""
    try:
        method(**request)
    except REQUEST_ERRORS as error:
        return get_error_code(error)
    return None


def leave_hosts_online(cluster, online_count):
    cluster.run_command("fault", "hosts_recover")
    host_ids = [host["id"] for host in cluster.query_json("host", "list", "--condition", "online")]
    unusable_hosts = cluster.query_json("host", "list", "--condition", "quarantined,removed")
    usable_ids = sorted(set(host_ids) - {host["id"] for host in unusable_hosts})[:online_count]
    take_hosts_offline(cluster, set(host_ids) - set(usable_ids))
    return usable_ids


def take_hosts_offline(cluster, host_ids):
    selection = ["--hosts", ",".join(map(str, host_ids))]
    cluster.run_command("fault", "hosts_offline", *selection)
    wait_until("hosts are offline", lambda: not cluster.query_json("host", "list", "--condition", "online", *selection))


def preserve_keys(_, workload):
    """Keys are any UTF-8 of up to 1,024 bytes, never normalized, and listed in byte order."""
    writer, reader = workload.clients
    names = ["a", "a/", "a//b", "A", "./x", "../x", "a b+%2F?#&<", "\u00e9", "e\u0301", "\uff5e", "\U0001f600", "\n"]
    keys = [f"keys/{name}" for name in [*names, "x" * 1019]]
    for key in keys:
        writer.put_object(Bucket=workload.bucket, Key=key, Body=key.encode())
    for key in keys:
        require_equal(key, reader.get_object(Bucket=workload.bucket, Key=key)["Body"].read(), key.encode())
    listing = reader.list_objects_v2(Bucket=workload.bucket, Prefix="keys/")["Contents"]
    require_equal("the listing", [entry["Key"] for entry in listing], sorted(keys, key=str.encode))
    require_error("KeyTooLongError", writer.put_object, Bucket=workload.bucket, Key=keys[-1] + "x")


def reject_wrong_checksums(_, workload):
    """The body has several chunks, so the gateway stores some before it can compare the checksum."""
    client = workload.clients[0]
    request = {"Bucket": workload.bucket, "Key": "wrong-checksum"}
    client.put_object(**request, Body=b"previous")
    for parameter, length in CHECKSUM_BYTES.items():
        checksum = {parameter: base64.b64encode(b"\1" * length).decode()}
        for size in (0, 100, 3 * workload.chunk_bytes):
            require_error("BadDigest", client.put_object, **checksum, **request, Body=bytes(size))
    require_equal("the content", client.get_object(**request)["Body"].read(), b"previous")


def enforce_credentials(cluster, workload):
    def create_key_client(command):
        key_pair = parse_environment(cluster.run_command("subscriber", command, "second"))
        return create_client(cluster.environment | key_pair, cluster.endpoints[0])

    client = create_key_client("create")
    client.put_object(Bucket="second", Key="key", Body=b"content")
    foreign_object = {"Bucket": workload.bucket, "Key": workload.saved_keys[0]}
    for method in (client.get_object, client.put_object, client.delete_object, client.create_multipart_upload):
        require_error("AccessDenied", method, **foreign_object)
    require_error("AccessDenied", client.list_objects_v2, Bucket=workload.bucket)
    require_error("AccessDenied", client.copy_object, Bucket="second", Key="copy", CopySource=foreign_object)
    wrong_client = create_client(cluster.environment | {"AWS_SECRET_ACCESS_KEY": "wrong"}, cluster.endpoints[0])
    require_error("SignatureDoesNotMatch", wrong_client.get_object, **foreign_object)
    cluster.run_command("subscriber", "delete", "second", check=False)
    create_key_client("rotate-key").head_object(Bucket="second", Key="key")
    wait_until(
        "the old key fails", lambda: try_request(client.list_objects_v2, Bucket="second") == "InvalidAccessKeyId"
    )
    admin_port = json.loads((cluster.directory / "topology.json").read_text())["admin_port"]
    token = (cluster.directory / "credentials/admin.token").read_text().strip()
    for path in ("api/v1/status", f"api/v1/status?token={token}", "metrics", "metrics/cluster"):
        require_equal(
            "the status without a token", urllib3.request("GET", f"http://127.0.0.1:{admin_port}/{path}").status, 401
        )
    for pattern in ("credentials/*.key", "credentials/admin.token", "nodes/*/hosts.csv"):
        require_equal(
            f"the modes of {pattern}",
            {path.stat().st_mode & 0o777 for path in cluster.directory.glob(pattern)},
            {0o600},
        )


def encrypt_stored_data(cluster, workload):
    """Neither a host's disk nor a metadata backup has the content or the key of a file."""
    marker = "plaintext-marker"
    for count in (1, workload.chunk_bytes // len(marker)):
        workload.clients[0].put_object(Bucket=workload.bucket, Key=f"{marker}/{count}", Body=marker * count)
    cluster.run_command("metadata", "backup", "--output-dir", cluster.directory / "searched-backup")
    for path in [*cluster.directory.glob("nodes/host-*/pieces/*"), *cluster.directory.glob("searched-backup/*")]:
        require_equal(f"the count of plaintexts in {path}", path.read_bytes().count(marker.encode()), 0)


def upload_to_few_hosts(cluster, workload):
    """An upload needs 20 hosts, and its health and that of its ancestors count only confirmed pieces."""
    client = workload.clients[0]
    request = {"Bucket": workload.bucket, "Key": "few-hosts/directory/file"}
    cluster.run_command("repair", "pause")
    host_ids = leave_hosts_online(cluster, 20)
    client.put_object(**request, Body=b"previous")
    for path in ("few-hosts/", "few-hosts/directory/", request["Key"]):
        require_equal(f"the health of {path}", cluster.query_json("health", f"{workload.bucket}/{path}")["health"], 20)
    take_hosts_offline(cluster, host_ids[:1])
    require_error("ServiceUnavailable", client.put_object, **request, Body=b"rejected")
    take_hosts_offline(cluster, host_ids[1:10])
    require_equal("the content at 10 pieces", client.get_object(**request)["Body"].read(), b"previous")
    take_hosts_offline(cluster, host_ids[10:11])
    paths = [file["path"] for file in cluster.query_json("files", "--unavailable", "--limit", 10_000)]
    require_equal("the count of unavailable entries", paths.count(f"{workload.bucket}/{request['Key']}"), 1)
    wait_until("an alert is raised", lambda: "chunks_unavailable" in cluster.run_command("status", "--json"))
    cluster.run_command("fault", "hosts_recover")
    cluster.run_command("repair", "resume")
    wait_until("repair ends", lambda: cluster.query_json("health", workload.bucket)["health"] > 25)


def restore_backup(cluster, workload):
    """A restore returns every file, although later deletions were collected and repair moved pieces."""
    backup_directory = cluster.directory / "restored-backup"
    workload.put_object(workload.clients[0], "saved/last-before-backup", random.Random(1))
    cluster.run_command("metadata", "backup", "--output-dir", backup_directory)
    cluster.run_command("fault", "hosts_offline", "--count", HOST_COUNT // 4, "--duration-s", 10)
    time.sleep(15)
    for key in workload.saved_keys[-50:]:
        workload.clients[0].delete_object(Bucket=workload.bucket, Key=key)
    cluster.run_command("gc", "--grace-s", 1)
    cluster.send_signal(signal.SIGKILL, *METADATA_NAMES)
    for name in METADATA_NAMES:
        shutil.rmtree(cluster.directory / "nodes" / name)
    cluster.run_command("metadata", "restore", "--data-dir", cluster.directory / "nodes/metadata-0", backup_directory)
    cluster.start_processes()
    cluster.run_command("gc", "--restore")
    workload.read_back()


CHECKS = [
    preserve_keys,
    reject_wrong_checksums,
    enforce_credentials,
    encrypt_stored_data,
    upload_to_few_hosts,
    restore_backup,
]


def run_checks(cluster, workload):
    for check in CHECKS:
        try:
            check(cluster, workload)
            print(f"{check.__name__}: done", flush=True)
        except (PromiseViolation, *REQUEST_ERRORS) as error:
            workload.violations.append(f"{check.__name__}: {error}")
