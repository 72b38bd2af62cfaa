"""Transfers directory trees with boto3's default settings, for scripts/test-clients.

Usage: upload DIRECTORY PREFIX | download PREFIX DIRECTORY | list PREFIX | delete PREFIX
"""

import os
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3

THREAD_COUNT = 8
BUCKET = os.environ["WIMBREL_BUCKET"]
CLIENT = boto3.client(
    "s3",
    endpoint_url=os.environ["AWS_ENDPOINT_URL"],
    aws_access_key_id=os.environ["AWS_ACCESS_KEY_ID"],
    aws_secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"],
)


def list_keys(prefix):
    pages = CLIENT.get_paginator("list_objects_v2").paginate(Bucket=BUCKET, Prefix=prefix)
    return [entry["Key"] for page in pages for entry in page.get("Contents", [])]


def print_keys(prefix):
    print(*list_keys(prefix), sep="\n")


def run_concurrently(function, arguments):
    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(function, arguments))


def upload_tree(source, prefix):
    root = Path(source)
    files = [path for path in root.rglob("*") if path.is_file()]
    run_concurrently(
        lambda path: CLIENT.upload_file(path, BUCKET, str(prefix / path.relative_to(root))), files
    )


def download_tree(prefix, output_directory):
    def download_file(key):
        path = Path(output_directory, key.removeprefix(prefix))
        path.parent.mkdir(parents=True, exist_ok=True)
        CLIENT.download_file(BUCKET, key, path)

    run_concurrently(download_file, list_keys(prefix))


def delete_tree(prefix):
    objects = [{"Key": key} for key in list_keys(prefix)]
    for start in range(0, len(objects), 1000):
        CLIENT.delete_objects(Bucket=BUCKET, Delete={"Objects": objects[start : start + 1000]})
    if remaining_keys := list_keys(prefix):
        sys.exit(f"{len(remaining_keys)} keys remain under {prefix} after deletion")


if __name__ == "__main__":
    commands = dict(upload=upload_tree, download=download_tree, list=print_keys, delete=delete_tree)
    commands[sys.argv[1]](*sys.argv[2:])
