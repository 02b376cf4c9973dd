"""A terminal of the venue that `hst up` and `hst node` run. See docs/venue-protocol.md."""

import asyncio
import dataclasses
import os
import pathlib
import random
import struct
import tomllib
from collections.abc import Sequence

from ._errors import ConnectionFailedError
from ._native import split_address
from ._streams import Config, StreamWriter, open_connection

_HEADER = struct.Struct("<IHHQII")
_VERSION = 1
_LOGON_REQUEST, _LOGON_REPLY, _ORDER, _REPLY, _REPORT = range(1, 6)
_ATTEMPT_INTERVAL = 0.5

Address = tuple[str, int]
Streams = tuple[asyncio.StreamReader, StreamWriter]


class LogonRejectedError(Exception):
    """The venue rejected the logon. The message is its reason."""


@dataclasses.dataclass(frozen=True)
class Reply:
    sequence: int
    order_index: int
    reply_index: int
    body: bytes


@dataclasses.dataclass(frozen=True)
class Report:
    sequence: int
    body: bytes


def read_cluster_file(path: str | os.PathLike[str]) -> tuple[list[Address], Config]:
    """Return the addresses of the admission nodes, and a Config that trusts the cluster's authority."""
    path = pathlib.Path(path)
    cluster = tomllib.loads(path.read_text(encoding="utf-8-sig"))
    addresses = [
        split_address(node.get("public_address", node["address"]))
        for node in cluster.get("nodes", [])
        if node["role"] == "admission"
    ]
    return addresses, Config(
        path.parent / cluster.get("credentials_directory", "credentials") / "authority.pem"
    )


async def log_on(
    addresses: Sequence[Address], config: Config, token: str, *, report_rate: float = 0, report_size: int = 24
) -> Streams:
    """Log on through one of the admission nodes at `addresses`, with a token from `hst token`.

    The streams carry what follows the logon, and offsets count from there. Raises LogonRejectedError, or the
    last node's ConnectionFailedError if none completes the logon.
    """
    if not addresses:
        raise ValueError("addresses must contain an admission node")
    report_rate_bits = int.from_bytes(struct.pack("<d", report_rate), "little")
    request = _encode_message(
        _LOGON_REQUEST, report_rate_bits, report_size, report_size, token.rstrip("\r\n").encode()
    )
    remaining_addresses = random.sample(addresses, len(addresses))
    while True:
        address, streams = await _connect_to_any(remaining_addresses, config)
        remaining_addresses.remove(address)
        try:
            await _exchange_logon(streams, request)
            return streams
        except BaseException as error:
            streams[1].transport.abort()
            if not isinstance(error, ConnectionFailedError) or not remaining_addresses:
                raise


def encode_order(sequence: int, body: bytes = b"", *, reply_size: int = 24, reply_count: int = 1) -> bytes:
    """Return an order that asks for `reply_count` replies of `reply_size` bytes, header included."""
    return _encode_message(_ORDER, sequence, reply_size, reply_count, body)


async def read_message(reader: asyncio.StreamReader) -> Reply | Report | None:
    """Return the next message, or None if the gateway has ended its direction."""
    try:
        header = await reader.readexactly(_HEADER.size)
    except asyncio.IncompleteReadError as error:
        if error.partial:
            raise
        return None
    body = await _read_body(reader, header, (_REPLY, _REPORT))
    _, _, message_type, sequence, order_index, reply_index = _HEADER.unpack(header)
    return (
        Reply(sequence, order_index, reply_index, body) if message_type == _REPLY else Report(sequence, body)
    )


def _encode_message(message_type: int, value: int, first: int, second: int, body: bytes) -> bytes:
    return _HEADER.pack(_HEADER.size + len(body), _VERSION, message_type, value, first, second) + body


async def _read_body(reader: asyncio.StreamReader, header: bytes, expected_types: tuple[int, ...]) -> bytes:
    size, version, message_type, *_ = _HEADER.unpack(header)
    if version != _VERSION or message_type not in expected_types or size < _HEADER.size:
        raise ValueError(f"unexpected venue message: {size=} {version=} {message_type=} {expected_types=}")
    return await reader.readexactly(size - _HEADER.size)


async def _exchange_logon(streams: Streams, request: bytes) -> None:
    reader, writer = streams
    writer.write(request)
    writer.reset_offsets()
    rejection_reason = await _read_body(reader, await reader.readexactly(_HEADER.size), (_LOGON_REPLY,))
    if rejection_reason:
        raise LogonRejectedError(rejection_reason.decode(errors="replace"))


async def _connect_to_any(addresses: Sequence[Address], config: Config) -> tuple[Address, Streams]:
    """Start a handshake every _ATTEMPT_INTERVAL, so that a dead node costs no timeout, and keep the first."""

    async def connect_after(delay: float, address: Address) -> tuple[Address, Streams]:
        await asyncio.sleep(delay)
        return address, await open_connection(*address, config)

    attempts = [
        asyncio.create_task(connect_after(index * _ATTEMPT_INTERVAL, address))
        for index, address in enumerate(addresses)
    ]
    pending_attempts = set(attempts)
    try:
        while pending_attempts:
            ended_attempts, pending_attempts = await asyncio.wait(
                pending_attempts, return_when=asyncio.FIRST_COMPLETED
            )
            for attempt in ended_attempts:
                if attempt.exception() is None:
                    attempts.remove(attempt)
                    return attempt.result()
        return attempts[-1].result()  # Raises that attempt's exception.
    finally:
        for attempt in attempts:
            if not attempt.cancel() and not attempt.cancelled() and attempt.exception() is None:
                _, (_, writer) = attempt.result()
                writer.transport.abort()
