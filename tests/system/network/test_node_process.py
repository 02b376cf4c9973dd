import asyncio
import json
import os
import pathlib
import re
import socket
import time
import unittest.mock

import hst
from isolated_cluster import TIMEOUT, IsolatedClusterTestCase, kill_process, wait_until

METRICS_ADDRESS = ("127.0.0.1", 9100)


async def send_http_request(request: bytes) -> bytes:
    reader, writer = await asyncio.open_connection(*METRICS_ADDRESS)
    writer.write(request)
    response = await asyncio.wait_for(reader.read(), TIMEOUT)
    writer.close()
    return response


def is_metrics_port_open() -> bool:
    with socket.socket() as client:
        return client.connect_ex(METRICS_ADDRESS) == 0


class MetricsServerTest(IsolatedClusterTestCase):
    async def asyncSetUp(self) -> None:
        await self.create_cluster("metrics_address = '127.0.0.1:910{index}'")

    async def test_idle_connections_block_no_request_and_use_few_descriptors(self) -> None:
        await self.start_nodes("admission-0")
        for _ in range(300):
            self.enterContext(socket.create_connection(METRICS_ADDRESS, TIMEOUT))
        self.assertRegex(await send_http_request(b"GET /healthz HTTP/1.0\r\n\r\n"), b"(?s)200 OK.*ok\n")
        self.assertLess(len(os.listdir(f"/proc/{self.processes['admission-0'].pid}/fd")), 100)

    async def test_each_request_has_a_bounded_answer(self) -> None:
        await self.start_nodes("admission-0")
        for request, expected_response in [
            (b"GET /metrics?a=b HTTP/1.1\n\n", b"(?s)200 OK.*hst_"),
            (b"HEAD /metrics HTTP/1.1\r\n\r\n", b"(?s)200 OK.*close\r\n\r\n$"),
            (b"GET /other HTTP/1.1\r\n\r\n", b" 404 "),
            (b"POST /metrics HTTP/1.1\r\n\r\n", b" 501 "),
            (b"\n\n", b" 400 "),
            (b"GET /".ljust(8192, b"a"), b" 431 "),
        ]:
            for response in await asyncio.gather(*(send_http_request(request) for _ in range(20))):
                self.assertRegex(response, expected_response)

    async def test_connections_are_accepted_at_most_once_in_10_ms(self) -> None:
        await self.start_nodes("admission-0")
        start_time = time.monotonic()
        for _ in range(31):
            self.assertIn(b" 404 ", await send_http_request(b"GET /other HTTP/1.1\r\n\r\n"))
        self.assertGreaterEqual(time.monotonic() - start_time, 30 * 0.010)

    async def test_node_trades_while_its_metrics_port_is_in_use(self) -> None:
        with socket.create_server(METRICS_ADDRESS):
            await self.start_nodes()
            await self.check_connect_command()
        await wait_until(is_metrics_port_open)
        self.assertIn("cannot listen on metrics_address", self.read_log("admission-0"))


class OperationTest(IsolatedClusterTestCase):
    async def asyncSetUp(self) -> None:
        await self.create_cluster()

    async def test_node_notifies_the_service_manager(self) -> None:
        await self.start_nodes("admission-0")
        for name, path in [("gateway-0", "@hst-notify"), ("gateway-1", str(self.directory / "notify"))]:
            manager = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
            manager.bind(path.replace("@", "\0"))
            with unittest.mock.patch.dict(os.environ, NOTIFY_SOCKET=path):
                await self.start_nodes(name)
            self.assertEqual(manager.recv(100, socket.MSG_DONTWAIT), b"READY=1")

    async def test_removal_clears_the_mark_and_the_overrides_of_a_gateway(self) -> None:
        await self.start_nodes()
        await self.move_account("gateway-1")
        await self.run_command("ctl", "drain", "gateway-1")
        await kill_process(self.processes["gateway-1"])
        original_text = self.cluster_file.read_text()
        self.cluster_file.write_text(original_text.rpartition("[[nodes]]")[0])
        await self.run_command("ctl", "publish")
        self.assertIsNone(json.loads(await self.run_command("ctl", "--json", "locate", "alice"))["override"])
        await self.run_command("ctl", "undrain", "gateway-1")
        self.assertIn(
            "unknown node", await self.run_command("ctl", "undrain", "gateway-9", expected_status=2)
        )
        self.cluster_file.write_text(original_text)
        await self.run_command("ctl", "publish")
        await self.start_nodes("gateway-1")
        await self.move_account("gateway-1")

    async def test_generated_ports_are_outside_the_ephemeral_range(self) -> None:
        port_range = pathlib.Path("/proc/sys/net/ipv4/ip_local_port_range")  # Of the private network.
        self.addCleanup(port_range.write_text, port_range.read_text())
        port_range.write_text("16384 32767")
        text = await self.generate_cluster_file("--gateways", "200")
        ports = {int(port) for port in re.findall(r"127.0.0.1:(\d+)", text)}
        self.assertGreater(len(ports), 200)
        self.assertEqual(ports & set(range(16384, 32768)), set())

    async def test_fix_gateway_tests_a_silent_client_and_then_logs_it_out(self) -> None:
        self.node_command = [os.environ["FIX_GATEWAY_PATH"]]
        await self.start_nodes()
        reader, writer = await hst.log_on([("admission-0.test", 7000)], self.config, self.token)
        body = "35=A|34=1|49=TRADER|56=VENUE|98=0|108=1|"
        logon = f"8=FIX.4.4|9={len(body)}|{body}".replace("|", "\x01").encode()
        writer.write(logon + b"10=%03d\x01" % (sum(logon) % 256))
        with self.assertRaisesRegex(hst.ConnectionFailedError, "TestRequest") as failure:
            await asyncio.wait_for(reader.read(), TIMEOUT)
        self.assertRegex(b"".join(re.findall(b"\x0135=(.)", failure.exception.partial)), b"^A0*10*5$")
