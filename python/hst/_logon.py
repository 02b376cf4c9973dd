"""log_on(), on the library's connector."""

import asyncio
import random
from collections.abc import Sequence

from . import _native
from ._streams import Config, StreamWriter, convert_timeout, open_streams, resolve_addresses
from ._transport import ResumeCallback


async def _resolve_servers(addresses: Sequence[tuple[str, int]]) -> list[_native.Server]:
    """Omit the addresses whose host name does not resolve, unless none does."""
    results = await asyncio.gather(
        *(resolve_addresses(*address) for address in addresses), return_exceptions=True
    )
    servers = [
        _native.Server(address.encode())
        for result in results
        if isinstance(result, list)
        for address in result
    ]
    if not servers and isinstance(results[0], BaseException):
        raise results[0]
    return servers


async def log_on(
    addresses: Sequence[tuple[str, int]],
    config: Config,
    token: str,
    *,
    parameters: bytes | None = None,
    initial_offset: int = 0,
    failover_timeout: float | None = None,
    resume_callback: ResumeCallback | None = None,
    limit: int = 2**16,
) -> tuple[asyncio.StreamReader, StreamWriter]:
    """Log on to a cluster through one of the admission nodes at `addresses`, with a token from `hst token`.

    The streams carry what follows the logon. `parameters` are 16 bytes for the gateway's application.
    `initial_offset` is the offset of the first written byte: pass the final offset from which you resend.

    With `failover_timeout`, an owner that is silent for that many seconds is lost. `resume_callback` then
    receives an Interruption, and unless it returns False, both streams continue at another node.

    A failed logon raises LogonRejectedError if a node rejected it, or the last node's ConnectionFailedError.
    """
    if not addresses:
        raise ValueError("addresses must contain an admission node")
    if (failover_timeout is None) != (resume_callback is None):
        raise ValueError("failover_timeout and resume_callback require each other")
    if asyncio.iscoroutinefunction(resume_callback):
        raise ValueError("resume_callback must not be a coroutine function")
    if parameters is not None and len(parameters) != _native.HST_LOGON_PARAMETERS_SIZE:
        raise ValueError(
            f"parameters has {len(parameters)} bytes, expected {_native.HST_LOGON_PARAMETERS_SIZE}"
        )
    if not 0 <= initial_offset <= 2**62:
        raise ValueError(f"{initial_offset=} must be between 0 and 2**62")
    servers = await _resolve_servers(random.sample(addresses, len(addresses)))
    options = _native.LogonOptions(
        servers=(_native.Server * len(servers))(*servers),
        server_count=len(servers),
        token=token.rstrip("\r\n").encode(),
        parameters=parameters,
        initial_offset=initial_offset,
        failover_timeout_ms=convert_timeout("failover_timeout", failover_timeout),
        is_ordered=True,
    )
    return await open_streams(
        config,
        lambda endpoint, connection: _native.log_on(endpoint, options, connection),
        limit,
        resume_callback,
        initial_offset,
    )
