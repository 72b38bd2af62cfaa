"""Sends S3 requests with boto3, verifies every byte read, and records each operation."""

import collections
import concurrent.futures
import contextlib
import functools
import hashlib
import itertools
import math
import random
import socket
import ssl
import threading
import time
import urllib.parse
from collections.abc import Callable, Iterator

import boto3
import botocore.config
import botocore.exceptions
from availability import Outage, Request
from linearizability import ABSENT, Operation

CLIENT_COUNT = 8
CONTENDED_KEYS = [f"contended/{index:02}" for index in range(12)]
MIN_PART_BYTES = 5 << 20
REQUEST_ERRORS = (botocore.exceptions.BotoCoreError, botocore.exceptions.ClientError, OSError)


class Workload:
    """Thread-safe. Requests are never retried."""

    def __init__(self, environment, endpoints, chunk_bytes):
        self.clients = [create_client(environment, endpoint) for endpoint in endpoints]
        self.ready_clients = self.clients
        # One client with an append key per gateway, once the feature level allows such a key.
        self.append_clients = []
        self.tls_context = ssl.create_default_context(cafile=environment.get("AWS_CA_BUNDLE"))
        self.bucket = environment["WIMBREL_BUCKET"]
        self.chunk_bytes = chunk_bytes
        self.content_pool = random.Random(0).randbytes(8 * max(chunk_bytes, MIN_PART_BYTES))
        self.sequence = itertools.count()
        self.slices_by_etag = {}
        self.source_etags = {}
        self.saved_keys = []
        self.operations = []
        self.version_events = []
        self.requests = []
        self.outages = []
        self.violations = []

    def run_clients(self, seed, *background_tasks):
        clients = [functools.partial(self.run_client, seed * CLIENT_COUNT + index) for index in range(CLIENT_COUNT)]
        return run_tasks(*background_tasks, *clients)

    @contextlib.contextmanager
    def report_requests(self, label):
        """Prints the count and the errors of the actions that end during the block."""
        start, first_index = time.monotonic(), len(self.requests)
        yield
        requests = self.requests[first_index:]
        failures = [request for request in requests if request.error_code]
        errors = collections.Counter(f"{request.action} {request.error_code}" for request in failures)
        print(f"{label}: {start:.0f} to {time.monotonic():.0f} s, {len(requests)} actions, {dict(errors)}", flush=True)

    @contextlib.contextmanager
    def record_outage(self):
        start = time.monotonic()
        try:
            yield
        finally:
            self.outages.append(Outage(start, time.monotonic()))

    def run_client(self, seed, stop_event):
        generator = random.Random(seed)
        weights = {
            self.put_object: 20,
            self.put_conditionally: 8,
            self.put_with_append_key: 6,
            self.upload_parts: 1,
            self.abandon_upload: 2,
            self.delete_object: 5,
            self.copy_object: 2.8,
            self.copy_onto_source: 1.2,
            self.read_object: 30,
            self.read_range: 20,
            self.abandon_download: 5,
            self.list_objects: 4,
        }
        while not stop_event.wait(0.02):
            (action,) = generator.choices(list(weights), list(weights.values()))
            key = generator.choice(CONTENDED_KEYS)
            if action == self.put_object and generator.random() < 0.15:
                key = f"saved/{seed}/{next(self.sequence)}"
            elif action in (self.read_object, self.read_range) and generator.random() < 0.4:
                key = generator.choice(self.saved_keys or CONTENDED_KEYS)
            if self.send_request(action, key, generator):
                time.sleep(0.2)

    def read_back(self, excluded_keys=frozenset()):
        self.read_keys(self.read_object, list(self.group_operations().keys() - excluded_keys))

    def read_keys(self, action: Callable, keys: list[str]) -> None:
        generator = random.Random(0)
        with concurrent.futures.ThreadPoolExecutor(CLIENT_COUNT) as executor:
            error_codes = executor.map(lambda key: self.send_request(action, key, generator), keys)
        self.violations += [f"{key} is unreadable at the end: {code}" for key, code in zip(keys, error_codes) if code]

    def group_operations(self):
        operations_by_key = collections.defaultdict(list)
        for operation in self.operations:
            operations_by_key[operation.key].append(operation)
        return operations_by_key

    def send_request(self, action, key, generator):
        """Returns the error code, or None."""
        start = time.monotonic()
        error_code = error_message = None
        try:
            action(generator.choice(self.ready_clients), key, generator)
        except botocore.exceptions.FlexibleChecksumError as error:
            self.violations.append(f"{key}: {error}")
        except REQUEST_ERRORS as error:
            error_code, error_message = get_error_code(error), str(error)
        self.requests.append(Request(start, time.monotonic(), action.__name__, key, error_code, error_message))
        return error_code

    def draw_content(self, generator, size=None):
        """Returns a slice of the pool at an offset that no other content has."""
        size = size or generator.choice(
            [generator.randint(16, 5000)] * 3
            + [generator.randint(16, self.chunk_bytes // 4)] * 3
            + [generator.randint(16, 3 * self.chunk_bytes)]
            + [self.chunk_bytes + generator.randint(-1, 1)]
        )
        offset = next(self.sequence)
        return slice(offset, offset + size)

    def record_write(self, key, written, send, expected=None):
        start = time.monotonic()
        try:
            response = send()
        except REQUEST_ERRORS as error:
            error_code = get_error_code(error)
            if error_code in ("PreconditionFailed", "NoSuchKey") or (error_code, expected) == ("AccessDenied", ABSENT):
                self.record_rejection(key, start, expected, error_code)
                return
            self.operations.append(Operation(key, start, math.inf, expected, written))
            raise
        self.operations.append(Operation(key, start, time.monotonic(), expected, written))
        if response.get("ETag", ABSENT).strip('"') != written:
            self.violations.append(f"ETag of {key} must be {written}, but was {response['ETag']}")
        if key not in CONTENDED_KEYS:
            self.saved_keys.append(key)

    def record_rejection(self, key, start, expected, error_code):
        """A rejected write is a read: of any other value after a 412 or 403, and of ABSENT after a 404."""
        if expected and error_code != "NoSuchKey":
            self.operations.append(Operation(key, start, time.monotonic(), rejected=expected))
        elif expected not in (None, ABSENT):
            self.record_read(key, start, ABSENT)
        else:
            self.violations.append(f"a write of {key} with condition {expected} failed with {error_code}")

    def record_read(self, key, start, etag):
        self.operations.append(Operation(key, start, time.monotonic(), etag.strip('"')))

    def put_object(self, client, key, generator, expected=None, size=None):
        """The condition that an append key implies is not sent."""
        content = self.draw_content(generator, size)
        request = {"Bucket": self.bucket, "Key": key, "Body": self.content_pool[content]}
        if expected and client not in self.append_clients:
            request |= {"IfNoneMatch": "*"} if expected == ABSENT else {"IfMatch": expected}
        etag = hashlib.md5(request["Body"]).hexdigest()
        self.slices_by_etag[etag] = content
        self.record_write(key, etag, lambda: client.put_object(**request), expected)

    def put_conditionally(self, client, key, generator):
        etag = self.read_object(client, key, generator, byte_range=(0, 0))
        self.put_object(client, key, generator, expected=etag)

    def put_with_append_key(self, client, key: str, generator: random.Random) -> None:
        if self.append_clients:
            self.put_object(self.append_clients[self.clients.index(client)], key, generator, expected=ABSENT)

    def upload_parts(self, client, key, generator):
        content = self.draw_content(generator, MIN_PART_BYTES + generator.randint(1, 1 << 20))
        body = self.content_pool[content]
        bodies = [body[:MIN_PART_BYTES], body[MIN_PART_BYTES:]]
        etag = hashlib.md5(b"".join(hashlib.md5(part).digest() for part in bodies)).hexdigest() + "-2"
        self.slices_by_etag[etag] = content
        # A copy of a multipart object has the ETag of a single PUT.
        copy_etag = hashlib.md5(body).hexdigest()
        self.slices_by_etag[copy_etag] = content
        self.source_etags[copy_etag] = etag
        upload = {"Bucket": self.bucket, "Key": key}
        upload["UploadId"] = client.create_multipart_upload(**upload)["UploadId"]
        client.upload_part(**upload, PartNumber=2, Body=b"replaced before completion")
        parts = [
            {"PartNumber": number, "ETag": client.upload_part(**upload, PartNumber=number, Body=part)["ETag"]}
            for number, part in enumerate(bodies, 1)
        ]
        self.record_write(
            key, etag, lambda: client.complete_multipart_upload(**upload, MultipartUpload={"Parts": parts})
        )

    def abandon_upload(self, client, key, generator):
        """Omits the last byte. Nothing is recorded, so reading this content is a violation."""
        body = self.content_pool[self.draw_content(generator)]
        url = client.generate_presigned_url("put_object", {"Bucket": self.bucket, "Key": key})
        with self.send_raw_request("PUT", url, len(body)) as connection:
            connection.sendall(body[:-1])

    @contextlib.contextmanager
    def send_raw_request(self, method, presigned_url, content_length=0):
        """Sends only the headers, and yields the socket."""
        url = urllib.parse.urlsplit(presigned_url)
        header = f"{method} {url.path}?{url.query} HTTP/1.1\r\nHost: {url.netloc}\r\n"
        connection = socket.create_connection((url.hostname, url.port), timeout=60)
        if url.scheme == "https":
            connection = self.tls_context.wrap_socket(connection, server_hostname=url.hostname)
        with connection:
            connection.sendall(f"{header}Content-Length: {content_length}\r\n\r\n".encode())
            yield connection

    def delete_object(self, client, key, _):
        self.record_write(key, ABSENT, lambda: client.delete_object(Bucket=self.bucket, Key=key))

    def copy_onto_source(self, client, key, generator):
        """Replaces only metadata, so it must not undo a concurrent write."""
        self.copy_object(client, key, generator, target_key=key)

    def copy_object(self, client, key, _, target_key=None):
        target_key = target_key or f"copies/{next(self.sequence)}"
        request = {"Bucket": self.bucket, "Key": target_key, "CopySource": f"{self.bucket}/{key}"}
        start = time.monotonic()
        try:
            response = client.copy_object(**request, MetadataDirective="REPLACE" if target_key == key else "COPY")
        except client.exceptions.NoSuchKey:
            self.record_read(key, start, ABSENT)
            return
        etag = response["CopyObjectResult"]["ETag"].strip('"')
        self.record_read(key, start, self.source_etags.get(etag, etag))
        if target_key != key:
            self.operations.append(Operation(target_key, start, time.monotonic(), written=etag))
            self.saved_keys.append(target_key)

    def read_object(self, client, key, generator, byte_range=None, max_bytes=None):
        """Returns the ETag. Blocks are compared on arrival, so an aborted response is checked too."""
        request = {"Range": "bytes=%d-%d" % byte_range} if byte_range else {}
        start = time.monotonic()
        try:
            response = client.get_object(Bucket=self.bucket, Key=key, **request)
        except client.exceptions.NoSuchKey:
            self.record_read(key, start, ABSENT)
            return ABSENT
        etag = response["ETag"].strip('"')
        self.record_read(key, start, etag)
        expected = self.get_content(etag)
        if byte_range:
            expected = expected[byte_range[0] : byte_range[1] + 1]
        if generator.random() < 0.02:
            # The gateway holds this response's buffers while it serves other requests.
            time.sleep(0.5)
        try:
            self.compare_body(key, response["Body"], expected, max_bytes or math.inf)
        finally:
            response["Body"].close()
        return etag

    def get_content(self, etag: str) -> memoryview:
        return memoryview(self.content_pool)[self.slices_by_etag.get(etag, slice(0))]

    def compare_body(self, key, body, expected, max_bytes):
        offset = 0
        while offset < max_bytes and (block := body.read(1 << 18)):
            if block != bytes(expected[offset : offset + len(block)]):
                self.violations.append(f"{key} has wrong bytes in the block at offset {offset}")
                return
            offset += len(block)
        if offset < min(max_bytes, len(expected)):
            self.violations.append(f"{key} must have {len(expected)} bytes, but had {offset}")

    def read_range(self, client, key, generator):
        try:
            size = client.head_object(Bucket=self.bucket, Key=key)["ContentLength"]
            first = generator.randrange(size)
            self.read_object(client, key, generator, (first, first + generator.randrange(size)))
        except botocore.exceptions.ClientError as error:
            # The key can be absent, or be overwritten with less content between the requests.
            if key not in CONTENDED_KEYS or get_error_code(error) not in ("404", "InvalidRange"):
                raise

    def abandon_download(self, client, key, generator):
        self.read_object(client, key, generator, max_bytes=1)

    def list_objects(self, client, _key, _generator):
        start = time.monotonic()
        pages = client.get_paginator("list_objects_v2").paginate(
            Bucket=self.bucket, Prefix="contended/", PaginationConfig={"PageSize": 5}
        )
        entries = [(entry["Key"], entry["ETag"]) for page in pages for entry in page.get("Contents", [])]
        etags = dict(entries)
        if entries != sorted(etags.items()):
            self.violations.append(f"a listing is unsorted or repeats a key: {entries}")
        for key in CONTENDED_KEYS:
            self.record_read(key, start, etags.get(key, ABSENT))


@contextlib.contextmanager
def run_tasks(*tasks: Callable[[threading.Event], None]) -> Iterator[None]:
    """Runs tasks, which take a stop event, until the block ends."""
    stop_event = threading.Event()
    with concurrent.futures.ThreadPoolExecutor(len(tasks)) as executor:
        futures = [executor.submit(task, stop_event) for task in tasks]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def create_client(environment, endpoint):
    return boto3.client(
        "s3",
        endpoint_url=endpoint,
        region_name=environment["AWS_REGION"],
        aws_access_key_id=environment["AWS_ACCESS_KEY_ID"],
        aws_secret_access_key=environment["AWS_SECRET_ACCESS_KEY"],
        config=botocore.config.Config(retries={"total_max_attempts": 1}, signature_version="s3v4"),
    )


def get_error_code(error):
    if isinstance(error, botocore.exceptions.ClientError):
        return error.response["Error"]["Code"]
    return type(error).__name__
