"""A cluster of real processes. Each case has a network namespace of its own, so addresses are fixed."""

import contextlib
import http.client
import json
import shutil
import signal
import sqlite3
import struct
import subprocess
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .process import Argument, Process, require_value, wait_until

PORT = 7000
CONTROLLER = "controller-0"
ETCD_URL = "http://127.0.0.1:2379"
ORDER_HEADER = struct.Struct("<IHHQII")
REPLY_SIZE = ORDER_HEADER.size


def encode_order(sequence: int, size: int = 100, reply_size: int = REPLY_SIZE, reply_count: int = 1) -> bytes:
    """For the `orders` application."""
    return ORDER_HEADER.pack(size, 1, 3, sequence, reply_size, reply_count).ljust(size, b"\0")


def drop_packets(*matches: str, protocol: str = "udp") -> None:
    """Replaces the namespace's rules by one rule that drops packets for each nftables match."""
    rules = "".join(f"meta l4proto {protocol} {match} drop;" for match in matches)
    table = f"table ip faults {{ chain input {{ type filter hook input priority 0; {rules} }}; }}"
    subprocess.run(["nft", f"flush ruleset; {table}"], check=True)


def fetch_page(host: str, port: int, path: str) -> bytes | None:
    """Returns None unless the HTTP status is 200."""
    connection = http.client.HTTPConnection(host, port, timeout=5)
    try:
        connection.request("GET", path)
        response = connection.getresponse()
        return response.read() if response.status == 200 else None
    except OSError:
        return None
    finally:
        connection.close()


def post_to_etcd(path: str, request: dict[str, str]) -> Any:
    with contextlib.closing(http.client.HTTPConnection("127.0.0.1", 2379, timeout=20)) as connection:
        connection.request("POST", path, json.dumps(request))
        response = connection.getresponse()
        require_value(response.status == 200, f"etcd answered {path} with status {response.status}")
        return json.load(response)


