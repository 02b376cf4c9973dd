"""Release 0.1.0, which keeps one copy of each log."""

import signal

from upgrade_cluster import NODE_NAMES, RELEASED, UpgradeTestCase


class UpgradeTest(UpgradeTestCase):
    async def test_released_clients_move_and_learn_their_final_offsets(self) -> None:
        await self.check_released_clients()

    async def test_upgrade_costs_each_trader_one_logon(self) -> None:
        await self.start_nodes(RELEASED, *NODE_NAMES)
        await self.start_traders()
        await self.stop_nodes(signal.SIGINT, *NODE_NAMES)
        await self.start_upgraded_cluster()
        await self.wait_for_replies()
        await self.verify_orders()
        self.assertEqual(self.count_connections_with_orders(), {2})
