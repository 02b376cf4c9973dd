"""Runs one session as an `hst connect` process with an account of its own."""

import asyncio
import signal
import time
from asyncio.subprocess import Process

from .cluster import Cluster
from .program import pause_process, send_signal
from .traffic import Traffic

STOP_SIGNALS = {"interrupt": signal.SIGINT, "terminate": signal.SIGTERM, "kill": signal.SIGKILL}
PAUSE_FRACTIONS = {"pause": 0.1, "long_pause": 1.1}  # Of the liveness timeout.
THIN_BEHAVIORS = ["steady"] * 4 + ["brief"] * 3 + ["idle", *PAUSE_FRACTIONS, *STOP_SIGNALS]


async def inject_signals(traffic: Traffic, process: Process, delay_s: float) -> None:
    await traffic.has_output.wait()
    await asyncio.sleep(delay_s)
    session = traffic.session
    if session.behavior in STOP_SIGNALS:
        session.signal_time = time.time()
        send_signal(process, STOP_SIGNALS[session.behavior])
    elif session.behavior in PAUSE_FRACTIONS:
        session.signal_time = time.time()
        await pause_process(process, PAUSE_FRACTIONS[session.behavior] * traffic.liveness_s)


async def run_session(cluster: Cluster, traffic: Traffic) -> None:
    session = traffic.session
    process = await cluster.program.start("connect", cluster.option, "--account", session.account)
    assert process.stdin and process.stdout and process.stderr
    signal_delay_s = traffic.generator.uniform(0, traffic.duration_s)
    signal_task = asyncio.create_task(inject_signals(traffic, process, signal_delay_s))
    stderr_task = asyncio.create_task(process.stderr.read())
    try:
        async with asyncio.timeout(traffic.hang_timeout_s):
            await traffic.exchange_bytes(process.stdout, process.stdin)
            session.exit_status = await process.wait()
    except TimeoutError:
        send_signal(process, signal.SIGKILL)
    signal_task.cancel()
    session.stderr = (await stderr_task).decode(errors="replace")
    session.end_time = time.time()
    cluster.record.sessions.append(session)
