"""Shows that a correct record passes and that each check detects a planted violation."""
# mypy: allow-untyped-defs, allow-untyped-calls, no-check-untyped-defs

import tempfile
import unittest
import zlib
from dataclasses import replace
from pathlib import Path

from .applications import APPLICATIONS
from .log_reader import is_awaiting_repair, reports_damage
from .plan import LONG_LIVED_NODES
from .record import (
    INCOMPLETE_DRAIN,
    Command,
    Delivery,
    Fault,
    Incident,
    Record,
    ResourceSample,
    ChunkFile,
    Session,
    Settings,
    get_tag,
    load_record,
    save_record,
)
from .report import find_violations
from .run_checks import RUN_CHECKS
from .session_checks import SESSION_CHECKS

LOGON_SIZE = 116
MESSAGE_SIZE = 100
TRUNCATION_REASON = "the stream ends inside an order: "


def format_offsets(saved=100, sent=300, final=200):
    return f"hst: lost saved_offset={saved} sent_offset={sent} final_offset={final}\n"


def add_session(record, account, logged_count, exit_status, stderr):
    """Three messages are sent. Message i is logged by gateway-i at time 1 + i."""
    application = APPLICATIONS[record.settings.application]
    generator = record.settings.create_generator("messages")
    header_size = len(application.generate_message(generator, 0))
    messages = [application.generate_message(generator, MESSAGE_SIZE - header_size) for _ in range(3)]
    for index, message in enumerate(messages[:logged_count]):
        begin = LOGON_SIZE + index * MESSAGE_SIZE
        fields = (2 + index, begin, begin + MESSAGE_SIZE, zlib.crc32(message), get_tag(message))
        record.deliveries.append(Delivery(f"gateway-{index}", 1 + index, account, "c1", *fields))
    stdout = application.compute_output(account, b"".join(messages[:logged_count]))
    record.get_stream_path(account, "stdin").write_bytes(b"".join(messages))
    record.get_stream_path(account, "stdout").write_bytes(stdout)
    record.sessions.append(Session(account, account, "steady", 0, 50, None, exit_status, stderr))


def create_correct_record(directory, application):
    """alice (deliveries 0 to 2) completes. bob (deliveries 3 and 4) loses his gateway."""
    record = Record(directory, Settings(application, 1, 1800, 30, 2))
    (directory / "streams").mkdir()
    add_session(record, "alice", 3, 0, "")
    add_session(record, "bob", 2, 1, format_offsets())
    record.faults = [Fault("kill", "keep", "gateway-1", 4, 5), Fault("drained", "", "gateway-0", 6, 7)]
    record.commands = [
        Command(["move", "alice", "gateway-2"], time, time + 0.5, 0, 1, 0.1, "")
        for time in [2, *range(10, 109)]
    ]
    record.commands[0].duration_s = 3
    record.samples = [
        ResourceSample(node, time, 5 << 20, 10, 16 << 20, 400)
        for time in range(5)
        for node in LONG_LIVED_NODES
    ]
    return record


def set_fields(table, index, **values):
    return lambda record: vars(getattr(record, table)[index]).update(values)


def edit_stream(account, stream_name, edit):
    def apply_edit(record):
        path = record.get_stream_path(account, stream_name)
        path.write_bytes(edit(path.read_bytes()))

    return apply_edit


def flip_last_bit(content):
    return content[:-1] + bytes([content[-1] ^ 1])


def lose_end_of_stream(record):
    """bob half-closes at time 3, and is moved seven times before a crash ends his connection."""
    set_fields("sessions", 1, half_close_time=3, output_end_time=50)(record)
    set_fields("faults", 0, start_time=49, end_time=50)(record)
    for index, command in enumerate(record.commands[1:8]):
        command.arguments = ["move", "bob", f"gateway-{index % 2}"]