class Cluster:
    """Each node has its own loopback address, and its own failure domain unless `domains` names one."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.file = directory / "cluster.toml"
        self.credentials_directory = directory / "credentials"
        self.names: list[str] = []
        self.controller_names = [CONTROLLER]
        self.settings: dict[str, object] = {}
        self.domains: dict[str, str] = {}
        self.extra_tables = ""
        self.node_command: list[Argument] = ["hst", "node"]
        self.nodes: dict[str, Process] = {}
        self.controllers: dict[str, Process] = {}
        self._hosts: dict[str, str] = {}
        self._processes: list[Process] = []

    # --- Files ---

    def create_files(self, gateway_count: int = 3, admission_count: int = 1, **settings: object) -> None:
        self.names = [f"admission-{index}" for index in range(admission_count)]
        self.names += [f"gateway-{index}" for index in range(gateway_count)]
        self.settings = {"application": "echo", "log_segment_size": "4MiB", **settings}
        self.write_files()

    def get_host(self, name: str) -> str:
        if name in self.controller_names:
            return f"127.0.1.{200 + self.controller_names.index(name)}"
        return self._hosts.setdefault(name, f"127.0.1.{len(self._hosts) + 1}")

    def format_cluster_file(self) -> str:
        text = "[node]\n" + "".join(f"{key} = {json.dumps(value)}\n" for key, value in self.settings.items())
        for name in self.controller_names:
            text += f'[[controllers]]\nname = "{name}"\naddress = "{self.get_host(name)}:{PORT}"\n'
        for name in self.names:
            address = f"{self.get_host(name)}:{PORT}"
            text += f'[[nodes]]\nname = "{name}"\nrole = "{name.split("-")[0]}"\n'
            text += f'address = "{address}"\nmetrics_address = "{address}"\n'
            text += f'failure_domain = "{self.domains.get(name, name)}"\n'
        return text + self.extra_tables

    def write_files(self) -> None:
        """Replaces the cluster file atomically, and issues the missing credentials."""
        self.file.with_suffix(".new").write_text(self.format_cluster_file())
        self.file.with_suffix(".new").rename(self.file)
        self.check_command("hst", "init", "--directory", self.directory)

    def publish_nodes(self, *lost_names: str) -> None:
        """Makes `names` the members. `lost_names` need not be drained."""
        self.write_files()
        self.check_ctl("publish", *(f"--lost={name}" for name in lost_names))

    def get_log_directory(self, name: str) -> Path:
        return self.directory / "logs" / name

    def use_archive_directories(self) -> None:
        self.node_command = ["sh", "-c", 'exec hst node "$@" --log-archive-directory "archive/$4"', "sh"]

    def erase_disk(self, name: str) -> None:
        shutil.rmtree(self.get_log_directory(name))

    def back_up_disk(self, name: str) -> None:
        shutil.copytree(self.get_log_directory(name), self.directory / "backups" / name)

    def restore_disk(self, name: str) -> None:
        self.erase_disk(name)
        shutil.copytree(self.directory / "backups" / name, self.get_log_directory(name))

    def read_saved_view(self, name: str) -> dict[str, str]:
        """The values of the records on the node's disk. That of a deleted record is empty."""
        uri = f"file:{self.get_log_directory(name) / 'view.db'}?mode=ro"
        with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
            rows = database.execute("SELECT key, value FROM records").fetchall()
        return {key.decode(): value.decode().split(" ", 4)[4] for key, value in rows}

    # --- Processes ---

    def start_process(self, *command: Argument, **options: Any) -> Process:
        self._processes.append(Process(command, cwd=self.directory, **options))
        return self._processes[-1]

    def run_command(self, *command: Argument, data: bytes = b"", timeout: float = 120) -> Process:
        """The result is still running if `timeout` has expired."""
        process = self.start_process(*command)
        process.write_input(data)
        process.close_input()
        process.wait_for_exit(timeout)
        return process

    def check_command(self, *command: Argument, data: bytes = b"") -> bytes:
        process = self.run_command(*command, data=data)
        require_value(process.popen.returncode == 0, f"{command} failed: {process.output!r} {process.errors}")
        return bytes(process.output)

    def start_hst(self, command: str, *arguments: Argument, **options: Any) -> Process:
        return self.start_process("hst", command, "--cluster", self.file, *arguments, **options)

    def run_hst(self, command: str, *arguments: Argument, data: bytes = b"", timeout: float = 120) -> Process:
        return self.run_command(
            "hst", command, "--cluster", self.file, *arguments, data=data, timeout=timeout
        )

    def check_hst(self, command: str, *arguments: Argument, data: bytes = b"") -> bytes:
        return self.check_command("hst", command, "--cluster", self.file, *arguments, data=data)

    def check_ctl(self, *arguments: Argument) -> bytes:
        return self.check_hst("ctl", "--reply-timeout", "20s", *arguments)

    def start_client(self, account: Argument, *arguments: Argument, **options: Any) -> Process:
        return self.start_hst("connect", "--account", account, *arguments, **options)

    def start_etcd(self) -> Process:
        urls = [f"--{key}-client-urls={ETCD_URL}" for key in ("listen", "advertise")]
        etcd = self.start_process("etcd", "--listen-peer-urls=http://127.0.0.1:2380", *urls)
        require_value(wait_until(lambda: fetch_page("127.0.0.1", 2379, "/health")), "etcd did not start")
        return etcd

    def kill_processes(self) -> None:
        for process in self._processes:
            process.popen.kill()
        for process in self._processes:
            process.popen.wait()

    # --- Controllers ---

    def start_controllers(self, names: Iterable[str] = ()) -> None:
        """Starts `names`, or else all controllers, and waits until each listens. It replaces running ones."""
        for name in names or self.controller_names:
            self.stop_controllers([name])
            process = self.controllers[name] = self.start_hst("controller", "--name", name)
            require_value(process.wait_for_output(1), f"{name} did not start: {process.errors}")

    def stop_controllers(self, names: Iterable[str] = ()) -> None:
        for name in self.controllers.keys() & (names or self.controller_names):
            self.controllers[name].send_signal(signal.SIGKILL)
            self.controllers[name].wait_for_exit()

    # --- Nodes ---

    def start_node(self, name: str, **options: Any) -> Process:
        """The first call also starts the controllers, unless the case has done that."""
        if not self.controllers:
            self.start_controllers()
        command = [*self.node_command, "--cluster", self.file, "--name", name]
        self.nodes[name] = self.start_process(*map(str, command), **options)
        return self.nodes[name]

    def start_nodes(self, names: Iterable[str] = ()) -> None:
        """Starts `names`, or else all nodes, and waits until each is ready."""
        started_names = list(names or self.names)
        for name in started_names:
            self.start_node(name)
        for name in started_names:
            is_ready = wait_until(lambda: self.is_ready(name))
            require_value(is_ready, f"{name} is not ready: {self.nodes[name].errors}")

    def start_cluster(self, gateway_count: int = 3, admission_count: int = 1, **settings: object) -> None:
        self.create_files(gateway_count, admission_count, **settings)
        self.start_nodes()
        self.wait_for_replication()

    def stop_nodes(self, names: Iterable[str], number: int = signal.SIGKILL) -> list[int | None]:
        processes = [self.nodes[name] for name in names]
        for process in processes:
            process.send_signal(number)
        return [process.wait_for_exit() for process in processes]

    # --- Queries ---

    def fetch_page(self, name: str, path: str) -> bytes | None:
        return fetch_page(self.get_host(name), PORT, path)

    def is_ready(self, name: str) -> bool:
        return self.fetch_page(name, "/readyz") is not None

    def query_json(self, *arguments: str) -> dict[str, Any]:
        return dict(json.loads(self.run_hst("ctl", "--json", *arguments).output or b"{}"))

    def is_fully_replicated(self) -> bool:
        status = self.query_json("status")
        return status.get("under_replicated_count", 0) == 0 and status.get("failures") == []

    def wait_for_replication(self) -> None:
        require_value(wait_until(self.is_fully_replicated, interval=0.3), "under_replicated_count is not 0")

    def list_members(self, owner: str) -> list[str]:
        groups = self.query_json("status")["log_groups"]
        return [member["name"] for group in groups if group["owner"] == owner for member in group["members"]]

    def move_account(self, account: str, name: str) -> None:
        self.check_hst("ctl", "move", account, name)
