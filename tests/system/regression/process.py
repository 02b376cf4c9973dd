"""Child processes whose output is collected in the background, and waiting for conditions."""

import contextlib
import os
import queue
import subprocess
import threading
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import IO, Any, TypeVar

Value = TypeVar("Value")
Argument = str | bytes | Path


class PreconditionError(Exception):
    """A step that is not under test has failed. A broken promise is an AssertionError instead."""


def require_value(value: Value | None, message: str) -> Value:
    if not value:
        raise PreconditionError(message)
    return value


def wait_until(predicate: Callable[[], Value], timeout: float = 60, interval: float = 0.05) -> Value:
    """Returns the first true result of `predicate`, or its last result after `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not (result := predicate()) and time.monotonic() < deadline:
        time.sleep(interval)
    return result


class Process:
    def __init__(self, command: Sequence[Argument], reads_output: bool = True, **options: Any) -> None:
        """`options` are those of subprocess.Popen."""
        pipes: dict[str, Any] = dict.fromkeys(("stdin", "stdout", "stderr"), subprocess.PIPE)
        self.popen: subprocess.Popen[bytes] = subprocess.Popen(command, bufsize=0, **pipes | options)
        self.output = bytearray()
        self.input_size = 0
        self._errors = bytearray()
        self._readers: list[threading.Thread] = []
        self._input_queue: queue.SimpleQueue[bytes | None] = queue.SimpleQueue()
        threading.Thread(target=self._copy_input, daemon=True).start()
        self._start_reader(self.popen.stderr, self._errors)
        if reads_output:
            self.start_reading_output()

    @property
    def errors(self) -> str:
        return self._errors.decode(errors="replace").strip()

    def start_reading_output(self) -> None:
        self._start_reader(self.popen.stdout, self.output)

    def write_input(self, data: bytes) -> None:
        """Does not block."""
        self.input_size += len(data)
        self._input_queue.put(data)

    def close_input(self) -> None:
        self._input_queue.put(None)

    def send_signal(self, number: int) -> None:
        self.popen.send_signal(number)

    def has_exited(self) -> bool:
        return self.popen.poll() is not None

    def wait_for_exit(self, timeout: float = 90) -> int | None:
        """Returns the exit status, or None after `timeout` seconds."""
        if wait_until(self.has_exited, timeout, 0.01):
            for reader in self._readers:
                reader.join(10)
        return self.popen.returncode

    def wait_for_output(self, size: int, timeout: float = 60) -> bool:
        wait_until(lambda: len(self.output) >= size or self.wait_for_exit(0) is not None, timeout, 0.005)
        return len(self.output) >= size

    def exchange_bytes(self, data: bytes, timeout: float = 60) -> bool:
        """Returns whether the process has echoed all its input within `timeout` seconds."""
        self.write_input(data)
        return self.wait_for_output(self.input_size, timeout)

    def commit_bytes(self, data: bytes) -> None:
        require_value(self.exchange_bytes(data), f"no echo of {len(data)} bytes: {self.errors}")

    def exchange_line(self, line: str, timeout: float = 60) -> str | None:
        """Returns the next line of output, or None after an exit or `timeout` seconds."""
        offset = len(self.output)
        self.write_input(line.encode() + b"\n")
        wait_until(lambda: b"\n" in self.output[offset:] or self.wait_for_exit(0) is not None, timeout, 0.005)
        reply, separator, _ = self.output[offset:].partition(b"\n")
        return reply.decode() if separator else None

    def _start_reader(self, pipe: IO[bytes] | None, buffer: bytearray) -> None:
        def copy_output(source: IO[bytes]) -> None:
            with source:
                while data := source.read(1 << 16):
                    buffer.extend(data)

        if pipe:
            self._readers.append(threading.Thread(target=copy_output, args=(pipe,), daemon=True))
            self._readers[-1].start()

    def _copy_input(self) -> None:
        assert self.popen.stdin
        with self.popen.stdin as pipe, contextlib.suppress(BrokenPipeError):
            while (data := self._input_queue.get()) is not None:
                view = memoryview(data)
                while view:
                    view = view[os.write(pipe.fileno(), view) :]
