"""Stores, disks and commands that are out of date or concurrent."""

import json
import shutil
import signal
import time

from .access_cases import copy_operator_files, verify_saved_revocation
from .cluster import CONTROLLER, ETCD_URL, Cluster
from .process import require_value, wait_until
from .registry import register_case


def restore_controller(cluster: Cluster) -> None:
    cluster.stop_controllers()
    cluster.restore_disk(CONTROLLER)
    cluster.start_controllers()


@register_case
def test_older_store_restores_no_cleared_override(cluster: Cluster) -> None:
    def has_override() -> bool:
        return cluster.query_json("--reply-timeout", "20s", "locate", "alice")["override"] is not None

    cluster.start_cluster(gateway_count=2)
    cluster.move_account("alice", "gateway-1")
    require_value(has_override(), "locate lists no override")
    cluster.back_up_disk(CONTROLLER)
    cluster.check_hst("ctl", "clear-override", "--all")
    restore_controller(cluster)
    assert not wait_until(has_override, 10, 0.3), "the cleared override applies again"


@register_case
def test_empty_disk_takes_no_lifted_revocation_from_older_store(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    cluster.check_hst("ctl", "revoke", "alice")
    cluster.back_up_disk(CONTROLLER)
    cluster.check_hst("ctl", "unrevoke", "alice")
    restore_controller(cluster)
    cluster.stop_nodes(["admission-0"], signal.SIGTERM)
    cluster.erase_disk("admission-0")
    cluster.start_nodes(["admission-0"])
    client = cluster.start_client("alice")
    assert client.exchange_bytes(b"order", 10), client.errors


@register_case
def test_machine_with_an_old_disk_admits_no_revoked_account(cluster: Cluster) -> None:
    """The machine also has the controller, and returns from a power loss before the other two."""
    cluster.domains = {
        f"{role}-{index}": str(index) for role in ("admission", "gateway") for index in range(3)
    }
    cluster.start_cluster(gateway_count=3, admission_count=3)
    names = ["admission-0", "gateway-0"]
    cluster.move_account("mallory", "gateway-0")
    cluster.stop_nodes(names, signal.SIGINT)
    for name in (*names, CONTROLLER):
        cluster.back_up_disk(name)
    cluster.start_nodes(names)
    cluster.wait_for_replication()
    cluster.check_ctl("revoke", "mallory")
    cluster.stop_nodes(cluster.names)
    restore_controller(cluster)
    for name in names:
        cluster.restore_disk(name)
        cluster.start_node(name)
    clients = [cluster.start_client("mallory") for _ in range(6)]
    for client in clients:
        client.write_input(b"order")
    assert not wait_until(lambda: any(map(cluster.is_ready, names)), 7, 0.3)
    cluster.start_nodes(name for name in cluster.names if name not in names)
    verify_saved_revocation(cluster, cluster.names, "mallory")
    for client in clients:
        assert client.wait_for_exit() == 1 and not client.output, client.errors
    assert "revoked" in cluster.run_hst("connect", "--account", "mallory", data=b"order").errors
    cluster.wait_for_replication()
    assert cluster.check_hst("log", "--raw", "--account", "mallory") == b""


@register_case
def test_concurrent_commands_lose_no_change(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    accounts = [f"account-{index}" for index in range(16)]
    commands = [cluster.start_hst("ctl", "--reply-timeout", "20s", "revoke", name) for name in accounts]
    for account, command in zip(accounts, commands):
        assert command.wait_for_exit() == 0, command.errors
        verify_saved_revocation(cluster, cluster.names, account)


@register_case
def test_node_that_has_missed_a_second_drain_starts_drained(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, log=False)
    cluster.check_ctl("drain", "gateway-1")
    cluster.check_ctl("undrain", "gateway-1")
    cluster.stop_nodes(["gateway-1"])
    cluster.run_hst("ctl", "drain", "gateway-1")
    cluster.start_node("gateway-1")

    def query_state() -> str:
        nodes = cluster.query_json("status")["nodes"]
        return next((node["state"] for node in nodes if node["name"] == "gateway-1" and node["pid"]), "")

    assert require_value(wait_until(query_state), "gateway-1 does not answer") != "serving"


@register_case
def test_account_stays_on_gateway_that_was_down_during_clear_override(cluster: Cluster) -> None:
    def query_epoch() -> int:
        location = cluster.query_json("locate", "alice")
        return max((int(connection["epoch"]) for connection in location.get("connections", [])), default=0)

    cluster.start_cluster(application="counter")
    ctl = ["hst", "ctl", "--cluster", copy_operator_files(cluster, "other")]
    placement = cluster.query_json("locate", "alice")["placement"]
    cluster.check_command(*ctl, "move", "alice", "gateway-1" if placement == "gateway-0" else "gateway-0")
    cluster.stop_nodes([placement], signal.SIGTERM)
    cluster.run_command(*ctl, "--reply-timeout", "3s", "clear-override", "alice")
    cluster.start_nodes([placement])
    client = cluster.start_client("alice")
    require_value(client.exchange_line("order"), f"the logon failed: {client.errors}")
    first_epoch = require_value(wait_until(query_epoch), "locate lists no connection")
    assert not wait_until(
        lambda: query_epoch() > first_epoch + 2, 20, 0.5
    ), "over 2 handoffs without a command"


@register_case
def test_tools_do_not_follow_a_restored_store_to_the_original_cluster(cluster: Cluster) -> None:
    cluster.start_cluster(1, replica_count=1)
    client = cluster.start_client("alice")
    client.commit_bytes(b"original")
    # The copy's store has the original's node list. The copy's nodes do not run.
    copy_file = cluster.directory / "copy" / "cluster.toml"
    copy_operator_files(cluster, "copy")
    copy_file.write_text(cluster.file.read_text().replace("127.0.1.", "127.0.2."))
    shutil.copytree(cluster.get_log_directory(CONTROLLER), copy_file.with_name("logs") / CONTROLLER)
    cluster.start_process("hst", "controller", "--cluster", copy_file, "--name", CONTROLLER)
    ctl = ["hst", "ctl", "--cluster", str(copy_file), "--json", "--reply-timeout", "5s"]
    cluster.check_command(*ctl, "rebuild", "--lost", ",".join(cluster.names))
    feed = cluster.start_process("hst", "log", "--cluster", copy_file, "--follow", "--raw")
    result = cluster.run_command(*ctl, "disconnect", "alice")
    assert json.loads(result.output) == {"disconnected_count": 0}, result.output
    assert (
        result.wait_for_exit() == 1 and "ignoring the controller's addresses" in result.errors
    ), result.errors
    assert not feed.output, feed.output
    assert client.exchange_bytes(b"order"), client.errors


def verify_simultaneous_drains(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=4, replica_count=5)
    files = [copy_operator_files(cluster, name) for name in ("first", "second")]
    # Neither command sets its marks until these nodes answer, and both read the others' marks before that.
    names = [f"gateway-{index}" for index in range(4)]
    for name in names:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    drains = [
        cluster.start_process("hst", "ctl", "--cluster", file, "--reply-timeout", "30s", "drain", *nodes)
        for file, nodes in zip(files, (names[:2], names[2:]))
    ]
    time.sleep(2)
    for name in names:
        cluster.nodes[name].send_signal(signal.SIGCONT)
    statuses = [drain.wait_for_exit() for drain in drains]
    errors = "".join(drain.errors for drain in drains)
    assert 1 in statuses and "would remain, which cannot commit" in errors, (statuses, errors)


@register_case
def test_simultaneous_drains_do_not_leave_a_single_node(cluster: Cluster) -> None:
    verify_simultaneous_drains(cluster)


@register_case
def test_simultaneous_drains_with_etcd_do_not_leave_a_single_node(cluster: Cluster) -> None:
    cluster.extra_tables = f'[etcd]\nendpoints = ["{ETCD_URL}"]\n'
    cluster.start_etcd()
    verify_simultaneous_drains(cluster)


@register_case
def test_returning_majority_gets_a_revocation_from_its_absence(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=4, replica_count=1)
    cluster.stop_nodes(cluster.names[2:], signal.SIGINT)
    assert cluster.run_hst("ctl", "revoke", "alice").wait_for_exit() == 1
    cluster.stop_nodes(cluster.names[:2], signal.SIGINT)
    cluster.start_controllers()
    cluster.start_nodes(cluster.names[2:])
    verify_saved_revocation(cluster, cluster.names[2:], "alice")


@register_case
def test_directory_follows_changes_of_the_store(cluster: Cluster) -> None:
    def restart_cluster(prefix: str) -> None:
        cluster.stop_nodes(cluster.nodes, signal.SIGINT)
        cluster.extra_tables = f'[etcd]\nendpoints = ["{ETCD_URL}"]\nprefix = "{prefix}"\n' if prefix else ""
        cluster.create_files(gateway_count=1, replica_count=1)
        cluster.start_controllers()
        cluster.start_nodes()

    cluster.start_etcd()
    restart_cluster("/first/")
    cluster.check_ctl("revoke", "alice")
    restart_cluster("")
    verify_saved_revocation(cluster, cluster.names, "alice")
    cluster.check_ctl("unrevoke", "alice")
    for prefix in ("/second/", "/first/"):
        restart_cluster(prefix)
        client = cluster.start_client("alice")
        assert client.exchange_bytes(b"order"), client.errors


@register_case
def test_drain_does_not_count_a_node_that_keeps_its_logs(cluster: Cluster) -> None:
    cluster.domains = {"admission-0": "first", "gateway-0": "first"}
    cluster.start_cluster()
    ctl = ["ctl", "--reply-timeout", "20s"]
    cluster.check_hst(*ctl, "drain", "--keep-logs", "gateway-2")
    result = cluster.run_hst(*ctl, "drain", "gateway-1")
    assert result.wait_for_exit() == 1 and "first undrain" in result.errors, result.errors
    cluster.check_hst(*ctl, "undrain", "gateway-2")
    cluster.check_hst(*ctl, "drain", "gateway-1")
