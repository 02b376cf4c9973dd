"""Logon and orders, against the orders application."""

import asyncio
import dataclasses
import socket
import unittest.mock

import hst
from cluster import ClusterTestCase
from hst import venue


class VenueTest(ClusterTestCase):
    async def test_each_order_is_answered_once_across_moves_at_30_percent_loss(self) -> None:
        await self.start_cluster("--loss", "0.3")
        reader, writer = await venue.log_on(self.addresses, self.config, self.token, report_rate=2000)
        replies: list[tuple[int, int]] = []
        report_sequences: list[int] = []

        async def read_messages() -> None:
            while message := await venue.read_message(reader):
                if isinstance(message, venue.Reply):
                    replies.append((message.sequence, message.order_index))
                else:
                    report_sequences.append(message.sequence)

        reading = asyncio.create_task(read_messages())
        orders = b"".join(venue.encode_order(1000 + index, bytes(77), reply_size=65) for index in range(500))
        for index, offset in enumerate(range(0, len(orders), 5000), start=1):  # Each move splits an order.
            writer.write(orders[offset : offset + 5000])
            await self.move_account(f"gateway-{index % 2}")
        writer.write_eof()
        await reading
        self.assertEqual(replies, [(1000 + index, index) for index in range(500)])
        self.assertEqual(report_sequences, list(range(max(len(report_sequences), 1))))

    async def test_a_rejected_logon_has_the_reason(self) -> None:
        await self.start_cluster()
        with self.assertRaisesRegex(venue.LogonRejectedError, "invalid signature"):
            await venue.log_on(self.addresses, self.config, self.token.replace("alice", "bob"))

    async def test_logon_does_not_wait_for_a_silent_admission_node(self) -> None:
        await self.start_cluster()
        with socket.socket(type=socket.SOCK_DGRAM) as silent_node:
            silent_node.bind(("127.0.0.1", 0))
            addresses = [silent_node.getsockname(), *self.addresses]
            config = dataclasses.replace(self.config, liveness_timeout=600)
            with unittest.mock.patch("random.sample", return_value=addresses):
                _, writer = await asyncio.wait_for(venue.log_on(addresses, config, self.token), 60)
            self.assertTrue(silent_node.recv(1, socket.MSG_DONTWAIT))
        writer.close()
        await writer.wait_closed()

    async def test_a_close_by_the_gateway_is_an_error_with_its_reason(self) -> None:
        await self.start_cluster()
        reader, writer = await self.log_on()
        writer.write(venue.encode_order(7) + venue.encode_order(8, reply_size=1))
        self.assertEqual(await venue.read_message(reader), venue.Reply(7, 0, 0, b""))
        with self.assertRaisesRegex(hst.ConnectionFailedError, "closed_by_peer.*reply_size") as raised:
            await venue.read_message(reader)
        self.assertEqual(await raised.exception.resolve_final_offset(), 24)
