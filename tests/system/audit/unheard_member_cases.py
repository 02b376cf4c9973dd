"""Scripted cases for a log that begins while the laggard is down, so that this member has no original."""

import asyncio
import re
from collections.abc import Awaitable, Callable
from functools import partial

from .lagging_group import ELECTION_DELAY_S, LaggingGroup
from .program import Result, stop_process


def parse_unreachable_nodes(feed: Result) -> set[str]:
    return set(re.findall(r'a node is unreachable" node=([\w-]+)', feed.stderr))


async def crash_group_of_two(group: LaggingGroup, role: str, variant: str) -> None:
    """The owner and the holder commit both blocks in a new log and crash. `role` gets the disk `variant`."""
    group.holder, group.laggard = sorted((group.holder, group.laggard))  # The admission node must run.
    await asyncio.gather(*map(stop_process, group.clients.values()))
    await group.kill_nodes(dict.fromkeys(group.cluster.nodes, "empty"))
    await group.cluster.reset_store()
    await group.start_nodes(group.owner, group.holder)
    group.written_size = 0
    await group.start_clients()
    await group.commit_without_laggard()
    await group.kill_nodes({group.owner: "keep", group.holder: "keep"} | {getattr(group, role): variant})


async def restart_without_laggard(group: LaggingGroup, role: str, variant: str) -> None:
    """The feed has every byte, but exits with status 1: the laggard may have traded with `role`."""
    await crash_group_of_two(group, role, variant)
    await group.start_nodes(group.owner, group.holder)


async def restart_laggard_first(group: LaggingGroup, role: str, variant: str) -> None:
    """The laggard and the node with the bad disk, if there is one, run before any complete copy returns."""
    await crash_group_of_two(group, role, variant)
    first_nodes = {group.laggard} if variant == "keep" else {group.laggard, getattr(group, role)}
    start = asyncio.create_task(group.start_nodes(*first_nodes))  # A single node does not become ready.
    await asyncio.sleep(ELECTION_DELAY_S)
    # The feed has not tested a node that it could not reach, such as one that waits for the controller.
    while first_nodes & parse_unreachable_nodes(await group.check_feed("plain", "--timeout=3s")):
        pass
    await asyncio.gather(start, group.start_nodes(*(set(group.cluster.nodes) - first_nodes)))


FAULTS: dict[str, Callable[[LaggingGroup], Awaitable[None]]] = {
    "runs_alone": partial(restart_laggard_first, role="owner", variant="keep"),
    **{
        f"{name}_{role}_{variant}": partial(apply_faults, role=role, variant=variant)
        for name, apply_faults in {
            "is_down": restart_without_laggard,
            "returns": restart_laggard_first,
        }.items()
        for role in ("owner", "holder")
        for variant in ("stale_in_place", "empty")
    },
}
