"""The first release with log format 3, accounts and session events. It upgrades like e07677a."""

import asyncio
import collections
import re
import signal
from asyncio.subprocess import PIPE

from test_e07677a import UpgradeTest
from upgrade_cluster import (
    CURRENT,
    NODE_NAMES,
    ORDER_INTERVAL,
    RELEASED,
    TIMEOUT,
    UpgradeTestCase,
    kill_process,
    wait_until,
)

__all__ = ["AccountUpgradeTest", "UpgradeTest"]

ACCOUNTS_PER_GROUP = 8
ORDER = b"order\n"


class AccountUpgradeTest(UpgradeTestCase):
    """The `counter` application replies to each order with the number of its account's orders."""

    application = "counter"

    async def asyncSetUp(self) -> None:
        await super().asyncSetUp()
        self.order_counts: collections.Counter[str] = collections.Counter()
        self.session_counts: collections.Counter[str] = collections.Counter()
        self.trading_tasks: dict[str, asyncio.Task[None]] = {}
        self.is_trading = True

    async def run_session(self, program: str, account: str, max_order_count: int | None = None) -> None:
        arguments = ["connect", "--cluster", str(self.cluster_files[program]), "--account", account]
        process = await asyncio.create_subprocess_exec(program, *arguments, stdin=PIPE, stdout=PIPE)
        self.addAsyncCleanup(kill_process, process)
        assert process.stdin and process.stdout
        self.session_counts[account] += 1
        order_count = 0
        while self.is_trading if max_order_count is None else order_count < max_order_count:
            process.stdin.write(ORDER)
            reply = await asyncio.wait_for(process.stdout.readline(), TIMEOUT)
            self.assertEqual(reply, b"%d\n" % (self.order_counts[account] + 1), account)
            self.order_counts[account] += 1
            order_count += 1
            await asyncio.sleep(ORDER_INTERVAL)
        process.stdin.close()
        self.assertEqual(await asyncio.wait_for(process.wait(), TIMEOUT), 0, account)

    async def run_short_sessions(self, program: str, group: str) -> None:
        accounts = (f"{group}-{index}" for index in range(ACCOUNTS_PER_GROUP))
        await asyncio.gather(*(self.run_session(program, account, 2) for account in accounts))

    async def wait_for_replies(self) -> None:
        earlier_counts = self.order_counts.copy()
        tasks = self.trading_tasks
        await wait_until(
            lambda: any(task.done() for task in tasks.values())
            or all(self.order_counts[account] > earlier_counts[account] for account in tasks)
        )
        for task in tasks.values():
            if task.done():
                task.result()
        await self.run_short_sessions(RELEASED, "returning")

    async def read_new_lines(self, program: str) -> list[str]:
        output = await self.run_command(f"log --events --cursor-file {self.directory / 'cursor'}", program)
        return output.decode().splitlines()

    def verify_sessions(self, lines: list[str]) -> None:
        """Each session has one start, then records without a gap, and then one end."""
        sessions = collections.defaultdict(list)
        for line in lines:
            fields = dict(re.findall(r'(\w+)="?([^\s"]*)', line))
            if fields.get("account"):
                sessions[fields["account"], fields["connection"]].append(fields)
        order_counts: collections.Counter[str] = collections.Counter()
        for (account, _), (start, *records, end) in sessions.items():
            self.assertEqual(
                (start.get("event"), end.get("event")), ("session_start", "session_end"), account
            )
            self.assertEqual(end["cause"], "completed", account)
            self.assertEqual([record for record in records if "event" in record], [], account)
            following_offsets = [record["begin"] for record in records[1:]] + [end["final_offset"]]
            self.assertEqual([record["end"] for record in records], following_offsets, account)
            order_counts[account] += (int(end["final_offset"]) - int(records[0]["begin"])) // len(ORDER)
        self.assertEqual(order_counts, self.order_counts)
        self.assertEqual(collections.Counter(account for account, _ in sessions), self.session_counts)

    async def test_upgrade_keeps_accounts_session_events_and_cursors(self) -> None:
        await self.start_nodes(RELEASED, *NODE_NAMES)
        await self.wait_for_replication(RELEASED)
        await self.run_short_sessions(RELEASED, "idle")
        # After this restart, the idle accounts and their events are in sealed logs of the release.
        await self.stop_nodes(signal.SIGINT, *NODE_NAMES)
        await self.start_nodes(RELEASED, *NODE_NAMES)
        await self.wait_for_replication(RELEASED)
        lines = await self.read_new_lines(RELEASED)
        await self.run_short_sessions(RELEASED, "returning")
        await self.stop_nodes(signal.SIGINT, *NODE_NAMES)
        await self.start_upgraded_cluster()
        for index in range(ACCOUNTS_PER_GROUP):
            session = self.run_session((RELEASED, CURRENT)[index % 2], f"connected-{index}")
            self.trading_tasks[f"connected-{index}"] = asyncio.create_task(session)
        for command in ("drain gateway-[2-3]", "undrain gateway-[2-3]"):
            await self.wait_for_replies()
            await self.run_command(f"ctl --reply-timeout 20s {command}")
            lines += await self.read_new_lines(CURRENT)
        self.is_trading = False
        await asyncio.gather(*self.trading_tasks.values())

        await self.stop_nodes(signal.SIGINT, *NODE_NAMES)
        await self.start_nodes(CURRENT, *NODE_NAMES)
        await self.wait_for_replication()
        for group in ("idle", "returning", "connected"):
            await self.run_short_sessions(CURRENT, group)
        await self.wait_for_session_ends(lines)
        self.verify_sessions(lines)
        self.verify_sessions((await self.run_command("log --events")).decode().splitlines())

    async def wait_for_session_ends(self, lines: list[str]) -> None:
        """Extends `lines`. A client can exit before its gateway has committed the end."""
        async with asyncio.timeout(TIMEOUT):
            while sum("event=session_end" in line for line in lines) < self.session_counts.total():
                lines += await self.read_new_lines(CURRENT)
