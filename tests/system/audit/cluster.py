"""The nodes under test, on a loopback address of their own, and the operator's commands."""

import asyncio
import json
import os
import signal
import time
from asyncio.subprocess import Process
from collections.abc import Sequence
from pathlib import Path
from typing import Any

from .block_device import BlockDevice
from .plan import NODES
from .program import Program, Result, read_line, stop_process
from .record import Command, Incident, Record

FIRST_PORT = 10000  # Below the ephemeral ports, so no client takes a stopped node's port.
ADDRESS_KEYS = ("address", "public_address", "peer_address")
CONTROLLER = "controller-0"
REPAIR_TIMEOUT_S = 60


class Cluster:
    def __init__(
        self, program: Program, record: Record, nodes: Sequence[str] = NODES, first_port: int = FIRST_PORT
    ) -> None:
        self.first_port = first_port
        self.nodes = nodes
        self.machines: dict[str, str] = {}  # Each node's failure domain, if they have several.
        self.program = program
        self.record = record
        self.directory = record.directory / "cluster"
        self.option = f"--cluster={self.directory / 'cluster.toml'}"
        self.store_file = self.directory / "logs" / CONTROLLER / "store.db"
        self.processes: dict[str, Process] = {}
        self.block_devices: dict[str, BlockDevice] = {}
        # A process ID has 22 bits, so the address is unique and below the proxy's aliases.
        self.host = "127." + ".".join(map(str, os.getpid().to_bytes(3, "big")))
        self.released_cluster_file = self.directory / "released.toml"  # Without the newer settings.
        self.has_unrepaired_disk = False
        self.is_traced = False
        self.admission_drain_lock = asyncio.Lock()

    def get_log_directory(self, node: str) -> Path:
        return self.directory / "disks" / node / "log"

    def get_address(self, node: str, key: str) -> tuple[str, int]:
        return self.host, self.first_port + len(ADDRESS_KEYS) * self.nodes.index(node) + ADDRESS_KEYS.index(
            key
        )

    def report_incident(self, description: str) -> None:
        self.record.incidents.append(Incident(time.time(), description))

    def format_cluster_file(self, replication_settings: list[str], has_controller: bool = True) -> str:
        settings = self.record.settings
        lines = [
            "[node]",
            f'application = "{settings.application}"',
            f'liveness_timeout = "{settings.liveness_timeout_s}s"',
            f"log_retention_size = {settings.retention_size}",
            *replication_settings,
        ]
        if has_controller:
            lines += [
                "[[controllers]]",
                f'name = "{CONTROLLER}"',
                f'address = "{self.host}:{self.first_port - 1}"',
            ]
        for node in self.nodes:
            lines += ["[[nodes]]", f'name = "{node}"', f'role = "{node.partition("-")[0]}"']
            lines += ['{} = "{}:{}"'.format(key, *self.get_address(node, key)) for key in ADDRESS_KEYS]
            lines.append(f'log_directory = "{self.get_log_directory(node).relative_to(self.directory)}"')
            if self.machines:
                lines.append(f'failure_domain = "{self.machines[node]}"')
        return "\n".join(lines) + "\n"

    async def set_up(self) -> None:
        """Creates the files, and starts the controller."""
        settings = self.record.settings
        replication_settings = [f"replica_count = {settings.replica_count}"]
        if settings.is_sequential:
            replication_settings.append(f'repair_delay = "{settings.liveness_timeout_s}s"')
        self.directory.mkdir()
        (self.directory / "cluster.toml").write_text(self.format_cluster_file(replication_settings))
        self.released_cluster_file.write_text(self.format_cluster_file([], has_controller=False))
        for node in self.nodes if settings.has_block_devices else []:
            self.block_devices[node] = BlockDevice(self.get_log_directory(node).parent)
        await self.run_init()
        self.initial_store = self.store_file.read_bytes()
        await self.start_controller()

    async def stop_servers(self) -> None:
        await asyncio.gather(*map(self.stop_server, list(self.processes)))

    def unmount_block_devices(self) -> None:
        for device in self.block_devices.values():
            device.unmount_image()

    async def run_init(self, *options: str) -> None:
        result = await self.program.run("init", "--directory", self.directory, *options)
        if result.exit_status != 0:
            raise RuntimeError(f"hst init failed: {result.stderr}")

    async def start_server(self, name: str, *arguments: str | Path) -> Process:
        stderr_path = self.directory / f"{name}.stderr"
        with stderr_path.open("ab") as stderr:
            process = await self.program.start(*arguments, self.option, stderr=stderr)
        if await read_line(process) != "ready":
            raise RuntimeError(f"{name} did not start; see {stderr_path}")
        self.processes[name] = process
        return process

    async def start_controller(self) -> None:
        await self.start_server(CONTROLLER, "controller", "--name", CONTROLLER)

    async def reset_store(self) -> None:
        """With all disks erased, the cluster is then new. Otherwise the feed reports its logs as lost."""
        await self.replace_store(self.initial_store)

    async def replace_store(self, content: bytes | None) -> None:
        """Restarts the controller with that file, or with none."""
        await self.stop_server(CONTROLLER)
        self.store_file.unlink()
        if content is not None:
            self.store_file.write_bytes(content)
        await self.start_controller()

    async def publish_nodes(self, *lost_nodes: str) -> None:
        result = await self.run_control(
            "--reply-timeout=20s", "publish", *(f"--lost={node}" for node in lost_nodes)
        )
        if result.exit_status != 0:
            self.report_incident(f"hst ctl publish failed: {result}")

    async def start_node(self, node: str) -> None:
        options = [f"--trace-file={self.directory / node}.trace"] if self.is_traced else []
        await self.start_server(node, "node", "--name", node, *options)

    async def stop_server(self, name: str, number: signal.Signals = signal.SIGKILL) -> int:
        process = self.processes.pop(name)
        had_exited = process.returncode is not None
        exit_status = await stop_process(process, number)
        if had_exited or exit_status not in (0, 1, -signal.SIGKILL):
            self.report_incident(f"{name} exited unexpectedly with status {exit_status}")
        return exit_status

    async def run_control(self, *arguments: str) -> Result:
        result = await self.program.run("ctl", self.option, "--json", *arguments)
        if result.exit_status not in (0, 1):
            self.report_incident(f"hst ctl {arguments}: status {result.exit_status}: {result.stderr}")
        return result

    async def get_status(self) -> list[dict[str, Any]]:
        return list(json.loads((await self.run_control("status")).stdout)["nodes"])

    async def wait_for_repair(self) -> dict[str, Any] | None:
        """Returns None once all running nodes answer and no log lacks a copy, or else the last status."""
        deadline = time.time() + REPAIR_TIMEOUT_S + self.record.settings.liveness_timeout_s
        while True:
            status = dict(json.loads((await self.run_control("status")).stdout))
            silent_nodes = {node["name"] for node in status["nodes"] if node["state"] == "unreachable"}
            if status["under_replicated_count"] == 0 and silent_nodes.isdisjoint(self.processes):
                return None
            if time.time() > deadline:
                return status
            await asyncio.sleep(0.2)

    async def expect_repair(self) -> None:
        if status := await self.wait_for_repair():
            self.report_incident(f"logs stayed under-replicated: {status}")

    async def move_connections(self, *arguments: str) -> bool:
        """Runs and records drain, undrain, move or rebalance. Returns whether it succeeded."""
        start_time = time.time()
        result = await self.run_control(*arguments)
        fields = json.loads(result.stdout or "{}")
        self.record.commands.append(
            Command(
                arguments=list(arguments),
                start_time=start_time,
                end_time=time.time(),
                exit_status=result.exit_status,
                moved_count=fields.get("moved_count", 0),
                duration_s=fields.get("duration_s", 0),
                error=json.dumps(fields) + result.stderr if result.exit_status else "",
            )
        )
        return result.exit_status == 0
