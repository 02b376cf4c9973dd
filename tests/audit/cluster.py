"""The nodes under test, on a loopback address of their own, and the operator's commands."""

import json
import os
import signal
import time
from asyncio.subprocess import Process
from pathlib import Path
from typing import Any

from .plan import NODES
from .program import Program, Result, read_line, stop_process
from .record import Command, Incident, Record

FIRST_PORT = 21000  # Below the ephemeral ports, so no client takes a stopped node's port.


class Cluster:
    def __init__(self, program: Program, record: Record) -> None:
        self.program = program
        self.record = record
        self.directory = record.directory / "cluster"
        self.option = f"--cluster={self.directory / 'cluster.toml'}"
        self.processes: dict[str, Process] = {}

    def get_log_directory(self, node: str) -> Path:
        return self.directory / "logs" / node

    def report_incident(self, description: str) -> None:
        self.record.incidents.append(Incident(time.time(), description))

    async def create_files(self) -> None:
        # A process ID has 22 bits, so the address is unique and below the proxy's aliases.
        host = "127." + ".".join(map(str, os.getpid().to_bytes(3, "big")))
        settings = self.record.settings
        lines = [
            "[node]",
            f'application = "{settings.application}"',
            f'liveness_timeout = "{settings.liveness_timeout_s}s"',
            f"replica_count = {settings.replica_count}",
            f"log_retention_size = {settings.retention_size}",
        ]
        for index, node in enumerate(NODES):
            lines += ["[[nodes]]", f'name = "{node}"', f'role = "{node.partition("-")[0]}"']
            keys = enumerate(["address", "public_address", "peer_address"], FIRST_PORT + 3 * index)
            lines += [f'{key} = "{host}:{port}"' for port, key in keys]
        self.directory.mkdir()
        (self.directory / "cluster.toml").write_text("\n".join(lines) + "\n")
        await self.run_init()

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

    async def start_node(self, node: str) -> None:
        await self.start_server(node, "node", "--name", node)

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
