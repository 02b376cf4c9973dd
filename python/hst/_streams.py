"""open_connection() and the types that it takes and returns."""

import asyncio
import contextlib
import dataclasses
import os
import socket
import warnings
import sys
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from . import _native
from ._errors import ConnectionFailedError
from ._transport import ConnectionStarter, ResumeCallback, Transport

_MAX_TIMEOUT = 30 * 24 * 3600
_LOOKUP_POLL_INTERVAL = 0.05  # Seconds.
_ATTEMPT_INTERVAL = 0.5  # Seconds until the handshake with a host's next address starts, as in log_on().


@dataclasses.dataclass(frozen=True)
class Config:
    """The settings of a connection. Timeouts are in seconds; None selects the library's default.

    Attributes:
        authority_file: The trusted authority certificates, as PEM.
        certificate_file: A client certificate, if the server requires one.
        private_key_file: Its key, unless certificate_file contains it.
        liveness_timeout: Silence after which the handshake or the connection fails (30 s).
        final_offset_timeout: How long to ask for the final offset after a failure (60 s).
        send_buffer_size: The number of unsaved bytes at which drain() waits (16 MiB).
        receive_buffer_size: The number of undelivered bytes at which the server must wait (16 MiB).
    """

    authority_file: str | os.PathLike[str]
    certificate_file: str | os.PathLike[str] = ""
    private_key_file: str | os.PathLike[str] = ""
    liveness_timeout: float | None = None
    final_offset_timeout: float | None = None
    send_buffer_size: int | None = None
    receive_buffer_size: int | None = None


def _convert_setting(name: str, value: float | None, scale: int, maximum: int) -> int:
    if value is None:
        return 0
    # ctypes would truncate a value that is out of range, and 0 would select the default.
    if not 1 / scale <= value <= maximum:
        raise ValueError(f"{name}={value} must be between {1 / scale:g} and {maximum}")
    return round(value * scale)


def convert_timeout(name: str, seconds: float | None) -> int:
    """Return the milliseconds of a native timeout field."""
    return _convert_setting(name, seconds, 1000, _MAX_TIMEOUT)


def _to_native_config(config: Config) -> _native.Config:
    return _native.Config(
        authority_file=os.fsencode(config.authority_file),
        certificate_file=os.fsencode(config.certificate_file),
        private_key_file=os.fsencode(config.private_key_file),
        liveness_timeout_ms=convert_timeout("liveness_timeout", config.liveness_timeout),
        final_offset_timeout_ms=convert_timeout("final_offset_timeout", config.final_offset_timeout),
        send_buffer_size=_convert_setting("send_buffer_size", config.send_buffer_size, 1, 2**30),
        receive_buffer_size=_convert_setting("receive_buffer_size", config.receive_buffer_size, 1, 2**30),
    )


class _StreamReader(asyncio.StreamReader):
    """Raises a failure in place of the EOF, after the buffered bytes.

    The base class would raise it at once and discard those bytes, which the server regards as delivered.
    """

    _failure: Exception | None = None
    # Both belong to the base class.
    _buffer: bytearray
    _transport: Transport

    def set_exception(self, exc: Exception) -> None:
        self._failure = exc
        self.feed_eof()

    def exception(self) -> Any:
        return self._failure

    def at_eof(self) -> bool:
        return self._failure is None and super().at_eof() and not self._is_close_pending()

    async def read(self, n: int = -1) -> bytes:
        if n < 0:
            chunks = []
            while chunk := await super().read(sys.maxsize):
                chunks.append(chunk)
            data = b"".join(chunks)
            await self._confirm_eof(data)
        elif not (data := await super().read(n)) and n > 0:
            await self._confirm_eof(data)
        return data

    async def readexactly(self, n: int) -> bytes:
        try:
            return await super().readexactly(n)
        except asyncio.IncompleteReadError as error:
            await self._confirm_eof(error.partial)
            raise

    async def readuntil(self, separator: Any = b"\n") -> bytes:
        try:
            return await super().readuntil(separator)
        except asyncio.IncompleteReadError as error:
            await self._confirm_eof(error.partial)
            raise

    def _is_close_pending(self) -> bool:
        return self._transport.is_eof_requested() and not self._transport.is_closed()

    async def _confirm_eof(self, partial: bytes) -> None:
        """Raise the failure, if any. After write_eof(), even an EOF that arrived earlier awaits the close."""
        if self._is_close_pending():
            try:
                with contextlib.suppress(ConnectionFailedError):
                    await self._transport.wait_closed()
            except asyncio.CancelledError:
                self._buffer[:0] = partial
                raise
        if isinstance(self._failure, ConnectionFailedError):
            self._failure.partial += partial
        if self._failure is not None:
            raise self._failure from None


