"""Workloads that time a half-close or a signal to fall inside a handoff."""

import asyncio
import itertools
import random
import signal
import statistics
import time
from collections import deque
from collections.abc import Awaitable
from contextlib import suppress

from .applications import APPLICATIONS
from .bridge import Bridge, open_bridge
from .clients import PAUSE_FRACTIONS, STOP_SIGNALS, run_session
from .cluster import Cluster
from .plan import GATEWAYS, cycle_shuffled
from .program import pause_process
from .record import TAG_SIZE, Session
from .traffic import Traffic

MOVE_INTERVAL_S = 0.4
MAX_UNIMPAIRED_DURATION_S = 0.7
# A move that waits for an impaired node delays only its own account.
CLOSING_ACCOUNTS = [f"closing-{index}" for index in range(3)]


class Mover:
    """Moves one account, and announces the start of each move."""

    def __init__(self, cluster: Cluster, account: str) -> None:
        self.cluster = cluster
        self.account = account
        self.targets = cycle_shuffled(cluster.record.settings.create_generator(f"move-{account}"), GATEWAYS)
        self.move_started = asyncio.Event()
        self.recent_durations_s = deque([0.2], maxlen=9)

    async def wait_for_cutover(self, generator: random.Random) -> None:
        """Returns at a random time in the later part of the next move, where the freeze is expected."""
        await self.move_started.wait()
        await asyncio.sleep(generator.uniform(0.4, 1) * statistics.median_low(self.recent_durations_s))

    async def move_account(self) -> None:
        self.move_started.set()
        self.move_started.clear()
        start_time = time.time()
        await self.cluster.move_connections("move", self.account, next(self.targets), "--timeout=5s")
        if (duration_s := time.time() - start_time) < MAX_UNIMPAIRED_DURATION_S:
            self.recent_durations_s.append(duration_s)

    async def repeat_moves(self, *workloads: Awaitable[None]) -> None:
        """Returns when all of `workloads` have finished."""
        future = asyncio.gather(*workloads)
        while not (await asyncio.wait([future], timeout=MOVE_INTERVAL_S))[0]:
            await self.move_account()
        await future


class ClosingTraffic(Traffic):
    """Writes a few messages, and half-closes during the next move, with or without further bytes."""

    def __init__(self, mover: Mover, name: str, behavior: str) -> None:
        super().__init__(mover.cluster.record, Session(name, mover.account, behavior, time.time()))
        self.mover = mover

    async def write_input(self, writer: asyncio.StreamWriter) -> None:
        generator = self.generator
        application = APPLICATIONS[self.record.settings.application]
        body_sizes = [generator.randint(TAG_SIZE, 300) for _ in range(4)]
        content = b"".join(application.generate_message(generator, size) for size in body_sizes)
        if self.session.behavior == "truncated":
            content = content[: -generator.randint(1, body_sizes[-1])]
        self.record.get_stream_path(self.session.name, "stdin").write_bytes(content)
        early_size = len(content) - generator.choice([0, generator.randint(1, TAG_SIZE)])
        writer.write(content[:early_size])
        with suppress(TimeoutError):  # The orders may ask for no reply.
            async with asyncio.timeout(2):
                await self.has_output.wait()
        await self.mover.wait_for_cutover(generator)
        writer.write(content[early_size:])
        self.half_close(writer)


async def race_half_closes(cluster: Cluster, account: str, end_time: float) -> None:
    """Runs many short sessions of one continuously moved account."""
    mover = Mover(cluster, account)

    async def repeat_sessions(client_index: int) -> None:
        names = (f"{account}-{client_index}.{index}" for index in itertools.count())
        while time.time() < end_time:
            await bridge.run_session(ClosingTraffic(mover, next(names), "closing"))

    async with open_bridge(cluster, account, CLOSING_ACCOUNTS.index(account)) as bridge:
        await mover.repeat_moves(*map(repeat_sessions, range(bridge.connection_count)))
        await bridge.stop_process(signal.SIGTERM)


async def race_truncated_orders(cluster: Cluster, end_time: float) -> None:
    """Ends streams inside an order, so that the gateway's close meets a handoff."""
    accounts = (f"truncated-{index}" for index in itertools.count())
    while cluster.record.settings.application == "orders" and time.time() < end_time:
        mover = Mover(cluster, next(accounts))
        await mover.repeat_moves(run_session(cluster, ClosingTraffic(mover, mover.account, "truncated")))


async def signal_bridge(bridge: Bridge, mover: Mover, sessions: list[Session]) -> None:
    settings = bridge.cluster.record.settings
    generator = settings.create_generator(f"signal-{sessions[0].name}")
    behavior = sessions[0].behavior
    await asyncio.sleep(generator.uniform(1, 3))
    await mover.wait_for_cutover(generator)
    for session in sessions:
        if not session.output_end_time:
            session.signal_time = time.time()
    if behavior in STOP_SIGNALS:
        await bridge.stop_process(STOP_SIGNALS[behavior])
    else:
        await pause_process(bridge.process, PAUSE_FRACTIONS[behavior] * settings.liveness_timeout_s)


async def race_signals(cluster: Cluster, end_time: float) -> None:
    """Suspends, stops or kills one bridge after another while its connections are being moved."""
    mover = Mover(cluster, "signalled")
    settings = cluster.record.settings
    behaviors = cycle_shuffled(settings.create_generator("signals"), [*PAUSE_FRACTIONS, *STOP_SIGNALS])
    for bridge_index, behavior in enumerate(behaviors):
        if time.time() >= end_time:
            return
        async with open_bridge(cluster, mover.account, bridge_index) as bridge:
            names = (f"signalled-{bridge_index}.{index}" for index in range(settings.client_count))
            sessions = [Session(name, mover.account, behavior, time.time()) for name in names]
            workloads = [bridge.run_session(Traffic(cluster.record, session)) for session in sessions]
            await mover.repeat_moves(signal_bridge(bridge, mover, sessions), *workloads)
            if behavior in PAUSE_FRACTIONS:
                await bridge.stop_process(signal.SIGTERM)
