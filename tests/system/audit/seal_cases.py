"""Scripted cases around a seal: handoffs to a sealed log, early seals, and the restoration of sealed logs."""

import asyncio
import signal
from collections.abc import Awaitable, Callable
from functools import partial

from .lagging_group import COMMITTED_SIZE, ELECTION_DELAY_S, LaggingGroup
from .program import pause_process
from .silent_owner_cases import REPLACEMENT_DELAY_S

SEAL_DELAY_S = 0.5
MOVE_COUNT = 24
BRIEF_OUTAGE_S = 1.5  # Below member_timeout.
SURVIVABLE_OUTAGE_S = 2 * ELECTION_DELAY_S  # Below two thirds of the liveness timeout.


async def find_independent_target(group: LaggingGroup) -> list[str]:
    """Returns a gateway and its other members, of which none is the owner."""
    for node in group.cluster.nodes[1:]:
        if group.owner not in (members := await group.get_members(owner=node)):
            return members
    raise RuntimeError(f"{group.owner} is a member of every gateway's log group")


async def leave_group_of_silent_node(group: LaggingGroup, node: str) -> None:
    """Moves the clients to a gateway that will not know of the seal of `node`."""
    await asyncio.sleep(REPLACEMENT_DELAY_S)
    members = await group.get_members("orphaned_logs", owner=node)
    group.owner = next(gateway for gateway in group.cluster.nodes[1:] if gateway not in members)
    await group.move_clients(group.owner)


async def move_to_sealed_target(group: LaggingGroup, pause_count: int) -> None:
    """The target is cut off beyond its seal, and gets offers before its members can tell it of that.

    It spends the cut in `pause_count` equally long pauses, or running if that is 0.
    """
    relay, target = group.relay, group.find_non_member()
    duration_s = group.cluster.record.settings.liveness_timeout_s + ELECTION_DELAY_S
    relay.cut_peers(target)
    outage = asyncio.gather(asyncio.sleep(duration_s), leave_group_of_silent_node(group, target))
    for _ in range(pause_count):
        await asyncio.sleep(0.02)
        await pause_process(group.cluster.processes[target], duration_s / pause_count)
    await outage
    relay.cut_links.clear()
    relay.extra_delays_s = {
        (member, target): SEAL_DELAY_S for member in group.cluster.nodes if member != group.owner
    }
    async with asyncio.TaskGroup() as moves:
        for _ in range(MOVE_COUNT):  # The retries of a single command back off.
            moves.create_task(group.move_clients(target))
            await asyncio.sleep(SEAL_DELAY_S / 2)
    relay.extra_delays_s.clear()


async def stop_member_of_isolated_target(group: LaggingGroup) -> None:
    """The target's members have no record of its first connections when one of them stops."""
    target, *members = await find_independent_target(group)
    group.coverage_notes.append(f"members={members}")
    group.relay.cut_links = {(target, member) for member in members}
    moves = asyncio.create_task(group.move_clients(target))
    await asyncio.sleep(BRIEF_OUTAGE_S)
    stop = asyncio.create_task(group.cluster.stop_server(members[-1], signal.SIGTERM))
    await asyncio.sleep(SURVIVABLE_OUTAGE_S)
    group.relay.cut_links.clear()
    group.write_input(COMMITTED_SIZE)
    await asyncio.gather(moves, stop)
    await group.start_nodes(members[-1])


async def stop_members_of_paused_owner(group: LaggingGroup, member_count: int) -> None:
    members = [group.holder, group.laggard][:member_count]
    await asyncio.gather(
        pause_process(group.cluster.processes[group.owner], SURVIVABLE_OUTAGE_S),
        *(group.cluster.stop_server(member, signal.SIGTERM) for member in members),
    )
    group.write_input(COMMITTED_SIZE)
    await group.start_nodes(*members)


async def damage_sealed_log(group: LaggingGroup, steps: list[dict[str, str]]) -> None:
    """The owner's restart seals the log. Each step restarts the roles that it names, with those disks."""
    group.signal_clients(signal.SIGSTOP)
    for step in [{"owner": "keep"}, *steps]:
        variants = {getattr(group, role): variant for role, variant in step.items()}
        await group.kill_nodes(variants)
        await group.start_nodes(*variants)
        await group.cluster.expect_repair()
    group.signal_clients(signal.SIGCONT)


async def remove_member_of_sealed_log(group: LaggingGroup, is_drained: bool) -> None:
    """The owner has restarted, and every log is repaired, when a member leaves for good."""
    group.signal_clients(signal.SIGSTOP)
    await group.kill_nodes({group.owner: "keep"})
    await group.start_nodes(group.owner)
    await group.cluster.expect_repair()
    member = next(node for node in (group.holder, group.laggard) if node.startswith("gateway"))
    if is_drained:
        has_succeeded = await group.cluster.move_connections("drain", member)
        group.expect_state(has_succeeded, f"is_drained={has_succeeded}")
    await group.kill_nodes({member: "empty"})
    group.signal_clients(signal.SIGCONT)


SURVIVABLE_FAULTS: dict[str, Callable[[LaggingGroup], Awaitable[None]]] = {
    **{
        f"sealed_target_after_{outage}": partial(move_to_sealed_target, pause_count=pause_count)
        for outage, pause_count in {"cut": 0, "pause": 1, "brief_pauses": 12}.items()
    },
    "isolated_target_member_stops": stop_member_of_isolated_target,
    "paused_owner_one_member_stops": partial(stop_members_of_paused_owner, member_count=1),
    "paused_owner_both_members_stop": partial(stop_members_of_paused_owner, member_count=2),
}
POWER_LOSS = dict.fromkeys(("owner", "holder", "laggard"), "keep")
SEALED_LOG_FAULTS: dict[str, Callable[[LaggingGroup], Awaitable[None]]] = {
    "each_disk_twice": partial(damage_sealed_log, steps=2 * [{role: "empty"} for role in POWER_LOSS]),
    "stale_disks": partial(damage_sealed_log, steps=[{"holder": "stale_in_place"}, {"owner": "stale"}]),
    "power_losses": partial(damage_sealed_log, steps=[POWER_LOSS | {role: "empty"} for role in POWER_LOSS]),
    "power_losses_with_stale_disks": partial(
        damage_sealed_log, steps=[POWER_LOSS | {role: "stale_in_place"} for role in ("holder", "owner")]
    ),
}
