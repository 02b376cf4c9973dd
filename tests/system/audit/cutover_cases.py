"""Scripted cases with a fault inside a change of owner: after a provisional STATE, or during a resume."""

import asyncio
import signal
from collections.abc import Awaitable, Callable
from functools import partial

from .lagging_group import COMMITTED_SIZE, ELECTION_DELAY_S, INPUT, LaggingGroup
from .program import pause_process
from .relay import CLIENTS

PREPARE_DELAY_S = 0.2  # For the second client to probe the target too.
CLIENT_DELAY_S = 0.05
COMMIT_DELAY_S = 0.1  # A source also sends no provisional STATE while an earlier batch is overdue.
VOTE_DELAY_S = 0.3  # It includes the delay of the trace file.
BYTE_INTERVAL_S = 0.02  # A source sends no provisional STATE after 100 ms without input before its OFFER.
MIN_LAST_WRITE_SIZE = 100


def count_transitions(group: LaggingGroup, node: str, state: str) -> int:
    return (group.cluster.directory / f"{node}.trace").read_text().count(f'"to":"{state}"')


async def write_single_bytes(group: LaggingGroup) -> None:
    while group.written_size < COMMITTED_SIZE - MIN_LAST_WRITE_SIZE:
        group.write_input(group.written_size + 1)
        await asyncio.sleep(BYTE_INTERVAL_S)


async def prepare_moves(group: LaggingGroup, target: str) -> asyncio.Task[None]:
    """The relay holds the target's answers to the clients' probes, so that they do not send READY."""
    relay = group.relay
    relay.held_links[target, CLIENTS] = []
    writer = asyncio.create_task(write_single_bytes(group))
    moves = asyncio.create_task(group.move_clients(target))
    while not relay.held_links[target, CLIENTS]:
        await asyncio.sleep(0.01)
    await asyncio.sleep(PREPARE_DELAY_S)
    writer.cancel()
    await asyncio.sleep(COMMIT_DELAY_S)
    return moves


async def write_with_ready(group: LaggingGroup, target: str, end_offset: int) -> None:
    """The input and READY arrive together, so the connection is busy at the freeze."""
    relay, source = group.relay, group.owner
    relay.held_links[CLIENTS, source] = []
    group.write_input(end_offset)
    await asyncio.sleep(CLIENT_DELAY_S)
    relay.release_link((target, CLIENTS))
    await asyncio.sleep(CLIENT_DELAY_S)
    relay.release_link((CLIENTS, source))


async def interrupt_provisional_state(group: LaggingGroup, fault: str, is_batch_replicated: bool) -> None:
    """The target has voted, and the source has no acknowledgement of the batch with the second block."""
    relay, source = group.relay, group.owner
    target = group.find_non_member()

    def count_unseconded_votes() -> int:
        return count_transitions(group, target, "voted_commit") - count_transitions(
            group, source, "awaiting_vote"
        )

    moves = await prepare_moves(group, target)
    initial_count = count_unseconded_votes()
    relay.cut_links |= {
        (source, group.laggard),
        (group.holder, source) if is_batch_replicated else (source, group.holder),
    }
    await write_with_ready(group, target, COMMITTED_SIZE)
    await asyncio.sleep(VOTE_DELAY_S)
    provisional_count = count_unseconded_votes() - initial_count
    group.expect_state(provisional_count > 0, f"{provisional_count=}")
    if fault == "source_destroyed":
        await group.kill_nodes({source: "empty"})
    elif fault == "source_paused":
        await pause_process(group.cluster.processes[source], ELECTION_DELAY_S)
    elif fault == "source_cut":
        await asyncio.sleep(ELECTION_DELAY_S)
    else:
        variants = {target: "empty"} | ({source: "keep"} if fault == "both_restarted" else {})
        await group.kill_nodes(variants)
        await group.start_nodes(*variants)
    relay.cut_links.clear()
    await moves


async def half_close_at_freeze(group: LaggingGroup, fault: str) -> None:
    """The last block and the FIN arrive with READY, and the source fails after its STATE."""
    relay, source, target = group.relay, group.owner, group.find_non_member()
    moves = await prepare_moves(group, target)
    relay.cut_links.add((source, CLIENTS))
    await write_with_ready(group, target, len(INPUT))
    relay.cut_links |= {(target, source), (target, CLIENTS)}
    await asyncio.sleep(VOTE_DELAY_S)
    vote_count = count_transitions(group, target, "voted_commit")
    group.expect_state(vote_count > 0, f"{vote_count=}")
    if fault == "destroyed":
        await group.kill_nodes({source: "empty"})
    else:
        relay.cut_links.clear()
        await pause_process(group.cluster.processes[source], 2 * ELECTION_DELAY_S)
    await moves


async def interrupt_resume(group: LaggingGroup, fault: str) -> None:
    """A second event occurs during the probes, the fence or the resume that follow the owner's pause."""
    generator = group.cluster.record.settings.create_generator(fault)
    group.relay.delay_s = 0.05
    group.signal_node(group.owner, signal.SIGSTOP)
    group.relay.cut_links.clear()
    await asyncio.sleep(generator.uniform(0.5, 2))
    if fault != "owner_returns":
        node = getattr(group, fault.removesuffix("_restarts"))
        await group.kill_nodes({node: "empty"})
        await group.start_nodes(node)
    group.signal_node(group.owner, signal.SIGCONT)


PROVISIONAL_FAULTS: dict[str, Callable[[LaggingGroup], Awaitable[None]]] = {
    f"provisional_{'replicated' if is_batch_replicated else 'local'}_{fault}": partial(
        interrupt_provisional_state, fault=fault, is_batch_replicated=is_batch_replicated
    )
    for is_batch_replicated in (False, True)
    for fault in ("source_destroyed", "source_paused", "source_cut", "target_restarted", "both_restarted")
}
HALF_CLOSE_FAULTS: dict[str, Callable[[LaggingGroup], Awaitable[None]]] = {
    f"half_close_source_{fault}": partial(half_close_at_freeze, fault=fault)
    for fault in ("destroyed", "paused")
}
RESUME_FAULTS: dict[str, Callable[[LaggingGroup], Awaitable[None]]] = {
    f"resume_while_{fault}": partial(interrupt_resume, fault=fault)
    for fault in ("owner_returns", "holder_restarts", "laggard_restarts")
}
