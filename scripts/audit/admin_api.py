"""Reads the admin API, which answers much faster than a command starts."""

import json

import urllib3

CONNECTION_COUNT = 8
MAX_LISTED_COUNT = 10_000


class AdminApi:
    def __init__(self, url, credentials_directory):
        self.url = url
        self.pool = urllib3.PoolManager(
            headers={"Authorization": "Bearer " + (credentials_directory / "admin.token").read_text().strip()},
            ca_certs=str(credentials_directory / "ca.pem"),
            maxsize=CONNECTION_COUNT,
            timeout=30,
            retries=False,
        )

    def query_json(self, resource, **parameters):
        response = self.pool.request("GET", f"{self.url}/api/v1/{resource}", fields=parameters)
        if response.status != 200:
            raise urllib3.exceptions.HTTPError(f"{resource} returned status {response.status}: {response.data}")
        return json.loads(response.data)

    def list_offline_hosts(self):
        return {host["id"] for host in self.query_json("hosts", condition="offline")}

    def list_chunks(self, bucket, key):
        return self.query_json("health", path=f"{bucket}/{key}", limit=MAX_LISTED_COUNT)["chunks"]
