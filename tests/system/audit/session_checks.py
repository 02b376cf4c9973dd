"""The promises about one connection. Each check yields a description of each violation."""

import itertools
import math
import signal
import zlib
from collections.abc import Callable, Iterator

from .applications import APPLICATIONS, parse_orders
from .history import History, parse_resume_offsets
from .plan import SURVIVABLE_FRACTION
from .record import INCOMPLETE_DRAIN, Fault, Session

EOF_GRACE_PERIOD_S = 5
MAX_HANDOFFS_BEFORE_EOF = 5
QUEUED_INPUT_DELAY_S = 0.5
MAX_STALL_S = 10
MAX_COMMAND_GAP_S = 10  # From `clear-override`, which is not recorded, to the `rebalance` that follows it.
OUTAGE_KINDS = ("pause", "cut_clients", "cut_all")
MOVING_KINDS = ("drain", "terminate")


def check_logged_input(history: History) -> Iterator[str]:
    """P1: the gateways' logs together hold a prefix of stdin, once and in order."""
    for previous, current in itertools.pairwise(history.deliveries):
        if current.begin != previous.end:
            yield f"gap or duplicate between {previous} and {current}"
            return
    end = 0
    for delivery in history.deliveries:
        begin, end = end, end + delivery.end - delivery.begin
        if delivery.payload_crc != zlib.crc32(history.stdin[begin:end]):
            yield f"the payload of {delivery} is not stdin[{begin}:{end}]"
            return


def check_output(history: History) -> Iterator[str]:
    """P1, P2: stdout is a prefix of the output for the logged input, and all of it on success."""
    application = APPLICATIONS[history.settings.application]
    expected = application.compute_output(history.session.account, history.logged_input)
    if not expected.startswith(history.stdout):
        yield f"stdout ({len(history.stdout)} bytes) is no prefix of the expected {len(expected)}"
    elif history.session.exit_status == 0 and history.stdout != expected:
        yield f"exit status 0 after {len(history.stdout)} of {len(expected)} output bytes"


def check_message_boundary(history: History) -> Iterator[str]:
    if not APPLICATIONS[history.settings.application].is_whole(history.logged_input):
        yield f"logged_size={history.logged_size} is inside an order"


def check_offsets(history: History) -> Iterator[str]:
    """P2: the exit status and the reported offsets agree with the logs at the end of the run."""
    logged_size, offsets = history.logged_size, history.offsets
    if history.session.exit_status == 0 and logged_size != len(history.stdin):
        yield f"exit status 0 with logged_size={logged_size} of {len(history.stdin)} input bytes"
    if offsets and not offsets.saved <= logged_size <= offsets.sent <= len(history.stdin):
        yield f"{offsets} do not bound logged_size={logged_size} of {len(history.stdin)} bytes"
    if offsets and offsets.final not in (None, logged_size):
        yield f"final_offset={offsets.final} differs from logged_size={logged_size}"


def check_termination(history: History) -> Iterator[str]:
    """P2, P4: a client succeeds, or fails and reports its offsets."""
    session = history.session
    was_killed = session.behavior == "kill" and session.exit_status == -signal.SIGKILL
    if not (was_killed or session.exit_status == 0 or session.exit_status == 1 and history.offsets):
        yield f"exit_status={session.exit_status} stderr={session.stderr!r}"


def check_end_of_stream(history: History) -> Iterator[str]:
    """P1, P4: a half-close is answered with an EOF.

    A later crash would hide a lost FIN from check_termination, and an outage can delay the EOF. So this
    counts the handoffs of the idle, half-closed connection: each shows that it reached its owner.
    """
    session = history.session
    if session.half_close_time is None or not history.deliveries:
        return
    idle_time = max(session.half_close_time, session.last_output_time, history.deliveries[-1].time)
    start_time = idle_time + EOF_GRACE_PERIOD_S
    # A client can take one liveness timeout to detect that its owner has lost the connection.
    detection_s = 0 if session.exit_status == 0 else history.settings.liveness_timeout_s
    end_time = min(session.output_end_time, session.signal_time or math.inf) - detection_s
    if start_time >= end_time:
        return
    targets = [
        move.arguments[2]
        for move in history.commands
        if move.arguments[:2] == ["move", session.account] and move.exit_status == 0 and move.moved_count
        if start_time < move.start_time and move.end_time < end_time
    ]
    handoff_count = sum(previous != current for previous, current in itertools.pairwise(targets))
    if handoff_count > MAX_HANDOFFS_BEFORE_EOF:
        yield f"no EOF for {session.output_end_time - idle_time:.1f} s and {handoff_count} handoffs"


