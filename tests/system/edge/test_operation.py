"""Drains, health checks, certificates and the plain mode."""

import os
import signal
import socket
import ssl

from edge_messages import Code
from raw_terminal import METRICS_PORT, PLAIN_PORT, TIMEOUT, EdgeTestCase, RawTerminal, encode_logon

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

    def connect_plain(self, account: str, authority: str | None = "credentials/authority") -> RawTerminal:
        issuer = f"-CA {authority}.pem -CAkey {authority}.key" if authority else ""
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

    def configure_edge(self, settings: str, replacement: tuple[str, str] = ("", "")) -> None:
        self.addCleanup(self.reload_edge)
        self.addCleanup(self.cluster.file.write_text, self.cluster.file.read_text())
        self.cluster.file.write_text(self.cluster.file.read_text().replace(*replacement) + settings)
        self.reload_edge()

    def connect_through_proxy(self, *header_parts: bytes) -> RawTerminal:
        connection = socket.create_connection(("127.0.0.1", EDGE_PORTS["edge-1"]), TIMEOUT, ("127.0.1.7", 0))
        connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        wrapped = self.create_context().wrap_socket(
            connection, server_hostname="127.0.0.1", do_handshake_on_connect=False
        )
        self.enterContext(wrapped)
        for part in header_parts:
            os.write(wrapped.fileno(), part)
        wrapped.do_handshake()
        return RawTerminal(wrapped)

    def run_authority(self, *options: str) -> None:
        (self.cluster.directory / "index.txt").touch()
        (self.cluster.directory / "ca.cnf").write_text("[ca]\ndefault_ca = ca\ndatabase = index.txt\n")
        issuer = "-cert traders.pem -keyfile traders.key -md sha256".split()
        self.cluster.check_command("openssl", "ca", "-config", "ca.cnf", *issuer, *options)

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
        self.configure_edge('certificate_file = "own.pem"\nkey_file = "own.key"\n')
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
        for terminal in (self.connect(PLAIN_PORT), self.connect_plain("untrusted", authority=None)):
            self.assertRaises((ssl.SSLError, ConnectionError), self.check_plain_echo, terminal)

    def test_a_revocation_list_ends_and_refuses_only_the_connections_of_its_certificates(self) -> None:
        generate_list = "-gencrl -crldays 1 -out traders.crl".split()
        # An intermediate authority, whose own issuer the edge does not know.
        self.create_certificate("root", "-newkey", "ed25519", "-addext", "basicConstraints=CA:TRUE")
        options = "-newkey rsa:2048 -addext basicConstraints=CA:TRUE -CA root.pem -CAkey root.key"
        self.create_certificate("traders", *options.split())
        self.run_authority(*generate_list)
        self.configure_edge('client_crl_file = "traders.crl"\n', ("credentials/authority.pem", "traders.pem"))
        revoked, other = self.connect_plain("revoked", "traders"), self.connect_plain("other", "traders")
        self.check_plain_echo(revoked)
        self.check_plain_echo(other)
        self.run_authority("-revoke", "revoked.pem")
        self.run_authority(*generate_list)
        self.reload_edge()
        for terminal in (revoked, self.connect(PLAIN_PORT, revoked.connection.context)):
            self.assertRaises((ssl.SSLError, ConnectionError), self.check_plain_echo, terminal)
        self.check_plain_echo(other)
        self.check_plain_echo(self.connect_plain("later", "traders"))

    def test_only_proxy_addresses_may_and_must_send_a_proxy_header(self) -> None:
        line = b"PROXY TCP4 192.0.2.7 192.0.2.1 4321 443\r\n"
        binary_start = b"\r\n\r\n\0\r\nQUIT\n"
        self.configure_edge('proxy_addresses = ["127.0.1.8/29", "::1"]\n')
        self.assertRaises((ssl.SSLError, ConnectionError), self.connect_through_proxy, line)
        self.configure_edge("", ("1.8/29", "1.0/29"))
        for header in (b"", binary_start + b"\x21\x11\xff\xff", b"PROXY " + b"x" * 200):
            self.assertRaises((ssl.SSLError, ConnectionError), self.connect_through_proxy, header)
        self.log_on("direct", "edge-1").check_echo(b"order")
        ipv6_body = socket.inet_pton(socket.AF_INET6, "2001:db8::7") + bytes(16) + b"\1\2\1\xbb" + b"\4\0\0"
        for parts, expected_address in (
            ([line[:3], line[3:-1], line[-1:]], "192.0.2.7:4321"),
            ([binary_start + b"\x21\x21\0\x27", ipv6_body], "[2001:db8::7]:258"),
            ([binary_start + b"\x21\x11\0\x0c\xc0\0\2\x09\xc0\0\2\1\1\2\1\xbb"], "192.0.2.9:258"),
            ([binary_start + b"\x20\0\0\0"], "127.0.1.7:"),
        ):
            terminal = self.connect_through_proxy(*parts)
            terminal.send(encode_logon("invalid"))
            self.assertEqual(terminal.expect_close().code, Code.UNAUTHORIZED)
            self.assertTrue(wait_until(lambda: expected_address in self.cluster.edges["edge-1"].errors))

    def test_a_revoked_edge_sends_logons_and_resumes_to_another_edge(self) -> None:
        terminal = self.log_on("moved")
        certificate = ("--certificate", "credentials/edges/clients/edge-1.pem")
        self.cluster.check_ctl("revoke", *certificate)
        self.addCleanup(self.cluster.start_edge, "edge-1")
        self.addCleanup(self.cluster.stop_edge, "edge-1")
        self.addCleanup(self.cluster.check_ctl, "unrevoke", *certificate)
        refused = self.connect(EDGE_PORTS["edge-1"])
        refused.send(encode_logon(self.cluster.issue_token("refused")))
        self.assertEqual(refused.expect_go_away(), Code.WRONG_ROLE)
        self.assertFalse(is_ready())
        self.assertEqual(self.start_resume("moved", terminal).expect_go_away(), Code.WRONG_ROLE)
        self.resume("moved", terminal, 0, "edge-0").check_echo(b"order")
