"""Derives the settings and the fault schedule of a run from its seed."""

import random
from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from typing import TypeVar

from .disk_faults import DISK_FAULTS
from .record import Settings

ADMISSIONS = ["admission-0", "admission-1"]
GATEWAYS = [f"gateway-{index}" for index in range(5)]
NODES = ADMISSIONS + GATEWAYS
# These are never restarted, so a leak accumulates in them for the whole run.
LONG_LIVED_NODES = ["admission-0", "gateway-0"]

SURVIVABLE_FRACTION = 2 / 3  # Of the liveness timeout: the longest outage that must end no connection.
CRASH_KINDS = ("kill", "write_error")
RESTART_KINDS = (*CRASH_KINDS, "drain_and_kill", "terminate")
DRAIN_KINDS = ("drain", "drain_and_kill", "terminate")
CUT_DIRECTIONS = ("both", "inbound", "outbound")
# (kind, variant, whether it outlasts the liveness timeout)
FAULT_TYPES = [
    *[("kill", disk, False) for disk in ["keep", "keep", *DISK_FAULTS]],
    *[("cut_clients", direction, False) for direction in CUT_DIRECTIONS],
    *[("cut_peers", direction, False) for direction in CUT_DIRECTIONS],
    *[("pause", "", False)] * 3,
    *[("drain_and_kill", "", False)] * 2,
    ("write_error", "", False),
    ("drain", "", False),
    ("terminate", "", False),
    ("cut_all", "both", False),
    ("cut_all", "both", True),
    ("cut_clients", "outbound", True),
    ("pause", "", True),
]

Item = TypeVar("Item")


@dataclass(frozen=True)
class PlannedFault:
    kind: str
    variant: str
    node: str
    at_s: float
    duration_s: float


def cycle_shuffled(generator: random.Random, items: Sequence[Item]) -> Iterator[Item]:
    """Yields every item once, in random order, before it repeats any."""
    while True:
        yield from generator.sample(items, len(items))


def list_eligible_nodes(kind: str, recent: list[PlannedFault]) -> list[str]:
    """Leaves one admission node and two gateways free of faults."""
    impaired = {fault.node for fault in recent}
    nodes = [node for node in GATEWAYS if node not in impaired]
    if len(nodes) <= 2:
        return []
    if impaired.isdisjoint(ADMISSIONS):
        nodes += ADMISSIONS
    if kind in RESTART_KINDS:
        return [node for node in nodes if node not in LONG_LIVED_NODES]
    return nodes


def plan_faults(settings: Settings) -> list[PlannedFault]:
    generator = settings.create_generator("faults")
    fault_types = cycle_shuffled(generator, FAULT_TYPES)
    liveness_s = settings.liveness_timeout_s
    faults: list[PlannedFault] = []
    at_s = 1.0
    while True:
        kind, variant, is_long = next(fault_types)
        if settings.is_survivable and kind in CRASH_KINDS:
            continue
        if is_long and settings.is_survivable:
            duration_s = liveness_s * SURVIVABLE_FRACTION * generator.uniform(0.9, 0.99)
        elif is_long:
            duration_s = liveness_s * generator.uniform(0.9, 1.3)
        elif kind in RESTART_KINDS:
            duration_s = generator.choice([0, generator.uniform(0, 3)])
        else:
            duration_s = generator.uniform(0.05, liveness_s * generator.choice([0.1, 0.5]))
        nodes: list[str] = []
        while not nodes:
            at_s += generator.uniform(0, 2.5)
            # The last 30 s of every 120 s have no new fault, which gives P5 its samples.
            if at_s % 120 < 90:
                # Without this gap, two short outages of a node could add up to a timeout.
                earliest_end_s = at_s - liveness_s / 4
                recent = [f for f in faults if f.at_s + f.duration_s > earliest_end_s]
                nodes = list_eligible_nodes(kind, recent)
        if at_s >= settings.duration_s - 1:
            return faults
        if at_s + duration_s >= settings.duration_s:
            continue
        node = generator.choice(nodes)
        if kind == "kill" and generator.random() < 0.5:
            # Clients miss the last acknowledgements, so only the log has their final offsets.
            faults.append(PlannedFault("cut_clients", "outbound", node, at_s - 0.5, 1.5))
        faults.append(PlannedFault(kind, variant, node, at_s, duration_s))
