"""The time from a terminal's answer to ACCEPT until a gateway has resumed the session."""

import re
import struct

from edge_messages import FLAG_FINAL, Code, MessageType, encode_data, encode_message
from raw_terminal import Close, EdgeTestCase, RawTerminal

from tests.system.regression.process import wait_until

CONTINUE = encode_message(MessageType.CONTINUE)
LOGOFF = encode_message(MessageType.CLOSE, struct.pack("<HHQQ", Code.SHUTTING_DOWN, 0, 0, 5))
GATEWAY = "gateway-2"


class ContinuationTest(EdgeTestCase):
    def start_decision(self, account: str) -> RawTerminal:
        first = self.log_on(account)
        self.cluster.move_account(account, GATEWAY)
        first.check_echo(b"order")
        second = self.start_resume(account, first)
        self.assertEqual(second.expect_accept(), 5)
        return second

    def kill_gateway(self) -> None:
        self.cluster.stop_nodes([GATEWAY])
        self.addCleanup(self.cluster.wait_for_replication)
        self.addCleanup(self.cluster.start_nodes, [GATEWAY])

    def expect_logoff(self, terminal: RawTerminal, account: str) -> None:
        def list_causes() -> list[bytes]:
            events = self.cluster.check_hst("log", "--events", "--account", account)
            return re.findall(rb"cause=(\w+)", events)

        self.assertEqual(terminal.expect_close(), Close(Code.SHUTTING_DOWN, FLAG_FINAL, 5))
        self.assertEqual(wait_until(list_causes), [b"closed_by_peer"])

    def test_close_directly_after_continue_is_a_logoff(self) -> None:
        terminal = self.start_decision("logoff")
        terminal.send(CONTINUE, LOGOFF)
        self.expect_logoff(terminal, "logoff")

    def test_close_reaches_another_gateway_if_the_owner_fails_during_the_decision(self) -> None:
        terminal = self.start_decision("declined")
        self.kill_gateway()
        terminal.send(LOGOFF)
        self.expect_logoff(terminal, "declined")

    def test_the_age_limit_applies_if_the_owner_fails_during_the_decision(self) -> None:
        terminal = self.start_decision("stale")
        self.kill_gateway()
        terminal.send(CONTINUE, encode_data(b"late"))
        terminal.expect_go_away()
        self.resume("stale", terminal, 5).check_echo(b"fresh")
