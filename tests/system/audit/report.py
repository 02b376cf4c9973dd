"""Applies every check to a record and summarizes what the run exercised."""

from collections import Counter
from collections.abc import Iterator

from .history import build_histories, parse_offsets, parse_resume_offsets
from .plan import LONG_LIVED_NODES
from .record import Record, Session
from .run_checks import RUN_CHECKS, compare_medians, list_handoff_durations
from .session_checks import SESSION_CHECKS


def describe_client(session: Session) -> str:
    return session.client + ("_resume" if session.can_resume else "")


def find_violations(record: Record) -> Iterator[tuple[str, str]]:
    """Yields the name of the check and a description."""
    for history in build_histories(record):
        for session_check in SESSION_CHECKS:
            for description in session_check(history):
                session = history.session
                subject = f"{session.name} ({describe_client(session)}, {session.behavior})"
                yield session_check.__name__, f"{subject}: {description}"
    for run_check in RUN_CHECKS:
        for description in run_check(record):
            yield run_check.__name__, description


def classify_outcome(session: Session) -> str:
    if offsets := parse_offsets(session.stderr):
        return "final_offset_unknown" if offsets.final is None else "final_offset_known"
    return "completed" if session.exit_status == 0 else "killed"


def format_counts(counts: Counter[str]) -> str:
    return " ".join(f"{name}={count}" for name, count in sorted(counts.items()))


def summarize_replication(record: Record) -> Iterator[str]:
    yield "clients: " + format_counts(Counter(map(describe_client, record.sessions)))
    yield f"resumes: {sum(len(parse_resume_offsets(session.stderr)) for session in record.sessions)}"
    yield f"records in own logs: {len(record.own_deliveries)}"
    yield f"records after the last lost disk: {len(record.surviving_deliveries)}"
    if durations := sorted(fault.repair_s for fault in record.faults if fault.repair_s is not None):
        median_s = durations[len(durations) // 2]
        yield f"repairs: count={len(durations)} median={median_s:.1f}s max={durations[-1]:.1f}s"


def summarize_record(record: Record) -> Iterator[str]:
    yield f"{record.settings}"
    yield "sessions: " + format_counts(Counter(map(classify_outcome, record.sessions)))
    fault_names = (f"{fault.kind}/{fault.variant}".rstrip("/") for fault in record.faults)
    yield "faults: " + format_counts(Counter(fault_names))
    logged_size = sum(delivery.end - delivery.begin for delivery in record.deliveries)
    yield f"logs: {len(record.deliveries)} records with {logged_size} bytes"
    if record.settings.is_replicated:
        yield from summarize_replication(record)
    yield f"moved connections: {sum(command.moved_count for command in record.commands)}"
    if durations := list_handoff_durations(record):
        p99_s = durations[len(durations) * 99 // 100]
        yield f"moves among connected parties: count={len(durations)} p99={p99_s:.3f}s"
    for node in sorted({sample.node for sample in record.samples}.intersection(LONG_LIVED_NODES)):
        yield f"{node}, early and late: " + " ".join(
            f"{quantity}={compare_medians(record, node, quantity)}"
            for quantity in ("memory_size", "descriptor_count", "log_size")
        )
