"""Transfers directory trees with boto3's default settings, for scripts/test-clients.

Usage: upload DIRECTORY PREFIX | download PREFIX DIRECTORY | list PREFIX | delete PREFIX
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3

THREAD_COUNT = 8
# A managed transfer starts threads for each file, so only larger files use one.
MULTIPART_BYTES = 8 << 20
BUCKET = os.environ["WIMBREL_BUCKET"]
CLIENT = boto3.client(
    "s3",
    endpoint_url=os.environ["AWS_ENDPOINT_URL"],
    aws_access_key_id=os.environ["AWS_ACCESS_KEY_ID"],
    aws_secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"],
)


def list_sizes(prefix):
    pages = CLIENT.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix)
    return {entry["Key"]: entry["Size"] for page in pages for entry in page.get("Contents", [])}


def print_keys(prefix):
    print(*list_sizes(prefix), sep="\n")


def run_concurrently(function, arguments):
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(function, arguments))


def upload_tree(source, prefix):
    def upload_file(path):
        key = str(prefix / path.relative_to(source))
        if path.stat().st_size < MULTIPART_BYTES:
            CLIENT.put_object(Bucket=BUCKET, Key=key, Body=path.read_bytes())
        else:
            CLIENT.upload_file(path, BUCKET, key)

    run_concurrently(upload_file, filter(Path.is_file, Path(source).rglob("*")))


def download_tree(prefix, output_directory):
    sizes = list_sizes(prefix)

    def download_file(key):
        path = Path(output_directory, key.removeprefix(prefix))
        path.parent.mkdir(parents=True, exist_ok=True)
        if sizes[key] < MULTIPART_BYTES:
            path.write_bytes(CLIENT.get_object(Bucket=BUCKET, Key=key)["Body"].read())
        else:
            CLIENT.download_file(BUCKET, key, path)

    run_concurrently(download_file, sizes)


def delete_tree(prefix):
    objects = [{"Key": key} for key in list_sizes(prefix)]
    for start in range(0, len(objects), 1000):
        CLIENT.delete_objects(Bucket=BUCKET, Delete={"Objects": objects[start : start + 1000]})
    if remaining_keys := list_sizes(prefix):
        sys.exit(f"{len(remaining_keys)} keys remain under {prefix} after deletion")


if __name__ == "__main__":
    commands = dict(upload=upload_tree, download=download_tree, list=print_keys, delete=delete_tree)
    commands[sys.argv[1]](*sys.argv[2:])
