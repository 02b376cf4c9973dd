"""Models of the two gateway applications, written from docs/reference/venue-protocol.md."""

import random
import struct
from collections.abc import Iterator
from typing import Protocol

HEADER = struct.Struct("<IHHQII")
VERSION = 1
ORDER_TYPE = 3
REPLY_TYPE = 4
REPLY_KIND = 1
MASK = 2**64 - 1


class Application(Protocol):
    def generate_message(self, generator: random.Random, body_size: int) -> bytes:
        """Returns valid input with unpredictable content."""

    def compute_output(self, account: str, consumed: bytes) -> bytes:
        """Returns all that a gateway sends for `consumed`."""

    def is_whole(self, consumed: bytes) -> bool:
        """Returns whether `consumed` ends on a message boundary."""


class Echo:
    def generate_message(self, generator: random.Random, body_size: int) -> bytes:
        return generator.randbytes(body_size)

    def compute_output(self, account: str, consumed: bytes) -> bytes:
        return consumed

    def is_whole(self, consumed: bytes) -> bool:
        return True


def mix_bits(value: int) -> int:
    """The SplitMix64 finalizer."""
    value &= MASK
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


def generate_reply_body(account_hash: int, sequence: int, reply_index: int, size: int) -> bytes:
    step = mix_bits(mix_bits(account_hash + 256 * reply_index + REPLY_KIND) + sequence) | 1
    words = [step * factor & MASK for factor in range(1, size // 8 + 2)]
    return struct.pack(f"<{len(words)}Q", *words)[:size]


def parse_orders(stream: bytes) -> Iterator[tuple[int, int, int, int]]:
    """Yields (size, sequence, reply_size, reply_count) for each whole order."""
    offset = 0
    while offset + HEADER.size <= len(stream):
        size, _, _, sequence, reply_size, reply_count = HEADER.unpack_from(stream, offset)
        offset += size
        if offset <= len(stream):
            yield size, sequence, reply_size, reply_count


class Orders:
    def generate_message(self, generator: random.Random, body_size: int) -> bytes:
        size = HEADER.size + body_size
        reply_size = generator.randint(HEADER.size, size)
        reply_count = generator.choice([0, 1, 1, 1, 4])
        sequence = generator.getrandbits(64)
        header = HEADER.pack(size, VERSION, ORDER_TYPE, sequence, reply_size, reply_count)
        return header + generator.randbytes(body_size)

    def compute_output(self, account: str, consumed: bytes) -> bytes:
        account_hash = 0
        for byte in account.encode():
            account_hash = mix_bits(account_hash + byte)
        return b"".join(
            HEADER.pack(reply_size, VERSION, REPLY_TYPE, sequence, order_index, reply_index)
            + generate_reply_body(account_hash, sequence, reply_index, reply_size - HEADER.size)
            for order_index, (_, sequence, reply_size, count) in enumerate(parse_orders(consumed))
            for reply_index in range(count)
        )

    def is_whole(self, consumed: bytes) -> bool:
        return sum(order[0] for order in parse_orders(consumed)) == len(consumed)


APPLICATIONS: dict[str, Application] = {"echo": Echo(), "orders": Orders()}
