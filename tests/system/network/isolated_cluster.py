"""A test case that starts nodes one at a time, inside the namespaces of run_isolated.py."""

import asyncio
import json
import os
import pathlib
import subprocess
import tempfile
import unittest
from asyncio.subprocess import PIPE, Process
from collections.abc import Callable

from hst import venue

HOSTS_FILE = pathlib.Path(os.environ["HST_TEST_HOSTS_FILE"])
TIMEOUT = 60
DEFAULT_HOSTS = {"admission-0": "127.0.1.1", "gateway-0": "127.0.1.2", "gateway-1": "127.0.1.3"}


def write_hosts(*tables: dict[str, str]) -> None:
    HOSTS_FILE.write_text("".join(f"{ip} {name}.test\n" for table in tables for name, ip in table.items()))


async def wait_until(condition: Callable[[], bool]) -> None:
    async with asyncio.timeout(TIMEOUT):
        while not condition():
            await asyncio.sleep(0.02)


async def kill_process(process: Process) -> None:
    if process.returncode is None:
        process.kill()
    await process.wait()


async def run_init(directory: pathlib.Path, *options: str) -> None:
    process = await asyncio.create_subprocess_exec(
        "hst", "init", "--directory", directory, *options, stdout=PIPE
    )
    await process.communicate()
    assert process.returncode == 0


class IsolatedClusterTestCase(unittest.IsolatedAsyncioTestCase):
    async def create_cluster(self, node_keys: str = "") -> None:
        """`node_keys` is TOML for every node, in which {index} is the node's index."""
        asyncio.get_running_loop().set_debug(False)
        self.hosts = DEFAULT_HOSTS.copy()
        write_hosts(self.hosts)
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.cluster_file = self.directory / "cluster.toml"
        self.node_command = ["hst", "node"]
        self.processes: dict[str, Process] = {}
        text = "[node]\napplication = 'echo'\n"
        text += "[[controllers]]\nname = 'controller-0'\naddress = '127.0.1.200:7000'\n"
        for index, name in enumerate(DEFAULT_HOSTS):
            text += f"[[nodes]]\nname = '{name}'\nrole = '{name[:-2]}'\naddress = '{name}.test:700{index}'\n"
            text += node_keys.format(index=index) + "\n"
        self.cluster_file.write_text(text)
        await run_init(self.directory)
        self.config = venue.read_cluster_file(self.cluster_file)[1]
        self.token = await self.run_command("token", "--account", "alice")

    async def generate_cluster_file(self, *options: str) -> str:
        await run_init(self.directory / "generated", *options)
        return (self.directory / "generated/cluster.toml").read_text()

    async def start_process(self, name: str, *arguments: str) -> None:
        with open(self.directory / f"{name}.log", "w") as log:
            process = self.processes[name] = await asyncio.create_subprocess_exec(
                *arguments, "--cluster", self.cluster_file, stdout=PIPE, stderr=log
            )
        self.addAsyncCleanup(kill_process, process)
        assert process.stdout is not None
        self.assertTrue(await asyncio.wait_for(process.stdout.readline(), TIMEOUT), self.read_log(name))

    async def start_controller(self) -> None:
        await self.start_process("controller-0", "hst", "controller", "--name", "controller-0")

    async def start_nodes(self, *names: str) -> None:
        """The first call also starts the controller."""
        if "controller-0" not in self.processes:
            await self.start_controller()
        for name in names or DEFAULT_HOSTS:
            await self.start_process(name, *self.node_command, "--name", name)

    async def restart_node_at(self, name: str, ip: str) -> None:
        self.processes[name].terminate()
        await self.processes[name].wait()
        self.hosts[name] = ip
        write_hosts(self.hosts)
        await self.start_nodes(name)
        await self.wait_for_replication()

    async def wait_for_replication(self) -> None:
        async with asyncio.timeout(TIMEOUT):
            while json.loads(await self.run_command("ctl", "--json", "status"))["under_replicated_count"]:
                await asyncio.sleep(0.1)

    async def use_etcd(self) -> None:
        url, peer_url = "http://127.0.0.1:2379", "http://127.0.0.1:2380"
        options = f"--listen-client-urls={url} --advertise-client-urls={url} --listen-peer-urls={peer_url}"
        options += f" --initial-advertise-peer-urls={peer_url} --initial-cluster=default={peer_url}"
        etcd = await asyncio.create_subprocess_exec(
            "etcd", *options.split(), cwd=self.directory, stderr=subprocess.DEVNULL
        )
        self.addAsyncCleanup(kill_process, etcd)
        self.cluster_file.write_text(f"{self.cluster_file.read_text()}[etcd]\nendpoints = ['{url}']\n")

    def read_log(self, name: str) -> str:
        return (self.directory / f"{name}.log").read_text()

    async def run_command(
        self, command: str, *arguments: str, input_text: str = "", expected_status: int = 0
    ) -> str:
        """Return stdout, or stderr after the expected failure."""
        process = await asyncio.create_subprocess_exec(
            "hst", command, "--cluster", self.cluster_file, *arguments, stdin=PIPE, stdout=PIPE, stderr=PIPE
        )
        self.addAsyncCleanup(kill_process, process)
        output, errors = await asyncio.wait_for(process.communicate(input_text.encode()), TIMEOUT)
        self.assertEqual(process.returncode, expected_status, errors)
        return (errors if expected_status else output).decode()

    async def move_account(self, gateway: str) -> None:
        await self.run_command("ctl", "--reply-timeout", "20s", "move", "alice", gateway)

    async def check_echo(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        self.addCleanup(writer.transport.abort)
        writer.write(b"order\n")
        self.assertEqual(await asyncio.wait_for(reader.readline(), TIMEOUT), b"order\n")

    async def check_connect_command(self) -> None:
        self.assertEqual(await self.run_command("connect", "--account", "alice", input_text="order"), "order")
