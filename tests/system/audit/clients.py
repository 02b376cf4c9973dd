"""Runs one session as a client process with an account of its own."""

import asyncio
import signal
import sys
import time
from asyncio.subprocess import Process
from pathlib import Path

from .cluster import Cluster
from .program import Program, pause_process, send_signal
from .record import Session, Settings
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


def select_client(settings: Settings, session: Session) -> None:
    clients = [("connect", False), ("connect", True)] * 2 + [("python", False), ("python", True)]
    if settings.released_program:
        clients.append(("released", False))
    session.client, session.can_resume = settings.create_generator(f"client/{session.name}").choice(clients)


async def start_client(cluster: Cluster, session: Session) -> Process:
    options = ["--account", session.account]
    resume_options = ["--resume"] if session.can_resume else []
    if session.client == "released":
        program = Program(Path(str(cluster.record.settings.released_program)))
        return await program.start("connect", "--cluster", cluster.released_cluster_file, *options)
    if session.client == "python":
        token_file = cluster.record.get_stream_path(session.name, "token")
        await cluster.program.run("token", cluster.option, *options, "--output-file", token_file)
        script = Path(__file__).with_name("python_client.py")
        return await Program(Path(sys.executable)).start(script, cluster.option, token_file, *resume_options)
    return await cluster.program.start("connect", cluster.option, *options, *resume_options)


async def run_session(cluster: Cluster, traffic: Traffic) -> None:
    session = traffic.session
    if cluster.record.settings.is_replicated:
        select_client(cluster.record.settings, session)
    process = await start_client(cluster, session)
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
