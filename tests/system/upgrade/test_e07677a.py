"""The first release that keeps three copies of each log."""

import shutil
import signal

from upgrade_cluster import CURRENT, FIRST_HALF, NODE_NAMES, RELEASED, SECOND_HALF, UpgradeTestCase


class UpgradeTest(UpgradeTestCase):
    async def read_new_orders(self, program: str) -> list[bytes]:
        output = await self.run_command(f"log --raw --cursor-file {self.directory / 'cursor'}", program)
        return output.splitlines()

    async def test_released_clients_move_and_learn_their_final_offsets(self) -> None:
        await self.check_released_clients()

    async def test_rolling_upgrade_disconnects_nobody(self) -> None:
        await self.start_nodes(RELEASED, *NODE_NAMES)
        await self.wait_for_replication(RELEASED)
        await self.start_traders([RELEASED, CURRENT])
        orders = await self.read_new_orders(RELEASED)
        await self.restart_in_turn(CURRENT, *FIRST_HALF)
        await self.wait_for_replication(RELEASED)
        orders += await self.read_new_orders(RELEASED)
        orders += await self.read_new_orders(CURRENT)
        await self.restart_in_turn(CURRENT, *SECOND_HALF)
        await self.verify_orders()
        self.assertEqual(self.get_connection_counts(), {1})
        orders += await self.read_new_orders(CURRENT)
        expected_orders = [order for trader in self.traders for order in trader.orders.splitlines()]
        self.assertCountEqual(orders, expected_orders)
        released_feed = await self.run_command("log --raw", RELEASED)
        self.assertCountEqual(released_feed.splitlines(), expected_orders)

    async def test_mixed_cluster_resumes_clients_after_the_loss_of_a_node_of_each_release(self) -> None:
        await self.start_nodes(RELEASED, *FIRST_HALF)
        await self.start_nodes(CURRENT, *SECOND_HALF)
        await self.wait_for_replication()
        await self.start_traders([RELEASED, CURRENT], ["--resume"])
        for program, name in ((CURRENT, "gateway-0"), (RELEASED, "gateway-2")):
            await self.stop_nodes(signal.SIGKILL, name)
            shutil.rmtree(self.directory / "logs" / name)
            await self.wait_for_replies()
            await self.start_nodes(program, name)
            await self.wait_for_replication()
        await self.verify_orders()
        self.assertEqual(self.get_connection_counts(), {1})
        self.assertGreater(sum(trader.resume_count for trader in self.traders), 0)
