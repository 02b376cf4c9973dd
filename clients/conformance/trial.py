"""One run of a client's program against mock edges on loopback ports."""

import asyncio
import contextlib
import re
import ssl
import subprocess
import tempfile
from collections.abc import Awaitable, Callable, Sequence
from pathlib import Path

from edge_messages import Logon
from mock_connection import ConformanceError, MockConnection, require_equal
from websockets.exceptions import ConnectionClosed
from websockets.legacy.server import WebSocketServerProtocol, serve
from websockets.typing import Subprotocol

HOST = "127.0.0.1"
LOGON_TOKEN = b"logon-token"
CASE_TIMEOUT = 120
MAX_CONCURRENT_CASE_COUNT = 4


class Trial:
    def __init__(self, command: Sequence[str], is_websocket: bool, directory: Path) -> None:
        self.addresses: list[str] = []
        self.connections: asyncio.Queue[MockConnection] = asyncio.Queue()
        self.exit_stack = contextlib.AsyncExitStack()
        self._command = command
        self._is_websocket = is_websocket
        self._directory = directory
        self._authority_file = directory / "authority.pem"
        self._authority_file.touch()

    async def start_edge(self, certificate_host: str = HOST, is_trusted: bool = True) -> None:
        name = f"edge-{len(self.addresses)}"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(*self._create_certificate(name, certificate_host))
        trusted_file = self._create_certificate(name if is_trusted else "other", certificate_host)[0]
        self._authority_file.write_text(self._authority_file.read_text() + trusted_file.read_text())
        if self._is_websocket:
            subprotocols = [Subprotocol("hst.1")]
            options = serve(
                self._serve_websocket, HOST, 0, ssl=context, subprotocols=subprotocols, max_size=None
            )
            server = (await options).server
        else:
            server = await asyncio.start_server(self._serve_tls, HOST, 0, ssl=context)
        self.exit_stack.callback(server.close)
        self.addresses.append(f"{HOST}:{server.sockets[0].getsockname()[1]}")

    async def start_client(self, data: bytes = b"") -> None:
        """Starts an edge too, unless the case has done that."""
        if not self.addresses:
            await self.start_edge()
        token_file = self._directory / "token"
        token_file.write_bytes(LOGON_TOKEN)
        pipe = subprocess.PIPE
        self._process = await asyncio.create_subprocess_exec(
            *self._command,
            self._authority_file,
            token_file,
            *self.addresses,
            stdin=pipe,
            stdout=pipe,
            stderr=pipe,
        )
        self.exit_stack.push_async_callback(self._stop_client)
        self.write_input(data)

    def write_input(self, data: bytes) -> None:
        assert self._process.stdin
        self._process.stdin.write(data)

    def close_input(self) -> None:
        assert self._process.stdin
        self._process.stdin.close()

    async def read_output(self, size: int = -1) -> bytes:
        """Without `size`, reads up to the end."""
        assert self._process.stdout
        return await (self._process.stdout.read() if size < 0 else self._process.stdout.readexactly(size))

    def start_reading_output(self, size: int) -> asyncio.Task[bytes]:
        task = asyncio.create_task(self.read_output(size))
        self.exit_stack.push_async_callback(lambda: asyncio.wait([task]))
        self.exit_stack.callback(task.cancel)
        return task

    async def receive_logon(self) -> tuple[MockConnection, Logon]:
        connection = await self.connections.get()
        logon = await connection.read_logon()
        require_equal("the logon token", logon.logon_token, LOGON_TOKEN)
        return connection, logon

    async def accept_session(self, saved_offset: int = 0, resume_token: bytes = b"token-0") -> MockConnection:
        connection, logon = await self.receive_logon()
        await connection.accept_logon(logon, saved_offset, resume_token)
        return connection

    async def expect_completion(self, expected_output: bytes = b"") -> None:
        require_equal("the output", await self.read_output(), expected_output)
        require_equal("the exit status", await self._process.wait(), 0)

    async def expect_failure(self, saved_offset: int, sent_offset: int, expected_output: bytes = b"") -> None:
        assert self._process.stderr
        require_equal("the output", await self.read_output(), expected_output)
        errors = (await self._process.stderr.read()).decode(errors="replace")
        expected_lines = [f"saved_offset={saved_offset} sent_offset={sent_offset}"]
        require_equal(
            f"the result in {errors!r}",
            re.findall(r"saved_offset=\d+ sent_offset=\d+", errors),
            expected_lines,
        )
        require_equal("the exit status", await self._process.wait(), 1)
        require_equal("the number of further connections", self.connections.qsize(), 0)

    async def _stop_client(self) -> None:
        with contextlib.suppress(ProcessLookupError):
            self._process.kill()
        await self._process.communicate()

    def _create_certificate(self, name: str, host: str) -> tuple[Path, Path]:
        certificate_file, key_file = self._directory / f"{name}.pem", self._directory / f"{name}.key"
        if not certificate_file.exists():
            options = "req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 1".split()
            options += ["-subj", f"/CN={name}", "-addext", f"subjectAltName=IP:{host}"]
            options += ["-out", str(certificate_file), "-keyout", str(key_file)]
            subprocess.run(["openssl", *options], check=True, capture_output=True)
        return certificate_file, key_file

    def _add_connection(self, connection: MockConnection) -> None:
        self.exit_stack.callback(connection.reset_connection)
        self.connections.put_nowait(connection)

    def _serve_tls(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        async def send_bytes(data: bytes) -> None:
            writer.write(data)

        self._add_connection(MockConnection(reader, send_bytes, writer.transport))

    async def _serve_websocket(self, websocket: WebSocketServerProtocol) -> None:
        async def send_bytes(data: bytes) -> None:
            with contextlib.suppress(ConnectionClosed):
                await websocket.send(data)

        reader = asyncio.StreamReader()
        self._add_connection(MockConnection(reader, send_bytes, websocket.transport))
        if websocket.subprotocol != "hst.1":
            return reader.set_exception(ConformanceError("the client has not offered the subprotocol hst.1"))
        with contextlib.suppress(ConnectionClosed):
            async for message in websocket:
                if isinstance(message, str):
                    return reader.set_exception(ConformanceError("the client has sent a text message"))
                reader.feed_data(message)
        reader.feed_eof()


Case = Callable[[Trial], Awaitable[None]]


async def run_cases(cases: Sequence[Case], command: Sequence[str], is_websocket: bool) -> int:
    """Prints a line for each case, and returns the number of failures."""
    semaphore = asyncio.Semaphore(MAX_CONCURRENT_CASE_COUNT)

    async def run_case(case: Case) -> bool:
        async with semaphore:
            try:
                with tempfile.TemporaryDirectory() as directory:
                    trial = Trial(command, is_websocket, Path(directory))
                    async with trial.exit_stack, asyncio.timeout(CASE_TIMEOUT):
                        await case(trial)
            except (ConformanceError, EOFError, OSError) as error:
                print(f"FAILED {case.__name__}: {error!r}", flush=True)
                return False
        print(f"passed {case.__name__}", flush=True)
        return True

    return (await asyncio.gather(*map(run_case, cases))).count(False)