def check_final_offset_known(history: History) -> Iterator[str]:
    """P2, P6: nodes return within the final-offset timeout, so only a lost single copy gives unknown."""
    if history.offsets and history.offsets.final is None:
        if history.settings.is_replicated:
            yield f"a replicated log gave no final offset: {history.session.stderr!r}"
        elif not any(
            fault.kind == "kill" and fault.variant not in ("keep", INCOMPLETE_DRAIN)
            for fault in history.faults
        ):
            yield f"no log was damaged: {history.session.stderr!r}"


def check_single_owner(history: History) -> Iterator[str]:
    """P3: an epoch has one node, and none logs after a later epoch. P2: no silent reconnect."""
    for previous, current in itertools.pairwise(history.deliveries):
        has_two_owners = current.epoch == previous.epoch and current.node != previous.node
        is_stale = current.epoch < previous.epoch
        if has_two_owners or is_stale or current.connection != previous.connection:
            yield f"{current} follows {previous}"
            return


def list_possible_owners(history: History) -> set[str] | None:
    """Returns the nodes that can have owned the connection since its last record, or None for any node.

    The logs name no owner that has delivered nothing. But only a command or a drain moves a connection
    that is on its placement.
    """
    session = history.session
    if not history.deliveries or session.can_resume:
        return None
    last = history.deliveries[-1]
    commands = [
        command
        for command in history.commands
        if command.start_time <= session.end_time and command.arguments[:2] == ["move", session.account]
    ]
    placing_move = max(
        (c for c in commands if c.end_time < last.time), key=lambda c: c.start_time, default=None
    )
    if not placing_move or placing_move.exit_status != 0 or placing_move.arguments[2] != last.node:
        return None
    start_time = placing_move.start_time
    if any(
        c.arguments[0] != "move"
        and c.end_time >= start_time
        and c.start_time <= session.end_time + MAX_COMMAND_GAP_S
        for c in history.commands
    ) or any(f.kind in MOVING_KINDS or f.variant == INCOMPLETE_DRAIN for f in history.faults):
        return None
    moves = [command for command in commands if command.end_time >= start_time]
    # After a failed move, the override can name an unavailable gateway, for which any other stands in.
    return None if any(move.exit_status for move in moves) else {move.arguments[2] for move in moves}


def has_concurrent_fault(fault: Fault, history: History) -> bool:
    """A crash has effects until its repair, so faults count as concurrent within one liveness timeout."""
    margin_s = history.settings.liveness_timeout_s
    return any(
        other.node != fault.node
        and other.kind in (*OUTAGE_KINDS, "cut_peers", "kill")
        and other.start_time - margin_s <= fault.end_time
        and fault.start_time <= other.end_time + margin_s
        for other in history.faults
    )


def can_affect_connection(fault: Fault, history: History) -> bool:
    if fault.variant == INCOMPLETE_DRAIN:  # Something else must have kept the connection from moving.
        has_own_outage = any(f.node == fault.node and f.kind.startswith("cut") for f in history.faults)
        is_client_impaired = history.session.signal_time is not None
        return has_own_outage or is_client_impaired or has_concurrent_fault(fault, history)
    owners = list_possible_owners(history)
    may_end_quorum = history.settings.is_replicated and has_concurrent_fault(fault, history)
    return owners is None or fault.node in owners or may_end_quorum


def can_end_connection(fault: Fault, history: History) -> bool:
    """Returns whether `fault` is a crash or a long outage that the connection did not outlive."""
    if not can_affect_connection(fault, history):
        return False
    last_delivery_time = history.deliveries[-1].time if history.deliveries else 0
    liveness_s = history.settings.liveness_timeout_s
    is_long = fault.end_time - fault.start_time > SURVIVABLE_FRACTION * liveness_s
    is_long_outage = is_long and fault.kind in OUTAGE_KINDS
    if last_delivery_time <= fault.end_time:
        return fault.kind == "kill" or is_long_outage
    # An owner can log queued input while its client times out. The connection outlived the outage if the
    # client got output after it, or if logging continued beyond the client's latest possible deadline.
    session = history.session
    has_later_output = session.last_output_time > fault.end_time and session.behavior != "blocked_stdout"
    deadline = fault.start_time + liveness_s + QUEUED_INPUT_DELAY_S
    return is_long_outage and not has_later_output and last_delivery_time <= deadline


