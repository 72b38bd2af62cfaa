"""Sends requests for versions and locks, also with keys that lack the rights, and records them for version_rules."""

import contextlib
import datetime
import functools
import hashlib
import math
import random
import threading
import time
from collections.abc import Callable
from typing import Any

from accounts import Account
from assertions import require_at_most, require_equal, try_request
from cluster import Cluster, wait_until
from version_rules import (
    DELETE_MARKER,
    LEGAL_HOLD,
    NULL_VERSION,
    ForbiddenRequest,
    Listing,
    Lock,
    Observation,
    Release,
    Removal,
    VersioningChange,
    Write,
)
from workload import REQUEST_ERRORS, Workload, get_error_code, run_tasks

CLIENT_COUNT = 4
# Writes move to new keys this often, which bounds the history of each key.
KEY_PERIOD_S = 10
MAX_RETENTION_S = 90
RETENTION_MODES = ["COMPLIANCE", "GOVERNANCE"]
REFUSAL_CODES = ("AccessDenied", "NoSuchKey", "NoSuchVersion", "MethodNotAllowed", "PreconditionFailed")


class VersionWorkload:
    """Thread-safe. One bucket has Object Lock and a lifecycle rule; the versioning of the other is toggled.

    An action takes a client of the main workload, which selects the gateway, a path and a random generator.
    """

    def __init__(self, cluster: Cluster, workload: Workload, name: str) -> None:
        self.workload = workload
        self.events = workload.version_events
        self.account = Account(cluster, name)
        self.locked_bucket, self.toggled_bucket = f"{name}-locked", name
        self.day_s = cluster.read_config().get("lifecycle_day_s", 86_400)
        self.version_ids = {}
        self.ids_lock = threading.Lock()
        self.account.add_key("read", "--access=read")
        self.account.add_key("append", "--access=append")
        self.account.add_key("prefix", "--access=full", "--prefix=other/")
        self.account.add_key("bucket", "--access=full", f"--bucket={self.toggled_bucket}")
        client = self.account.clients["full"][0]
        client.create_bucket(Bucket=self.locked_bucket, ObjectLockEnabledForBucket=True)
        rule = {"Status": "Enabled", "Prefix": "expiring/", "NoncurrentVersionExpiration": {"NoncurrentDays": 1}}
        client.put_bucket_lifecycle_configuration(Bucket=self.locked_bucket, LifecycleConfiguration={"Rules": [rule]})
        for bucket in (self.locked_bucket, self.toggled_bucket):
            self.set_versioning(client, bucket, is_enabled=True)

    def run_clients(self, seed: int) -> contextlib.AbstractContextManager:
        generators = [random.Random(f"{seed}/{index}") for index in range(CLIENT_COUNT)]
        return run_tasks(*(functools.partial(self.run_client, generator) for generator in generators))

    def run_client(self, generator: random.Random, stop_event: threading.Event) -> None:
        writes = {self.put_version: 25, self.complete_version: 3, self.add_marker: 5}
        weights = writes | {
            self.remove_version: 12,
            self.change_retention: 8,
            self.change_hold: 3,
            self.toggle_versioning: 1,
            self.read_current: 12,
            self.read_version: 15,
            self.list_versions: 4,
            self.exceed_rights: 12,
        }
        directories = [f"{self.locked_bucket}/kept", f"{self.locked_bucket}/expiring", f"{self.toggled_bucket}/toggled"]
        while not stop_event.wait(0.05):
            (action,) = generator.choices(list(weights), list(weights.values()))
            path = f"{generator.choice(directories)}/{time.time() // KEY_PERIOD_S:.0f}"
            if action not in writes and self.version_ids and generator.random() < 0.5:
                path = generator.choice(list(self.version_ids))
            if action not in writes and path not in self.version_ids:
                continue
            if self.workload.send_request(action, path, generator):
                time.sleep(0.2)

    def get_client(self, gateway: Any, key_name: str = "full") -> Any:
        return self.account.clients[key_name][self.workload.clients.index(gateway)]

    def select_version(self, path: str, generator: random.Random) -> dict[str, str]:
        return split_path(path) | {"VersionId": generator.choice(self.version_ids[path])}

    def send_change(self, send: Callable[[], dict], record: Callable[[float, float, dict | None], None]) -> None:
        """Calls record with the start, the end and the response, unless the request is refused."""
        start = time.time()
        try:
            response = send()
        except REQUEST_ERRORS as error:
            if get_error_code(error) in REFUSAL_CODES:
                return
            record(start, math.inf, None)
            raise
        record(start, time.time(), response)

    def write_version(self, path: str, etag: str, send: Callable[[], dict], lock: dict[str, Any]) -> None:
        def record_write(start: float, end: float, response: dict | None) -> None:
            # A completion that waited has sent its headers, in chunked encoding, before it had a version id.
            if response and "transfer-encoding" in response["ResponseMetadata"]["HTTPHeaders"]:
                response, end = None, math.inf
            version_id = response and response.get("VersionId", NULL_VERSION)
            lifetime_s = self.day_s if "/expiring/" in path else math.inf
            self.events.append(Write(path, start, end, version_id, etag, lifetime_s))
            if version_id not in (None, NULL_VERSION):
                self.events.extend(Lock(path, start, end, version_id, *item) for item in parse_locks(lock).items())
                with self.ids_lock:
                    self.version_ids[path] = [*self.version_ids.get(path, []), version_id]

        self.send_change(send, record_write)

    def draw_lock(self, path: str, generator: random.Random) -> dict[str, Any]:
        if not path.startswith(self.locked_bucket) or generator.random() < 0.4:
            return {}
        return {"ObjectLockMode": generator.choice(RETENTION_MODES), "ObjectLockRetainUntilDate": draw_date(generator)}

    def draw_body(self, generator: random.Random) -> tuple[slice, bytes]:
        content = self.workload.draw_content(
            generator, generator.randint(16, 5000) if generator.random() < 0.9 else None
        )
        return content, self.workload.content_pool[content]

    def put_version(self, gateway: Any, path: str, generator: random.Random) -> None:
        content, body = self.draw_body(generator)
        etag, lock = hashlib.md5(body).hexdigest(), self.draw_lock(path, generator)
        self.workload.slices_by_etag[etag] = content
        client = self.get_client(gateway)
        self.write_version(path, etag, lambda: client.put_object(**split_path(path), **lock, Body=body), lock)

    def complete_version(self, gateway: Any, path: str, generator: random.Random) -> None:
        content, body = self.draw_body(generator)
        etag, lock = hashlib.md5(hashlib.md5(body).digest()).hexdigest() + "-1", self.draw_lock(path, generator)
        self.workload.slices_by_etag[etag] = content
        client, upload = self.get_client(gateway), split_path(path)
        upload["UploadId"] = client.create_multipart_upload(**upload, **lock)["UploadId"]
        parts = [{"PartNumber": 1, "ETag": client.upload_part(**upload, PartNumber=1, Body=body)["ETag"]}]
        upload["MultipartUpload"] = {"Parts": parts}
        self.write_version(path, etag, lambda: client.complete_multipart_upload(**upload), lock)

    def add_marker(self, gateway: Any, path: str, _: random.Random) -> None:
        self.write_version(path, DELETE_MARKER, lambda: self.get_client(gateway).delete_object(**split_path(path)), {})

    def draw_bypass(self, path: str, version_id: str, generator: random.Random) -> dict[str, bool]:
        if generator.random() < 0.7:
            return {}
        self.events.append(Release(path, time.time(), math.inf, version_id, "GOVERNANCE"))
        return {"BypassGovernanceRetention": True}

    def remove_version(self, gateway: Any, path: str, generator: random.Random) -> None:
        request = self.select_version(path, generator)
        request |= self.draw_bypass(path, request["VersionId"], generator)
        self.send_change(
            lambda: self.get_client(gateway).delete_object(**request),
            lambda start, end, _: self.events.append(Removal(path, start, end, request["VersionId"])),
        )

    def change_lock(self, method: Callable, path: str, request: dict[str, Any], mode: str, retain_until: float) -> None:
        def record_lock(start: float, end: float, response: dict | None) -> None:
            if response:
                self.events.append(Lock(path, start, end, request["VersionId"], mode, retain_until))

        if path.startswith(self.locked_bucket):
            self.send_change(lambda: method(**request), record_lock)

    def change_retention(self, gateway: Any, path: str, generator: random.Random) -> None:
        """Extends or shortens a retention, or changes its mode, and then reads the result."""
        version = self.select_version(path, generator)
        mode, date = generator.choice(RETENTION_MODES), draw_date(generator)
        request = version | self.draw_bypass(path, version["VersionId"], generator)
        request["Retention"] = {"Mode": mode, "RetainUntilDate": date}
        self.change_lock(self.get_client(gateway).put_object_retention, path, request, mode, date.timestamp())
        self.observe_version(gateway, path, version["VersionId"])

    def change_hold(self, gateway: Any, path: str, generator: random.Random) -> None:
        request = self.select_version(path, generator) | {"LegalHold": {"Status": generator.choice(["ON", "OFF"])}}
        is_release = request["LegalHold"]["Status"] == "OFF"
        if is_release:
            self.events.append(Release(path, time.time(), math.inf, request["VersionId"], LEGAL_HOLD))
        method = self.get_client(gateway).put_object_legal_hold
        self.change_lock(method, path, request, LEGAL_HOLD, 0 if is_release else math.inf)

    def toggle_versioning(self, gateway: Any, _: str, generator: random.Random) -> None:
        self.set_versioning(self.get_client(gateway), self.toggled_bucket, is_enabled=generator.random() < 0.5)

    def set_versioning(self, client: Any, bucket: str, is_enabled: bool) -> None:
        configuration = {"Status": "Enabled" if is_enabled else "Suspended"}
        self.send_change(
            lambda: client.put_bucket_versioning(Bucket=bucket, VersioningConfiguration=configuration),
            lambda start, end, _: self.events.append(VersioningChange(bucket, start, end, is_enabled)),
        )

    def read_current(self, gateway: Any, path: str, _: random.Random) -> None:
        self.observe_version(gateway, path, None)

    def read_version(self, gateway: Any, path: str, generator: random.Random) -> None:
        self.observe_version(gateway, path, self.select_version(path, generator)["VersionId"])

    def observe_version(self, gateway: Any, path: str, version_id: str | None) -> None:
        """Reads the current version if version_id is None."""
        request = split_path(path) | ({"VersionId": version_id} if version_id else {})
        start, is_current = time.time(), version_id is None
        try:
            response = self.get_client(gateway, "read").get_object(**request)
        except REQUEST_ERRORS as error:
            if get_error_code(error) not in ("NoSuchKey", "NoSuchVersion", "MethodNotAllowed"):
                raise
            headers = error.response["ResponseMetadata"]["HTTPHeaders"]
            etag = DELETE_MARKER if headers.get("x-amz-delete-marker") == "true" else None
            version_id = version_id or headers.get("x-amz-version-id")
            self.events.append(Observation(path, start, time.time(), version_id, etag, is_current))
            return
        etag, version_id = response["ETag"].strip('"'), version_id or response.get("VersionId", NULL_VERSION)
        self.events.append(Observation(path, start, time.time(), version_id, etag, is_current, parse_locks(response)))
        with contextlib.closing(response["Body"]) as body:
            self.workload.compare_body(path, body, self.workload.get_content(etag), math.inf)

    def list_versions(self, gateway: Any, path: str, _: random.Random) -> None:
        bucket, key = path.split("/", 1)
        known_ids, start = set(self.version_ids[path]), time.time()
        entries = list_entries(self.get_client(gateway, "read"), Bucket=bucket, Prefix=key, MaxKeys=7)
        end = time.time()
        etags = {entry["VersionId"]: entry.get("ETag", DELETE_MARKER).strip('"') for entry in entries}
        self.events.append(Listing(path, start, end, [entry["VersionId"] for entry in entries if "ETag" in entry]))
        latest_ids = {entry["VersionId"] for entry in entries if entry["IsLatest"]}
        self.events.extend(
            Observation(path, start, end, version_id, etags.get(version_id), version_id in latest_ids)
            for version_id in known_ids | etags.keys()
        )

    def exceed_rights(self, gateway: Any, path: str, generator: random.Random) -> None:
        """The rules also detect the effects of a request that reports an error."""
        key_name = generator.choice(["append", "read", "prefix"] + ["bucket"] * path.startswith(self.locked_bucket))
        version = self.select_version(path, generator)
        requests = list_changing_requests(version)
        if key_name != "append":
            requests.append(("put_object", split_path(path) | {"Body": b"forbidden"}))
        if key_name in ("prefix", "bucket"):
            requests += list_reading_requests(version, {"Bucket": self.toggled_bucket, "Key": "other/copy"})
        operation, request = generator.choice(requests)
        start = time.time()
        error_code = try_request(getattr(self.get_client(gateway, key_name), operation), **request)
        self.events.append(ForbiddenRequest(path, start, time.time(), f"{key_name} {operation}", error_code))

    def read_back(self) -> None:
        """Lists every key, and reads every acknowledged version."""

        def read_key(gateway: Any, path: str, generator: random.Random) -> None:
            self.list_versions(gateway, path, generator)
            for version_id in [None, *self.version_ids[path]]:
                self.observe_version(gateway, path, version_id)

        self.workload.read_keys(read_key, list(self.version_ids))

    def delete_subscriber(self) -> None:
        """Compares the usage and the bill with the record, and deletes each version once its retention has ended."""
        client, buckets = self.account.clients["full"][0], (self.locked_bucket, self.toggled_bucket)
        client.delete_bucket_lifecycle(Bucket=self.locked_bucket)
        for bucket in buckets:
            for upload in client.list_multipart_uploads(Bucket=bucket).get("Uploads", []):
                client.abort_multipart_upload(Bucket=bucket, Key=upload["Key"], UploadId=upload["UploadId"])
        sizes = [
            entry["Size"] for bucket in buckets for entry in list_entries(client, Bucket=bucket) if "Size" in entry
        ]
        require_equal("the usage", self.account.fetch_usage(), (len(sizes), sum(sizes)))
        bill = self.account.fetch_bill()
        for column, sent_count in self.account.sent_counts.items():
            print(f"{column}: {sent_count} sent, {bill[column]} billed", flush=True)
            require_at_most(f"the billed {column}", bill[column], sent_count)
        for event in self.events:
            if isinstance(event, Lock) and event.mode == LEGAL_HOLD and event.path in self.version_ids:
                request = split_path(event.path) | {"VersionId": event.version_id, "LegalHold": {"Status": "OFF"}}
                try_request(client.put_object_legal_hold, **request)
        wait_until("every retention has ended", lambda: all([delete_versions(client, bucket) for bucket in buckets]))
        require_equal("the usage of empty buckets", self.account.fetch_usage(), (0, 0))
        self.account.cluster.run_command("subscriber", "delete", self.account.name)


