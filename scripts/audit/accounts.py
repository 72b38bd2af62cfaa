"""Creates a subscriber with access keys, and counts what its clients send."""

import collections
import threading
from typing import Any

from cluster import Cluster, parse_environment
from workload import create_client


class Account:
    """Thread-safe. `clients` has, for the name of each access key, one client per gateway."""

    def __init__(self, cluster: Cluster, name: str) -> None:
        self.cluster = cluster
        self.name = name
        self.sent_counts = collections.Counter()
        self.counts_lock = threading.Lock()
        self.clients = {"full": self.create_clients("create", name)}

    def add_key(self, key_name: str, *options: str) -> list[Any]:
        self.clients[key_name] = self.create_clients("key", "create", self.name, *options)
        return self.clients[key_name]

    def create_clients(self, *arguments: str) -> list[Any]:
        clients = create_key_clients(self.cluster, *arguments)
        for client in clients:
            client.meta.events.register("before-send.s3", self.count_request)
        return clients

    def count_request(self, request: Any, **_: Any) -> None:
        with self.counts_lock:
            self.sent_counts.update(requests=1, uploaded_bytes=int(request.headers.get("Content-Length", 0)))

    def update_subscriber(self, *options: object) -> None:
        self.cluster.run_command("subscriber", "update", self.name, *options)

    def fetch_usage(self) -> tuple[int, int]:
        """Returns the counts of files and bytes."""
        (row,) = (row for row in self.cluster.query_json("subscriber", "usage") if row["name"] == self.name)
        return row["files"], row["bytes"]

    def fetch_bill(self) -> dict[str, Any]:
        rows = self.cluster.query_json("billing", "subscribers", "--subscriber", self.name, "--total")
        return collections.defaultdict(int, *rows)


def create_key_clients(cluster: Cluster, *arguments: str) -> list[Any]:
    """Runs `wimbrel subscriber` with arguments that print a key pair, and returns one client per gateway."""
    environment = cluster.environment | parse_environment(cluster.run_command("subscriber", *arguments))
    return [create_client(environment, endpoint) for endpoint in cluster.endpoints]
