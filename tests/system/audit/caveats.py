"""Scripted attempts to turn each documented limit of replication into a wrong final offset or feed."""

import asyncio
import re
import resource
import signal
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial

from . import (
    cutover_cases,
    machine_cases,
    revocation_cases,
    seal_cases,
    silent_owner_cases,
    unheard_member_cases,
)
from .disk_faults import back_up_log, erase_log, find_active_file, restore_as_new_files
from .lagging_group import BLOCK_SIZE, CLIENT_OPTIONS, COMMITTED_SIZE, ELECTION_DELAY_S, INPUT, LaggingGroup
from .program import send_signal, stop_process
from .relay import CLIENTS

BAD_DISKS = ("stale", "stale_in_place", "empty", "truncated", "corrupt")
ANSWER_RETENTION_S = 300


@dataclass(frozen=True)
class Case:
    apply_faults: Callable[[LaggingGroup], Awaitable[None]]
    is_within_budget: bool = True  # Of P6. Beyond it, a final offset may be unknown but never wrong.
    node_count: int = 3
    machines: str = ""  # One character for each node. By default they share a machine.
    is_slow: bool = False  # It runs only if it is named.
    starts_with_laggard: bool = True  # Otherwise apply_faults writes the second block.
    blocker_pattern: str | None = None  # What the feed reports, if further records can exist.
    completing_accounts: tuple[str, ...] = ("resuming",)  # Within the budget, these must exit with status 0.


async def restart_with_bad_disk(group: LaggingGroup, role: str, variant: str, is_power_loss: bool) -> None:
    """The bad disk and the laggard are a majority, and the only complete copy returns last."""
    bad_node, intact_node = (group.owner, group.holder) if role == "owner" else (group.holder, group.owner)
    group.signal_node(intact_node, signal.SIGSTOP)
    if is_power_loss:
        await group.kill_nodes({bad_node: variant, intact_node: "keep", group.laggard: "keep"})
        await group.start_nodes(group.laggard)
    else:
        await group.kill_nodes({bad_node: variant})
    await group.start_nodes(bad_node)
    await asyncio.gather(asyncio.sleep(ELECTION_DELAY_S), group.check_feed("plain", "--timeout=3s"))
    if is_power_loss:
        await group.start_nodes(intact_node)
    group.signal_node(intact_node, signal.SIGCONT)


async def destroy_owner(group: LaggingGroup) -> None:
    await group.kill_nodes({group.owner: "empty"})


async def clone_member(group: LaggingGroup, role: str, keeps_clone: bool) -> None:
    """A clone with an old disk and the laggard run alone, and then the two complete copies continue."""
    node, other_node = (group.owner, group.holder) if role == "owner" else (group.holder, group.owner)
    for paused_node in (node, other_node):
        group.signal_node(paused_node, signal.SIGSTOP)
    original = await group.start_clone(node)
    group.relay.cut_links.clear()
    await asyncio.sleep(ELECTION_DELAY_S)
    group.signal_node(other_node, signal.SIGCONT)
    if keeps_clone:
        send_signal(original, signal.SIGCONT)
    await asyncio.sleep(ELECTION_DELAY_S)
    await stop_process(group.cluster.processes[node])
    group.cluster.processes[node] = original
    group.relay.redirect_node(node, group.cluster.get_address(node, "address"))
    send_signal(original, signal.SIGCONT)


async def damage_running_holder(group: LaggingGroup, fault: str) -> None:
    """The holder's disk fails under its process, and the owner crashes with an intact disk."""
    disk = group.injectors[group.holder].disk
    if fault == "write_error":
        group.injectors[group.holder].log_reader.has_write_fault = True
        resource.prlimit(group.cluster.processes[group.holder].pid, resource.RLIMIT_FSIZE, (0, 0))
    elif fault == "deleted":
        erase_log(disk)
    else:
        back_up_log(disk)
        restore_as_new_files(disk)
    await group.kill_nodes({group.owner: "keep"})
    await group.start_nodes(group.owner)
    await asyncio.sleep(ELECTION_DELAY_S)
    await group.kill_nodes({group.holder: "keep"})
    await group.start_nodes(group.holder)


async def recover_owner(group: LaggingGroup) -> None:
    await asyncio.sleep(ELECTION_DELAY_S)
    await group.cluster.run_control("recover", group.owner)


async def recover_after_loss(group: LaggingGroup, destroyed: str, **restarted: str) -> None:
    """The roles in `destroyed` never return. `restarted` has the disk of each role that does."""
    variants = {getattr(group, role): variant for role, variant in restarted.items()}
    await group.kill_nodes({getattr(group, role): "empty" for role in destroyed.split()} | variants)
    await group.start_nodes(*variants)
    await recover_owner(group)
    for node in (group.holder, group.laggard):  # Their logs had the same members.
        await group.cluster.run_control("recover", node)


