"""Malformed, oversized and slow input gets a refusal in bounded time and memory."""

import contextlib
import re
import socket
import ssl
import struct
from pathlib import Path

from edge_messages import FLAG_FINAL, HEADER, Code, MessageType, encode_ack, encode_data, encode_message
from raw_terminal import TIMEOUT, Close, EdgeTestCase, RawTerminal, encode_logon

from tests.system.edge_clients.edge_cluster import EDGE_PORTS

PROTOCOL_VIOLATION = 9
UPGRADE_HEADERS = (
    "Host: 127.0.0.1:7443\r\nUpgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Version: 13\r\n"
    "Sec-WebSocket-Key: AAAAAAAAAAAAAAAAAAAAAA==\r\nSec-WebSocket-Protocol: other, hst.1\r\n"
)


def encode_frame(opcode: int, payload: bytes) -> bytes:
    """A final frame of under 126 bytes, with a mask of zeros."""
    return bytes([0x80 | opcode, 0x80 | len(payload), 0, 0, 0, 0]) + payload


class InputTest(EdgeTestCase):
    def send_request(self, headers: str, edge: str = "edge-0") -> tuple[int, RawTerminal]:
        terminal = self.connect(EDGE_PORTS[edge])
        terminal.send(f"GET / HTTP/1.1\r\n{headers}\r\n".encode())
        response = b""
        while not response.endswith(b"\r\n\r\n"):
            response += terminal.read_bytes(1)
        return int(response.split()[1]), terminal

    def read_peak_memory(self) -> int:
        status = Path(f"/proc/{self.cluster.edges['edge-0'].popen.pid}/status").read_text()
        return int(re.findall(r"VmHWM:\s*(\d+)", status)[0]) << 10

    def test_a_malformed_first_message_is_refused(self) -> None:
        logon = encode_logon("token")
        cases = {
            "unknown type": HEADER.pack(11, 0),
            "oversized header alone": HEADER.pack(MessageType.LOGON, 65_535),
            "another version": logon[:4] + b"\2" + logon[5:],
            "token beyond the body": logon[:6] + b"\xff" + logon[7:],
            "small window": encode_logon("token", receive_window=1),
            "offset without a token": encode_logon("token", saved_offset=1),
            "DATA": encode_data(b"order"),
            "ACCEPT": encode_message(MessageType.ACCEPT, bytes(12)),
        }
        for name, data in cases.items():
            with self.subTest(name):
                terminal = self.connect()
                terminal.send(data)
                self.assertEqual(terminal.expect_close().code, PROTOCOL_VIOLATION)

    def test_a_violation_in_a_session_ends_it_with_the_final_offset(self) -> None:
        cases = {
            "oversized DATA": HEADER.pack(MessageType.DATA, 16_385),
            "ACK beyond the sent bytes": encode_ack(6),
            "lower ACK": encode_ack(4),
            "second LOGON": encode_logon("token"),
            "CONTINUE": encode_message(MessageType.CONTINUE),
        }
        for name, data in cases.items():
            with self.subTest(name):
                terminal = self.log_on("violator")
                terminal.check_echo(b"order")
                terminal.send(data)
                self.assertEqual(terminal.expect_close(), Close(PROTOCOL_VIOLATION, FLAG_FINAL, 5))

    def test_floods_of_terminals_that_do_not_read_take_bounded_memory(self) -> None:
        initial_size = self.read_peak_memory()
        floods = [
            (self.log_on("data"), encode_data(bytes(1 << 20))),
            (self.log_on("pings"), encode_message(MessageType.PING) * (1 << 18)),
            (self.send_request(UPGRADE_HEADERS)[1], encode_frame(9, bytes(125)) * 8000),
        ]
        for terminal, data in floods:
            with contextlib.suppress(ConnectionError, ssl.SSLError):
                for _ in range(100):
                    terminal.send(data)
        self.log_on("other").check_echo(b"order")
        self.assertLess(self.read_peak_memory() - initial_size, 32 << 20)

    def test_a_slow_logon_is_disconnected(self) -> None:
        silent_socket = self.enterContext(socket.create_connection(("127.0.0.1", 7443), TIMEOUT))
        slow_request, slow_logon = self.connect(), self.connect()
        slow_request.send(b"GET / HTTP/1.1\r\n")
        slow_logon.send(encode_logon("token")[:-1])
        self.assertEqual(slow_logon.expect_go_away(), Code.TIMEOUT)
        self.assertEqual(silent_socket.recv(1), b"")
        self.assertRaises(ssl.SSLError, slow_request.read_bytes, 1)

    def test_only_an_allowed_origin_gets_an_upgrade(self) -> None:
        cases = [
            ("edge-0", "", 101),
            ("edge-0", "Origin: http://127.0.0.1:8000\r\n", 101),
            ("edge-0", "Origin: https://127.0.0.1.example.com\r\n", 403),
            ("edge-0", "Origin: null\r\n", 403),
            ("edge-1", "Origin: https://trade.example.com\r\n", 101),
            ("edge-1", "Origin: http://trade.example.com\r\n", 403),
            ("edge-1", "Origin: http://127.0.0.1:8000\r\n", 403),
        ]
        for edge, header, expected_status in cases:
            with self.subTest(edge=edge, header=header):
                self.assertEqual(self.send_request(UPGRADE_HEADERS + header, edge)[0], expected_status)

    def test_another_request_gets_an_error_status(self) -> None:
        cases = {
            "Host: 127.0.0.1\r\n": 426,
            UPGRADE_HEADERS.replace("hst.1", "hst.2"): 426,
            UPGRADE_HEADERS + "no colon\r\n": 400,
            UPGRADE_HEADERS + f"Cookie: {'x' * 20_000}\r\n": 431,
        }
        for headers, expected_status in cases.items():
            with self.subTest(expected_status):
                self.assertEqual(self.send_request(headers)[0], expected_status)

    def test_a_text_frame_closes_the_websocket(self) -> None:
        terminal = self.send_request(UPGRADE_HEADERS)[1]
        terminal.send(encode_frame(1, b"text"))
        self.assertEqual(terminal.read_bytes(4), struct.pack(">BBH", 0x88, 2, 1003))
