"""Runs the program of an earlier release, HST_RELEASED_PROGRAM, together with the `hst` on the PATH."""

import asyncio
import json
import os
import pathlib
import re
import shutil
import signal
import tempfile
import time
import unittest
from asyncio.subprocess import PIPE, Process
from collections.abc import Callable, Sequence

RELEASED = os.environ["HST_RELEASED_PROGRAM"]
CURRENT = "hst"
TIMEOUT = 60
NODE_NAMES = ("admission-0", "admission-1", "gateway-0", "gateway-1", "gateway-2", "gateway-3")
TRADER_COUNT = 24
ORDER_INTERVAL = 0.01


class Trader:
    """Sends numbered orders through `connect_command`, and resends from each final offset."""

    def __init__(self, connect_command: list[str], name: str) -> None:
        self.connect_command = connect_command
        self.name = name
        self.accounts: list[str] = []  # One for each connection, which orders their records in the feed.
        self.orders = b""
        self.is_trading = True
        self.resume_count = 0
        self.trading_connection_count = 0
        self.last_reply_time = 0.0
        self.max_pause = 0.0
        self.task = asyncio.create_task(self.run_connections())

    async def run_connections(self) -> None:
        offset = 0
        while self.is_trading or offset < len(self.orders):
            size = await self.run_connection(offset)
            self.trading_connection_count += size > 0
            offset += size

    async def run_connection(self, offset: int) -> int:
        """Return the number of bytes that the connection has placed."""
        self.accounts.append(f"{self.name}.{len(self.accounts)}")
        process = await asyncio.create_subprocess_exec(
            *self.connect_command, "--account", self.accounts[-1], stdin=PIPE, stdout=PIPE, stderr=PIPE
        )
        assert process.stdin and process.stdout and process.stderr
        writer = asyncio.create_task(self.write_orders(process.stdin, offset))
        try:
            await self.read_replies(process.stdout, offset)
            errors = (await process.stderr.read()).decode()
            self.resume_count += errors.count("resumed")
            if await process.wait() == 0:
                return len(self.orders) - offset
        finally:
            writer.cancel()
            await kill_process(process)
        final_offset = re.search(r"final_offset=(\d+)", errors)
        assert final_offset, errors
        return int(final_offset[1])

    async def write_orders(self, stream: asyncio.StreamWriter, offset: int) -> None:
        stream.write(self.orders[offset:])
        while self.is_trading and not stream.is_closing():
            order = b"%099d\n" % len(self.orders)
            self.orders += order
            stream.write(order)
            await asyncio.sleep(ORDER_INTERVAL)
        stream.close()

    async def read_replies(self, stream: asyncio.StreamReader, offset: int) -> None:
        while data := await stream.read(1 << 16):
            assert self.orders.startswith(data, offset), f"{self.name} has a wrong reply at offset {offset}"
            offset += len(data)
            now = time.monotonic()
            self.max_pause = max(self.max_pause, now - (self.last_reply_time or now))
            self.last_reply_time = now


async def kill_process(process: Process) -> None:
    if process.returncode is None:
        process.kill()
    await process.wait()


