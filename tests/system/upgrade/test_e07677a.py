"""The first release that keeps three copies of each log."""

import shutil
import signal

from upgrade_cluster import CURRENT, NODE_NAMES, RELEASED, UpgradeTestCase


class UpgradeTest(UpgradeTestCase):
    async def read_new_orders(self, program: str) -> list[bytes]:
        output = await self.run_command(f"log --raw --cursor-file {self.directory / 'cursor'}", program)
        return output.splitlines()

    async def check_upgrade(self, signal_number: int) -> None:
        await self.start_nodes(RELEASED, *NODE_NAMES)
        await self.wait_for_replication(RELEASED)
        await self.start_traders()
        orders = await self.read_new_orders(RELEASED)
        await self.stop_nodes(signal_number, *NODE_NAMES)
        await self.start_upgraded_cluster()
        await self.wait_for_replies()
        await self.verify_orders()
        self.assertEqual(self.count_connections_with_orders(), {2})
        orders += await self.read_new_orders(CURRENT)
        self.assertCountEqual(
            orders, [order for trader in self.traders for order in trader.orders.splitlines()]
        )

    async def test_released_clients_move_and_learn_their_final_offsets(self) -> None:
        await self.check_released_clients()

    async def test_upgrade_costs_each_trader_one_logon(self) -> None:
        await self.check_upgrade(signal.SIGINT)

    async def test_upgrade_after_a_crash_gives_each_trader_its_final_offset(self) -> None:
        await self.check_upgrade(signal.SIGKILL)

    async def test_released_clients_resume_after_the_loss_of_a_node(self) -> None:
        await self.start_upgraded_cluster()
        await self.start_traders("--resume")
        for name in ("gateway-0", "gateway-2"):
            await self.stop_nodes(signal.SIGKILL, name)
            shutil.rmtree(self.directory / "logs" / name)
            await self.wait_for_replies()
            await self.start_nodes(CURRENT, name)
            await self.wait_for_replication()
        await self.verify_orders()
        self.assertEqual(self.get_connection_counts(), {1})
        self.assertGreater(sum(trader.resume_count for trader in self.traders), 0)
