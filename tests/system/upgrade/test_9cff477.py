"""Release 0.1.0, which keeps one copy of each log."""

import signal

from upgrade_cluster import CURRENT, FIRST_HALF, RELEASED, SECOND_HALF, UpgradeTestCase


class UpgradeTest(UpgradeTestCase):
    async def test_released_clients_move_and_learn_their_final_offsets(self) -> None:
        await self.check_released_clients()

    async def test_upgrade_in_two_halves_costs_each_trader_one_logon(self) -> None:
        await self.start_nodes(RELEASED, *FIRST_HALF, *SECOND_HALF)
        await self.start_traders()
        await self.stop_nodes(signal.SIGTERM, *FIRST_HALF)
        await self.start_nodes(CURRENT, *FIRST_HALF)
        await self.wait_for_log_groups(len(FIRST_HALF))
        await self.wait_for_replies()
        self.assertEqual(self.get_connection_counts(), {1})
        for node_count, name in enumerate(SECOND_HALF, len(FIRST_HALF) + 1):
            await self.stop_nodes(signal.SIGINT, name)
            await self.start_nodes(CURRENT, name)
            await self.wait_for_log_groups(node_count)
            await self.wait_for_replies()
        self.assertEqual(self.get_connection_counts(), {2})
        await self.verify_orders()
