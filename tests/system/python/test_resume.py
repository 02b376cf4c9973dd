"""Resumes after a gateway is killed and its disk is deleted."""

import asyncio
import dataclasses
import json
import os
import signal
from unittest import mock

import hst
from cluster import ClusterTestCase
from hst import _transport, venue


class ResumeTest(ClusterTestCase):
    async def test_orders_replies_and_reports_continue_exactly(self) -> None:
        await self.start_cluster()
        interruptions: list[hst.Interruption] = []
        reader, writer = await venue.log_on(
            self.addresses,
            self.config,
            self.token,
            report_rate=1000,
            failover_timeout=1,
            resume_callback=interruptions.append,
        )
        messages: list[venue.Reply | venue.Report] = []

        async def read_messages() -> None:
            while message := await venue.read_message(reader):
                messages.append(message)

        reading = asyncio.create_task(read_messages())
        failure = asyncio.create_task(self.destroy_node("gateway-0"))
        order_count = 0
        async with asyncio.timeout(60):
            while not interruptions:
                writer.write(venue.encode_order(order_count))
                order_count += 1
                await asyncio.sleep(0.001)
            writer.write_eof()
            await asyncio.gather(reading, failure)
        replies = [
            (message.sequence, message.order_index)
            for message in messages
            if isinstance(message, venue.Reply)
        ]
        self.assertEqual(replies, [(index, index) for index in range(order_count)])
        report_sequences = [message.sequence for message in messages if isinstance(message, venue.Report)]
        self.assertEqual(report_sequences, list(range(max(len(report_sequences), 1))))
        self.assertEqual(interruptions[0].cause, "owner_lost")

    async def test_a_close_during_the_outage_saves_every_byte(self) -> None:
        await self.start_cluster("--application", "echo")
        interruptions: list[hst.Interruption] = []
        _, writer = await hst.log_on(
            self.addresses, self.config, self.token, failover_timeout=1, resume_callback=interruptions.append
        )
        await self.destroy_node("gateway-0")
        writer.write(b"order")
        writer.close()
        await writer.wait_closed()
        self.assertEqual([interruption.final_offset for interruption in interruptions], [0])
        self.assertEqual(await self.run_command("log", "--raw"), b"order")

    async def test_a_close_succeeds_if_the_connection_had_ended_at_the_logon_reply(self) -> None:
        await self.start_cluster("--application", "echo")
        # The library has no information about a connection whose logon reply arrived with a failure.
        with mock.patch.object(_transport.Transport, "_get_info", return_value=None):
            _, writer = await hst.log_on(self.addresses, self.config, self.token, initial_offset=1000)
        writer.write(b"order")
        writer.close()
        await writer.wait_closed()
        self.assertEqual(await self.run_command("log", "--raw"), b"order")

    async def test_an_abort_does_not_wait_for_the_final_offset(self) -> None:
        await self.start_cluster("--application", "echo")
        config = dataclasses.replace(self.config, liveness_timeout=3)
        reader, writer = await hst.log_on(
            self.addresses, config, self.token, failover_timeout=1, resume_callback=lambda _: True
        )
        transport = writer.transport
        assert isinstance(transport, _transport.Transport)
        status = json.loads(await self.run_command("ctl", "--reply-timeout", "20s", "--json", "status"))
        for node in status["nodes"]:
            os.kill(node["pid"], signal.SIGSTOP)
            self.addCleanup(os.kill, node["pid"], signal.SIGCONT)
        async with asyncio.timeout(30):
            while transport._pending_failure is None:
                await asyncio.sleep(0.05)
        transport.abort()
        with self.assertRaises(hst.ConnectionFailedError) as caught:
            await asyncio.wait_for(reader.read(), 10)
        for node in status["nodes"]:
            os.kill(node["pid"], signal.SIGCONT)
        self.assertEqual(await caught.exception.resolve_final_offset(), 0)

    async def test_a_declined_resume_fails_with_the_final_offset(self) -> None:
        await self.start_cluster("--application", "echo")
        reader, writer = await hst.log_on(
            self.addresses, self.config, self.token, failover_timeout=1, resume_callback=lambda _: False
        )
        writer.write(b"saved")
        await reader.readexactly(5)
        await self.destroy_node("gateway-0")
        writer.write(b"stale")
        with self.assertRaises(hst.ConnectionFailedError) as raised:
            await reader.read()
        self.assertEqual(await raised.exception.resolve_final_offset(), 5)
        self.assertEqual(await self.run_command("log", "--raw"), b"saved")
        with self.assertRaisesRegex(ValueError, "require each other"):
            await hst.log_on(self.addresses, self.config, self.token, failover_timeout=1)
