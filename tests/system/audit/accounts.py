"""Checks P7: several terminals per account trade through moves, partitions and the sequential faults."""

import argparse
import asyncio
import itertools
import shutil
import sys
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from .account_checks import AccountHistory, ConnectionResult, find_account_violations, format_orders
from .cluster import Cluster
from .injector import FaultInjector
from .log_reader import LogReader
from .program import COMMAND_TIMEOUT_S, Program, pause_process
from .record import Record, Settings
from .relay import CLIENTS, Relay
from .sequence import FaultSequence

GATEWAYS = [f"gateway-{index}" for index in range(4)]
NODES = ["admission-0", *GATEWAYS]
# The number of concurrent terminals. The last account is idle through most faults.
TERMINAL_COUNTS = {"busy": 4, "shared": 3, "rare": 1}
ORDER_INTERVAL_S = 0.02
LIVENESS_TIMEOUT_S = 6


class IdleLogReader(LogReader):
    """The checks use only the feed, so no record has to be read before a disk fault."""

    async def collect_deliveries(self) -> None:
        pass


class AccountAudit:
    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.relay = Relay(cluster)
        self.generator = cluster.record.settings.create_generator("accounts")
        self.histories = {account: AccountHistory() for account in TERMINAL_COUNTS}
        self.connection_names = (f"c{index}" for index in itertools.count())
        self.resume_count = 0
        self.is_ending = False

    async def run_connection(self, account: str, order_count: int, can_resume: bool) -> list[int]:
        name = next(self.connection_names)
        options = [
            "--account",
            account,
            "--final-offset-timeout=10s",
            *["--resume"] * can_resume,
        ]
        client = await self.cluster.program.start("connect", self.cluster.option, *options)
        assert client.stdin
        written_count = 0
        for index in range(order_count):
            if client.returncode is not None or client.stdin.is_closing():
                break
            client.stdin.write(format_orders(name, range(index, index + 1)).encode())
            written_count += 1
            await asyncio.sleep(ORDER_INTERVAL_S)
            if self.generator.random() < 0.005:
                await pause_process(client, 1)
        client.stdin.close()
        stdout, stderr = await asyncio.wait_for(client.communicate(), COMMAND_TIMEOUT_S)
        self.resume_count += stderr.count(b"resumed")
        self.histories[account].results[name] = ConnectionResult(
            written_count, client.returncode, stderr.decode()
        )
        replies = self.histories[account].replies[name] = [int(line) for line in stdout.split(b"\n")[:-1]]
        return replies

    async def run_terminal(self, account: str) -> None:
        while not self.is_ending:
            max_order_count = 3 if account == "rare" else 300
            order_count = self.generator.randint(1, max_order_count)
            await self.run_connection(account, order_count, can_resume=self.generator.random() < 0.7)
            await asyncio.sleep(self.generator.uniform(0, 8 if account == "rare" else 0.3))

    async def move_accounts(self) -> None:
        while not self.is_ending:
            account, gateway = self.generator.choice(list(TERMINAL_COUNTS)), self.generator.choice(GATEWAYS)
            await self.cluster.move_connections("move", account, gateway, "--timeout=3s")
            await asyncio.sleep(self.generator.uniform(0, 2))

    async def cut_nodes(self) -> None:
        while not self.is_ending:
            await asyncio.sleep(self.generator.uniform(2, 6))
            gateway = self.generator.choice(GATEWAYS)
            self.relay.cut_peers(gateway)
            if self.generator.random() < 0.5:
                self.relay.cut_links |= {(gateway, CLIENTS), (CLIENTS, gateway)}
            await asyncio.sleep(self.generator.uniform(0.3, 2.5))
            self.relay.cut_links.clear()

    async def read_final_state(self, account: str) -> None:
        history = self.histories[account]
        with suppress(IndexError):
            history.final_count = (await self.run_connection(account, 1, can_resume=True))[0]
        feed = await self.cluster.program.run("log", self.cluster.option, "--account", account, "--raw")
        history.logged_orders = feed.stdout.decode().splitlines()
        if feed.exit_status != 0:
            self.cluster.report_incident(f"hst log exited with status {feed.exit_status}: {feed.stderr}")
        for violation in find_account_violations(history):
            self.cluster.report_incident(f"P7: {account}: {violation}")

    async def run_workload(self) -> None:
        cluster = self.cluster
        await asyncio.gather(*map(cluster.start_node, NODES))
        await cluster.expect_repair()
        injectors = [FaultInjector(cluster, IdleLogReader(cluster, node)) for node in NODES]
        async with asyncio.TaskGroup() as tasks:
            for account, terminal_count in TERMINAL_COUNTS.items():
                for _ in range(terminal_count):
                    tasks.create_task(self.run_terminal(account))
            tasks.create_task(self.move_accounts())
            tasks.create_task(self.cut_nodes())
            await asyncio.sleep(1)
            await FaultSequence(cluster, injectors).apply_faults(
                time.time() + cluster.record.settings.duration_s
            )
            self.is_ending = True
        await cluster.expect_repair()
        await asyncio.gather(*map(self.read_final_state, TERMINAL_COUNTS))


async def run_audit(program: Program, record: Record) -> None:
    cluster = Cluster(program, record, NODES)
    await cluster.set_up()
    audit = AccountAudit(cluster)
    try:
        await audit.run_workload()
    finally:
        await cluster.stop_servers()
        audit.relay.close_sockets()
    histories = audit.histories.values()
    print(
        f"orders={sum(len(history.logged_orders) for history in histories)}",
        f"connections={sum(len(history.replies) for history in histories)} resumes={audit.resume_count}",
        f"moves={sum(command.moved_count for command in record.commands)} faults={len(record.faults)}",
    )


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.system.audit.accounts", description=__doc__)
    parser.add_argument("--program", type=Path, default="build/release/hst")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--duration", type=float, default=120, metavar="SECONDS")
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="hst-audit-"))
    settings = Settings(
        "counter",
        arguments.seed,
        arguments.duration,
        LIVENESS_TIMEOUT_S,
        sum(TERMINAL_COUNTS.values()),
        replica_count=3,
        is_sequential=True,
        retention_size=1 << 40,  # The checks need every order.
    )
    record = Record(directory, settings)
    asyncio.run(run_audit(Program(shutil.copy(arguments.program, directory / "hst")), record))
    for incident in record.incidents:
        print(f"VIOLATION {incident.description}")
    if record.incidents:
        print(f"see {directory}")
        return 1
    shutil.rmtree(directory)
    return 0


if __name__ == "__main__":
    sys.exit(main())