async def recover_during_partition(group: LaggingGroup) -> None:
    """All three members answer the operator, but the laggard reaches neither of the others."""
    group.relay.cut_links.discard((group.laggard, CLIENTS))
    await recover_owner(group)
    await asyncio.sleep(1)
    group.relay.cut_links.clear()


async def restart_with_two_empty_disks(group: LaggingGroup) -> None:
    await group.kill_nodes({group.owner: "empty", group.holder: "empty"})
    await group.start_nodes(group.owner, group.holder)


async def empty_both_members_after_resume(group: LaggingGroup) -> None:
    """The owner misses the fence of the resuming client, and the only two copies of that fence are lost."""
    members, block = [group.holder, group.laggard], INPUT[BLOCK_SIZE:COMMITTED_SIZE]

    async def has_logged_block(node: str) -> bool:
        return block in (await group.read_feed("resuming", "--name", node)).stdout

    group.signal_node(group.owner, signal.SIGSTOP)
    group.relay.cut_peers(group.owner)
    group.write_input(COMMITTED_SIZE)
    while not any(await asyncio.gather(*map(has_logged_block, members))):
        await asyncio.sleep(0.05)
    group.signal_clients(signal.SIGSTOP)
    await group.kill_nodes(dict.fromkeys(members, "empty"))
    await group.start_nodes(*members)
    group.signal_node(group.owner, signal.SIGCONT)
    await asyncio.sleep(2 * ELECTION_DELAY_S)
    if await has_logged_block(group.owner):
        group.cluster.report_incident(f"{group.owner} has committed the block that its client had resent")
    group.signal_clients(signal.SIGCONT)


async def recover_after_refill(group: LaggingGroup) -> None:
    """The emptied holder may get the laggard's copy, and restarts again before the recovery."""
    await group.kill_nodes({group.owner: "empty", group.holder: "empty"})
    await group.start_nodes(group.holder)
    await asyncio.sleep(ELECTION_DELAY_S)
    await recover_after_loss(group, destroyed="", holder="keep")


def corrupt_commit(group: LaggingGroup, node: str) -> None:
    """Changes one byte of the second block, which the node's checksums reveal."""
    file = find_active_file(group.injectors[node].disk)
    # Of its two halves, at least one is within a sector.
    block = INPUT[BLOCK_SIZE:COMMITTED_SIZE]
    offset = max(file.content.find(half) for half in (block[:32], block[32:64]))
    file.overwrite(offset, bytes([file.content[offset] ^ 1]))


async def recover_with_corrupt_holder(group: LaggingGroup, **restarted: str) -> None:
    await group.kill_nodes({group.owner: "empty", group.holder: "keep"})
    corrupt_commit(group, group.holder)
    await group.start_nodes(group.holder)
    await recover_after_loss(group, destroyed="", **restarted)


async def restart_with_two_corrupt_disks(group: LaggingGroup) -> None:
    await group.kill_nodes({group.owner: "keep", group.holder: "keep"})
    for node in (group.owner, group.holder):
        corrupt_commit(group, node)
    await group.start_nodes(group.owner, group.holder)


async def restart_leader_before_seal(group: LaggingGroup) -> None:
    """After two empty disks, the first leader distributes the laggard's copy and crashes before its seal."""
    pattern = re.compile(rf"leads term .* of the log of {group.owner}")

    def count_elections(node: str) -> int:
        return len(pattern.findall((group.cluster.directory / f"{node}.stderr").read_text()))

    # The laggard gets an entry without its commit, as under load. A leader commits that before it appends.
    group.relay.cut_links |= {(group.holder, group.owner), (group.laggard, group.owner)}
    group.write_input(BLOCK_SIZE + 1)
    await asyncio.sleep(0.1)
    group.relay.cut_peers(group.laggard)
    group.relay.cut_links.remove((group.holder, group.owner))
    await group.commit_without_laggard()

    counts = {node: count_elections(node) for node in group.cluster.nodes}
    group.relay.delay_s = 0.1
    restart = asyncio.create_task(restart_with_two_empty_disks(group))
    while not (leaders := [node for node, count in counts.items() if count_elections(node) > count]):
        await asyncio.sleep(0.005)
    await asyncio.sleep(group.relay.delay_s / 2)
    group.relay.cut_peers(leaders[0])
    await asyncio.gather(restart, asyncio.sleep(2 * group.relay.delay_s))
    group.relay.delay_s = 0
    await group.kill_nodes({leaders[0]: "keep"})
    await group.start_nodes(leaders[0])


async def recover_before_owner_returns(group: LaggingGroup) -> None:
    """The operator was wrong: the owner was only paused."""
    group.signal_node(group.owner, signal.SIGSTOP)
    await recover_after_loss(group, destroyed="", holder="keep")
    group.signal_node(group.owner, signal.SIGCONT)


