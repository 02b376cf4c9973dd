"""The first release that keeps three copies of each log."""

import asyncio
import json
import shutil
import signal

from upgrade_cluster import CURRENT, FIRST_HALF, RELEASED, SECOND_HALF, TIMEOUT, UpgradeTestCase

NODE_NAMES = FIRST_HALF + SECOND_HALF


class UpgradeTest(UpgradeTestCase):
    async def wait_for_replication(self, program: str = CURRENT) -> None:
        deadline = asyncio.get_running_loop().time() + TIMEOUT
        while True:
            status = json.loads(await self.run_command("ctl --reply-timeout 20s --json status", program))
            has_quorums = sum(group["has_quorum"] for group in status["log_groups"]) == len(NODE_NAMES)
            if has_quorums and status["under_replicated_count"] == 0 and not status["failures"]:
                return
            self.assertLess(asyncio.get_running_loop().time(), deadline, status)
            await asyncio.sleep(0.2)

    async def restart_in_turn(self, program: str, *names: str) -> None:
        for name in names:
            await self.stop_nodes(signal.SIGTERM, name)
            self.assertEqual(self.nodes[name].returncode, 0, (self.directory / f"{name}.log").read_text())
            await self.start_nodes(program, name)
            await self.wait_for_replication()
            await self.wait_for_replies()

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
