"""Joins a session with its bytes, its log records and the faults during it."""

import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from .record import Command, Delivery, Fault, Record, Session, Settings, get_tag

OFFSETS_PATTERN = re.compile(r"saved_offset=(\d+) sent_offset=(\d+) final_offset=(\d+|unknown)$")
RESUME_PATTERN = re.compile(r"^(?!.*saved_offset=).*resumed.*final_offset=(\d+)", re.MULTILINE)


@dataclass(frozen=True)
class Offsets:
    saved: int
    sent: int
    final: int | None


@dataclass
class History:
    settings: Settings
    session: Session
    stdin: bytes
    stdout: bytes
    offsets: Offsets | None
    deliveries: list[Delivery]  # In the order in which they were logged.
    faults: list[Fault]
    commands: list[Command]  # Of the whole run.

    @property
    def logged_size(self) -> int:
        return sum(delivery.end - delivery.begin for delivery in self.deliveries)

    @property
    def logged_input(self) -> bytes:
        return self.stdin[: self.logged_size]


def parse_offsets(stderr: str) -> Offsets | None:
    match = OFFSETS_PATTERN.search(stderr)
    if not match:
        return None
    return Offsets(int(match[1]), int(match[2]), None if match[3] == "unknown" else int(match[3]))


def parse_resume_offsets(stderr: str) -> list[int]:
    return list(map(int, RESUME_PATTERN.findall(stderr)))


def find_faults(record: Record, start_time: float, end_time: float) -> list[Fault]:
    return [f for f in record.faults if f.start_time <= end_time and f.end_time >= start_time]


def group_deliveries(record: Record) -> dict[tuple[str, str], list[Delivery]]:
    """Groups by account and, where sessions share the account, by the connection's first tag."""
    shared_accounts = {session.account for session in record.sessions if session.account != session.name}
    tags: dict[str, str] = {}
    groups = defaultdict(list)
    for delivery in sorted(record.deliveries, key=lambda delivery: delivery.time):
        tag = tags.setdefault(delivery.connection, delivery.payload_tag)
        groups[delivery.account, tag if delivery.account in shared_accounts else ""].append(delivery)
    return groups


def get_group_key(record: Record, session: Session) -> tuple[str, str]:
    if session.account == session.name:
        return session.account, ""
    return session.account, get_tag(record.get_stream_path(session.name, "stdin").read_bytes())


def build_histories(record: Record) -> Iterator[History]:
    groups = group_deliveries(record)
    for session in record.sessions:
        yield History(
            settings=record.settings,
            session=session,
            stdin=record.get_stream_path(session.name, "stdin").read_bytes(),
            stdout=record.get_stream_path(session.name, "stdout").read_bytes(),
            offsets=parse_offsets(session.stderr),
            deliveries=groups.get(get_group_key(record, session), []),
            faults=find_faults(record, session.start_time, session.end_time),
            commands=record.commands,
        )
