"""Runs many sessions of one account through `hst connect --listen`.

One move of that account starts a handoff of each, so a crash finds them in different phases.
"""

import asyncio
import itertools
import re
import signal
import time
from contextlib import closing, suppress
from ipaddress import IPv4Address

from .cluster import Cluster
from .program import read_line, stop_process
from .record import Session
from .traffic import Traffic

BRIDGE_ACCOUNT = "bridge"
CONNECTIONS_PER_CLIENT = 4
FAILURE_PATTERN = re.compile(r"(127\.\d+\.\d+\.\d+):\d+.*final_offset=")


class Bridge:
    def __init__(self, cluster: Cluster, port: int) -> None:
        self.cluster = cluster
        self.port = port
        # Each session has its own source address, which identifies its line on stderr.
        self.hosts = (str(IPv4Address("127.0.0.1") + index) for index in itertools.count())
        self.failure_lines: dict[str, asyncio.Queue[str]] = {}

    async def dispatch_failure_lines(self, stderr: asyncio.StreamReader) -> None:
        with (self.cluster.directory / "bridge.stderr").open("w") as file:
            while line := (await stderr.readline()).decode():
                file.write(line)
                if (match := FAILURE_PATTERN.search(line)) and match[1] in self.failure_lines:
                    self.failure_lines[match[1]].put_nowait(line)

    async def run_session(self, name: str) -> None:
        session = Session(name, BRIDGE_ACCOUNT, "bridge", time.time())
        traffic = Traffic(self.cluster.record, session)
        host = next(self.hosts)
        self.failure_lines[host] = asyncio.Queue()
        reader, writer = await asyncio.open_connection("127.0.0.1", self.port, local_addr=(host, 0))
        with closing(writer), suppress(TimeoutError):
            async with asyncio.timeout(traffic.hang_timeout_s):
                try:
                    await traffic.exchange_bytes(reader, writer)
                    session.exit_status = 0
                except ConnectionError:
                    session.stderr = await self.failure_lines[host].get()
                    session.exit_status = 1
        del self.failure_lines[host]
        session.end_time = time.time()
        self.cluster.record.sessions.append(session)

    async def repeat_sessions(self, client_index: int, end_time: float) -> None:
        session_indexes = itertools.count()
        while time.time() < end_time:
            await self.run_session(f"bridge-{client_index}.{next(session_indexes)}")


async def run_bridge(cluster: Cluster, end_time: float) -> None:
    arguments = ["connect", cluster.option, "--account", BRIDGE_ACCOUNT, "--listen", "127.0.0.1:0"]
    process = await cluster.program.start(*arguments)
    assert process.stderr
    bridge = Bridge(cluster, port=int((await read_line(process)).rpartition(":")[2]))
    stderr_task = asyncio.create_task(bridge.dispatch_failure_lines(process.stderr))
    connection_count = CONNECTIONS_PER_CLIENT * cluster.record.settings.client_count
    await asyncio.gather(*(bridge.repeat_sessions(index, end_time) for index in range(connection_count)))
    if exit_status := await stop_process(process, signal.SIGTERM):
        cluster.report_incident(f"the bridge exited with status {exit_status} after SIGTERM")
    await stderr_task
