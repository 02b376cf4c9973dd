"""The reader and the writer, against the echo application."""

import asyncio
import os
import random
import socket
import unittest.mock

import hst
from cluster import ClusterTestCase


def count_descriptors() -> int:
    return len(os.listdir("/proc/self/fd"))


async def wait_until_stalled(writer: hst.StreamWriter) -> None:
    saved_offset = None
    while saved_offset != (saved_offset := writer.get_extra_info("saved_offset")):
        await asyncio.sleep(0.5)


class StreamsTest(ClusterTestCase):
    async def asyncSetUp(self) -> None:
        await self.start_cluster("--application", "echo")

    async def test_stream_is_intact_across_moves_and_a_half_close(self) -> None:
        reader, writer = await self.log_on(send_buffer_size=30_000)
        first_epoch = writer.get_extra_info("epoch")

        async def move_repeatedly() -> None:
            for index in range(1, 11):
                await self.move_account(f"gateway-{index % 2}")

        echo = asyncio.create_task(reader.read())
        moves = asyncio.create_task(move_repeatedly())
        generator = random.Random(1)
        written = bytearray()
        while not moves.done():
            chunk = generator.randbytes(generator.choice([1, 100, 50_000]))
            writer.write(chunk)
            writer.write(memoryview(bytearray(chunk))[::2])
            written += chunk + chunk[::2]
            await writer.drain()
        await moves
        self.assertGreaterEqual(writer.get_extra_info("epoch"), first_epoch + 9)
        writer.write_eof()
        self.assertTrue(await echo == written)
        self.assertTrue(reader.at_eof())
        await writer.wait_closed()
        log_sizes = [len(await self.read_log(gateway)) for gateway in ("gateway-0", "gateway-1")]
        self.assertEqual(sum(log_sizes), len(written))
        self.assertGreater(min(log_sizes), 0)

    async def test_a_reader_that_does_not_read_blocks_the_writer(self) -> None:
        reader, writer = await self.log_on(send_buffer_size=2**20, receive_buffer_size=2**20)
        size = 40 << 20  # More than the buffers of both sides.
        writer.write(bytes(size))
        drain = asyncio.create_task(writer.drain())
        await wait_until_stalled(writer)
        self.assertFalse(drain.done())
        writer.write_eof()
        self.assertEqual(len(await reader.read()), size)
        await drain

    async def test_a_read_above_the_limit_gets_the_bytes_that_arrived_while_reading_was_paused(self) -> None:
        reader, writer = await self.log_on()
        for _ in range(2):
            writer.write(bytes(200_000))
            await wait_until_stalled(writer)
        self.assertEqual(await asyncio.wait_for(reader.readexactly(400_000), 20), bytes(400_000))

    async def test_close_saves_the_backlog_and_releases_the_descriptors(self) -> None:
        descriptor_count = count_descriptors()
        _, writer = await self.log_on(send_buffer_size=10_000)
        data = random.Random(2).randbytes(300_000)
        writer.write(data)
        writer.close()
        self.assertTrue(writer.is_closing())
        self.assertRaises(RuntimeError, writer.write, b"late")
        await writer.wait_closed()
        self.assertEqual(count_descriptors(), descriptor_count)
        self.assertTrue(await self.read_log("gateway-0") == data)

    async def test_a_crash_raises_after_the_buffered_bytes_and_resolves_the_final_offset(self) -> None:
        reader, writer = await self.log_on()
        writer.write(b"first\nsecond\nthi")
        self.assertEqual(await reader.readline(), b"first\n")
        await self.kill_node("gateway-0")
        writer.write(b"in doubt")
        await self.start_server("node", "--cluster", self.cluster_file, "--name", "gateway-0")

        with self.assertRaises(hst.ConnectionFailedError) as raised:
            await writer.wait_closed()
        error = raised.exception
        self.assertEqual((error.cause, error.saved_offset, error.sent_offset), ("owner_lost", 16, 24))
        self.assertEqual(await error.resolve_final_offset(), 16)
        # The final offset can precede the seal on the disk of gateway-0, but the feed waits for it.
        self.assertEqual(await self.run_command("log", "--account", "alice", "--raw"), b"first\nsecond\nthi")
        self.assertEqual(await reader.readline(), b"second\n")
        for operation in (
            reader.readline(),
            reader.read(),
            reader.read(1),
            reader.readexactly(1),
            writer.drain(),
        ):
            with self.assertRaises(hst.ConnectionFailedError):
                await operation
        self.assertEqual(error.partial, b"thi")
        self.assertFalse(reader.at_eof())
        self.assertRaises(hst.ConnectionFailedError, writer.write, b"late")

    async def test_a_crash_raises_after_the_bytes_that_arrived_while_reading_was_paused(self) -> None:
        reader, writer = await self.log_on()
        data = random.Random(3).randbytes(2_000_000)
        for offset in (0, 1_000_000):
            writer.write(data[offset : offset + 1_000_000])
            await wait_until_stalled(writer)
        await self.kill_node("gateway-0")
        writer.write(b"in doubt")
        await self.start_server("node", "--cluster", self.cluster_file, "--name", "gateway-0")
        with self.assertRaises(hst.ConnectionFailedError) as raised:
            await writer.wait_closed()
        await raised.exception.resolve_final_offset()
        self.assertTrue(await reader.readexactly(len(data)) == data)
        with self.assertRaises(hst.ConnectionFailedError):
            await reader.read(1)

    async def test_offsets_continue_from_initial_offset(self) -> None:
        reader, writer = await hst.log_on(self.addresses, self.config, self.token, initial_offset=100)
        writer.write(b"order")
        await reader.readexactly(5)
        self.assertEqual(writer.get_extra_info("saved_offset"), 105)
        writer.close()
        await writer.wait_closed()

    async def test_abort_ends_a_drain_and_the_final_offset_matches_the_log(self) -> None:
        reader, writer = await self.log_on(send_buffer_size=100_000)
        writer.write(bytes(10_000_000))
        drain = asyncio.create_task(writer.drain())
        await reader.readexactly(200_000)
        writer.transport.abort()
        with self.assertRaises(hst.ConnectionFailedError) as raised:
            await drain
        self.assertEqual(await raised.exception.resolve_final_offset(), len(await self.read_log("gateway-0")))

    async def test_an_exception_inside_the_native_callback_fails_the_connection(self) -> None:
        descriptor_count = count_descriptors()
        reader, writer = await self.log_on()
        with unittest.mock.patch.object(reader, "feed_data", side_effect=MemoryError):
            writer.write(b"order")
            with self.assertRaisesRegex(hst.ConnectionFailedError, "local_error.*MemoryError") as raised:
                await reader.read()
        self.assertIsNone(await raised.exception.resolve_final_offset())
        self.assertIsInstance(self.loop_errors.pop()["exception"], MemoryError)
        self.assertEqual(count_descriptors(), descriptor_count)

    async def test_the_handshake_verifies_the_server_name(self) -> None:
        with self.assertRaises(hst.ConnectionFailedError) as raised:
            await hst.open_connection(*self.addresses[0], self.config, server_name="gateway-0")
        self.assertEqual(raised.exception.cause, "handshake_failed")
        self.assertEqual(await raised.exception.resolve_final_offset(), 0)

    async def test_a_cancelled_handshake_releases_the_descriptors(self) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as silent_server:
            silent_server.bind(("127.0.0.1", 0))
            descriptor_count = count_descriptors()
            with self.assertRaises(TimeoutError):
                await asyncio.wait_for(
                    hst.open_connection("localhost", silent_server.getsockname()[1], self.config), 0.3
                )
            async with asyncio.timeout(20):
                while count_descriptors() > descriptor_count:
                    await asyncio.sleep(0.01)

    async def test_an_invalid_argument_is_named(self) -> None:
        host, port = self.addresses[0]
        authority_file = self.config.authority_file
        for config, expected_message in [
            (hst.Config(self.directory / "absent.pem"), "authority_file=.*absent.pem.*No such file"),
            (hst.Config(authority_file, liveness_timeout=0), "liveness_timeout=0 must be"),
            (hst.Config(authority_file, send_buffer_size=-1), "send_buffer_size=-1 must be"),
        ]:
            with self.assertRaisesRegex(ValueError, expected_message):
                await hst.open_connection(host, port, config)
        with self.assertRaisesRegex(ValueError, str(port + 65536)):
            await hst.open_connection(host, port + 65536, self.config)


class SilentOwnerTest(ClusterTestCase):
    async def close_at_silent_owner(self, final_offset_timeout: float | None) -> int | None:
        descriptor_count = count_descriptors()
        _, writer = await self.log_on(liveness_timeout=3, final_offset_timeout=final_offset_timeout)
        await self.kill_node("gateway-0")
        writer.write(b"in doubt")
        writer.close()
        with self.assertRaises(hst.ConnectionFailedError) as raised:
            await writer.wait_closed()
        self.assertEqual((raised.exception.saved_offset, raised.exception.sent_offset), (0, 8))
        final_offset = await raised.exception.resolve_final_offset()
        self.assertEqual(count_descriptors(), descriptor_count)
        return final_offset

    async def test_one_copy_of_the_log_leaves_the_final_offset_unknown(self) -> None:
        await self.start_cluster("--application", "echo", "--replica-count", "1")
        self.assertIsNone(await self.close_at_silent_owner(final_offset_timeout=0.1))

    async def test_replicas_resolve_the_final_offset(self) -> None:
        await self.start_cluster("--application", "echo")
        self.assertEqual(await self.close_at_silent_owner(final_offset_timeout=None), 0)
