"""A terminal of the venue that `hst up` and `hst node` run. See docs/reference/venue-protocol.md."""

import asyncio
import dataclasses
import os
import pathlib
import struct
import tomllib
import weakref
from collections.abc import Sequence

from . import _logon
from ._errors import ConnectionFailedError
from ._errors import LogonRejectedError as LogonRejectedError  # noqa: F401
from ._native import split_address
from ._streams import Config, StreamWriter
from ._transport import ResumeCallback

_HEADER = struct.Struct("<IHHQII")
_VERSION = 1
_ORDER, _REPLY, _REPORT = range(3, 6)
# The header of the message whose body each reader awaits. It outlasts a cancelled read_message().
_pending_headers: weakref.WeakKeyDictionary[asyncio.StreamReader, bytes] = weakref.WeakKeyDictionary()

Address = tuple[str, int]
Streams = tuple[asyncio.StreamReader, StreamWriter]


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
        if node["role"].lower() == "admission"
    ]
    return addresses, Config(
        path.parent / cluster.get("credentials_directory", "credentials") / "authority.pem"
    )


async def log_on(
    addresses: Sequence[Address],
    config: Config,
    token: str,
    *,
    report_rate: float = 0,
    report_size: int = 24,
    initial_offset: int = 0,
    failover_timeout: float | None = None,
    resume_callback: ResumeCallback | None = None,
) -> Streams:
    """Call hst.log_on(), and ask for `report_rate` unsolicited reports per second of `report_size` bytes."""
    return await _logon.log_on(
        addresses,
        config,
        token,
        parameters=struct.pack("<dII", report_rate, report_size, report_size),
        initial_offset=initial_offset,
        failover_timeout=failover_timeout,
        resume_callback=resume_callback,
    )


def encode_order(sequence: int, body: bytes = b"", *, reply_size: int = 24, reply_count: int = 1) -> bytes:
    """Return an order that asks for `reply_count` replies of `reply_size` bytes, header included."""
    return _HEADER.pack(_HEADER.size + len(body), _VERSION, _ORDER, sequence, reply_size, reply_count) + body


async def read_message(reader: asyncio.StreamReader) -> Reply | Report | None:
    """Return the next message, or None if the gateway has ended its direction."""
    try:
        header = _pending_headers.get(reader) or await reader.readexactly(_HEADER.size)
    except asyncio.IncompleteReadError as error:
        if error.partial:
            raise
        return None
    size, version, message_type, sequence, order_index, reply_index = _HEADER.unpack(header)
    if version != _VERSION or message_type not in (_REPLY, _REPORT) or size < _HEADER.size:
        raise ValueError(f"expected a reply or a report, but got {size=} {version=} {message_type=}")
    _pending_headers[reader] = header
    try:
        body = await reader.readexactly(size - _HEADER.size)
    except ConnectionFailedError as failure:
        failure.partial = _pending_headers.pop(reader) + failure.partial
        raise
    del _pending_headers[reader]
    return (
        Reply(sequence, order_index, reply_index, body) if message_type == _REPLY else Report(sequence, body)
    )
