"""Records what `hst log --cluster` returns."""

import asyncio
import signal
from asyncio.subprocess import Process

from .cluster import Cluster
from .log_reader import LINE_PATTERN, create_delivery
from .program import send_signal
from .record import Delivery, Record

RESTART_INTERVAL_RANGE_S = (3, 15)


class FeedReader:
    def __init__(self, cluster: Cluster, deliveries: list[Delivery]) -> None:
        self.cluster = cluster
        self.deliveries = deliveries

    async def start_consumer(self, *options: str) -> Process:
        with (self.cluster.directory / "feed.stderr").open("ab") as stderr:
            return await self.cluster.program.start(
                "log", self.cluster.option, "--hex", *options, stderr=stderr
            )

    async def collect_deliveries(self, process: Process) -> None:
        assert process.stdout
        partial_line = ""
        while chunk := await process.stdout.read(1 << 20):
            lines, _, partial_line = (partial_line + chunk.decode()).rpartition("\n")
            for fields in LINE_PATTERN.findall(lines):
                self.deliveries.append(create_delivery("", fields, bytes.fromhex(fields[-1])))
        if await process.wait() != 0:
            self.cluster.report_incident(f"the feed exited with status {process.returncode}; see feed.stderr")

    async def read_feed(self, *options: str) -> None:
        await self.collect_deliveries(await self.start_consumer(*options))

    async def follow_feed(self, workload: asyncio.Task[None]) -> None:
        """Terminates the consumer at random times, and continues from its cursor file."""
        generator = self.cluster.record.settings.create_generator("feed")
        cursor_option = f"--cursor-file={self.cluster.directory / 'cursor'}"
        while not workload.done():
            process = await self.start_consumer("--follow", cursor_option)
            collector = asyncio.create_task(self.collect_deliveries(process))
            await asyncio.sleep(generator.uniform(*RESTART_INTERVAL_RANGE_S))
            send_signal(process, signal.SIGTERM)
            await collector
        await workload
        await self.read_feed(cursor_option)


def assign_owners(record: Record) -> None:
    """The feed does not name the node that logged a record."""
    owners = {(delivery.connection, delivery.epoch): delivery.node for delivery in record.own_deliveries}
    for delivery in record.deliveries:
        delivery.node = owners.get((delivery.connection, delivery.epoch), "")
