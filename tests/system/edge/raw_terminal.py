"""A terminal that sends and expects single messages, and a test case with a running cluster."""

import socket
import ssl
import struct
import unittest
from dataclasses import dataclass
from pathlib import Path

from edge_messages import HEADER, MessageType, encode_ack, encode_data, encode_message

from tests.system.edge_clients.edge_cluster import EDGE_PORTS, EdgeCluster, create_cluster

TIMEOUT = 60
PLAIN_PORT = 7445
METRICS_PORT = 7446
DEFAULT_PARAMETERS = struct.pack("<QII", 0, 24, 24)


@dataclass(frozen=True)
class Close:
    code: int
    flags: int
    saved_offset: int


def encode_logon(
    logon_token: str,
    resume_token: bytes = b"",
    saved_offset: int = 0,
    received_offset: int = 0,
    max_resume_age_ms: int = 0,
    receive_window: int = 1 << 20,
) -> bytes:
    token = logon_token.strip().encode()
    fields = (1, len(token), receive_window, max_resume_age_ms, saved_offset, received_offset)
    body = struct.pack("<HHIIQQ", *fields) + DEFAULT_PARAMETERS + token + resume_token
    return encode_message(MessageType.LOGON, body)


class RawTerminal:
    def __init__(self, connection: ssl.SSLSocket) -> None:
        self.connection = connection
        self.resume_token = b""  # Of ACCEPT. It ignores TOKEN.
        self.send_window = 0
        self.received_offset = 0

    def send(self, *messages: bytes) -> None:
        self.connection.sendall(b"".join(messages))

    def read_bytes(self, size: int) -> bytes:
        data = b""
        while len(data) < size:
            part = self.connection.recv(size - len(data))
            assert part, f"the edge has closed the connection after {data!r}"
            data += part
        return data

    def expect_message(self, expected_type: MessageType) -> bytes:
        """Skips ACK, PING and TOKEN unless it expects them."""
        while True:
            message_type, size = HEADER.unpack(self.read_bytes(HEADER.size))
            body = self.read_bytes(size)
            if message_type == expected_type:
                return body
            skipped_types = (MessageType.ACK, MessageType.PING, MessageType.TOKEN)
            assert message_type in skipped_types, f"{MessageType(message_type).name} arrived: {body!r}"

    def expect_accept(self) -> int:
        """Returns the saved offset."""
        body = self.expect_message(MessageType.ACCEPT)
        saved_offset, self.send_window = struct.unpack_from("<QI", body)
        self.resume_token = body[12:]
        return int(saved_offset)

    def expect_close(self) -> Close:
        return Close(*struct.unpack_from("<HHQ", self.expect_message(MessageType.CLOSE)))

    def expect_go_away(self) -> int:
        """Returns the code."""
        return int.from_bytes(self.expect_message(MessageType.GO_AWAY)[:2], "little")

    def expect_data(self, expected_data: bytes) -> None:
        data = b""
        while len(data) < len(expected_data):
            data += self.expect_message(MessageType.DATA)
        assert data == expected_data, f"{data[:100]!r} arrived, expected {expected_data[:100]!r}"
        self.received_offset += len(data)

    def check_echo(self, data: bytes) -> None:
        self.send(encode_data(data))
        self.expect_data(data)
        self.send(encode_ack(self.received_offset))


class EdgeTestCase(unittest.TestCase):
    """All cases of a class share one cluster, in which edge-1 has every optional address."""

    cluster: EdgeCluster
    replica_count = 3

    @classmethod
    def setUpClass(cls) -> None:
        cls.cluster = cls.enterClassContext(create_cluster())
        cls.cluster.extra_tables += (
            f'metrics_address = "127.0.0.1:{METRICS_PORT}"\n'
            f'plain_listen_address = "127.0.0.1:{PLAIN_PORT}"\n'
            'client_authority_file = "credentials/authority.pem"\n'
            'allowed_origins = ["https://Trade.example.com"]\n'
        )
        cls.cluster.start_cluster(replica_count=cls.replica_count)
        for name in EDGE_PORTS:
            cls.cluster.start_edge(name)

    def create_context(self, authority_file: Path | None = None) -> ssl.SSLContext:
        default_file = self.cluster.credentials_directory / "edges/authority.pem"
        return ssl.create_default_context(cafile=authority_file or default_file)

    def connect(self, port: int = EDGE_PORTS["edge-0"], context: ssl.SSLContext | None = None) -> RawTerminal:
        connection = socket.create_connection(("127.0.0.1", port), TIMEOUT)
        wrapped = (context or self.create_context()).wrap_socket(
            connection, server_hostname="127.0.0.1", suppress_ragged_eofs=False
        )
        return RawTerminal(self.enterContext(wrapped))

    def log_on(self, account: str, edge: str = "edge-0", max_resume_age_ms: int = 0) -> RawTerminal:
        terminal = self.connect(EDGE_PORTS[edge])
        terminal.send(encode_logon(self.cluster.issue_token(account), max_resume_age_ms=max_resume_age_ms))
        self.assertEqual(terminal.expect_accept(), 0)
        return terminal

    def start_resume(self, account: str, earlier: RawTerminal, edge: str = "edge-1") -> RawTerminal:
        terminal = self.connect(EDGE_PORTS[edge])
        terminal.received_offset = earlier.received_offset
        terminal.send(
            encode_logon(self.cluster.issue_token(account), earlier.resume_token, 0, earlier.received_offset)
        )
        return terminal

    def resume(
        self, account: str, earlier: RawTerminal, expected_offset: int, edge: str = "edge-1"
    ) -> RawTerminal:
        terminal = self.start_resume(account, earlier, edge)
        self.assertEqual(terminal.expect_accept(), expected_offset)
        terminal.send(encode_message(MessageType.CONTINUE))
        return terminal
