"""Writes a session's seeded input, and records the bytes of both directions."""

import asyncio
import time
from contextlib import suppress

from .applications import APPLICATIONS
from .record import TAG_SIZE, Record, Session

FINAL_OFFSET_TIMEOUT_S = 60
BULK_BEHAVIORS = ["bulk", "bulk", "blocked_stdout"]


class Traffic:
    def __init__(self, record: Record, session: Session) -> None:
        self.record = record
        self.session = session
        self.generator = record.settings.create_generator(session.name)
        self.liveness_s = record.settings.liveness_timeout_s
        self.duration_s = self.generator.uniform(0, 0.2 if session.behavior == "brief" else 10)
        self.hang_timeout_s = self.duration_s + 4 * self.liveness_s + FINAL_OFFSET_TIMEOUT_S
        self.has_output = asyncio.Event()

    def choose_profile(self) -> tuple[int, float]:
        """Returns the largest body size and the writes per second."""
        if self.session.behavior in BULK_BEHAVIORS:
            return 200_000, 1.5
        if self.session.behavior == "bridge":
            return self.generator.choice([300, 300, 2000]), 2
        return 300, self.generator.choice([5, 15, 60])

    async def write_input(self, writer: asyncio.StreamWriter) -> None:
        generator = self.generator
        application = APPLICATIONS[self.record.settings.application]
        max_body_size, write_rate = self.choose_profile()
        write_count = round(self.duration_s * write_rate)
        remainder = b""
        with self.record.get_stream_path(self.session.name, "stdin").open("wb") as file:
            for index in range(write_count):
                body_size = generator.randint(0 if index else TAG_SIZE, max_body_size)
                chunk = remainder + application.generate_message(generator, body_size)
                # Half of the writes end inside a message, so handoffs move partial orders.
                is_split = 0 < index < write_count - 1 and generator.random() < 0.5
                size = generator.randint(0, len(chunk)) if is_split else len(chunk)
                chunk, remainder = chunk[:size], chunk[size:]
                file.write(chunk)
                writer.write(chunk)
                try:
                    await writer.drain()
                except ConnectionError:
                    return
                await asyncio.sleep(generator.expovariate(write_rate))
                if self.session.behavior == "idle" and index == write_count // 2:
                    await asyncio.sleep(1.1 * self.liveness_s)
        self.half_close(writer)

    def half_close(self, writer: asyncio.StreamWriter) -> None:
        self.session.half_close_time = time.time()
        with suppress(OSError):  # The TCP connection was reset, which read_output() reports.
            writer.write_eof()

    async def read_output(self, reader: asyncio.StreamReader) -> None:
        is_blocked = self.session.behavior == "blocked_stdout"
        await asyncio.sleep(self.duration_s / 2 + 1.1 * self.liveness_s if is_blocked else 0)
        with self.record.get_stream_path(self.session.name, "stdout").open("wb") as file:
            while chunk := await reader.read(1 << 16):
                file.write(chunk)
                self.session.last_output_time = time.time()
                self.has_output.set()

    async def exchange_bytes(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        """Returns at the end of the output."""
        write_task = asyncio.create_task(self.write_input(writer))
        try:
            await self.read_output(reader)
        finally:
            self.session.output_end_time = time.time()
            write_task.cancel()
            with suppress(asyncio.CancelledError):
                await write_task
