"""The promises about a whole run. Each check yields a description of each violation."""

import math
import statistics
from collections.abc import Callable, Iterator

from .feed_checks import check_durability, check_feed_order, check_own_logs
from .history import find_faults, get_group_key, group_deliveries
from .plan import LONG_LIVED_NODES
from .record import Command, Fault, Record

HANDOFF_LIMIT_S = 2
MIN_RESUME_EPOCH = 1 << 32
MIN_SOAK_DURATION_S = 600
MAX_MEMORY_GROWTH = 1 << 20
MAX_DIRECTORY_VIEW_SIZE = 64 << 10


def list_handoff_durations(record: Record) -> list[float]:
    """Sorted durations of the single-connection moves during which no node had a fault."""
    signal_times = {session.name: session.signal_time or math.inf for session in record.sessions}
    return sorted(
        command.duration_s
        for command in record.commands
        if command.arguments[0] == "move"
        and (command.moved_count > 0 or command.duration_s > HANDOFF_LIMIT_S)
        and not find_faults(record, command.start_time, command.end_time)
        and signal_times.get(command.arguments[1], 0) > command.end_time
    )


def check_handoff_duration(record: Record) -> Iterator[str]:
    """P5: among connected parties, 99% of handoffs finish within 2 s."""
    durations = list_handoff_durations(record)
    slow_count = sum(duration > HANDOFF_LIMIT_S for duration in durations)
    if len(durations) >= 100 and slow_count > len(durations) / 100:
        yield f"{slow_count} of {len(durations)} moves took over {HANDOFF_LIMIT_S} s"


def check_move_target(record: Record) -> Iterator[str]:
    """After a successful move, only its target logs the account until another command or a fault."""
    pause_times = {s.account: s.signal_time for s in record.sessions if s.behavior == "long_pause"}
    for (account, tag), deliveries in group_deliveries(record).items():
        if tag:  # A logon of a shared account can overlap the move and use the earlier placement.
            continue
        # A client that was paused beyond liveness_timeout resumes at any member of the log group.
        pause_time = pause_times.get(account) or math.inf
        deliveries = [d for d in deliveries if d.time < pause_time or d.epoch < MIN_RESUME_EPOCH]
        commands = [c for c in record.commands if c.arguments[0] != "move" or c.arguments[1] == account]
        events: list[Command | Fault] = [*commands, *record.faults]
        for move in commands:
            if move.arguments[0] != "move" or move.exit_status != 0 or not move.moved_count:
                continue
            later_times = (e.start_time for e in events if e is not move and e.end_time > move.start_time)
            end_time = min(later_times, default=math.inf)
            for delivery in deliveries:
                if move.end_time < delivery.time < end_time and delivery.node not in (move.arguments[2], ""):
                    yield f"{delivery} after {move}"
                    break


def check_log_attribution(record: Record) -> Iterator[str]:
    """P1: every log record belongs to a session."""
    groups = group_deliveries(record)
    for key in groups.keys() - {get_group_key(record, session) for session in record.sessions}:
        yield f"no session sent {groups[key][0]}"


def check_drained_nodes(record: Record) -> Iterator[str]:
    """A node logs nothing between a successful drain and its undrain."""
    for fault in (fault for fault in record.faults if fault.kind == "drained"):
        for delivery in record.deliveries:
            if delivery.node == fault.node and fault.start_time < delivery.time < fault.end_time:
                yield f"{delivery} during {fault}"
                break


def check_log_size(record: Record) -> Iterator[str]:
    """A chunk counts only once it is written, and a floor takes a round trip to the controller."""
    extra_quarter_count = 2 if record.settings.is_replicated else 1
    largest = max(record.samples, key=lambda sample: sample.log_size, default=None)
    if largest and largest.log_size > (1 + extra_quarter_count / 4) * record.settings.retention_size:
        yield f"{largest} exceeds retention_size={record.settings.retention_size}"
    view_size = max((sample.directory_view_size for sample in record.samples), default=0)
    if view_size > MAX_DIRECTORY_VIEW_SIZE:
        yield f"directory_view_size={view_size} exceeds {MAX_DIRECTORY_VIEW_SIZE}"


def compare_medians(record: Record, node: str, quantity: str) -> tuple[int, int]:
    """Returns the medians of the second fifth, which follows the warm-up, and of the last fifth."""
    values: list[int] = [getattr(sample, quantity) for sample in record.samples if sample.node == node]
    count = max(1, len(values) // 5)
    return statistics.median_low(values[: 2 * count][-count:]), statistics.median_low(values[-count:])


def check_resource_growth(record: Record) -> Iterator[str]:
    if record.settings.duration_s < MIN_SOAK_DURATION_S or record.settings.is_sequential:
        return
    for node in LONG_LIVED_NODES:
        for quantity, limit in (("memory_size", MAX_MEMORY_GROWTH), ("descriptor_count", 0)):
            early, late = compare_medians(record, node, quantity)
            if late - early > limit:
                yield f"{quantity} of {node} grew from {early} to {late}"


def check_incidents(record: Record) -> Iterator[str]:
    for incident in record.incidents:
        yield f"at {incident.time:.3f}: {incident.description}"


def check_coverage(record: Record) -> Iterator[str]:
    """A run that exercised nothing must not pass."""
    if not record.deliveries or all(session.exit_status != 0 for session in record.sessions):
        yield "no session succeeded"
    if not any(command.moved_count for command in record.commands):
        yield "no connection was moved"
    if not record.faults:
        yield "no fault was injected"


RUN_CHECKS: list[Callable[[Record], Iterator[str]]] = [
    check_handoff_duration,
    check_move_target,
    check_log_attribution,
    check_drained_nodes,
    check_log_size,
    check_resource_growth,
    check_feed_order,
    check_own_logs,
    check_durability,
    check_incidents,
    check_coverage,
]
