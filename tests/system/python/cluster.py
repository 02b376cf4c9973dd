"""A test case with its own `hst up` cluster. The hst program must be on PATH."""

import asyncio
import dataclasses
import json
import os
import pathlib
import select
import shutil
import signal
import tempfile
import unittest
from typing import Any

from hst import venue


class ClusterTestCase(unittest.IsolatedAsyncioTestCase):
    async def start_cluster(self, *options: str) -> None:
        loop = asyncio.get_running_loop()
        loop.set_debug(False)
        self.loop_errors: list[dict[str, Any]] = []
        loop.set_exception_handler(lambda _, context: self.loop_errors.append(context))
        self.addCleanup(self.assertEqual, self.loop_errors, [])
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.cluster_file = str(self.directory / "cluster.toml")
        await self.start_server("up", "--directory", str(self.directory), "--gateways", "2", *options)
        self.addresses, self.config = venue.read_cluster_file(self.cluster_file)
        self.token = (await self.run_command("token", "--account", "alice")).decode()
        await self.move_account("gateway-0")

    async def start_server(self, *arguments: str) -> None:
        process = await asyncio.create_subprocess_exec(
            "hst", *arguments, stdout=asyncio.subprocess.PIPE, env={**os.environ, "HST_LOG_LEVEL": "error"}
        )
        self.addAsyncCleanup(process.wait)
        self.addCleanup(process.send_signal, signal.SIGINT)
        assert process.stdout is not None
        self.assertEqual(await process.stdout.readline(), b"ready\n")

    async def run_command(self, command: str, *arguments: str) -> bytes:
        pipe = asyncio.subprocess.PIPE
        process = await asyncio.create_subprocess_exec(
            "hst", command, "--cluster", self.cluster_file, *arguments, stdout=pipe, stderr=pipe
        )
        output, errors = await process.communicate()
        self.assertEqual(process.returncode, 0, errors)
        return output

    async def move_account(self, gateway: str) -> None:
        await self.run_command("ctl", "--reply-timeout", "20s", "move", "alice", gateway)

    async def kill_node(self, name: str) -> None:
        status = json.loads(await self.run_command("ctl", "--reply-timeout", "20s", "--json", "status"))
        descriptor = os.pidfd_open(next(node["pid"] for node in status["nodes"] if node["name"] == name))
        signal.pidfd_send_signal(descriptor, signal.SIGKILL)
        select.select([descriptor], [], [])  # Waits for the exit.
        os.close(descriptor)

    async def destroy_node(self, name: str) -> None:
        await self.kill_node(name)
        shutil.rmtree(self.directory / "logs" / name)

    async def read_log(self, gateway: str) -> bytes:
        return await self.run_command("log", "--name", gateway, "--raw")

    async def log_on(self, **settings: Any) -> venue.Streams:
        return await venue.log_on(self.addresses, dataclasses.replace(self.config, **settings), self.token)
