import asyncio
import dataclasses
from typing import Any


@dataclasses.dataclass(frozen=True)
class Interruption:
    """A failure after which the connection can be resumed.

    Attributes:
        cause: As in ConnectionFailedError.
        reason: As in ConnectionFailedError.
        final_offset: The servers have exactly the written bytes before this offset. A resume sends the rest.
    """

    cause: str
    reason: str
    final_offset: int


class LogonRejectedError(Exception):
    """The cluster rejected the logon. The message is its reason.

    Attributes:
        reason_code: A name such as "unauthorized" or "no_target".
        retry_delay: How many seconds the cluster asks the client to wait; 0 if it gave none.
    """

    def __init__(self, reason: str, reason_code: str = "unspecified", retry_delay: float = 0) -> None:
        super().__init__(reason)
        self.reason_code = reason_code
        self.retry_delay = retry_delay


class ConnectionFailedError(ConnectionError):
    """The connection ended before both directions completed. Offsets count the bytes passed to write().

    Attributes:
        cause: A name such as "owner_lost", "timed_out", "closed_by_peer" or "handshake_failed".
        reason: A description, which may come from the server.
        reason_code: A name such as "draining" or "unspecified", for programs to act on.
        retry_delay: How many seconds the server asks the client to wait; 0 if it gave none.
        saved_offset: The servers' applications have the bytes before this offset.
        sent_offset: They have none from this offset on. The bytes between the two offsets are in doubt.
        partial: The bytes that the read which raised this error had received.
    """

    def __init__(
        self,
        cause: str,
        reason: str,
        saved_offset: int,
        sent_offset: int,
        final_offset: asyncio.Future[int | None] | int | None,
        reason_code: str = "unspecified",
        retry_delay: float = 0,
    ) -> None:
        super().__init__(f"the connection failed ({cause}): {reason!r}: {saved_offset=} {sent_offset=}")
        self.cause = cause
        self.reason = reason
        self.reason_code = reason_code
        self.retry_delay = retry_delay
        self.saved_offset = saved_offset
        self.sent_offset = sent_offset
        self.partial = b""
        self._final_offset = final_offset

    def __reduce__(self) -> tuple[Any, ...]:
        """A copy has the final offset only if that is already resolved."""
        offset = self._final_offset
        if isinstance(offset, asyncio.Future):
            offset = offset.result() if offset.done() else None
        arguments = (self.cause, self.reason, self.saved_offset, self.sent_offset, offset)
        return type(self), arguments, {**vars(self), "_final_offset": offset}

    async def resolve_final_offset(self) -> int | None:
        """Return the offset from which to resend: the servers have exactly the bytes before it.

        Returns None if that is unknown after Config.final_offset_timeout; resending may then duplicate bytes.
        """
        if isinstance(self._final_offset, asyncio.Future):
            return await asyncio.shield(self._final_offset)
        return self._final_offset