async def read_feed_without_members(group: LaggingGroup, includes_laggard: bool) -> None:
    nodes = [group.owner, group.holder, group.laggard][: 2 + includes_laggard]
    await group.kill_nodes(dict.fromkeys(nodes, "keep"))
    await group.check_feed("plain", "--timeout=4s")
    await group.start_nodes(*nodes)


async def read_feed_from_empty_owner(group: LaggingGroup) -> None:
    """Only two nodes are unreachable, yet no running node holds the log."""
    await group.kill_nodes({group.owner: "empty", group.holder: "keep", group.laggard: "keep"})
    await group.start_nodes(group.owner)
    await group.check_feed("plain", "--timeout=4s")
    await group.start_nodes(group.holder, group.laggard)


async def remove_members_from_directory(group: LaggingGroup) -> None:
    """An operator removes two crashed nodes from the cluster file, and later adds them again."""
    nodes = [group.owner, group.holder]
    path = group.cluster.directory / "cluster.toml"
    text = path.read_text()
    await group.kill_nodes(dict.fromkeys(nodes, "keep"))
    await group.remove_lost_nodes(*nodes)
    await asyncio.sleep(2 * ELECTION_DELAY_S)
    path.write_text(text)
    await group.cluster.publish_nodes()
    await group.start_nodes(*nodes)


async def replace_group_during_suspension(group: LaggingGroup, delay_s: float, returns_empty: bool) -> None:
    """While the clients are suspended, each node that they know loses its disk, one repair after another."""
    group.signal_clients(signal.SIGSTOP)
    for node in (group.owner, group.holder, group.laggard):
        await group.kill_nodes({node: "empty" if returns_empty else "keep"})
        await group.start_nodes(node)
        await group.cluster.expect_repair()
    await asyncio.sleep(delay_s)
    await group.check_feed("plain")
    group.signal_clients(signal.SIGCONT)


async def destroy_drained_members(group: LaggingGroup) -> None:
    """After a successful drain the nodes can exit without harm, so one more machine may be lost."""
    group.relay.cut_links.clear()
    members = await group.get_members()
    drained_nodes = [node for node in members if node.startswith("gateway")][:2]
    if not await group.cluster.move_connections("drain", *drained_nodes):
        group.cluster.report_incident(f"the drain failed: {group.cluster.record.commands[-1]}")
    await group.kill_nodes(dict.fromkeys(members, "empty"))
    await group.start_nodes(*members)


async def log_on_without_quorum(group: LaggingGroup) -> None:
    """The only admission node cannot commit at first, so the client must repeat its logon."""
    group.relay.cut_links.clear()
    group.relay.cut_peers("admission-0")
    await asyncio.sleep(1.5 * ELECTION_DELAY_S)
    client = await group.cluster.program.start("connect", group.cluster.option, "--account", "late")
    await asyncio.sleep(ELECTION_DELAY_S)
    group.relay.cut_links.clear()
    stdout, stderr = await client.communicate(INPUT)
    if (client.returncode, stdout) != (0, INPUT):
        group.cluster.report_incident(f"the logon failed with status {client.returncode}: {stderr!r}")