def has_failed_unintentionally(session: Session) -> bool:
    was_stopped = session.signal_time is not None and session.behavior != "pause"
    return session.exit_status == 1 and not was_stopped and session.behavior != "truncated"


def check_survival(history: History) -> Iterator[str]:
    """P4: loss, moves, drains, a drained node's exit and short outages end no connection."""
    session = history.session
    if has_failed_unintentionally(session):
        if not any(can_end_connection(fault, history) for fault in history.faults):
            yield f"failed without a crash or a long outage: {session.stderr!r}"


def check_resume(history: History) -> Iterator[str]:
    """A client that may resume outlives every fault of the servers once it has sent input."""
    session = history.session
    if (
        session.can_resume
        and has_failed_unintentionally(session)
        and history.offsets
        and history.offsets.sent
    ):
        yield f"was not resumed: {session.stderr!r}"


def check_resume_offsets(history: History) -> Iterator[str]:
    """P2: only a client that asked for it is resumed, and an ownership ends at each reported offset."""
    epochs = itertools.groupby(history.deliveries, lambda delivery: delivery.epoch)
    sizes = (sum(delivery.end - delivery.begin for delivery in deliveries) for _, deliveries in epochs)
    end_offsets = list(itertools.accumulate(sizes, initial=0))
    for offset in parse_resume_offsets(history.session.stderr):
        if not history.session.can_resume:
            yield f"resumed at {offset} without asking for it"
        elif offset not in end_offsets:
            yield f"resumed with final_offset={offset}, but its ownerships end at {end_offsets}"


def list_stall_intervals(history: History, owner: str) -> list[tuple[float, float]]:
    """The times at which `owner` cannot log: its outages and, with replication, those of two other nodes."""
    if not history.settings.is_replicated:
        return [
            (f.start_time, f.end_time) for f in history.faults if f.node == owner and f.kind in OUTAGE_KINDS
        ]
    outages = [fault for fault in history.faults if fault.kind in (*OUTAGE_KINDS, "cut_peers", "kill")]
    return [(fault.start_time, fault.end_time) for fault in outages if fault.node == owner] + [
        (max(first.start_time, second.start_time), min(first.end_time, second.end_time))
        for first, second in itertools.combinations(outages, 2)
        if len({first.node, second.node, owner}) == 3 and "cut_clients" not in (first.kind, second.kind)
    ]


def check_progress(history: History) -> Iterator[str]:
    """P1, P4: while a continuously writing client and its owner are connected, the owner logs input."""
    if history.session.behavior != "continuous":
        return
    for previous, current in itertools.pairwise(history.deliveries):
        outage_s = sum(
            max(0, min(end_time, current.time) - max(start_time, previous.time))
            for start_time, end_time in list_stall_intervals(history, current.node)
        )
        if current.epoch == previous.epoch and current.time - previous.time - outage_s > MAX_STALL_S:
            yield f"nothing was logged for {current.time - previous.time:.1f} s before {current}"


def check_truncated_order(history: History) -> Iterator[str]:
    """A stream that ends inside an order fails, after all earlier orders are logged and answered."""
    session = history.session
    if session.behavior != "truncated" or any(can_end_connection(f, history) for f in history.faults):
        return
    whole_size = sum(size for size, *_ in parse_orders(history.stdin))
    expected = APPLICATIONS["orders"].compute_output(session.account, history.stdin)
    if (session.exit_status, history.logged_size, history.stdout) != (1, whole_size, expected):
        yield (
            f"exit_status={session.exit_status} with {history.logged_size} of {whole_size} bytes logged "
            f"and {len(history.stdout)} of {len(expected)} output bytes: {session.stderr!r}"
        )
    # An orderly exit of the owner can overtake the reason.
    has_exit = any(fault.kind in ("terminate", "kill_drained") for fault in history.faults)
    if "the stream ends inside an order" not in session.stderr and not has_exit:
        yield f"failed for another reason: {session.stderr!r}"


SESSION_CHECKS: list[Callable[[History], Iterator[str]]] = [
    check_logged_input,
    check_output,
    check_message_boundary,
    check_offsets,
    check_termination,
    check_end_of_stream,
    check_final_offset_known,
    check_single_owner,
    check_survival,
    check_resume,
    check_resume_offsets,
    check_progress,
    check_truncated_order,
]
