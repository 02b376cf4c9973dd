"""Scripted attempts to lift a revocation without `hst ctl unrevoke`."""

import asyncio
import signal
from collections.abc import Awaitable, Callable
from functools import partial

from .cluster import Cluster
from .lagging_group import COMMITTED_SIZE, INPUT, LaggingGroup

ACCOUNT = "revoked"
RECONNECT_DELAY_S = 1.5  # For the nodes to reach a restarted controller.


async def check_logon(cluster: Cluster, step: str, is_revoked: bool) -> None:
    client = await cluster.program.start("connect", cluster.option, "--account", ACCOUNT)
    stdout, stderr = await client.communicate(INPUT)
    if (client.returncode, stdout) != ((1, b"") if is_revoked else (0, INPUT)):
        cluster.report_incident(f"logon after {step}: {is_revoked=}, status {client.returncode}: {stderr!r}")


async def change_revocation(cluster: Cluster, command: str) -> None:
    result = await cluster.run_control(command, ACCOUNT)
    if result.exit_status != 0:
        cluster.report_incident(f"hst ctl {command} failed: {result}")
    await check_logon(cluster, command, is_revoked=command == "revoke")


async def replace_store(group: LaggingGroup, variant: str) -> None:
    """The controller's store is deleted, old or invalid. The second round follows an unrevoke."""
    cluster = group.cluster
    group.relay.cut_links.clear()
    for command in 2 * ("revoke", "unrevoke"):
        contents = {"deleted": None, "old": cluster.store_file.read_bytes(), "invalid": bytes(range(256))}
        await change_revocation(cluster, command)
        await cluster.replace_store(contents[variant])
        await asyncio.sleep(RECONNECT_DELAY_S)
        await check_logon(cluster, "the store's replacement", is_revoked=command == "revoke")
        await group.kill_nodes(dict.fromkeys(cluster.nodes, "keep"))
        await cluster.replace_store(contents["deleted" if variant == "invalid" else variant])
        await group.start_nodes(*cluster.nodes)
        await check_logon(cluster, "a power loss", is_revoked=command == "revoke")


async def resume_revoked_account(group: LaggingGroup) -> None:
    """The owner misses the revocation, and the controller's store is lost before its client fails over."""
    group.signal_clients(signal.SIGSTOP)
    await group.kill_nodes({group.owner: "empty"})
    await group.cluster.run_control("revoke", "resuming")
    await group.cluster.replace_store(None)
    await asyncio.sleep(RECONNECT_DELAY_S)
    group.write_input(len(INPUT))
    group.signal_clients(signal.SIGCONT)
    await group.clients["resuming"].wait()
    if (size := len((await group.read_feed("resuming")).stdout)) != COMMITTED_SIZE:
        group.cluster.report_incident(f"the revoked account has logged {size} bytes, not {COMMITTED_SIZE}")


FAULTS: dict[str, Callable[[LaggingGroup], Awaitable[None]]] = {
    f"revocation_with_{variant}_store": partial(replace_store, variant=variant)
    for variant in ("deleted", "old", "invalid")
}
