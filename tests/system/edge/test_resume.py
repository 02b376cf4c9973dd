"""What a resume token allows, and what it does not."""

import signal
import struct

from edge_messages import (
    FLAG_COMPLETED,
    FLAG_FINAL,
    Code,
    MessageType,
    encode_ack,
    encode_data,
    encode_message,
)
from raw_terminal import Close, EdgeTestCase, encode_logon

SUPERSEDED = 16


class ResumeTest(EdgeTestCase):
    def test_a_forged_or_stolen_token_leaves_the_session_alone(self) -> None:
        victim = self.log_on("victim")
        token, valid_logon = victim.resume_token, self.cluster.issue_token("victim")
        cases = {
            "changed bit": (valid_logon, token[:-1] + bytes([token[-1] ^ 1])),
            "truncated": (valid_logon, token[:20]),
            "another account": (self.cluster.issue_token("thief"), token),
            "invalid logon token": (valid_logon.replace("victim", "Victim"), token),
            "no logon token": ("", token),
        }
        for name, (logon_token, resume_token) in cases.items():
            with self.subTest(name):
                intruder = self.connect()
                intruder.send(encode_logon(logon_token, resume_token))
                self.assertEqual(intruder.expect_close(), Close(Code.UNAUTHORIZED, 0, 0))
                victim.check_echo(b"order")

    def test_a_revoked_account_cannot_resume(self) -> None:
        first = self.log_on("revoked")
        self.cluster.check_ctl("revoke", "revoked")
        self.assertEqual(first.expect_close().code, Code.UNAUTHORIZED)
        self.assertEqual(self.start_resume("revoked", first).expect_close().code, Code.UNAUTHORIZED)

    def test_a_replayed_token_leaves_the_session_alone(self) -> None:
        first = self.log_on("replayed")
        second = self.resume("replayed", first, 0)
        second.check_echo(b"order")
        self.assertEqual(self.start_resume("replayed", first).expect_close(), Close(SUPERSEDED, 0, 0))
        second.check_echo(b"order")

    def test_a_token_stays_valid_until_the_session_has_continued(self) -> None:
        first = self.log_on("undecided")
        first.check_echo(b"order")
        self.assertEqual(self.start_resume("undecided", first).expect_accept(), 5)
        self.resume("undecided", first, 5, "edge-0").check_echo(b"next")

    def test_a_token_follows_handoffs_and_the_owner_resumes_in_place(self) -> None:
        first = self.log_on("moved")
        for name in ("gateway-0", "gateway-1", "gateway-2", "gateway-1"):
            self.cluster.move_account("moved", name)
            first.check_echo(b"order")
        self.resume("moved", first, 20).check_echo(b"next")
        self.assertEqual(self.cluster.find_gateway("moved"), "gateway-1")

    def test_the_gateway_keeps_what_the_terminal_has_not_acknowledged(self) -> None:
        first = self.log_on("unread")
        first.check_echo(b"read")
        first.send(encode_data(b"unread"))
        first.expect_message(MessageType.DATA)
        first.connection.close()
        second = self.resume("unread", first, 10)
        second.expect_data(b"unread")
        second.send(encode_message(MessageType.FINISH), encode_ack(10))
        second.expect_message(MessageType.FINISH)
        self.assertEqual(second.expect_close(), Close(Code.UNSPECIFIED, FLAG_FINAL | FLAG_COMPLETED, 10))

    def test_a_paused_edge_delivers_nothing_after_the_final_offset(self) -> None:
        first = self.log_on("paused", max_resume_age_ms=600_000)
        first.check_echo(b"order")
        self.cluster.edges["edge-0"].send_signal(signal.SIGSTOP)
        self.addCleanup(self.cluster.edges["edge-0"].send_signal, signal.SIGCONT)
        first.send(encode_data(b"stale"))
        second = self.start_resume("paused", first)
        self.assertEqual(second.expect_accept(), 5)
        self.cluster.edges["edge-0"].send_signal(signal.SIGCONT)
        first.expect_go_away()
        second.send(encode_message(MessageType.CONTINUE))
        second.check_echo(b"fresh")

    def test_a_terminal_can_end_the_session_instead_of_continuing(self) -> None:
        first = self.log_on("declined")
        first.check_echo(b"order")
        second = self.start_resume("declined", first)
        self.assertEqual(second.expect_accept(), 5)
        second.send(encode_message(MessageType.CLOSE, struct.pack("<HHQQ", Code.TIMEOUT, 0, 0, 5)))
        self.assertEqual(second.expect_close(), Close(Code.TIMEOUT, FLAG_FINAL, 5))
        second.received_offset = 5
        third = self.start_resume("declined", second)
        self.assertEqual(third.expect_close(), Close(Code.NOT_RESUMABLE, FLAG_FINAL, 5))

    def test_the_edge_hides_a_failed_gateway_only_within_the_age_limit(self) -> None:
        terminals = {age: self.log_on("failover", max_resume_age_ms=age) for age in (0, 100, 600_000)}
        gateway = "gateway-2"
        self.cluster.move_account("failover", gateway)
        for terminal in terminals.values():
            terminal.check_echo(b"order")
        self.cluster.stop_nodes([gateway])
        for terminal in terminals.values():
            terminal.send(encode_data(b"late"))
        terminals.pop(600_000).expect_data(b"late")
        for terminal in terminals.values():
            terminal.expect_go_away()
            self.resume("failover", terminal, 5).check_echo(b"fresh")
        self.cluster.start_nodes([gateway])
        self.cluster.wait_for_replication()


class OneCopyTest(EdgeTestCase):
    replica_count = 1

    def test_a_token_follows_a_handoff(self) -> None:
        terminal = self.log_on("single")
        for gateway in ("gateway-0", "gateway-1"):
            self.cluster.move_account("single", gateway)
            terminal.check_echo(b"order")
        self.resume("single", terminal, 10).check_echo(b"next")