def truncate_last_order(record):
    """bob's third order is incomplete, and no crash excuses a missing record or reply."""
    set_fields("sessions", 1, behavior="truncated", stderr=TRUNCATION_REASON + format_offsets(sent=299))(
        record
    )
    edit_stream("bob", "stdin", lambda content: content[:-1])(record)
    record.faults.pop(0)


def time_out_during_pause(record):
    """bob's gateway resumes after 29 s and logs his queued order, but he gets no reply in time."""
    set_fields("faults", 0, kind="pause", end_time=33)(record)
    set_fields("deliveries", 4, time=33.1)(record)


def replicate_logs(record):
    """All three views agree. alice resumes after her first message."""
    record.settings = replace(record.settings, replica_count=3, retention_size=48 << 20)
    for delivery in record.deliveries:
        delivery.connection = delivery.account
    record.own_deliveries = list(map(replace, record.deliveries))
    record.surviving_deliveries = list(map(replace, record.deliveries))
    set_fields("sessions", 0, can_resume=True, stderr="resumed: final_offset=100\n")(record)


def reach_retention(record):
    """A node's log has filled by time 2.5, and the run lasts much longer."""
    replicate_logs(record)
    set_fields("samples", 0, log_size=48 << 20)(record)
    record.chunks = [ChunkFile("gateway-0", time, 12 << 20) for time in (1, 2, 2.5, 40)]
    for table in ("deliveries", "surviving_deliveries"):
        set_fields(table, 4, time=45)(record)
    set_fields("faults", 0, start_time=46, end_time=47)(record)


def place_bob_on_last_owner(record):
    record.commands.append(Command(["move", "bob", "gateway-1"], 1.2, 1.5, 0, 1, 0.1, ""))


def edit_replicated(*edits):
    return combine_edits(replicate_logs, *edits)


def combine_edits(*edits):
    return lambda record: [edit(record) for edit in edits]


