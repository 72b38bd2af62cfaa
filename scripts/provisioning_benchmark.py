#!/usr/bin/env python3
"""Times the creation of subscribers through the admin API of a local cluster, and verifies them."""

import argparse
import concurrent.futures
import json
import pathlib
import time
import urllib.request
from typing import Any


def call_api(url: str, token: str, body: Any = None) -> Any:
    data = None if body is None else json.dumps(body).encode()
    request = urllib.request.Request(url, data, {"Authorization": "Bearer " + token})
    with urllib.request.urlopen(request) as response:
        return json.load(response)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--admin-url", required=True)
    parser.add_argument("--token-file", type=pathlib.Path, required=True)
    parser.add_argument("--count", type=int, default=60_000)
    parser.add_argument("--batch-size", type=int, default=1000, help="1 sends objects instead of arrays")
    parser.add_argument("--concurrency", type=int, default=1)
    arguments = parser.parse_args()
    url = arguments.admin_url.rstrip("/") + "/api/v1/subscribers"
    token = arguments.token_file.read_text().strip()
    name_prefix = f"s{time.time_ns()}"
    subscribers = [{"name": f"{name_prefix}-{index}", "quota_bytes": 1 << 40} for index in range(arguments.count)]

    def create_batch(start_index: int) -> list[dict[str, str]]:
        if arguments.batch_size == 1:
            return [call_api(url, token, subscribers[start_index])]
        return call_api(url, token, subscribers[start_index : start_index + arguments.batch_size])

    start_s = time.monotonic()
    with concurrent.futures.ThreadPoolExecutor(arguments.concurrency) as executor:
        batches = list(executor.map(create_batch, range(0, arguments.count, arguments.batch_size)))
    duration_s = time.monotonic() - start_s

    created_names = {result["name"] for batch in batches for result in batch if "secret_access_key" in result}
    verified_count = len(created_names & {row["name"] for row in call_api(url, token)})
    print(json.dumps({"duration_s": round(duration_s, 1), "verified_subscribers": verified_count}))
    if verified_count != arguments.count:
        raise SystemExit(f"expected {arguments.count} subscribers, but found {verified_count}")


if __name__ == "__main__":
    main()
