"""Checks of docs/s3-compatibility.md."""

import base64
import concurrent.futures
import contextlib
import datetime
import random
import time
import unittest.mock

import botocore.auth
import urllib3
from accounts import create_key_clients
from assertions import require_at_most, require_equal, require_error, try_request
from cluster import wait_until
from workload import MIN_PART_BYTES, create_client

CHECKSUM_BYTES = {
    "ContentMD5": 16,
    "ChecksumCRC32": 4,
    "ChecksumCRC32C": 4,
    "ChecksumCRC64NVME": 8,
    "ChecksumSHA1": 20,
    "ChecksumSHA256": 32,
}


def create_subscriber_client(cluster, command, name):
    return create_key_clients(cluster, command, name)[0]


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
    client = create_subscriber_client(cluster, "create", "second")
    client.put_object(Bucket="second", Key="key", Body=b"content")
    foreign_object = {"Bucket": workload.bucket, "Key": workload.saved_keys[0]}
    for method in (client.get_object, client.put_object, client.delete_object, client.create_multipart_upload):
        require_error("AccessDenied", method, **foreign_object)
    require_error("AccessDenied", client.list_objects_v2, Bucket=workload.bucket)
    require_error("AccessDenied", client.copy_object, Bucket="second", Key="copy", CopySource=foreign_object)
    wrong_client = create_client(cluster.environment | {"AWS_SECRET_ACCESS_KEY": "wrong"}, cluster.endpoints[0])
    require_error("SignatureDoesNotMatch", wrong_client.get_object, **foreign_object)
    cluster.run_command("subscriber", "delete", "second", check=False)
    create_subscriber_client(cluster, "rotate-key", "second").head_object(Bucket="second", Key="key")
    wait_until(
        "the old key fails", lambda: try_request(client.list_objects_v2, Bucket="second") == "InvalidAccessKeyId"
    )
    token = (cluster.directory / "credentials/admin.token").read_text().strip()
    for path in ("api/v1/status", f"api/v1/status?token={token}", "metrics", "metrics/cluster"):
        status = urllib3.request("GET", f"{cluster.admin_api.url}/{path}").status
        require_equal("the status without a token", status, 401)
    for pattern in ("credentials/*.key", "credentials/admin.token", "nodes/*/hosts.csv"):
        require_equal(
            f"the modes of {pattern}",
            {path.stat().st_mode & 0o777 for path in cluster.directory.glob(pattern)},
            {0o600},
        )


def enforce_limits(_, workload):
    client = workload.clients[0]
    request = {"Bucket": workload.bucket, "Key": "limits"}
    client.put_object(**request, Body=b"content", Metadata={"a": "x" * 2047})
    require_error("MetadataTooLarge", client.put_object, **request, Metadata={"a": "x" * 2048})
    require_error("EntityTooLarge", client.put_object, **request, ContentLength=(5 << 30) + 1)
    require_error("NotImplemented", client.put_object, **request, Tagging="a=b")
    require_error("PreconditionFailed", client.delete_object, **request, IfMatch='"other"')
    keys = [{"Key": request["Key"]}] * 1001
    require_error("MalformedXML", client.delete_objects, Bucket=workload.bucket, Delete={"Objects": keys})
    upload = request | {"UploadId": client.create_multipart_upload(**request)["UploadId"]}
    require_error("InvalidArgument", client.upload_part, **upload, PartNumber=10_001)
    parts = [
        {"PartNumber": number, "ETag": client.upload_part(**upload, PartNumber=number, Body=b"short")["ETag"]}
        for number in (1, 10_000)
    ]
    require_error("EntityTooSmall", client.complete_multipart_upload, **upload, MultipartUpload={"Parts": parts})
    client.abort_multipart_upload(**upload)
    skewed_time = datetime.datetime.now(datetime.timezone.utc) - datetime.timedelta(minutes=16)
    with (
        # If awscrt is installed, botocore prefers its signer, which reads another clock.
        unittest.mock.patch.dict(botocore.auth.AUTH_TYPE_MAPS, s3v4=botocore.auth.S3SigV4Auth),
        unittest.mock.patch("botocore.auth.get_current_datetime", return_value=skewed_time),
    ):
        require_error("RequestTimeTooSkewed", client.delete_object, **request)
    for lifetime_s, expected_status in ((604_800, 200), (604_801, 400)):
        url = client.generate_presigned_url("get_object", request, ExpiresIn=lifetime_s)
        require_equal(f"the status for {lifetime_s} s", urllib3.request("GET", url).status, expected_status)
    require_equal("the content", client.get_object(**request)["Body"].read(), b"content")


