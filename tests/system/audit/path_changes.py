"""A workload that has raised its datagram size before each MTU reduction, and writes throughout it.

Its accounts get no `ctl move`, because a new epoch or an interval without writes would end a stall.
"""

import asyncio
import time

from .applications import APPLICATIONS
from .clients import run_session
from .cluster import Cluster
from .network import REDUCED_MTU_DURATION_S, list_path_change_times
from .record import Session
from .traffic import Traffic

WARM_UP_S = 3
FIRST_BODY_SIZE = 400_000
WRITE_INTERVAL_S = 0.004


class ContinuousTraffic(Traffic):
    async def write_input(self, writer: asyncio.StreamWriter) -> None:
        application = APPLICATIONS[self.record.settings.application]
        end_time = self.session.start_time + WARM_UP_S + REDUCED_MTU_DURATION_S
        body_size = FIRST_BODY_SIZE
        with self.record.get_stream_path(self.session.name, "stdin").open("wb") as file:
            while time.time() < end_time and not writer.is_closing():
                message = application.generate_message(self.generator, body_size)
                file.write(message)
                writer.write(message)
                body_size = self.generator.randint(0, 4000 if self.generator.random() < 0.02 else 300)
                await asyncio.sleep(WRITE_INTERVAL_S)
        self.half_close(writer)


async def write_through_path_changes(cluster: Cluster, start_time: float) -> None:
    async with asyncio.TaskGroup() as sessions:
        for at_s in list_path_change_times(cluster.record.settings):
            await asyncio.sleep(start_time + at_s - WARM_UP_S - time.time())
            account = f"continuous-{at_s}"
            traffic = ContinuousTraffic(cluster.record, Session(account, account, "continuous", time.time()))
            sessions.create_task(run_session(cluster, traffic))
