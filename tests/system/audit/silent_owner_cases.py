"""Scripted cases for a log whose members have replaced its silent owner."""

import asyncio
import signal
from collections.abc import Awaitable, Callable
from functools import partial

from .lagging_group import COMMITTED_SIZE, ELECTION_DELAY_S, LaggingGroup
from .relay import CLIENTS

REPLACEMENT_DELAY_S = 5  # The members replace a silent owner within about 3 s.


async def restart_member(group: LaggingGroup, role: str, variant: str, does_owner_return: bool) -> None:
    group.signal_node(group.owner, signal.SIGSTOP)
    await group.kill_nodes({} if does_owner_return else {group.owner: "empty"})
    await asyncio.sleep(REPLACEMENT_DELAY_S)
    await group.kill_nodes({getattr(group, role): variant})
    await group.start_nodes(getattr(group, role))
    if does_owner_return:
        group.signal_node(group.owner, signal.SIGCONT)


async def restart_all_nodes(group: LaggingGroup, role: str, variant: str) -> None:
    """The former members return first, and must not decide without the current voters."""
    group.signal_node(group.owner, signal.SIGSTOP)
    group.relay.cut_links.clear()
    await asyncio.sleep(REPLACEMENT_DELAY_S)
    await group.kill_nodes(dict.fromkeys(group.cluster.nodes, "keep") | {getattr(group, role): variant})
    await group.start_nodes(group.owner, group.holder, group.laggard)
    await asyncio.gather(asyncio.sleep(ELECTION_DELAY_S), group.check_feed("plain", "--timeout=3s"))
    await group.start_nodes(*(set(group.cluster.nodes) - set(group.cluster.processes)))


async def revive_generation(group: LaggingGroup, empty_count: int) -> None:
    """The owner returns and commits with its former members only, so the other voter keeps an old generation.

    Then the owner is paused again, and `empty_count` of the former members return with empty disks.
    """
    members = [group.holder, group.laggard]
    group.relay.cut_links |= {(node, CLIENTS) for node in group.cluster.nodes}
    group.relay.cut_links |= {(CLIENTS, node) for node in group.cluster.nodes if node != group.owner}
    group.signal_node(group.owner, signal.SIGSTOP)
    await asyncio.sleep(REPLACEMENT_DELAY_S)
    for node in set(group.cluster.nodes) - {group.owner, *members}:
        group.relay.cut_peers(node)
    group.signal_node(group.owner, signal.SIGCONT)
    group.write_input(COMMITTED_SIZE)
    await group.wait_for_second_commit()
    group.signal_node(group.owner, signal.SIGSTOP)
    for node in members[empty_count:]:
        group.signal_node(node, signal.SIGSTOP)
    await group.kill_nodes(dict.fromkeys(members[:empty_count], "empty"))
    await group.start_nodes(*members[:empty_count])
    await asyncio.sleep(2 * REPLACEMENT_DELAY_S)
    for node in (group.owner, *members):
        group.signal_node(node, signal.SIGCONT)


async def destroy_drained_voters(group: LaggingGroup) -> None:
    """The owner is the one lost machine, because nodes can exit without harm after a successful drain."""
    await group.kill_nodes({group.owner: "empty"})
    await asyncio.sleep(REPLACEMENT_DELAY_S)
    voters = [node for node in (await group.get_members("orphaned_logs"))[1:] if node.startswith("gateway")][
        :2
    ]
    is_drained = await group.cluster.move_connections("drain", *voters)
    group.expect_state(is_drained and bool(voters), f"voters={voters} is_drained={is_drained}")
    if is_drained:
        await group.kill_nodes(dict.fromkeys(voters, "empty"))
        await group.start_nodes(*voters)  # The feed does not end while two nodes are unreachable.


async def remove_owner_after_drained_voters(group: LaggingGroup) -> None:
    """Once the operator has declared the owner lost, the feed must be complete."""
    await destroy_drained_voters(group)
    await group.remove_lost_nodes(group.owner)


async def read_log_after_skipped_generations(group: LaggingGroup) -> None:
    """Each restart ends a generation that the paused owner misses. Its disk is nevertheless undamaged."""
    group.signal_node(group.owner, signal.SIGSTOP)
    group.relay.cut_links.clear()
    await asyncio.sleep(REPLACEMENT_DELAY_S)
    for _ in range(2):
        voter = (await group.get_members("orphaned_logs"))[-1]
        await group.kill_nodes({voter: "keep"})
        await group.start_nodes(voter)
    group.signal_node(group.owner, signal.SIGCONT)
    await group.cluster.expect_repair()
    result = await group.read_feed("plain", "--name", group.owner)
    if result.exit_status != 0:
        group.cluster.report_incident(
            f"hst log of {group.owner}: status {result.exit_status}: {result.stderr}"
        )


async def recover_replaced_owner(group: LaggingGroup, is_sealed: bool) -> None:
    """While the owner is cut off, its members stop in turn. The operator then forces its quorum."""
    group.relay.cut_peers(group.owner)
    group.write_input(COMMITTED_SIZE)
    await asyncio.sleep(REPLACEMENT_DELAY_S)
    for node in (group.holder, group.laggard):
        await group.cluster.stop_server(node, signal.SIGTERM)
    if is_sealed:
        await asyncio.sleep(group.cluster.record.settings.liveness_timeout_s + ELECTION_DELAY_S)
    result = await group.cluster.run_control("recover", group.owner)
    group.coverage_notes.append(f"recover_status={result.exit_status}")
    await asyncio.sleep(1)
    group.relay.cut_links.clear()
    await group.start_nodes(group.holder, group.laggard)  # A stopped node keeps its closed generations.


FAULTS: dict[str, Callable[[LaggingGroup], Awaitable[None]]] = {
    "skips_generations": read_log_after_skipped_generations,
    "drained_voters": destroy_drained_voters,
    "drained_voters_removed_owner": remove_owner_after_drained_voters,
    **{
        f"destroyed_{role}_restart": partial(
            restart_member, role=role, variant="keep", does_owner_return=False
        )
        for role in ("holder", "laggard")
    },
    **{
        f"paused_holder_{variant}": partial(
            restart_member, role="holder", variant=variant, does_owner_return=True
        )
        for variant in ("stale", "empty")
    },
    **{
        f"power_loss_{role}_{variant}": partial(restart_all_nodes, role=role, variant=variant)
        for role in ("owner", "holder")
        for variant in ("stale_in_place", "empty")
    },
}
