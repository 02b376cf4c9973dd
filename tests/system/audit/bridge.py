"""Runs many sessions of one account through `hst connect --listen`.

One move of that account starts a handoff of each, so a crash finds them in different phases.
"""

import asyncio
import itertools
import re
import signal
import time
from asyncio.subprocess import Process
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, closing, suppress
from ipaddress import IPv4Address

from .cluster import Cluster
from .history import parse_resume_offsets
from .program import read_line, stop_process
from .record import Session
from .traffic import Traffic

BRIDGE_ACCOUNTS = ["bridge", "resuming-bridge"]
CONNECTIONS_PER_CLIENT = 4
FAILURE_PATTERN = re.compile(r"(127\.\d+\.\d+\.\d+):\d+.*final_offset=")


class Bridge:
    def __init__(self, cluster: Cluster, account: str, process: Process, port: int, can_resume: bool) -> None:
        self.can_resume = can_resume
        self.cluster = cluster
        self.account = account
        self.process = process
        self.port = port
        self.connection_count = CONNECTIONS_PER_CLIENT * cluster.record.settings.client_count
        # Each session has its own source address, which identifies its line on stderr.
        self.hosts = (str(IPv4Address("127.0.0.1") + index) for index in itertools.count())
        self.failure_lines: dict[str, asyncio.Queue[str]] = {}
        self.sessions: dict[str, Session] = {}

    async def dispatch_failure_lines(self, stderr: asyncio.StreamReader) -> None:
        with (self.cluster.directory / f"{self.account}.stderr").open("a") as file:
            while line := (await stderr.readline()).decode():
                file.write(line)
                match = FAILURE_PATTERN.search(line)
                if match and parse_resume_offsets(line) and match[1] in self.sessions:
                    self.sessions[match[1]].stderr += line
                elif match and match[1] in self.failure_lines:
                    self.failure_lines[match[1]].put_nowait(line)
        for failure_lines in self.failure_lines.values():
            failure_lines.put_nowait("")  # The bridge has exited.

    async def stop_process(self, number: signal.Signals) -> None:
        exit_status = await stop_process(self.process, number)
        if exit_status != (-number if number == signal.SIGKILL else 0):
            self.cluster.report_incident(f"the bridge exited with status {exit_status} after {number.name}")

    async def run_session(self, traffic: Traffic) -> None:
        session = traffic.session
        host = next(self.hosts)
        session.client, session.can_resume = "bridge", self.can_resume
        self.sessions[host] = session
        failure_lines = self.failure_lines[host] = asyncio.Queue[str]()
        for stream_name in ("stdin", "stdout"):  # A reset can precede the return of open_connection().
            self.cluster.record.get_stream_path(session.name, stream_name).touch()
        with suppress(TimeoutError):
            async with asyncio.timeout(traffic.hang_timeout_s):
                try:
                    reader, writer = await asyncio.open_connection(
                        "127.0.0.1", self.port, local_addr=(host, 0)
                    )
                    with closing(writer):
                        await traffic.exchange_bytes(reader, writer)
                    session.exit_status = 0
                except ConnectionError:
                    failure_line = await failure_lines.get()
                    session.stderr += failure_line
                    session.exit_status = 1 if failure_line else await self.process.wait() or 1
        del self.failure_lines[host]
        session.end_time = time.time()
        self.cluster.record.sessions.append(session)

    async def repeat_sessions(self, client_index: int, end_time: float) -> None:
        session_indexes = itertools.count()
        while time.time() < end_time:
            name = f"{self.account}-{client_index}.{next(session_indexes)}"
            session = Session(name, self.account, "bridge", time.time())
            await self.run_session(Traffic(self.cluster.record, session))


@asynccontextmanager
async def open_bridge(cluster: Cluster, account: str, index: int) -> AsyncIterator[Bridge]:
    """With replication, a bridge whose `index` is odd resumes its connections."""
    can_resume = cluster.record.settings.is_replicated and index % 2 == 1
    arguments = ["connect", cluster.option, "--account", account, "--listen", "127.0.0.1:0"]
    process = await cluster.program.start(*arguments, *(["--resume"] if can_resume else []))
    assert process.stderr
    port = int((await read_line(process)).rpartition(":")[2])
    bridge = Bridge(cluster, account, process, port, can_resume)
    stderr_task = asyncio.create_task(bridge.dispatch_failure_lines(process.stderr))
    yield bridge
    await stderr_task


async def run_bridge(cluster: Cluster, account: str, end_time: float) -> None:
    async with open_bridge(cluster, account, BRIDGE_ACCOUNTS.index(account)) as bridge:
        indexes = range(bridge.connection_count)
        await asyncio.gather(*(bridge.repeat_sessions(index, end_time) for index in indexes))
        await bridge.stop_process(signal.SIGTERM)
