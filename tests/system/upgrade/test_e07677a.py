"""The first release that keeps three copies of each log."""

import re
import shutil
import signal

from upgrade_cluster import CURRENT, NODE_NAMES, RELEASED, UpgradeTestCase


class UpgradeTest(UpgradeTestCase):
    async def read_new_records(self, program: str) -> list[tuple[str, str]]:
        """Return the account and the hexadecimal payload of each record, which can end within an order."""
        output = await self.run_command(f"log --hex --cursor-file {self.directory / 'cursor'}", program)
        return re.findall(r'account="(.*?)".* data=(\w*)', output.decode())

    async def check_upgrade(self, signal_number: int) -> None:
        await self.start_nodes(RELEASED, *NODE_NAMES)
        await self.wait_for_replication(RELEASED)
        await self.start_traders([RELEASED, CURRENT])
        records = await self.read_new_records(RELEASED)
        await self.stop_nodes(signal_number, *NODE_NAMES)
        await self.start_upgraded_cluster()
        await self.wait_for_replies()
        await self.verify_orders()
        self.assertEqual(self.count_connections_with_orders(), {2})
        records += await self.read_new_records(CURRENT)
        for trader in self.traders:
            payloads = [data for account in trader.accounts for name, data in records if name == account]
            self.assertEqual(bytes.fromhex("".join(payloads)), trader.orders, trader.name)
        feed = await self.run_command("log --raw")
        self.assertEqual(len(feed), sum(len(trader.orders) for trader in self.traders))

    async def test_released_clients_move_and_learn_their_final_offsets(self) -> None:
        await self.check_released_clients()

    async def test_upgrade_costs_each_trader_one_logon(self) -> None:
        await self.check_upgrade(signal.SIGINT)

    async def test_upgrade_after_a_crash_gives_each_trader_its_final_offset(self) -> None:
        await self.check_upgrade(signal.SIGKILL)

    async def test_released_clients_resume_after_the_loss_of_a_node(self) -> None:
        await self.start_upgraded_cluster()
        await self.start_traders([RELEASED, CURRENT], ["--resume"])
        for name in ("gateway-0", "gateway-2"):
            await self.stop_nodes(signal.SIGKILL, name)
            shutil.rmtree(self.directory / "logs" / name)
            await self.wait_for_replies()
            await self.start_nodes(CURRENT, name)
            await self.wait_for_replication()
        await self.verify_orders()
        self.assertEqual(self.get_connection_counts(), {1})
        self.assertGreater(sum(trader.resume_count for trader in self.traders), 0)
