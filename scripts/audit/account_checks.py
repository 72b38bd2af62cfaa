"""Checks of docs/subscribers.md, docs/billing.md and docs/versioning.md."""

import concurrent.futures
import datetime
import random
import signal
import time

from accounts import Account
from assertions import require_at_most, require_equal, require_error, try_request
from cluster import METADATA_NAMES, Cluster, wait_until
from version_workload import list_changing_requests, list_reading_requests
from workload import Workload


def confine_append_key(cluster: Cluster, _: Workload) -> None:
    """In an unversioned, a versioned and a suspended bucket, no operation of an append key changes an object."""
    account = Account(cluster, "appending")
    owner, client = account.clients["full"][0], account.add_key("append", "--access=append")[1]
    target, source = ({"Bucket": account.name, "Key": key} for key in ("target", "source"))
    client.put_object(**source, Body=b"replacement")
    for status in (None, "Enabled", "Suspended"):
        if status:
            owner.put_bucket_versioning(Bucket=account.name, VersioningConfiguration={"Status": status})
        response = owner.put_object(**target, Body=b"original")
        version_id = response.get("VersionId", "null")
        listing = owner.list_object_versions(Bucket=account.name)["Versions"]
        own_upload, other_upload = (
            target | {"UploadId": creator.create_multipart_upload(**target)["UploadId"]} for creator in (client, owner)
        )
        parts = [{"PartNumber": 1, "ETag": client.upload_part(**own_upload, PartNumber=1, Body=b"part")["ETag"]}]
        for operation, request in [
            *list_changing_requests(target | {"VersionId": version_id}),
            ("put_object", target),
            ("put_object", target | {"IfMatch": response["ETag"]}),
            ("copy_object", target | {"CopySource": source}),
            ("copy_object", target | {"CopySource": target, "MetadataDirective": "REPLACE"}),
            ("complete_multipart_upload", own_upload | {"MultipartUpload": {"Parts": parts}}),
            ("upload_part", other_upload | {"PartNumber": 1}),
            ("upload_part_copy", other_upload | {"PartNumber": 1, "CopySource": source}),
            ("abort_multipart_upload", other_upload),
            ("create_bucket", {"Bucket": account.name, "ObjectLockEnabledForBucket": True}),
        ]:
            require_error("AccessDenied", getattr(client, operation), **request)
        deletion = {"Objects": [{"Key": "target"}, {"Key": "target", "VersionId": version_id}]}
        errors = client.delete_objects(Bucket=account.name, Delete=deletion)["Errors"]
        require_equal("the errors of DeleteObjects", [error["Code"] for error in errors], ["AccessDenied"] * 2)
        require_equal("the versions", owner.list_object_versions(Bucket=account.name)["Versions"], listing)


def overtake_with_append_key(cluster: Cluster, workload: Workload) -> None:
    """An append key that writes a name during a full key's PUT does not displace that PUT."""
    account = Account(cluster, "overtaken")
    owner, client = account.clients["full"][0], account.add_key("append", "--access=append")[1]
    request = {"Bucket": account.name, "Key": "backup"}
    with workload.send_raw_request("PUT", owner.generate_presigned_url("put_object", request), 8) as connection:
        connection.sendall(b"orig")
        time.sleep(2)
        client.put_object(**request, Body=b"replacement")
        connection.sendall(b"inal")
        require_equal("the status of the full key's PUT", connection.makefile().readline().split()[1], "200")
    require_equal("the content", owner.get_object(**request)["Body"].read(), b"original")


def confine_restricted_key(cluster: Cluster, _: Workload) -> None:
    """A key for one bucket and prefix neither sees, copies nor changes anything else."""
    account = Account(cluster, "confined")
    owner = account.clients["full"][0]
    owner.create_bucket(Bucket="confined-other")
    client = account.add_key("prefix", "--access=full", f"--bucket={account.name}", "--prefix=own/")[1]
    own_object = {"Bucket": account.name, "Key": "own/copy"}
    upload = own_object | {"UploadId": client.create_multipart_upload(**own_object)["UploadId"], "PartNumber": 1}
    for bucket, key in ((account.name, "own"), (account.name, "other/own/"), ("confined-other", "own/key")):
        target = {"Bucket": bucket, "Key": key}
        owner.put_object(**target, Body=b"content")
        version = target | {"VersionId": "null"}
        for operation, request in [
            *list_changing_requests(version),
            *list_reading_requests(version, own_object),
            ("list_objects_v2", {"Bucket": bucket, "Prefix": "own"}),
            ("upload_part_copy", upload | {"CopySource": target}),
            ("put_object", target),
        ]:
            require_error(
                "403" if operation == "head_object" else "AccessDenied", getattr(client, operation), **request
            )
    require_equal("the buckets", [bucket["Name"] for bucket in client.list_buckets()["Buckets"]], [account.name])
    listing = client.list_object_versions(Bucket=account.name, Prefix="own/", KeyMarker="a")
    require_equal("the versions after an earlier marker", listing.get("Versions"), None)


