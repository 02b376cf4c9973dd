"""Copies delivery-log records into the record before retention or a disk fault removes them."""

import asyncio
import re
import time
import zlib
from collections.abc import Sequence
from datetime import datetime

from .cluster import REPAIR_TIMEOUT_S, Cluster
from .record import Delivery, get_tag

MAX_READ_COUNT = 5
MISSED_ENTRY_PATTERN = re.compile(
    "until repair copies them|is not sealed|only its group knows|is behind its log"
)
DAMAGE_PATTERN = re.compile('message="the log (is damaged|may be incomplete)"|cannot list .*: No such file')
ABSENT_LOG_PATTERN = re.compile("has no log of")
LINE_PATTERN = re.compile(
    r'^(\S+) connection=(\w+) epoch=(\d+) begin=(\d+) end=(\d+) account="([^"]*)"(?:.* data=(\w*))?',
    re.MULTILINE,
)


def create_delivery(node: str, fields: Sequence[str], payload: bytes) -> Delivery:
    """`fields` are the groups of LINE_PATTERN."""
    timestamp, connection, epoch, begin, end, account, _ = fields
    return Delivery(
        node=node,
        time=datetime.fromisoformat(timestamp).timestamp(),
        account=account,
        connection=connection,
        epoch=int(epoch),
        begin=int(begin),
        end=int(end),
        payload_crc=zlib.crc32(payload),
        payload_tag=get_tag(payload),
    )


def has_only_errors(stderr: str, pattern: re.Pattern[str]) -> bool:
    errors = [line for line in stderr.splitlines() if "level=warning" not in line]
    return bool(errors) and all(pattern.search(line) for line in errors)


def is_awaiting_repair(stderr: str) -> bool:
    """Returns whether `hst log --name` has failed only for entries or a seal that the node has never held."""
    return has_only_errors(stderr, MISSED_ENTRY_PATTERN)


def reports_damage(stderr: str) -> bool:
    """Returns whether `hst log --name` has failed only for what a disk fault causes."""
    return has_only_errors(stderr, DAMAGE_PATTERN)


class LogReader:
    def __init__(self, cluster: Cluster, node: str) -> None:
        self.cluster = cluster
        self.node = node
        self.lock = asyncio.Lock()  # Held while the log is read or damaged.
        self.is_damaged = False
        self.has_write_fault = False
        self.last_timestamp = ""
        self.last_stderr = ""

    def may_be_incomplete(self, stderr: str) -> bool:
        return self.is_damaged and reports_damage(stderr)

    async def read_log(self, *options: str) -> bytes:
        for _ in range(MAX_READ_COUNT):
            result = await self.cluster.program.run("log", self.cluster.option, "--name", self.node, *options)
            if "were removed during the read" not in result.stderr:
                break
        if result.exit_status not in ((0, 1) if self.may_be_incomplete(result.stderr) else (0,)):
            self.cluster.report_incident(
                f"hst log of {self.node}: status {result.exit_status}: {result.stderr}"
            )
        self.last_stderr = result.stderr
        return result.stdout

    async def collect_final_deliveries(self) -> None:
        await self.collect_deliveries()

    async def read_consistent_log(self) -> tuple[str, bytes]:
        """Returns the lines and the payloads, both starting at the same record."""
        lines = await self.read_log()
        while True:
            payloads = await self.read_log("--raw")
            later_lines = await self.read_log()
            if later_lines.startswith(lines):
                return lines.decode(), payloads
            lines = later_lines

    async def collect_deliveries(self) -> None:
        async with self.lock:
            lines, payloads = await self.read_consistent_log()
        previous_timestamp = self.last_timestamp
        payload_end = 0
        for fields in LINE_PATTERN.findall(lines):
            timestamp, _, _, begin, end, *_ = fields
            payload_begin, payload_end = payload_end, payload_end + int(end) - int(begin)
            if timestamp > previous_timestamp:
                self.last_timestamp = timestamp
                delivery = create_delivery(self.node, fields, payloads[payload_begin:payload_end])
                self.cluster.record.deliveries.append(delivery)


class ReplicatedLogReader(LogReader):
    """One disk may lack committed records, so it only shows which node owned an epoch."""

    def __init__(self, cluster: Cluster, node: str) -> None:
        super().__init__(cluster, node)
        self.keys: set[str] = set()
        self.is_starting = True  # A node's first log begins only once it has reached its members.

    async def collect_deliveries(self) -> None:
        async with self.lock:
            lines = await self.read_log()
            self.is_starting = self.is_awaiting_first_log(self.last_stderr)
        for fields in LINE_PATTERN.findall(lines.decode()):
            if (key := " ".join(fields[1:5])) not in self.keys:
                self.keys.add(key)
                self.cluster.record.own_deliveries.append(create_delivery(self.node, fields, b""))

    async def collect_final_deliveries(self) -> None:
        """An owner must get the generations that it has missed, although they have enough copies."""
        deadline = time.time() + REPAIR_TIMEOUT_S
        self.is_starting = False
        await self.collect_deliveries()
        while is_awaiting_repair(self.last_stderr) and not self.is_damaged:
            if time.time() > deadline:
                return self.cluster.report_incident(f"{self.node} was not repaired: {self.last_stderr}")
            await asyncio.sleep(0.5)
            await self.collect_deliveries()

    def is_awaiting_first_log(self, stderr: str) -> bool:
        return self.is_starting and has_only_errors(stderr, ABSENT_LOG_PATTERN)

    def may_be_incomplete(self, stderr: str) -> bool:
        if self.is_awaiting_first_log(stderr):
            return True
        is_write_fault_reported = self.has_write_fault and "cannot write to" in stderr
        return super().may_be_incomplete(stderr) or is_write_fault_reported or is_awaiting_repair(stderr)