ORDERS_ONLY_CHECKS = ("check_message_boundary", "check_truncated_order")
PLANTED_VIOLATIONS = {
    "check_logged_input": {
        "gap": lambda record: record.deliveries.pop(1),
        "missing first record": lambda record: record.deliveries.pop(0),
        "duplicate": lambda record: record.deliveries.append(record.deliveries[1]),
        "reordering": set_fields("deliveries", 1, time=3.5),
        "changed byte": edit_stream("alice", "stdin", flip_last_bit),
    },
    "check_output": {
        "changed byte": edit_stream("bob", "stdout", flip_last_bit),
        "duplicate": edit_stream("bob", "stdout", lambda content: content * 2),
        "incomplete on success": edit_stream("alice", "stdout", lambda content: content[:-1]),
        "reply to input that is in no log": lambda record: record.deliveries.clear(),
    },
    "check_message_boundary": {"partial order": set_fields("deliveries", 4, end=LOGON_SIZE + 150)},
    "check_offsets": {
        "success with lost input": lambda record: record.deliveries.pop(2),
        "final too low": set_fields("sessions", 1, stderr=format_offsets(final=100)),
        "final too high": set_fields("sessions", 1, stderr=format_offsets(final=300)),
        "saved but not logged": set_fields("sessions", 1, stderr=format_offsets(saved=300)),
        "logged but not sent": set_fields("sessions", 1, stderr=format_offsets(sent=100)),
    },
    "check_termination": {
        "hang": set_fields("sessions", 1, exit_status=None),
        "crash": set_fields("sessions", 1, exit_status=-6),
        "no offsets": set_fields("sessions", 1, stderr="failed\n"),
    },
    "check_end_of_stream": {"hidden by a crash": lose_end_of_stream},
    "check_truncated_order": {
        "success": combine_edits(truncate_last_order, set_fields("sessions", 1, exit_status=0)),
        "lost order": combine_edits(truncate_last_order, lambda record: record.deliveries.pop()),
        "other reason": combine_edits(
            truncate_last_order, set_fields("sessions", 1, stderr=format_offsets(sent=299))
        ),
        "lost reply": combine_edits(truncate_last_order, edit_stream("bob", "stdout", lambda content: b"")),
    },
    "check_final_offset_known": {
        "intact log": set_fields("sessions", 1, stderr=format_offsets(final="unknown")),
        "replicated log with an empty disk": edit_replicated(
            set_fields("faults", 0, variant="empty"),
            set_fields("sessions", 1, stderr=format_offsets(final="unknown")),
        ),
    },
    "check_resume": {"failure after a crash": edit_replicated(set_fields("sessions", 1, can_resume=True))},
    "check_resume_offsets": {
        "not requested": edit_replicated(set_fields("sessions", 0, can_resume=False)),
        "the fenced owner continued": edit_replicated(set_fields("deliveries", 1, node="gateway-0", epoch=2)),
    },
    "check_feed_order": {
        "successor first": edit_replicated(lambda record: record.deliveries.reverse()),
        "repetition": edit_replicated(lambda record: record.deliveries.append(record.deliveries[-1])),
        "gap in the last read": edit_replicated(lambda record: record.surviving_deliveries.pop(1)),
    },
    "check_own_logs": {
        "uncommitted record": edit_replicated(set_fields("own_deliveries", 4, end=999)),
        "two owners": edit_replicated(
            lambda record: record.own_deliveries.append(replace(record.deliveries[0], node="gateway-4"))
        ),
    },
    "check_durability": {
        "lost record": edit_replicated(lambda record: record.surviving_deliveries.pop()),
        "recent record lost at the retention size": edit_replicated(
            set_fields("samples", 0, log_size=48 << 20), lambda record: record.surviving_deliveries.pop()
        ),
        "old record that retention cannot have removed": combine_edits(
            reach_retention, lambda record: record.surviving_deliveries.pop(2)
        ),
        "expired before an older record of its epoch": combine_edits(
            reach_retention,
            *(set_fields(table, 0, epoch=3) for table in ("deliveries", "surviving_deliveries")),
            lambda record: record.surviving_deliveries.pop(1),
        ),
        "changed payload": edit_replicated(set_fields("surviving_deliveries", 0, payload_crc=1)),
        "record after the final offset": edit_replicated(
            lambda record: record.surviving_deliveries.append(
                replace(record.deliveries[4], begin=316, end=416)
            )
        ),
    },
    "check_single_owner": {
        "two owners": set_fields("deliveries", 1, epoch=2),
        "stale owner": set_fields("deliveries", 2, epoch=2),
        "silent reconnect": set_fields("deliveries", 2, connection="c2"),
    },
    "check_survival": {
        "drained node": set_fields("faults", 0, kind="kill_drained"),
        "crash of another node": combine_edits(
            place_bob_on_last_owner, set_fields("faults", 0, node="gateway-4")
        ),
        "incomplete drain without a cause": set_fields("faults", 0, variant=INCOMPLETE_DRAIN),
        "short pause": set_fields("faults", 0, kind="pause", end_time=19),
        "crash that it outlived": set_fields("faults", 0, start_time=0, end_time=1),
        "pause of 19.5 s": set_fields("faults", 0, kind="pause", end_time=23.5),
        "output after a long pause": combine_edits(
            time_out_during_pause, set_fields("sessions", 1, last_output_time=33.2)
        ),
        "logged after the client's deadline": combine_edits(
            time_out_during_pause, set_fields("deliveries", 4, time=34.6)
        ),
        "queued input logged after the owner's deadline": combine_edits(
            set_fields("faults", 0, kind="pause", end_time=44), set_fields("deliveries", 4, time=44.1)
        ),
    },
    "check_progress": {
        "stall during another node's pause": combine_edits(
            set_fields("sessions", 0, behavior="continuous"),
            set_fields("deliveries", 2, node="gateway-1", epoch=3, time=13),
            set_fields("faults", 1, kind="pause", start_time=2, end_time=13),
        ),
        "stall during one member's pause": edit_replicated(
            set_fields("sessions", 0, behavior="continuous"),
            set_fields("deliveries", 2, node="gateway-1", epoch=3, time=13),
            set_fields("faults", 0, start_time=20, end_time=21),
            set_fields("faults", 1, kind="pause", start_time=2, end_time=13),
        ),
    },
    "check_handoff_duration": {"2% slow": set_fields("commands", 1, duration_s=2.1)},
    "check_move_target": {"other gateway": set_fields("deliveries", 2, node="gateway-3")},
    "check_log_attribution": {"wrong account": set_fields("deliveries", 0, account="carol")},
    "check_drained_nodes": {"delivery": set_fields("faults", 1, start_time=0)},
    "check_log_size": {
        "too large": set_fields("samples", 3, log_size=21 << 20),
        "replicated": edit_replicated(set_fields("samples", 3, log_size=73 << 20)),
        "directory view": set_fields("samples", 3, directory_view_size=65 << 10),
    },
    "check_resource_growth": {
        "memory": set_fields("samples", -1, memory_size=7 << 20),
        "replicated": edit_replicated(set_fields("samples", -1, memory_size=7 << 20)),
        "descriptors": set_fields("samples", -1, descriptor_count=11),
    },
    "check_incidents": {"crash": lambda record: record.incidents.append(Incident(1, "exited"))},
    "check_coverage": {
        "no session": lambda record: record.sessions.clear(),
        "no move": lambda record: record.commands.clear(),
        "no fault": lambda record: record.faults.clear(),
    },
}