def recreate_bucket(cluster: Cluster, _: Workload) -> None:
    """A gateway that has not yet heard of a bucket's deletion and creation does not answer from the deleted one."""
    writer, reader = reversed(Account(cluster, "recreating").clients["full"])
    request = {"Bucket": "recreated", "Key": "key"}
    writer.create_bucket(Bucket="recreated")
    for _ in range(5):
        reader.head_bucket(Bucket="recreated")
        with concurrent.futures.ThreadPoolExecutor() as executor:
            cluster.send_signal(signal.SIGSTOP, "gateway-1")
            try:
                writer.delete_object(**request)
                writer.delete_bucket(Bucket="recreated")
                writer.create_bucket(Bucket="recreated")
                writer.put_object(**request, Body=b"content")
                read = executor.submit(try_request, reader.get_object, **request)
                time.sleep(0.5)
            finally:
                cluster.send_signal(signal.SIGCONT, "gateway-1")
        require_equal("the absence of a saved object", read.result() in ("NoSuchKey", "NoSuchBucket"), False)


def refuse_subscriber_deletion(cluster: Cluster, _: Workload) -> None:
    """`subscriber delete` changes nothing while a delete marker hides a locked version."""
    account = Account(cluster, "retained")
    client = account.clients["full"][0]
    buckets = [account.name, "retained-empty", "retained-locked"]
    for bucket in buckets[1:]:
        client.create_bucket(Bucket=bucket, ObjectLockEnabledForBucket=True)
    request = {"Bucket": buckets[-1], "Key": "key"}
    date = datetime.datetime.now(datetime.UTC) + datetime.timedelta(days=1)
    response = client.put_object(
        **request, Body=b"content", ObjectLockMode="COMPLIANCE", ObjectLockRetainUntilDate=date
    )
    client.delete_object(**request)
    cluster.run_command("subscriber", "delete", account.name, check=False)
    require_equal(
        "the content", client.get_object(**request, VersionId=response["VersionId"])["Body"].read(), b"content"
    )
    require_equal("the buckets", [bucket["Name"] for bucket in client.list_buckets()["Buckets"]], buckets)


def enforce_quota(cluster: Cluster, workload: Workload) -> None:
    """Racing writes through two gateways fill a quota exactly, with old versions and parts in two buckets."""
    account, size, allowed_count = Account(cluster, "limited"), workload.chunk_bytes + 1, 10
    account.update_subscriber("--quota-bytes", allowed_count * size)
    clients = account.clients["full"]
    clients[0].create_bucket(Bucket="limited-versions", ObjectLockEnabledForBucket=True)
    upload = {"Bucket": account.name, "Key": "key"}
    upload["UploadId"] = clients[0].create_multipart_upload(**upload)["UploadId"]

    def write_body(index: int) -> str | None:
        client = clients[index % 2]
        if index % 3:
            return try_request(client.put_object, Bucket="limited-versions", Key="key", Body=bytes(size))
        return try_request(client.upload_part, **upload, PartNumber=index + 1, Body=bytes(size))

    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        error_codes = list(executor.map(write_body, range(3 * allowed_count)))
    error_codes += map(write_body, range(3 * allowed_count, 4 * allowed_count))
    require_equal("the results", set(error_codes), {None, "QuotaExceeded"})
    require_equal("the count of accepted writes", error_codes.count(None), allowed_count)
    require_equal("the used bytes", account.fetch_usage()[1], allowed_count * size)
    clients[0].abort_multipart_upload(**upload)
    file_count, byte_count = account.fetch_usage()
    require_equal("the used bytes after an abort", byte_count, file_count * size)


def bill_once(cluster: Cluster, _: Workload) -> None:
    """While each metadata node is killed in turn, every request, byte and byte-hour is billed exactly once."""
    account, size = Account(cluster, "billed"), 8 << 20
    request = {"Bucket": account.name, "Key": "key"}
    first_start = time.time()
    account.clients["full"][0].put_object(**request, Body=random.Random(1).randbytes(size))
    first_end, downloaded_bytes = time.time(), 0
    for name in METADATA_NAMES:
        for client in account.clients["full"] * 10:
            downloaded_bytes += len(client.get_object(**request, Range="bytes=0-999")["Body"].read())
        cluster.send_signal(signal.SIGKILL, name)
        cluster.start_processes()
    last_start = time.time()
    account.clients["full"][1].delete_object(**request)
    last_end = time.time()
    wait_until(
        "every request is billed", lambda: account.fetch_bill()["requests"] >= account.sent_counts["requests"], 60
    )
    time.sleep(15)
    bill, expected = account.fetch_bill(), {**account.sent_counts, "downloaded_bytes": downloaded_bytes}
    require_equal("the bill", {column: bill[column] for column in expected}, expected)
    billed_s = bill["byte_hours"] * 3600 / size
    require_at_most("the billed time in s", billed_s, last_end - first_start)
    require_at_most("the stored time in s", last_start - first_end, billed_s)
