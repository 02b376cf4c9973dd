"""The state from which a wrong final offset is easiest to get.

The *owner* and the *holder* have committed bytes that the third member, the *laggard*, lacks. The clients
have no acknowledgement of them, so they would accept a final offset that is too low.
"""

import asyncio
import json
import random
import shutil
import signal
from asyncio.subprocess import Process

from .cluster import Cluster
from .history import parse_offsets, parse_resume_offsets
from .injector import FaultInjector
from .log_reader import LogReader
from .outcome_checks import find_exactness_violations, find_feed_violations, find_offset_violations
from .program import Result, read_line, send_signal, stop_process
from .relay import CLIENTS, Relay

BLOCK_SIZE = 500
COMMITTED_SIZE = 2 * BLOCK_SIZE
INPUT = random.Random(1).randbytes(3 * BLOCK_SIZE)
CLIENT_OPTIONS: dict[str, list[str]] = {"plain": [], "resuming": ["--resume"]}  # By account.
ELECTION_DELAY_S = 3  # Longer than member_timeout, so that the running nodes can reach a wrong decision.
CLONE_PORT_OFFSET = 20


class LaggingGroup:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.relay = Relay(cluster)
        self.injectors = {node: FaultInjector(cluster, LogReader(cluster, node)) for node in cluster.nodes}
        self.clients: dict[str, Process] = {}
        self.replaced_processes: list[Process] = []
        self.owner = "gateway-0"
        self.holder = self.laggard = ""
        self.coverage_notes: list[str] = []
        self.missed_states: list[str] = []
        self.written_size = 0
        self.committed_size = 0  # A lower bound for each client's final offset.

    def expect_state(self, is_reached: bool, description: str) -> None:
        """A case that misses its intended state still runs its checks, but does not count as run."""
        (self.coverage_notes if is_reached else self.missed_states).append(description)

    async def get_members(self, list_name: str = "log_groups", owner: str | None = None) -> list[str]:
        owner = owner or self.owner
        groups = json.loads((await self.cluster.run_control("status")).stdout)[list_name]
        return [each["name"] for group in groups if group["owner"] == owner for each in group["members"]]

    def find_non_member(self) -> str:
        members = (self.owner, self.holder, self.laggard)
        return next(node for node in reversed(self.cluster.nodes) if node not in members)

    async def move_clients(self, target: str) -> None:
        await asyncio.gather(*(self.cluster.run_control("move", account, target) for account in self.clients))

    async def read_feed(self, account: str, *options: str) -> Result:
        return await self.cluster.program.run(
            "log", self.cluster.option, "--account", account, "--raw", *options
        )

    def write_input(self, end_offset: int) -> None:
        for client in self.clients.values():
            assert client.stdin
            client.stdin.write(INPUT[self.written_size : end_offset])
            if end_offset == len(INPUT):
                client.stdin.close()
        self.written_size = end_offset

    async def start_clients(self) -> None:
        for account, options in CLIENT_OPTIONS.items():
            await self.cluster.run_control("move", account, self.owner)
            self.clients[account] = await self.cluster.program.start(
                "connect", self.cluster.option, "--account", account, "--final-offset-timeout=20s", *options
            )
        self.write_input(BLOCK_SIZE)
        for client in self.clients.values():
            assert client.stdout and await client.stdout.readexactly(BLOCK_SIZE) == INPUT[:BLOCK_SIZE]
        for account in self.clients:  # A logon can fall back to another gateway.
            await self.cluster.run_control("move", account, self.owner)

    async def commit_first_block(self) -> None:
        await self.start_nodes(*self.cluster.nodes)
        await self.cluster.expect_repair()
        await self.start_clients()
        self.holder, self.laggard = (await self.get_members())[1:3]
        self.committed_size = BLOCK_SIZE

    async def commit_without_laggard(self) -> None:
        await asyncio.gather(*(self.injectors[node].back_up_disk() for node in (self.owner, self.holder)))
        self.relay.cut_peers(self.laggard)
        self.relay.cut_links |= {(node, CLIENTS) for node in self.cluster.nodes}
        self.write_input(COMMITTED_SIZE)
        await self.wait_for_second_commit()

    async def wait_for_second_commit(self) -> None:
        block = INPUT[BLOCK_SIZE:COMMITTED_SIZE]
        for account in self.clients:
            while block not in (await self.read_feed(account, "--name", self.owner)).stdout:
                await asyncio.sleep(0.01)
        self.committed_size = COMMITTED_SIZE

    async def kill_nodes(self, variants: dict[str, str]) -> None:
        """`variants` has each node's disk fault. Afterwards all links work."""
        await asyncio.gather(*map(self.cluster.stop_server, variants))
        for node, variant in variants.items():
            await asyncio.to_thread(self.injectors[node].damage_disk, variant)
        self.relay.cut_links.clear()

    async def remove_lost_nodes(self, *nodes: str) -> None:
        path = self.cluster.directory / "cluster.toml"
        tables = path.read_text().split("[[nodes]]")
        path.write_text("[[nodes]]".join(each for each in tables if not any(node in each for node in nodes)))
        await self.cluster.publish_nodes(*nodes)

    async def start_nodes(self, *nodes: str) -> None:
        await asyncio.gather(*map(self.cluster.start_node, nodes))

    def signal_node(self, node: str, number: signal.Signals) -> None:
        send_signal(self.cluster.processes[node], number)

    def signal_clients(self, number: signal.Signals) -> None:
        for client in self.clients.values():
            send_signal(client, number)

    async def start_clone(self, node: str) -> Process:
        """A process with the backup of the paused `node` takes its addresses. Returns the original."""
        cluster = self.cluster
        host, port = cluster.get_address(node, "address")
        shutil.copytree(self.injectors[node].disk.backup_directory, cluster.get_log_directory("clone"))
        text = cluster.format_cluster_file([]).replace(
            f'disks/{node}/log"', f'disks/clone/log"\nlisten_address = "{host}:{port + CLONE_PORT_OFFSET}"'
        )
        path = cluster.directory / "clone.toml"
        path.write_text(text)
        self.relay.redirect_node(node, (host, port + CLONE_PORT_OFFSET))
        self.replaced_processes.append(cluster.processes[node])
        with (cluster.directory / "clone.stderr").open("ab") as stderr:
            clone = await cluster.program.start("node", "--cluster", path, "--name", node, stderr=stderr)
        cluster.processes[node] = clone
        assert await read_line(clone) == "ready"
        return self.replaced_processes[-1]

    async def check_feed(self, account: str, *options: str) -> Result:
        feed = await self.read_feed(account, *options)
        for violation in find_feed_violations(feed, INPUT, self.committed_size):
            self.cluster.report_incident(f"{account}: {violation}: {feed.stderr!r}")
        return feed

    async def check_client(
        self, account: str, is_within_budget: bool, must_complete: bool, blocker_pattern: str | None
    ) -> str:
        """Sends the remaining input, reports a wrong result as an incident, and returns the outcome."""
        client = self.clients[account]
        stdout, stderr = await client.communicate(INPUT[self.written_size :])
        offsets = parse_offsets(stderr.decode())
        final_offset = len(INPUT) if client.returncode == 0 else offsets.final if offsets else -1
        reported_offsets = [*parse_resume_offsets(stderr.decode()), final_offset]
        violations = []
        if stdout != INPUT[BLOCK_SIZE:][: len(stdout) if client.returncode else None]:
            violations.append("the output is wrong")
        if is_within_budget:
            feed = await self.check_feed(account, "--timeout=30s")
            violations += find_exactness_violations(final_offset, feed, blocker_pattern)
            if must_complete and client.returncode != 0:
                violations.append("the client did not complete")
        else:
            await self.check_feed(account, "--timeout=4s")
            feed = await self.read_feed(account, "--timeout=4s", "--skip-missing")
        violations += find_offset_violations(reported_offsets, INPUT, self.committed_size, feed.stdout)
        for violation in violations:
            self.cluster.report_incident(
                f"{account}: {violation}: {self.committed_size} bytes were committed: {stderr!r} "
                f"feed: {feed.stderr!r}"
            )
        return f"{account}={reported_offsets}"

    async def stop_processes(self) -> None:
        await self.cluster.stop_servers()
        await asyncio.gather(*map(stop_process, [*self.clients.values(), *self.replaced_processes]))
        self.relay.close_sockets()
