"""Starts `hst` processes that cannot outlive the recorder."""

import asyncio
import os
import signal
from asyncio.subprocess import PIPE, Process
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import IO

COMMAND_TIMEOUT_S = 120


@dataclass(frozen=True)
class Result:
    exit_status: int
    stdout: bytes
    stderr: str


@dataclass(frozen=True)
class Program:
    path: Path

    async def start(self, *arguments: str | Path, stderr: int | IO[bytes] = PIPE) -> Process:
        command = ["setpriv", "--pdeathsig=KILL", str(self.path), *map(str, arguments)]
        return await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE, stderr=stderr)

    async def run(self, *arguments: str | Path) -> Result:
        process = await self.start(*arguments)
        stdout, stderr = await asyncio.wait_for(process.communicate(), COMMAND_TIMEOUT_S)
        return Result(await process.wait(), stdout, stderr.decode(errors="replace"))


def send_signal(process: Process, number: signal.Signals) -> None:
    # Process.send_signal() can reap the child, after which asyncio reports exit status 255.
    if process.returncode is None:
        with suppress(ProcessLookupError):
            os.kill(process.pid, number)


async def pause_process(process: Process, duration_s: float) -> None:
    send_signal(process, signal.SIGSTOP)
    await asyncio.sleep(duration_s)
    send_signal(process, signal.SIGCONT)


async def stop_process(process: Process, number: signal.Signals = signal.SIGKILL) -> int:
    send_signal(process, number)
    return await asyncio.wait_for(process.wait(), COMMAND_TIMEOUT_S)


async def read_line(process: Process) -> str:
    assert process.stdout
    return (await asyncio.wait_for(process.stdout.readline(), COMMAND_TIMEOUT_S)).decode().strip()
