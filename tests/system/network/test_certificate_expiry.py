import signal
from http.client import HTTPConnection

from isolated_cluster import DEFAULT_HOSTS, IsolatedClusterTestCase, run_init, wait_until


def fetch_readiness(node_index: int) -> tuple[int, bytes]:
    connection = HTTPConnection("127.0.0.1", 9000 + node_index)
    try:
        connection.request("GET", "/readyz")
        response = connection.getresponse()
        return response.status, response.read()
    finally:
        connection.close()


class CertificateExpiryTest(IsolatedClusterTestCase):
    async def rotate_certificates(self, validity: str) -> None:
        await run_init(self.directory, "--rotate-certificates", "--certificate-validity", validity)
        for process in self.processes.values():
            process.send_signal(signal.SIGHUP)

    async def wait_for_readiness(self, *expected: object) -> None:
        await wait_until(
            lambda: {fetch_readiness(index) for index in range(len(DEFAULT_HOSTS))} == {expected}
        )

    async def test_nodes_are_not_ready_until_their_certificates_are_renewed(self) -> None:
        await self.create_cluster("metrics_address = '127.0.0.1:900{index}'")
        await self.start_nodes()
        await self.wait_for_readiness(200, b"serving\n")
        await self.rotate_certificates("6s")
        await self.wait_for_readiness(503, b"certificate_expired\n")
        message = "has expired, so logons"
        await wait_until(lambda: all(message in self.read_log(name) for name in DEFAULT_HOSTS))
        await self.rotate_certificates("1h")
        await self.wait_for_readiness(200, b"serving\n")
        await self.check_connect_command()
