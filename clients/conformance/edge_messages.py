"""The messages of the edge protocol, as an edge reads and writes them."""

import enum
import struct
from dataclasses import dataclass

HEADER = struct.Struct("<HH")
MAX_BODY_SIZE = 16_384
FLAG_FINAL = 1
FLAG_COMPLETED = 2


class MessageType(enum.IntEnum):
    LOGON = 1
    ACCEPT = 2
    CONTINUE = 3
    DATA = 4
    ACK = 5
    PING = 6
    FINISH = 7
    TOKEN = 8
    GO_AWAY = 9
    CLOSE = 10


class Code(enum.IntEnum):
    UNSPECIFIED = 0
    DRAINING = 1
    SHUTTING_DOWN = 2
    WRONG_ROLE = 7
    UNAUTHORIZED = 8
    TIMEOUT = 12
    NOT_RESUMABLE = 14


@dataclass(frozen=True)
class Logon:
    version: int
    receive_window: int
    max_resume_age_ms: int
    saved_offset: int
    received_offset: int
    logon_token: bytes
    resume_token: bytes


def decode_logon(body: bytes) -> Logon:
    fields = struct.Struct("<HHIIQQ16x")
    version, token_size, window, max_age, saved_offset, received_offset = fields.unpack_from(body)
    tokens = body[fields.size :]
    return Logon(
        version, window, max_age, saved_offset, received_offset, tokens[:token_size], tokens[token_size:]
    )


def encode_message(message_type: int, body: bytes = b"") -> bytes:
    return HEADER.pack(message_type, len(body)) + body


def encode_accept(
    saved_offset: int = 0, resume_token: bytes = b"token-0", send_window: int = 1 << 18
) -> bytes:
    return encode_message(MessageType.ACCEPT, struct.pack("<QI", saved_offset, send_window) + resume_token)


def encode_data(data: bytes) -> bytes:
    indexes = range(0, len(data), MAX_BODY_SIZE)
    return b"".join(
        encode_message(MessageType.DATA, data[index : index + MAX_BODY_SIZE]) for index in indexes
    )


def encode_ack(offset: int) -> bytes:
    return encode_message(MessageType.ACK, struct.pack("<Q", offset))


def encode_go_away(retry_delay_ms: int = 0) -> bytes:
    return encode_message(
        MessageType.GO_AWAY, struct.pack("<HI", Code.DRAINING, retry_delay_ms) + b"draining"
    )


def encode_close(code: Code, flags: int, saved_offset: int, received_offset: int = 0) -> bytes:
    fields = struct.pack("<HHQQ", code, flags, saved_offset, received_offset)
    return encode_message(MessageType.CLOSE, fields + code.name.lower().encode())