def assemble_parts(_, workload):
    """Parts can be copied, read by number and completed twice, and a copy outlives its source."""
    writer, reader = workload.clients
    content = random.Random(1).randbytes(2 * MIN_PART_BYTES + 100)
    source = {"Bucket": workload.bucket, "Key": "parts/source"}
    target = {"Bucket": workload.bucket, "Key": "parts/target"}
    attributes = {"Metadata": {"name": "value"}, "ContentType": "a/b", "CacheControl": "no-store"}
    writer.put_object(**source, Body=content)
    upload = target | {"UploadId": writer.create_multipart_upload(**target, **attributes)["UploadId"]}
    offsets = dict(enumerate(range(1, len(content), MIN_PART_BYTES), 1))
    for number, offset in offsets.items():
        byte_range = f"bytes={offset}-{min(offset + MIN_PART_BYTES, len(content)) - 1}"
        writer.upload_part_copy(**upload, PartNumber=number, CopySource=source, CopySourceRange=byte_range)
    writer.delete_object(**source)
    require_error("NoSuchKey", reader.get_object, **target)
    parts = [{"PartNumber": part["PartNumber"], "ETag": part["ETag"]} for part in reader.list_parts(**upload)["Parts"]]
    for client in (writer, reader):
        etag = client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})["ETag"]
    response = reader.get_object(**target, IfMatch=etag)
    require_equal("the attributes", {name: response[name] for name in attributes}, attributes)
    require_equal("the content", response["Body"].read(), content[1:])
    writer.copy_object(**target, CopySource=target, MetadataDirective="REPLACE")
    require_error("304", reader.get_object, **target, IfNoneMatch=etag)
    require_error("PreconditionFailed", reader.get_object, **target, IfMatch='"other"')
    for number, offset in offsets.items():
        part = reader.get_object(**target, PartNumber=number)["Body"].read()
        require_equal(f"part {number}", part, content[offset : offset + MIN_PART_BYTES])


def paginate_listings(_, workload):
    writer, reader = workload.clients
    keys = [f"pages/{index % 7}/{index}" for index in range(1001)]
    with concurrent.futures.ThreadPoolExecutor(8) as executor:
        list(executor.map(lambda key: writer.put_object(Bucket=workload.bucket, Key=key), keys))
    request = {"Bucket": workload.bucket, "Prefix": "pages/"}
    for operation in ("list_objects", "list_objects_v2"):
        paginator = reader.get_paginator(operation)
        pages = [[entry["Key"] for entry in page["Contents"]] for page in paginator.paginate(**request, MaxKeys=5000)]
        require_equal("the pages", pages, [sorted(keys)[:1000], sorted(keys)[1000:]])
        prefixes = list(paginator.paginate(**request, Delimiter="/", MaxKeys=2).search("CommonPrefixes[].Prefix"))
        require_equal("the prefixes", prefixes, [f"pages/{index}/" for index in range(7)])
    writer.delete_objects(Bucket=workload.bucket, Delete={"Objects": [{"Key": key} for key in keys[1:]]})
    require_equal("the keys", [entry["Key"] for entry in reader.list_objects_v2(**request)["Contents"]], keys[:1])


def finish_deleted_download(cluster, workload):
    """The object exceeds all buffers, so most of its pieces are collected before the gateway reads them."""
    client = workload.clients[0]
    request = {"Bucket": workload.bucket, "Key": "deleted"}
    content = random.Random(1).randbytes(64 << 20)
    client.put_object(**request, Body=content)
    body = client.get_object(**request)["Body"]
    client.delete_object(**request)
    cluster.run_command("gc", "--grace-s", 1)
    require_equal("the content", body.read(), content)


def isolate_stalled_subscriber(cluster, workload):
    """Unread downloads of ten times gateway_memory_mib neither stop the gateway nor block another subscriber."""
    client = create_subscriber_client(cluster, "create", "stalled")
    request = {"Bucket": "stalled", "Key": "large"}
    client.put_object(**request, Body=bytes(20 << 20))
    url = client.generate_presigned_url("get_object", request)
    with contextlib.ExitStack() as connections:
        for _ in range(256):
            connections.enter_context(workload.send_raw_request("GET", url))
        time.sleep(5)
        start = time.monotonic()
        workload.put_object(workload.clients[0], "saved/other-subscriber", random.Random(1), size=workload.chunk_bytes)
        workload.read_object(workload.clients[0], "saved/other-subscriber", random.Random(1))
        require_at_most("the duration of a PUT and a GET in s", time.monotonic() - start, 20)
    client.delete_object(**request)
