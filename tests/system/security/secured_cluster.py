"""A test case whose cluster's credentials can be replaced, with the openssl program, before it starts."""

import asyncio
import pathlib
import subprocess
import tempfile
import unittest

from hst import venue

NODE_NAMES = ("admission-0", "gateway-0", "gateway-1", "gateway-2")
P256 = "ec -pkeyopt ec_paramgen_curve:P-256"
TIMEOUT = 60


class SecuredClusterTestCase(unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        asyncio.get_running_loop().set_debug(False)
        self.directory = pathlib.Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.cluster_file = self.directory / "cluster.toml"
        self.credentials = self.directory / "credentials"
        self.log_file = self.directory / "nodes.log"
        options = "--admissions 1 --gateways 3 --application echo".split()
        subprocess.check_output(["hst", "init", "--directory", str(self.directory), *options])

    def add_node_settings(self, text: str) -> None:
        self.cluster_file.write_text(self.cluster_file.read_text().replace("[node]\n", f"[node]\n{text}\n"))

    def start_cluster(self) -> None:
        with self.log_file.open("a") as log:
            arguments = ["hst", "up", "--directory", str(self.directory)]
            process = self.enterContext(subprocess.Popen(arguments, stdout=subprocess.PIPE, stderr=log))
        self.addCleanup(process.terminate)
        assert process.stdout is not None
        self.assertEqual(process.stdout.readline(), b"ready\n", self.log_file.read_text())

    def run_command(self, command_line: str, input_text: str = "", expected_status: int = 0) -> str:
        """Return stdout, or stderr after the expected failure. Paths are relative to the credentials."""
        command, *arguments = command_line.split()
        if command == "ctl":
            arguments = ["--reply-timeout", "20s", *arguments]
        arguments = ["hst", command, "--cluster", str(self.cluster_file), *arguments]
        result = subprocess.run(
            arguments, input=input_text, capture_output=True, text=True, timeout=TIMEOUT, cwd=self.credentials
        )
        self.assertEqual(result.returncode, expected_status, result.stderr)
        return result.stdout + result.stderr if expected_status else result.stdout

    async def run_ctl(self, arguments: str, expected_status: int = 0) -> str:
        return await asyncio.to_thread(self.run_command, f"ctl {arguments}", "", expected_status)

    def run_openssl(self, arguments: str, input_bytes: bytes = b"") -> bytes:
        return subprocess.check_output(
            ["openssl", *arguments.split()],
            input=input_bytes,
            stderr=subprocess.DEVNULL,
            cwd=self.credentials,
        )

    def issue_certificate(self, path: str, options: str, key_type: str = P256) -> None:
        pem = self.run_openssl(f"req -x509 -config /dev/null -noenc -keyout - -newkey {key_type} {options}")
        (self.credentials / path).write_bytes(pem)

    async def log_on(self, account: str) -> venue.Streams:
        token = self.run_command(f"token --account {account}")
        streams = await venue.log_on(*venue.read_cluster_file(self.cluster_file), token)
        self.addCleanup(lambda: streams[1].transport.abort())
        return streams

    async def check_echo(self, streams: venue.Streams) -> None:
        streams[1].write(b"order\n")
        self.assertEqual(await asyncio.wait_for(streams[0].readline(), TIMEOUT), b"order\n")

    async def check_closed(self, streams: venue.Streams, expected_reason: str) -> None:
        with self.assertRaisesRegex(ConnectionError, expected_reason):
            await asyncio.wait_for(streams[0].read(), TIMEOUT)