async def wait_until(condition: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"the condition was false for {TIMEOUT} s"
        await asyncio.sleep(0.02)


class UpgradeTestCase(unittest.IsolatedAsyncioTestCase):
    application = "echo"

    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        # An earlier release rejects [[controllers]], so its programs keep their cluster file.
        self.cluster_files = {
            CURRENT: self.directory / "cluster.toml",
            RELEASED: self.directory / "released.toml",
        }
        self.nodes: dict[str, Process] = {}
        options = f"--admissions 2 --gateways 4 --application {self.application}".split()
        await self.run_program(RELEASED, "init", "--directory", str(self.directory), *options)
        shutil.copy(self.cluster_files[CURRENT], self.cluster_files[RELEASED])

    async def run_program(self, *arguments: str) -> bytes:
        process = await asyncio.create_subprocess_exec(*arguments, stdout=PIPE, stderr=PIPE)
        self.addAsyncCleanup(kill_process, process)
        output, errors = await asyncio.wait_for(process.communicate(), TIMEOUT)
        self.assertEqual(process.returncode, 0, errors)
        return output

    async def run_command(self, command_line: str, program: str = CURRENT) -> bytes:
        command, *arguments = command_line.split()
        return await self.run_program(
            program, command, "--cluster", str(self.cluster_files[program]), *arguments
        )

    async def start_server(self, program: str, command: str, name: str) -> None:
        arguments = [command, "--cluster", str(self.cluster_files[program]), "--name", name]
        with open(self.directory / f"{name}.log", "a") as log:
            server = await asyncio.create_subprocess_exec(program, *arguments, stdout=PIPE, stderr=log)
        self.nodes[name] = server
        self.addAsyncCleanup(kill_process, server)
        assert server.stdout
        self.assertTrue(await asyncio.wait_for(server.stdout.readline(), TIMEOUT))

    async def start_nodes(self, program: str, *names: str) -> None:
        await asyncio.gather(*(self.start_server(program, "node", name) for name in names))

    async def stop_nodes(self, signal_number: int, *names: str) -> None:
        for name in names:
            self.nodes[name].send_signal(signal_number)
        await wait_until(lambda: all(self.nodes[name].returncode is not None for name in names))

    async def start_upgraded_cluster(self) -> None:
        await self.run_program(CURRENT, "init", "--directory", str(self.directory))
        controller = self.start_server(CURRENT, "controller", "controller-0")
        await asyncio.gather(controller, self.start_nodes(CURRENT, *NODE_NAMES))
        await self.wait_for_replication()

    async def wait_for_replication(self, program: str = CURRENT) -> None:
        deadline = asyncio.get_running_loop().time() + TIMEOUT
        while True:
            status = json.loads(await self.run_command("ctl --reply-timeout 20s --json status", program))
            has_quorums = sum(group["has_quorum"] for group in status["log_groups"]) == len(NODE_NAMES)
            if has_quorums and status["under_replicated_count"] == 0 and not status["failures"]:
                return
            self.assertLess(asyncio.get_running_loop().time(), deadline, status)
            await asyncio.sleep(0.2)

    async def start_traders(self, programs: Sequence[str] = (RELEASED,), options: Sequence[str] = ()) -> None:
        commands = [
            [program, "connect", "--cluster", str(self.cluster_files[program]), *options]
            for program in programs
        ]
        self.traders = [
            Trader(commands[index % len(commands)], f"trader-{index}") for index in range(TRADER_COUNT)
        ]
        await self.wait_for_replies()

    async def wait_for_replies(self) -> None:
        end_time = time.monotonic() + 1
        await wait_until(lambda: all(trader.last_reply_time > end_time for trader in self.traders))

    async def verify_orders(self) -> None:
        for trader in self.traders:
            trader.is_trading = False
        await asyncio.wait_for(asyncio.gather(*(trader.task for trader in self.traders)), TIMEOUT)
        for trader in self.traders:
            parts = [await self.run_command(f"log --raw --account {account}") for account in trader.accounts]
            self.assertEqual(b"".join(parts), trader.orders, trader.name)
        order_count = sum(trader.orders.count(b"\n") for trader in self.traders)
        max_pause = max(trader.max_pause for trader in self.traders)
        print(f"{order_count} orders; the longest pause between replies was {max_pause:.2f} s")

    def get_connection_counts(self) -> set[int]:
        return {len(trader.accounts) for trader in self.traders}

    def count_connections_with_orders(self) -> set[int]:
        """A logon while the nodes stop or start can fail."""
        return {trader.trading_connection_count for trader in self.traders}

    async def check_released_clients(self) -> None:
        await self.start_upgraded_cluster()
        await self.start_traders()
        for command in ("drain gateway-[1-3]", "undrain gateway-[1-3]"):
            await self.run_command(f"ctl {command}")
            await self.wait_for_replies()
        self.assertEqual(self.get_connection_counts(), {1})
        await self.stop_nodes(signal.SIGKILL, "gateway-0")
        await self.start_nodes(CURRENT, "gateway-0")
        await self.wait_for_replies()
        self.assertEqual(self.get_connection_counts(), {1, 2})
        await self.verify_orders()
