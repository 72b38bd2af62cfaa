"""Controls a local cluster with a second gateway, through its command line and signals only."""

import json
import os
import shlex
import signal
import subprocess
import time
import urllib.request

from admin_api import AdminApi

HOST_COUNT = 90
METADATA_NAMES = ["metadata-0", "metadata-1", "metadata-2"]
COLLECTION_GRACE_S = 2
TIMEOUT_S = 300


class Cluster:
    def __init__(self, program, directory, base_port, settings):
        self.program = program
        self.directory = directory
        self.base_port = base_port
        self.settings = settings
        self.endpoints = [f"http://127.0.0.1:{port}" for port in (base_port, base_port + 1)]
        self.environment = {}
        self.added_servers = {}
        self.admin_api = None

    def read_config(self):
        return json.loads((self.directory / "cluster.json").read_text())

    def run_command(self, *arguments, check=True):
        return run_program(self.program, self.environment, *arguments, check=check)

    def query_json(self, *arguments, check=True):
        return json.loads(self.run_command(*arguments, "--json", check=check))

    def start_processes(self):
        """Starts every process that is not running."""
        options = [f"--set={key}={value}" for key, value in self.settings.items()]
        options += [f"--hosts={HOST_COUNT}", f"--base-port={self.base_port + 1}"]
        self.run_command("cluster", "start", "--data-dir", self.directory, *options)
        self.environment = parse_environment((self.directory / "client.env").read_text())
        admin_port = json.loads((self.directory / "topology.json").read_text())["admin_port"]
        self.admin_api = AdminApi(f"http://127.0.0.1:{admin_port}", self.directory / "credentials")
        self.start_server("gateway-1", self.base_port)
        wait_until("gateway-1 is ready", lambda: is_ready(self.endpoints[0]))

    def start_server(self, name, port):
        """Starts a process that `cluster start` does not manage, unless it is running."""
        if name in self.added_servers and self.added_servers[name].poll() is None:
            return
        options = [f"--address=127.0.0.1:{port}", f"--data-dir={self.directory}/nodes/{name}"]
        if (self.directory / "bundles" / name).exists():
            options.append(f"--credentials-dir={self.directory}/bundles/{name}")
        with open(self.directory / f"logs/{name}.log", "a") as log:
            self.added_servers[name] = subprocess.Popen(
                [self.program, "server", name.split("-")[0], *options],
                env=os.environ | self.environment | {"JDK_JAVA_OPTIONS": "-Xmx1200m"},
                stdout=log,
                stderr=log,
            )

    def remove_server(self, name):
        with self.added_servers.pop(name) as process:
            process.kill()

    def stop_processes(self):
        for name in list(self.added_servers):
            self.remove_server(name)
        self.run_command("cluster", "stop", "--data-dir", self.directory, check=False)

    def list_pids(self):
        processes = json.loads((self.directory / "processes.json").read_text())
        pids = {process["name"]: process["pid"] for process in processes}
        return pids | {name: process.pid for name, process in self.added_servers.items()}

    def send_signal(self, signal_number, *names):
        pids = [self.list_pids()[name] for name in names]
        for pid in pids:
            os.kill(pid, signal_number)
        if signal_number in (signal.SIGKILL, signal.SIGTERM):
            for name in self.added_servers.keys() & names:
                self.added_servers[name].wait()
            wait_until(f"{names} have exited", lambda: not any(map(is_running, pids)))

    def pause_processes(self, duration_s, *names):
        self.send_signal(signal.SIGSTOP, *names)
        time.sleep(duration_s)
        self.send_signal(signal.SIGCONT, *names)


def parse_environment(script):
    return dict(word.split("=", 1) for word in shlex.split(script, comments=True) if "=" in word)


def run_program(program, environment, *arguments, check=True):
    result = subprocess.run(
        [program, *map(str, arguments)], env=os.environ | environment, capture_output=True, text=True, timeout=TIMEOUT_S
    )
    if check and result.returncode:
        raise RuntimeError(f"{arguments} exited with {result.returncode}: {result.stdout}{result.stderr}")
    return result.stdout


def collect_garbage(program, environment, stop_event):
    """The short grace period makes collection race with uploads."""
    while not stop_event.wait(10):
        run_program(program, environment, "gc", "--grace-s", COLLECTION_GRACE_S, check=False)


def is_running(pid):
    """A JVM has many threads, and a process that has exited but is not reaped has one."""
    try:
        return len(os.listdir(f"/proc/{pid}/task")) > 1
    except OSError:
        return False


def is_ready(endpoint):
    try:
        with urllib.request.urlopen(f"{endpoint}/-/ready", timeout=5):
            return True
    except OSError:
        return False


def wait_until(description, condition, timeout_s=TIMEOUT_S):
    deadline = time.monotonic() + timeout_s
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"waited {timeout_s} s until {description}")
        time.sleep(0.5)