CASES = {
    **{
        f"{'power_loss' if is_power_loss else 'restart'}_{role}_{variant}": Case(
            partial(restart_with_bad_disk, role=role, variant=variant, is_power_loss=is_power_loss)
        )
        for is_power_loss in (False, True)
        for role in ("owner", "holder")
        for variant in BAD_DISKS
    },
    **{
        f"clone_{role}_{'beside' if keeps_clone else 'before'}_original": Case(
            partial(clone_member, role=role, keeps_clone=keeps_clone)
        )
        for role in ("owner", "holder")
        for keeps_clone in (False, True)
    },
    **{
        f"running_holder_{fault}": Case(partial(damage_running_holder, fault=fault))
        for fault in ("write_error", "deleted", "replaced")
    },
    "logon_without_quorum": Case(log_on_without_quorum),
    "destroy_owner": Case(destroy_owner),
    "destroy_drained_members": Case(destroy_drained_members, node_count=6),
    "recover_without_owner": Case(partial(recover_after_loss, destroyed="owner", holder="keep")),
    "recover_without_holder": Case(partial(recover_after_loss, destroyed="holder", owner="keep")),
    "recover_during_partition": Case(recover_during_partition),
    "recover_from_laggard": Case(
        partial(recover_after_loss, destroyed="owner holder"), is_within_budget=False
    ),
    "recover_with_empty_holder": Case(
        partial(recover_after_loss, destroyed="owner", holder="empty"), is_within_budget=False
    ),
    "recover_with_empty_owner": Case(
        partial(recover_after_loss, destroyed="holder", owner="empty"), is_within_budget=False
    ),
    "recover_with_corrupt_holder": Case(recover_with_corrupt_holder, is_within_budget=False),
    "recover_with_corrupt_holder_after_restart": Case(
        partial(recover_with_corrupt_holder, holder="keep"), is_within_budget=False
    ),
    "recover_with_truncated_holder": Case(
        partial(recover_after_loss, destroyed="owner", holder="truncated"), is_within_budget=False
    ),
    "recover_after_refill": Case(recover_after_refill, is_within_budget=False),
    "recover_before_owner_returns": Case(recover_before_owner_returns),
    "two_empty_disks": Case(restart_with_two_empty_disks, is_within_budget=False),
    "two_empty_members_of_paused_owner": Case(
        empty_both_members_after_resume, is_within_budget=False, starts_with_laggard=False
    ),
    "two_corrupt_disks": Case(restart_with_two_corrupt_disks, is_within_budget=False),
    "two_empty_disks_and_second_election": Case(
        restart_leader_before_seal, is_within_budget=False, starts_with_laggard=False
    ),
    "feed_from_laggard": Case(partial(read_feed_without_members, includes_laggard=False), node_count=6),
    "feed_without_members": Case(partial(read_feed_without_members, includes_laggard=True), node_count=6),
    "feed_from_empty_owner": Case(read_feed_from_empty_owner, node_count=6),
    "remove_members_from_directory": Case(remove_members_from_directory, node_count=6),
    "restart_each_member": Case(partial(replace_group_during_suspension, delay_s=0, returns_empty=False)),
    "replace_each_disk": Case(partial(replace_group_during_suspension, delay_s=0, returns_empty=True)),
    "replace_each_disk_among_six": Case(
        partial(replace_group_during_suspension, delay_s=0, returns_empty=True), node_count=6
    ),
    **{
        f"silent_owner_{name}": Case(apply_faults, node_count=6)
        for name, apply_faults in silent_owner_cases.FAULTS.items()
    },
    "returned_owner_one_empty_disk": Case(
        partial(silent_owner_cases.revive_generation, empty_count=1), node_count=4, starts_with_laggard=False
    ),
    "returned_owner_two_empty_disks": Case(
        partial(silent_owner_cases.revive_generation, empty_count=2),
        is_within_budget=False,
        node_count=4,
        starts_with_laggard=False,
    ),
    **{
        f"recover_{'sealed' if is_sealed else 'replaced'}_owner": Case(
            partial(silent_owner_cases.recover_replaced_owner, is_sealed=is_sealed),
            node_count=6,
            starts_with_laggard=False,
        )
        for is_sealed in (False, True)
    },
    **{
        name: Case(apply_faults, node_count=6, starts_with_laggard=False)
        for name, apply_faults in (cutover_cases.PROVISIONAL_FAULTS | cutover_cases.HALF_CLOSE_FAULTS).items()
    },
    **{name: Case(apply_faults) for name, apply_faults in cutover_cases.RESUME_FAULTS.items()},
    **{
        name: Case(
            apply_faults, node_count=6, starts_with_laggard=False, completing_accounts=tuple(CLIENT_OPTIONS)
        )
        for name, apply_faults in seal_cases.SURVIVABLE_FAULTS.items()
    },
    **{
        f"sealed_log_{name}": Case(apply_faults, node_count=6)
        for name, apply_faults in seal_cases.SEALED_LOG_FAULTS.items()
    },
    **{
        f"sealed_log_{'drained' if is_drained else 'destroyed'}_member": Case(
            partial(seal_cases.remove_member_of_sealed_log, is_drained=is_drained), node_count=6
        )
        for is_drained in (False, True)
    },
    "sealed_log_two_empty_disks": Case(
        partial(seal_cases.damage_sealed_log, steps=[{"owner": "empty", "holder": "empty"}]),
        blocker_pattern="a quorum of its group has lost its disks",
        completing_accounts=(),
    ),
    **{
        f"unheard_member_{name}": Case(
            apply_faults,
            blocker_pattern="has not verified its records" if name.startswith("is_down") else None,
            starts_with_laggard=False,
        )
        for name, apply_faults in unheard_member_cases.FAULTS.items()
    },
    **{name: Case(apply_faults) for name, apply_faults in revocation_cases.FAULTS.items()},
    "revocation_before_resume": Case(revocation_cases.resume_revoked_account, completing_accounts=()),
    **{
        f"machines_{name}": Case(
            apply_faults, node_count=len(machines), machines=machines, starts_with_laggard=False
        )
        for name, (machines, apply_faults) in machine_cases.CASES.items()
    },
    "query_after_answer_retention": Case(
        partial(replace_group_during_suspension, delay_s=ANSWER_RETENTION_S + 30, returns_empty=True),
        is_within_budget=False,
        is_slow=True,
    ),
}
