"""Drains, health checks, certificates and the plain mode."""

import signal
import ssl

from edge_messages import Code
from raw_terminal import METRICS_PORT, PLAIN_PORT, EdgeTestCase, RawTerminal

from tests.system.edge_clients.edge_cluster import EDGE_PORTS
from tests.system.regression.cluster import drop_packets, fetch_page
from tests.system.regression.process import wait_until


def is_ready() -> bool:
    return fetch_page("127.0.0.1", METRICS_PORT, "/readyz") is not None


class OperationTest(EdgeTestCase):
    def create_certificate(self, name: str, *options: str) -> None:
        files = f"-keyout {name}.key -out {name}.pem -subj /CN={name}".split()
        self.cluster.check_command(
            "openssl", "req", "-x509", "-config", "/dev/null", "-noenc", *files, *options
        )

    def connect_plain(self, account: str, is_trusted: bool = True) -> RawTerminal:
        issuer = "-CA credentials/authority.pem -CAkey credentials/authority.key" if is_trusted else ""
        self.create_certificate(account, "-newkey", "ed25519", *issuer.split())
        context = self.create_context()
        certificate_file = self.cluster.directory / f"{account}.pem"
        context.load_cert_chain(certificate_file, certificate_file.with_suffix(".key"))
        return self.connect(PLAIN_PORT, context)

    def reload_edge(self) -> None:
        edge = self.cluster.edges["edge-1"]
        reload_count = edge.errors.count("reloaded")
        edge.send_signal(signal.SIGHUP)
        self.assertTrue(wait_until(lambda: edge.errors.count("reloaded") > reload_count))

    def check_plain_echo(self, terminal: RawTerminal) -> None:
        terminal.send(b"order")
        self.assertEqual(terminal.read_bytes(5), b"order")

    def test_a_drain_sends_terminals_to_another_edge_and_exits(self) -> None:
        terminal, plain_terminal = self.log_on("drained", "edge-1"), self.connect_plain("engine")
        terminal.check_echo(b"order")
        self.check_plain_echo(plain_terminal)
        self.assertIn(b"hst_edge_sessions 2", fetch_page("127.0.0.1", METRICS_PORT, "/metrics") or b"")
        self.assertTrue(is_ready())
        self.cluster.edges["edge-1"].send_signal(signal.SIGTERM)
        self.assertEqual(terminal.expect_go_away(), Code.DRAINING)
        self.assertFalse(is_ready())
        self.assertRaises(ConnectionRefusedError, self.connect, EDGE_PORTS["edge-1"])
        self.assertEqual(plain_terminal.connection.recv(1), b"")
        self.resume("drained", terminal, 5, "edge-0").check_echo(b"next")
        self.assertEqual(self.cluster.edges["edge-1"].wait_for_exit(), 0)
        self.cluster.start_edge("edge-1")

    def test_an_edge_that_is_cut_off_sends_go_away_and_is_not_ready(self) -> None:
        terminal = self.log_on("isolated", "edge-1")
        terminal.check_echo(b"order")
        self.addCleanup(drop_packets)
        drop_packets("ip daddr 127.0.0.1")
        terminal.send(b"\4\0\4\0lost")
        self.assertEqual(terminal.expect_go_away(), Code.TIMEOUT)
        self.assertFalse(is_ready())
        drop_packets()
        self.assertTrue(wait_until(is_ready))

    def test_sighup_loads_the_operators_own_certificate(self) -> None:
        terminal = self.log_on("reloaded", "edge-1")
        self.create_certificate("own", "-newkey", "rsa:2048", "-addext", "subjectAltName=IP:127.0.0.1")
        self.addCleanup(self.reload_edge)
        self.addCleanup(self.cluster.file.write_text, self.cluster.file.read_text())
        self.cluster.file.write_text(
            self.cluster.file.read_text() + 'certificate_file = "own.pem"\nkey_file = "own.key"\n'
        )
        self.reload_edge()
        self.connect(EDGE_PORTS["edge-1"], self.create_context(self.cluster.directory / "own.pem"))
        terminal.check_echo(b"order")

    def test_a_token_survives_one_rotation_of_the_keys(self) -> None:
        terminal = self.log_on("rotated", "edge-1")
        logon_token_keys = self.cluster.credentials_directory / "token-keys"
        self.addCleanup(logon_token_keys.write_text, logon_token_keys.read_text())
        self.cluster.check_command("hst", "init", "--directory", ".", "--rotate-token-key")
        self.cluster.stop_edge("edge-0")
        self.cluster.start_edge("edge-0")
        terminal = self.resume("rotated", terminal, 0, "edge-0")
        terminal.check_echo(b"order")
        self.resume("rotated", terminal, 5, "edge-1").check_echo(b"next")

    def test_the_plain_mode_trades_as_its_certificate_through_a_move_and_a_failover(self) -> None:
        terminal = self.connect_plain("plain")
        self.check_plain_echo(terminal)
        for name in ("gateway-0", "gateway-1"):
            self.cluster.move_account("plain", name)
            self.assertEqual(self.cluster.find_gateway("plain"), name)
            self.check_plain_echo(terminal)
        self.cluster.stop_nodes(["gateway-1"])
        self.check_plain_echo(terminal)
        self.cluster.start_nodes(["gateway-1"])
        self.cluster.wait_for_replication()
        self.cluster.check_ctl("disconnect", "plain")
        self.assertRaises(ssl.SSLError, terminal.read_bytes, 1)

    def test_the_plain_mode_needs_a_trusted_certificate(self) -> None:
        for terminal in (self.connect(PLAIN_PORT), self.connect_plain("untrusted", is_trusted=False)):
            self.assertRaises((ssl.SSLError, ConnectionError), self.check_plain_echo, terminal)
