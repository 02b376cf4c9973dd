import asyncio


class ConnectionFailedError(ConnectionError):
    """The connection ended before both directions completed. Offsets count the bytes passed to write().

    Attributes:
        cause: A name such as "owner_lost", "timed_out", "closed_by_peer" or "handshake_failed".
        reason: A description, which may come from the server.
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
        final_offset: asyncio.Future[int | None],
    ) -> None:
        super().__init__(f"the connection failed ({cause}): {reason!r}: {saved_offset=} {sent_offset=}")
        self.cause = cause
        self.reason = reason
        self.saved_offset = saved_offset
        self.sent_offset = sent_offset
        self.partial = b""
        self._final_offset = final_offset

    async def resolve_final_offset(self) -> int | None:
        """Return the offset from which to resend: the servers have exactly the bytes before it.

        Returns None if that is unknown after Config.final_offset_timeout; resending may then duplicate bytes.
        """
        return await asyncio.shield(self._final_offset)
