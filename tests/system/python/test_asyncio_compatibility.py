import asyncio
import pickle

import hst
from cluster import ClusterTestCase


class AsyncioCompatibilityTest(ClusterTestCase):
    async def asyncSetUp(self) -> None:
        await self.start_cluster("--application", "echo")

    async def test_wait_closed_works_after_a_cancelled_one_and_the_addresses_stay(self) -> None:
        _, writer = await self.log_on()
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(writer.wait_closed(), 0.01)
        writer.close()
        await writer.wait_closed()
        self.assertEqual(writer.get_extra_info("peername")[0], "127.0.0.1")

    async def test_write_buffer_limits_control_drain(self) -> None:
        reader, writer = await self.log_on(send_buffer_size=4096)
        transport = writer.transport
        self.assertEqual(transport.get_write_buffer_limits(), (2**14, 2**16))
        self.assertRaises(ValueError, transport.set_write_buffer_limits, 1, 2)
        transport.set_write_buffer_limits(low=2**20)
        writer.writelines([bytes(50_000)] * 2)
        await writer.drain()
        self.assertGreater(transport.get_write_buffer_size(), 2**16)
        transport.set_write_buffer_limits(0)
        await writer.drain()
        self.assertEqual(transport.get_write_buffer_size(), 0)
        await reader.readexactly(100_000)
        writer.close()
        await writer.wait_closed()

    async def test_protocol_can_be_replaced(self) -> None:
        _, writer = await self.log_on()
        self.assertIsInstance(writer.transport.get_protocol(), asyncio.StreamReaderProtocol)
        new_reader = asyncio.StreamReader()
        writer.transport.set_protocol(asyncio.StreamReaderProtocol(new_reader))
        writer.write(b"order")
        writer.write_eof()
        self.assertEqual(await new_reader.read(), b"order")
        await writer.wait_closed()

    async def test_errors_can_be_pickled(self) -> None:
        reader, writer = await self.log_on()
        writer.write(b"order")
        await reader.readexactly(5)
        writer.transport.abort()
        with self.assertRaises(hst.ConnectionFailedError) as failure:
            await writer.wait_closed()
        self.assertEqual(str(pickle.loads(pickle.dumps(failure.exception))), str(failure.exception))
        await failure.exception.resolve_final_offset()
        self.assertEqual(await pickle.loads(pickle.dumps(failure.exception)).resolve_final_offset(), 5)
        rejection = pickle.loads(pickle.dumps(hst.LogonRejectedError("expired", "unauthorized", 2)))
        self.assertEqual(
            (str(rejection), rejection.reason_code, rejection.retry_delay), ("expired", "unauthorized", 2)
        )
