"""Runs clients, moves and faults against one cluster, and fills the record."""

import asyncio
import itertools
import time

from .bridge import BRIDGE_ACCOUNTS, run_bridge
from .clients import THIN_BEHAVIORS, run_session
from .cluster import Cluster
from .feed_reader import FeedReader, assign_owners
from .injector import FaultInjector
from .log_reader import LogReader, ReplicatedLogReader
from .network import format_scenario
from .path_changes import write_through_path_changes
from .plan import GATEWAYS, NODES, PlannedFault, cycle_shuffled, plan_faults
from .program import Program
from .races import CLOSING_ACCOUNTS, race_half_closes, race_signals, race_truncated_orders
from .record import Record, Session
from .resources import ChunkSampler, sample_resources
from .rotation import rotate_credentials
from .sequence import FaultSequence
from .traffic import BULK_BEHAVIORS, Traffic

SAMPLE_INTERVAL_S = 2


class Recorder:
    def __init__(self, program: Program, record: Record) -> None:
        self.settings = record.settings
        self.cluster = Cluster(program, record)
        reader_type = ReplicatedLogReader if self.settings.is_replicated else LogReader
        self.log_readers = {node: reader_type(self.cluster, node) for node in NODES}
        self.chunk_sampler = ChunkSampler(self.cluster)
        self.accounts: list[str] = []
        self.end_time = 0.0

    async def repeat_sessions(self, client_index: int) -> None:
        generator = self.settings.create_generator(f"client-{client_index}")
        behaviors = BULK_BEHAVIORS if client_index == 0 else THIN_BEHAVIORS
        for session_index, behavior in enumerate(cycle_shuffled(generator, behaviors)):
            if time.time() >= self.end_time:
                return
            account = f"client-{client_index}.{session_index}"
            self.accounts.append(account)
            session = Session(account, account, behavior, time.time())
            await run_session(self.cluster, Traffic(self.cluster.record, session))
            self.accounts.remove(account)

    async def repeat_moves(self, mover_index: int, accounts: list[str]) -> None:
        generator = self.settings.create_generator(f"mover-{mover_index}")
        while time.time() < self.end_time:
            if generator.random() < 0.03:
                await self.cluster.run_control("clear-override", "--all")
                await self.cluster.move_connections("rebalance", "--timeout=5s")
            else:
                # A chain of up to three hops, each as soon as the previous one is reported.
                account = generator.choice(accounts)
                for target in generator.choices(GATEWAYS, k=generator.randint(1, 3)):
                    await self.cluster.move_connections("move", account, target, "--timeout=5s")
            await asyncio.sleep(generator.uniform(0, 0.5))

    async def start_proxy(self, faults: list[PlannedFault]) -> float:
        """Returns the time from which the planned faults count."""
        path = self.cluster.directory / "network.toml"
        path.write_text(format_scenario(self.settings, faults))
        proxy = await self.cluster.start_server("proxy", "proxy", "--controlled", "--scenario", path)
        assert proxy.stdin
        start_time_ns = time.time_ns()
        proxy.stdin.write(f"start {start_time_ns}\n".encode())
        return start_time_ns / 1e9

    async def run_workload(self) -> None:
        faults = [] if self.settings.is_sequential else plan_faults(self.settings)
        start_time = await self.start_proxy(faults)
        self.end_time = start_time + self.settings.duration_s
        injectors = [FaultInjector(self.cluster, reader) for reader in self.log_readers.values()]
        bridge_accounts = BRIDGE_ACCOUNTS if self.settings.is_replicated else BRIDGE_ACCOUNTS[:1]
        account_lists = [bridge_accounts] + [self.accounts] * max(1, self.settings.client_count // 4)
        if self.settings.is_sequential:
            injections = [FaultSequence(self.cluster, injectors).apply_faults(self.end_time)]
        else:
            injections = [injector.apply_faults(faults, start_time) for injector in injectors]
        await asyncio.gather(
            *(run_bridge(self.cluster, account, self.end_time) for account in bridge_accounts),
            *(race_half_closes(self.cluster, account, self.end_time) for account in CLOSING_ACCOUNTS),
            race_signals(self.cluster, self.end_time),
            race_truncated_orders(self.cluster, self.end_time),
            write_through_path_changes(self.cluster, start_time),
            rotate_credentials(self.cluster, self.end_time),
            *map(self.repeat_sessions, range(self.settings.client_count)),
            *map(self.repeat_moves, itertools.count(), account_lists),
            *injections,
        )

    async def monitor_nodes(self, workload: asyncio.Task[None]) -> None:
        # An admission node owns a connection after a resume.
        owners = itertools.cycle(NODES if self.settings.is_replicated else GATEWAYS)
        while not workload.done():
            await asyncio.wait([workload], timeout=SAMPLE_INTERVAL_S)
            self.chunk_sampler.sample_chunks()
            if time.time() < self.end_time:
                for node in NODES:
                    sample_resources(self.cluster, node)
            await self.log_readers[next(owners)].collect_deliveries()
        await workload

    async def wait_until_idle(self) -> None:
        """The connection of a killed client lasts for one more liveness timeout."""
        deadline = time.time() + 3 * self.settings.liveness_timeout_s
        while True:
            nodes = await self.cluster.get_status()
            busy = [node for node in nodes if node["state"] != "serving" or node["connection_count"]]
            if not busy:
                return
            if time.time() > deadline:
                self.cluster.report_incident(f"not idle and serving after the run: {busy}")
                return
            for node in busy:
                # The controller may have marked a gateway that a fault slowed down, for several minutes.
                if node["state"] in ("warm", "ejected"):
                    await self.cluster.run_control("undrain", node["name"])
            await asyncio.sleep(0.5)

    async def run_until_idle(self) -> None:
        await self.monitor_nodes(asyncio.create_task(self.run_workload()))
        await self.wait_until_idle()

    async def collect_final_deliveries(self) -> None:
        await asyncio.gather(*(reader.collect_final_deliveries() for reader in self.log_readers.values()))

    async def record_replicated_run(self) -> None:
        """Follows the feed during the run, and reads it again after the loss of one more machine."""
        cluster, record = self.cluster, self.cluster.record
        await FeedReader(cluster, record.deliveries).follow_feed(asyncio.create_task(self.run_until_idle()))
        await cluster.expect_repair()
        await self.collect_final_deliveries()
        assign_owners(record)
        await cluster.stop_server(self.settings.create_generator("last loss").choice(GATEWAYS))
        await FeedReader(cluster, record.surviving_deliveries).read_feed()
        self.chunk_sampler.sample_chunks()

    async def record_run(self) -> None:
        try:
            await self.cluster.set_up()
            await asyncio.gather(*map(self.cluster.start_node, NODES))
            if self.settings.is_replicated:
                await self.record_replicated_run()
            else:
                await self.run_until_idle()
                await self.cluster.stop_servers()
                await self.collect_final_deliveries()
        finally:
            await self.cluster.stop_servers()
            self.cluster.unmount_block_devices()