def split_path(path: str) -> dict[str, str]:
    return dict(zip(("Bucket", "Key"), path.split("/", 1)))


def draw_date(generator: random.Random) -> datetime.datetime:
    return datetime.datetime.fromtimestamp(int(time.time()) + generator.randint(20, MAX_RETENTION_S), datetime.UTC)


def parse_locks(fields: dict[str, Any]) -> dict[str, float]:
    """Returns the retain_until of each mode in a request or response."""
    locks = {LEGAL_HOLD: math.inf} if fields.get("ObjectLockLegalHoldStatus") == "ON" else {}
    if "ObjectLockMode" in fields:
        locks[fields["ObjectLockMode"]] = fields["ObjectLockRetainUntilDate"].timestamp()
    return locks


def list_entries(client: Any, **request: Any) -> list[dict[str, Any]]:
    """Returns versions and delete markers."""
    pages = client.get_paginator("list_object_versions").paginate(**request)
    return [entry for page in pages for entry in page.get("Versions", []) + page.get("DeleteMarkers", [])]


def delete_versions(client: Any, bucket: str) -> bool:
    """Returns whether the bucket was empty."""
    versions = [{"Key": entry["Key"], "VersionId": entry["VersionId"]} for entry in list_entries(client, Bucket=bucket)]
    for index in range(0, len(versions), 1000):
        client.delete_objects(Bucket=bucket, Delete={"Objects": versions[index : index + 1000]})
    return not versions