def list_failed_checks(application, plant_violation):
    with tempfile.TemporaryDirectory() as directory:
        record = create_correct_record(Path(directory), application)
        plant_violation(record)
        save_record(record)
        return [check for check, _ in find_violations(load_record(record.directory))]


class ChecksTest(unittest.TestCase):
    def test_correct_record_passes(self):
        for application in APPLICATIONS:
            self.assertEqual(list_failed_checks(application, lambda record: None), [])
            self.assertEqual(list_failed_checks(application, replicate_logs), [])

    def test_expired_records_pass(self):
        expire_records = combine_edits(reach_retention, lambda record: record.surviving_deliveries.pop(0))
        self.assertEqual(list_failed_checks("echo", expire_records), [])

    def test_crash_of_the_known_owner_passes(self):
        self.assertEqual(list_failed_checks("echo", place_bob_on_last_owner), [])

    def test_only_damage_excuses_a_failure_after_a_disk_fault(self):
        damage = 'level=error message="the log is damaged" detail="a chunk is missing"\n'
        self.assertTrue(reports_damage(damage))
        self.assertFalse(reports_damage(damage + "hst: cannot write to stdout\n"))
        self.assertFalse(reports_damage(""))

    def test_rejected_order_passes(self):
        self.assertEqual(list_failed_checks("orders", truncate_last_order), [])

    def test_timeout_during_long_pause_passes(self):
        self.assertEqual(list_failed_checks("orders", time_out_during_pause), [])

    def test_only_missed_entries_count_as_awaiting_repair(self):
        missed = "level=error entries [1, 2) are not on this disk until repair copies them\n"
        self.assertTrue(is_awaiting_repair("level=warning later records can exist\n" + missed))
        self.assertFalse(is_awaiting_repair(missed + "level=error entries [3, 4) are corrupt or missing\n"))
        self.assertFalse(is_awaiting_repair(""))

    def test_every_check_has_a_planted_violation(self):
        names = {check.__name__ for check in SESSION_CHECKS + RUN_CHECKS}
        self.assertEqual(names, set(PLANTED_VIOLATIONS))

    def test_planted_violations_are_detected(self):
        for check, cases in PLANTED_VIOLATIONS.items():
            for application in ["orders"] if check in ORDERS_ONLY_CHECKS else APPLICATIONS:
                for name, plant_violation in cases.items():
                    with self.subTest(check=check, application=application, name=name):
                        self.assertIn(check, list_failed_checks(application, plant_violation))