class StreamWriter(asyncio.StreamWriter):
    """wait_closed() returns if every written byte is saved, and otherwise raises ConnectionFailedError."""

    def __del__(self) -> None:
        # Since Python 3.11.5 the base class closes a dropped writer, but on the garbage collector's thread.
        assert isinstance(self.transport, Transport)
        if hasattr(asyncio.StreamWriter, "__del__") and not self.transport.is_closing():
            self.transport.schedule_close()
            warnings.warn(f"unclosed {self!r}", ResourceWarning, stacklevel=1)

    def reset_offsets(self) -> None:
        """Count reported offsets from the next written byte, for example after a logon message."""
        assert isinstance(self.transport, Transport)
        self.transport.reset_offsets()

    async def drain(self) -> None:
        assert isinstance(self.transport, Transport)
        try:
            await super().drain()
        except ConnectionResetError:  # The base class's error for a lost connection has no offsets.
            await self.wait_closed()
            raise
        if self.transport.is_aborted():
            await self.wait_closed()

    async def wait_closed(self) -> None:
        assert isinstance(self.transport, Transport)
        await self.transport.wait_closed()


def _has_route(family: int, address: Any) -> bool:
    """Connecting a UDP socket consults the routing table and sends nothing."""
    try:
        with socket.socket(family, socket.SOCK_DGRAM) as probe:
            probe.connect(address)
    except OSError:
        return False
    return True


async def resolve_addresses(host: str, port: int) -> list[str]:
    """Addresses to which this machine has a route come first, and among them IPv4."""
    try:  # As for TCP, a numeric address needs no executor thread.
        results = socket.getaddrinfo(host, None, type=socket.SOCK_DGRAM, flags=socket.AI_NUMERICHOST)
    except socket.gaierror:
        executor = ThreadPoolExecutor(max_workers=1)
        lookup = asyncio.wrap_future(executor.submit(socket.getaddrinfo, host, None, type=socket.SOCK_DGRAM))
        executor.shutdown(wait=False)
        try:
            # No thread can wake this loop once a child of fork() has closed its copy. That would also block
            # the shutdown of the loop's default executor.
            while not lookup.done():
                await asyncio.wait([lookup], timeout=_LOOKUP_POLL_INTERVAL)
        finally:
            lookup.cancel()
        results = lookup.result()
    if len(results) > 1:
        results.sort(key=lambda result: (not _has_route(result[0], result[4]), result[0] != socket.AF_INET))
    hosts = (
        address[0] if family == socket.AF_INET else f"[{address[0]}]" for family, _, _, _, address in results
    )
    return [f"{numeric_host}:{port}" for numeric_host in dict.fromkeys(hosts)]


async def open_streams(
    config: Config,
    start_connection: ConnectionStarter,
    limit: int,
    resume_callback: ResumeCallback | None = None,
    initial_offset: int = 0,
) -> tuple[asyncio.StreamReader, StreamWriter]:
    reader = _StreamReader(limit)
    protocol = asyncio.StreamReaderProtocol(reader)
    transport = Transport(_to_native_config(config), protocol, resume_callback, initial_offset)
    await transport.connect(start_connection)
    return reader, StreamWriter(transport, protocol, reader, asyncio.get_running_loop())


async def _select_first_connection(
    attempts: list[asyncio.Task[tuple[asyncio.StreamReader, StreamWriter]]],
) -> tuple[asyncio.StreamReader, StreamWriter]:
    """Abort the other attempts. If all fail, raise the first one's error."""
    pending = set(attempts)
    selected = None
    try:
        while pending and selected is None:
            finished, pending = await asyncio.wait(pending, return_when=asyncio.FIRST_COMPLETED)
            selected = next((attempt for attempt in finished if attempt.exception() is None), None)
        return (selected or attempts[0]).result()
    finally:
        for attempt in attempts:
            if (
                attempt is not selected
                and not attempt.cancel()
                and not attempt.cancelled()
                and attempt.exception() is None
            ):
                attempt.result()[1].transport.abort()


async def open_connection(
    host: str, port: int, config: Config, *, server_name: str = "", limit: int = 2**16
) -> tuple[asyncio.StreamReader, StreamWriter]:
    """Connect to an HST server, like asyncio.open_connection(). Handoffs are invisible in the streams.

    `server_name` is the name required in the server's certificate; empty accepts any server of the authority.
    Raises ValueError for an invalid `config`, and ConnectionFailedError if the handshake fails.
    """

    async def connect_to(address: str, delay: float) -> tuple[asyncio.StreamReader, StreamWriter]:
        await asyncio.sleep(delay)
        return await open_streams(
            config,
            lambda endpoint, connection: _native.connect(
                endpoint, address.encode(), server_name.encode(), connection
            ),
            limit,
        )

    addresses = await resolve_addresses(host, port)
    return await _select_first_connection(
        [
            asyncio.create_task(connect_to(address, index * _ATTEMPT_INTERVAL))
            for index, address in enumerate(addresses)
        ]
    )