def list_changing_requests(version: dict[str, str]) -> list[tuple[str, dict[str, Any]]]:
    """Returns the operations and parameters that delete version, or change its protection."""
    bucket = {"Bucket": version["Bucket"]}
    bypass = {"BypassGovernanceRetention": True}
    rule = {"Status": "Enabled", "Prefix": "", "Expiration": {"Days": 1}}
    return [
        ("delete_object", bucket | {"Key": version["Key"]}),
        ("delete_object", version | bypass),
        ("put_object_retention", version | bypass | {"Retention": {}}),
        ("put_object_legal_hold", version | {"LegalHold": {"Status": "OFF"}}),
        ("put_bucket_versioning", bucket | {"VersioningConfiguration": {"Status": "Suspended"}}),
        ("put_object_lock_configuration", bucket | {"ObjectLockConfiguration": {"ObjectLockEnabled": "Enabled"}}),
        ("put_bucket_lifecycle_configuration", bucket | {"LifecycleConfiguration": {"Rules": [rule]}}),
        ("delete_bucket_lifecycle", bucket),
        ("delete_bucket", bucket),
    ]


def list_reading_requests(version: dict[str, str], copy_target: dict[str, str]) -> list[tuple[str, dict[str, Any]]]:
    """Returns the operations and parameters that show version, or its key."""
    listings = ("list_objects", "list_objects_v2", "list_object_versions", "list_multipart_uploads")
    reads = ("get_object", "head_object", "get_object_retention", "get_object_legal_hold", "get_object_tagging")
    return [
        *((operation, {"Bucket": version["Bucket"]}) for operation in listings),
        *((operation, version) for operation in reads),
        ("get_object_attributes", version | {"ObjectAttributes": ["ETag"]}),
        ("copy_object", copy_target | {"CopySource": version}),
    ]
