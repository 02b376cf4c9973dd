"""Scripted cases for machines with several nodes, which start, fail and lose their disks together.

The owner is on machine `a`, whose disks are erased at the end of each case.
"""

import asyncio
import signal
from collections.abc import Awaitable, Callable

from .lagging_group import BLOCK_SIZE, COMMITTED_SIZE, ELECTION_DELAY_S, INPUT, LaggingGroup
from .program import stop_process


def list_nodes(group: LaggingGroup, machines: str) -> list[str]:
    return [node for node, machine in group.cluster.machines.items() if machine in machines]


async def kill_machines(group: LaggingGroup, machines: str, variant: str = "keep") -> None:
    await group.kill_nodes(dict.fromkeys(list_nodes(group, machines), variant))


async def start_machines(group: LaggingGroup, machines: str) -> None:
    await group.start_nodes(*list_nodes(group, machines))


async def replace_first_machine(group: LaggingGroup) -> None:
    await group.wait_for_second_commit()
    await group.cluster.expect_repair()
    await kill_machines(group, "a", "empty")
    await start_machines(group, "a")


async def start_one_machine_first(group: LaggingGroup) -> None:
    """The clients log on as soon as the first machine is ready, whether or not the others run by then."""

    async def start_trading() -> None:
        await start_machines(group, "a")
        await group.start_clients()
        group.write_input(COMMITTED_SIZE)

    await asyncio.gather(*map(stop_process, group.clients.values()))
    await kill_machines(group, "abc", "empty")
    await group.cluster.reset_store()
    group.written_size = 0
    trading = asyncio.create_task(start_trading())
    await asyncio.wait([trading], timeout=4 * ELECTION_DELAY_S)
    await asyncio.gather(trading, start_machines(group, "bc"))
    await replace_first_machine(group)


async def fail_other_machines_in_turn(group: LaggingGroup) -> None:
    await kill_machines(group, "b")
    await asyncio.sleep(2 * ELECTION_DELAY_S)
    await kill_machines(group, "c")
    await asyncio.sleep(ELECTION_DELAY_S)
    group.write_input(COMMITTED_SIZE)
    await asyncio.sleep(1)
    await start_machines(group, "bc")
    await replace_first_machine(group)


async def outrun_second_machine(group: LaggingGroup) -> None:
    """The second block never reaches machine `b`, so it must not be committed."""
    for node in list_nodes(group, "b"):
        group.signal_node(node, signal.SIGSTOP)
    group.write_input(COMMITTED_SIZE)
    await asyncio.sleep(1)
    feed = await group.read_feed("plain", "--name", group.owner, "--timeout=1s")
    if INPUT[BLOCK_SIZE:COMMITTED_SIZE] in feed.stdout:
        group.committed_size = COMMITTED_SIZE
    await kill_machines(group, "a", "empty")
    await kill_machines(group, "b")
    await start_machines(group, "ab")


# By name: each node's machine, and the faults.
CASES: dict[str, tuple[str, Callable[[LaggingGroup], Awaitable[None]]]] = {
    "staggered_start": ("aaabbbccc", start_one_machine_first),
    "staggered_failures": ("aaabbbccc", fail_other_machines_in_turn),
    "two_and_one_nodes": ("aab", outrun_second_machine),
    "two_and_two_nodes": ("aabb", outrun_second_machine),
}
