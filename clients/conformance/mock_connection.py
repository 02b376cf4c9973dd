"""The edge's end of one connection. It checks the rules that hold for every message of a terminal."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from edge_messages import FLAG_COMPLETED, FLAG_FINAL, HEADER, MAX_BODY_SIZE, Code, Logon, MessageType
from edge_messages import decode_logon, encode_accept, encode_ack, encode_close, encode_data, encode_message


class ConformanceError(Exception):
    """The client has broken a rule of the protocol."""


def require_condition(condition: bool, message: str) -> None:
    if not condition:
        raise ConformanceError(message)


def require_equal(name: str, actual: object, expected: object) -> None:
    require_condition(actual == expected, f"{name} is {actual!r:.200}, but {expected!r:.200} is expected")


class MockConnection:
    def __init__(
        self,
        reader: asyncio.StreamReader,
        send_bytes: Callable[[bytes], Awaitable[None]],
        transport: asyncio.WriteTransport,
    ) -> None:
        self.send_bytes = send_bytes
        self.data = bytearray()  # The terminal's DATA on this connection.
        self.is_finished = False
        self.ack_count = 0
        self.acknowledged_offset = 0
        self.sent_offset = 0  # The end of the edge's DATA.
        self.receive_window = 0
        self._reader = reader
        self._transport = transport
        self._header = b""
        self._first_offset = 0
        self._saved_offset = 0
        self._send_window = 0
        self._allowed_types = {MessageType.LOGON}

    @property
    def input_offset(self) -> int:
        return self._first_offset + len(self.data)

    def reset_connection(self) -> None:
        if not self._transport.is_closing():
            self._transport.abort()

    async def read_message(self, answers_ping: bool = True) -> tuple[MessageType, bytes]:
        """May be cancelled without losing input."""
        self._header = self._header or await self._reader.readexactly(HEADER.size)
        type_number, body_size = HEADER.unpack(self._header)
        require_condition(body_size <= MAX_BODY_SIZE, f"body_size={body_size} exceeds {MAX_BODY_SIZE}")
        body = await self._reader.readexactly(body_size)
        self._header = b""
        allowed_names = sorted(allowed_type.name for allowed_type in self._allowed_types)
        require_condition(
            type_number in self._allowed_types, f"type={type_number} is none of {allowed_names}"
        )
        message_type = MessageType(type_number)
        self._apply_message(message_type, body)
        if message_type == MessageType.PING and answers_ping:
            await self.send_bytes(encode_ack(self._saved_offset))
        return message_type, body

    async def read_until(self, predicate: Callable[[], bool]) -> None:
        while not predicate():
            await self.read_message()

    async def read_for(self, duration: float) -> None:
        with contextlib.suppress(TimeoutError):
            async with asyncio.timeout(duration):
                await self.read_until(lambda: False)

    async def read_body(self, expected_type: MessageType) -> bytes:
        """Skips the messages of other types."""
        while (message := await self.read_message())[0] != expected_type:
            pass
        return message[1]

    async def read_logon(self) -> Logon:
        logon = decode_logon((await self.read_message())[1])
        require_equal("version", logon.version, 1)
        require_condition(logon.receive_window >= MAX_BODY_SIZE, f"receive_window={logon.receive_window}")
        self.receive_window = logon.receive_window
        self.acknowledged_offset = self.sent_offset = logon.received_offset
        self._allowed_types = {MessageType.PING}
        return logon

    async def accept_logon(
        self,
        logon: Logon,
        saved_offset: int = 0,
        resume_token: bytes = b"token-0",
        send_window: int = 1 << 18,
    ) -> None:
        self._first_offset = self._saved_offset = saved_offset
        self._send_window = send_window
        self._allowed_types |= {MessageType.ACK, MessageType.CLOSE}
        self._allowed_types |= (
            {MessageType.CONTINUE} if logon.resume_token else {MessageType.DATA, MessageType.FINISH}
        )
        await self.send_bytes(encode_accept(saved_offset, resume_token, send_window))

    async def send_ack(self, offset: int) -> None:
        self._saved_offset = offset
        await self.send_bytes(encode_ack(offset))

    async def send_data(self, data: bytes) -> None:
        self.sent_offset += len(data)
        await self.send_bytes(encode_data(data))

    async def complete_session(self) -> None:
        """Saves all input up to the terminal's FINISH, and finishes the edge's direction."""
        while not self.is_finished:
            await self.send_ack(self.input_offset)
            await self.read_message()
        await self.send_ack(self.input_offset)
        await self.send_bytes(encode_message(MessageType.FINISH))
        await self.read_until(lambda: self.acknowledged_offset == self.sent_offset)
        flags = FLAG_FINAL | FLAG_COMPLETED
        await self.send_bytes(encode_close(Code.UNSPECIFIED, flags, self.input_offset, self.sent_offset))

    def _apply_message(self, message_type: MessageType, body: bytes) -> None:
        if message_type == MessageType.CONTINUE:
            self._allowed_types ^= {MessageType.CONTINUE, MessageType.DATA, MessageType.FINISH}
        elif message_type == MessageType.DATA:
            self.data += body
            require_condition(len(body) > 0, "DATA is empty")
            window_end = self._saved_offset + self._send_window
            require_condition(self.input_offset <= window_end, f"DATA exceeds the window's end, {window_end}")
        elif message_type == MessageType.FINISH:
            self.is_finished = True
            self._allowed_types -= {MessageType.DATA, MessageType.FINISH}
        elif message_type == MessageType.ACK:
            require_equal("the size of ACK", len(body), 8)
            offset = int.from_bytes(body, "little")
            is_valid = self.acknowledged_offset <= offset <= self.sent_offset
            require_condition(
                is_valid, f"ACK({offset}) is not in {self.acknowledged_offset}..{self.sent_offset}"
            )
            self.acknowledged_offset = offset
            self.ack_count += 1
