"""open_connection() and the types that it takes and returns."""

import asyncio
import dataclasses
import os
import socket
import sys
from typing import Any

from . import _native
from ._errors import ConnectionFailedError
from ._transport import ConnectionStarter, ResumeCallback, Transport

_MAX_TIMEOUT = 30 * 24 * 3600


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

    def set_exception(self, exc: Exception) -> None:
        self._failure = exc
        self.feed_eof()

    def exception(self) -> Any:
        return self._failure

    def at_eof(self) -> bool:
        return self._failure is None and super().at_eof()

    async def read(self, n: int = -1) -> bytes:
        if n < 0:
            chunks = []
            while chunk := await super().read(sys.maxsize):
                chunks.append(chunk)
            data = b"".join(chunks)
            self._raise_if_failed(data)
        elif not (data := await super().read(n)) and n > 0:
            self._raise_if_failed(data)
        return data

    async def readexactly(self, n: int) -> bytes:
        try:
            return await super().readexactly(n)
        except asyncio.IncompleteReadError as error:
            self._raise_if_failed(error.partial)
            raise

    async def readuntil(self, separator: Any = b"\n") -> bytes:
        try:
            return await super().readuntil(separator)
        except asyncio.IncompleteReadError as error:
            self._raise_if_failed(error.partial)
            raise

    def _raise_if_failed(self, partial: bytes) -> None:
        if isinstance(self._failure, ConnectionFailedError):
            self._failure.partial += partial
        if self._failure is not None:
            raise self._failure from None


class StreamWriter(asyncio.StreamWriter):
    """wait_closed() returns if every written byte is saved, and otherwise raises ConnectionFailedError."""

    def reset_offsets(self) -> None:
        """Count reported offsets from the next written byte, for example after a logon message."""
        assert isinstance(self.transport, Transport)
        self.transport.reset_offsets()


async def resolve_address(host: str, port: int) -> str:
    results = await asyncio.get_running_loop().getaddrinfo(host, None, type=socket.SOCK_DGRAM)
    family, _, _, _, address = min(results, key=lambda result: result[0] != socket.AF_INET)
    return f"{address[0]}:{port}" if family == socket.AF_INET else f"[{address[0]}]:{port}"


async def open_streams(
    config: Config,
    start_connection: ConnectionStarter,
    limit: int,
    resume_callback: ResumeCallback | None = None,
) -> tuple[asyncio.StreamReader, StreamWriter]:
    reader = _StreamReader(limit)
    protocol = asyncio.StreamReaderProtocol(reader)
    transport = Transport(_to_native_config(config), protocol, resume_callback)
    await transport.connect(start_connection)
    return reader, StreamWriter(transport, protocol, reader, asyncio.get_running_loop())


async def open_connection(
    host: str, port: int, config: Config, *, server_name: str = "", limit: int = 2**16
) -> tuple[asyncio.StreamReader, StreamWriter]:
    """Connect to an HST server, like asyncio.open_connection(). Handoffs are invisible in the streams.

    `server_name` is the name required in the server's certificate; empty accepts any server of the authority.
    Raises ValueError for an invalid `config`, and ConnectionFailedError if the handshake fails.
    """
    address = await resolve_address(host, port)
    return await open_streams(
        config,
        lambda endpoint, connection: _native.connect(
            endpoint, address.encode(), server_name.encode(), connection
        ),
        limit,
    )
