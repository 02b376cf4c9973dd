"""Each received byte is delivered once, and only a saved stream ends in an EOF."""

import asyncio
import struct
import sys
import threading
import types
import unittest

import hst
from cluster import ClusterTestCase
from hst import venue


class RecordingProtocol(asyncio.Protocol):
    """Aborts the connection in data_received()."""

    def __init__(self, transport: asyncio.WriteTransport) -> None:
        self.transport = transport
        self.received_bytes = b""

    def data_received(self, data: bytes) -> None:
        self.received_bytes += data
        self.transport.abort()


class StreamEndTest(ClusterTestCase):
    async def asyncSetUp(self) -> None:
        await self.start_cluster("--application", "echo")

    async def test_abort_in_data_received_repeats_no_byte(self) -> None:
        _, writer = await self.log_on()
        protocol = RecordingProtocol(writer.transport)
        writer.transport.set_protocol(protocol)
        writer.write(b"fill")
        with self.assertRaises(hst.ConnectionFailedError) as raised:
            await writer.wait_closed()
        await raised.exception.resolve_final_offset()
        self.assertEqual(protocol.received_bytes, b"fill")

    async def test_bytes_that_are_acknowledged_after_close_reach_the_reader(self) -> None:
        reader, writer = await self.log_on(send_buffer_size=2**20, receive_buffer_size=2**20)
        # The gateway buffers 16 MiB of output, so it saves the last byte only after acknowledgements.
        writer.write(bytes(24 << 20))
        writer.close()
        try:
            await writer.wait_closed()
        except hst.ConnectionFailedError as error:
            await error.resolve_final_offset()
        self.assertEqual(await reader.readexactly(2**20), bytes(2**20))

    async def test_close_is_a_logoff_in_the_end_event(self) -> None:
        _, writer = await self.log_on(send_buffer_size=2**20, receive_buffer_size=2**16)
        writer.write(bytes(2**19))  # The echo exceeds the receive buffer, so the stream cannot complete.
        writer.close()
        await writer.wait_closed()
        self.assertRegex(await self.wait_for_end_event(), b"cause=closed_by_peer.*reason=shutting_down")

    @unittest.skipUnless(hasattr(asyncio.StreamWriter, "__del__"), "asyncio does not close a dropped writer")
    async def test_a_dropped_writer_is_no_logoff_in_the_end_event(self) -> None:
        _, writer = await self.log_on(send_buffer_size=2**20, receive_buffer_size=2**16)
        writer.write(bytes(2**19))
        with self.assertWarns(ResourceWarning):
            del writer
        end_event = await self.wait_for_end_event()
        self.assertIn(b"cause=closed_by_peer", end_event)
        self.assertNotIn(b"shutting_down", end_event)

    @unittest.skipUnless(hasattr(asyncio.StreamWriter, "__del__"), "asyncio does not close a dropped writer")
    async def test_a_dropped_writer_without_unread_replies_saves_its_bytes_and_is_no_logoff(self) -> None:
        _, writer = await self.log_on()
        writer.write(b"order")
        with self.assertWarns(ResourceWarning):
            del writer
        self.assertIn(b"cause=closed_by_peer", await self.wait_for_end_event())
        self.assertEqual(await self.run_command("log", "--raw"), b"order")

    @unittest.skipUnless(hasattr(asyncio.StreamWriter, "__del__"), "asyncio does not close a dropped writer")
    async def test_a_writer_that_another_thread_frees_is_closed_by_the_event_loop(self) -> None:
        writers = [(await self.log_on())[1]]
        transport = writers[0].transport
        thread = threading.Thread(target=writers.clear)
        with self.assertWarns(ResourceWarning):
            thread.start()
            thread.join()
        self.assertFalse(transport.is_closing())
        await asyncio.sleep(0)
        self.assertTrue(transport.is_closing())
        self.assertNotIn(b"shutting_down", await self.wait_for_end_event())

    async def wait_for_end_event(self) -> bytes:
        end_event = b""
        async with asyncio.timeout(60):
            while not end_event:
                end_event = (await self.run_command("log", "--events")).partition(b"event=session_end")[2]
        return end_event

    async def test_a_failure_inside_a_message_keeps_its_header(self) -> None:
        reader, writer = await self.log_on()
        truncated_reply = struct.pack("<IHHQII", 100, 1, 4, 7, 0, 0) + b"body"
        writer.write(b"x" + truncated_reply)
        await reader.readexactly(1)
        writer.transport.abort()
        with self.assertRaises(hst.ConnectionFailedError) as raised:
            await venue.read_message(reader)
        self.assertEqual(raised.exception.partial, truncated_reply)
        await raised.exception.resolve_final_offset()

    async def test_drain_right_after_abort_raises_the_offsets(self) -> None:
        reader, writer = await self.log_on()
        writer.write(b"order")
        await reader.readexactly(5)
        writer.transport.abort()
        with self.assertRaises(hst.ConnectionFailedError) as raised:
            await writer.drain()
        self.assertEqual(await raised.exception.resolve_final_offset(), 5)

    async def test_an_eof_that_arrived_before_write_eof_awaits_the_close(self) -> None:
        reader, writer = await self.log_on()
        writer.write(b"reply")
        await reader.readexactly(2)
        reader.feed_eof()  # As for a server that ends its direction first.
        await self.kill_node("gateway-0")
        writer.write(b"unsaved")
        writer.write_eof()
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(reader.read(), 0.1)
        self.assertEqual(await reader.readexactly(3), b"ply")
        self.assertFalse(reader.at_eof())
        writer.transport.abort()
        with self.assertRaises(hst.ConnectionFailedError) as raised:
            await reader.read()
        self.assertEqual(await raised.exception.resolve_final_offset(), 5)

    async def test_an_exception_on_entry_to_the_native_callback_fails_the_connection(self) -> None:
        def raise_on_entry(frame: types.FrameType, event: str, _argument: object) -> None:
            """Raise where the interpreter runs a pending signal's handler."""
            if event == "call" and frame.f_code.co_name == "_dispatch_event":
                raise InterruptedError

        reader, writer = await self.log_on()
        self.addCleanup(sys.setprofile, None)
        sys.setprofile(raise_on_entry)
        writer.write(b"order")
        with self.assertRaisesRegex(hst.ConnectionFailedError, "local_error.*InterruptedError"):
            await asyncio.wait_for(reader.read(), 20)
        self.assertIsInstance(self.loop_errors.pop()["exception"], InterruptedError)


class ReadMessageTest(unittest.IsolatedAsyncioTestCase):
    async def test_a_cancellation_between_header_and_body_loses_no_byte(self) -> None:
        reader = asyncio.StreamReader()
        reader.feed_data(struct.pack("<IHHQII", 28, 1, 4, 7, 0, 0))
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(venue.read_message(reader), 0.01)
        reader.feed_data(b"body")
        reader.feed_eof()
        self.assertEqual(await venue.read_message(reader), venue.Reply(7, 0, 0, b"body"))
