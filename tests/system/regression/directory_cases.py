"""Directory files, etcd snapshots and commands that are out of date or concurrent."""

import json
import signal
import time

from .access_cases import copy_operator_files, verify_copied_revocation
from .cluster import ETCD_URL, Cluster
from .empty_disk_cases import revoke_account
from .process import require_value, wait_until
from .registry import register_case


def read_directory_file(cluster: Cluster) -> str:
    return (cluster.directory / "directory.toml").read_text()


def deploy_directory_file(cluster: Cluster, text: str) -> None:
    temporary_file = cluster.directory / "directory.new"
    temporary_file.write_text(text)
    temporary_file.rename(temporary_file.with_suffix(".toml"))


@register_case
def test_older_directory_file_restores_no_cleared_override(cluster: Cluster) -> None:
    def has_override() -> bool:
        return cluster.query_json("locate", "alice").get("override") is not None

    cluster.start_cluster(gateway_count=2)
    cluster.move_account("alice", "gateway-1")
    require_value(wait_until(has_override), "locate lists no override")
    old_text = read_directory_file(cluster)
    cluster.check_hst("ctl", "clear-override", "--all")
    require_value(wait_until(lambda: not has_override()), "locate still lists the override")
    deploy_directory_file(cluster, old_text)
    assert not wait_until(has_override, 10, 0.3), "the cleared override applies again"


@register_case
def test_empty_disk_takes_no_lifted_revocation_from_older_directory_file(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    cluster.check_hst("ctl", "revoke", "alice")
    old_text = read_directory_file(cluster)
    cluster.check_hst("ctl", "unrevoke", "alice")
    deploy_directory_file(cluster, old_text)
    cluster.stop_nodes(["admission-0"], signal.SIGTERM)
    cluster.erase_disk("admission-0")
    cluster.start_nodes(["admission-0"])
    client = cluster.start_client("alice")
    assert client.exchange_bytes(b"order", 10), client.errors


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
def test_tools_do_not_follow_a_restored_etcd_to_the_original_cluster(cluster: Cluster) -> None:
    cluster.extra_tables = f'[etcd]\nendpoints = ["{ETCD_URL}"]\n'
    cluster.start_etcd()
    cluster.create_files(1, replica_count=1)
    cluster.check_hst("ctl", "publish")
    cluster.start_nodes()
    client = cluster.start_client("alice")
    client.commit_bytes(b"original")
    # The copy's etcd has the original's node list, like a restored snapshot. The copy's nodes do not run.
    copy_file = cluster.directory / "copy.toml"
    copy_file.write_text(cluster.file.read_text().replace("127.0.1.", "127.0.2."))
    feed = cluster.start_process("hst", "log", "--cluster", copy_file, "--follow", "--raw")
    result = cluster.run_command("hst", "ctl", "--cluster", copy_file, "--json", "disconnect", "alice")
    assert json.loads(result.output) == {"disconnected_count": 0}, result.output
    assert result.wait_for_exit() == 1 and "ignoring the addresses in etcd" in result.errors, result.errors
    assert not feed.output, feed.output
    assert client.exchange_bytes(b"order"), client.errors


def verify_simultaneous_drains(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=4, replica_count=5)
    files = [copy_operator_files(cluster, name) for name in ("first", "second")]
    # Neither command sets its marks until these nodes answer, and both read the others' marks before that.
    names = ["gateway-1", "gateway-2", "gateway-3"]
    for name in names:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    drains = [
        cluster.start_process("hst", "ctl", "--cluster", file, "--reply-timeout", "30s", "drain", *nodes)
        for file, nodes in zip(files, (names[:1], names[1:]))
    ]
    time.sleep(2)
    for name in names:
        cluster.nodes[name].send_signal(signal.SIGCONT)
    statuses = [drain.wait_for_exit() for drain in drains]
    errors = "".join(drain.errors for drain in drains)
    assert 1 in statuses and "only 2 of the 5 members" in errors, (statuses, errors)


@register_case
def test_simultaneous_drains_do_not_both_remove_a_majority(cluster: Cluster) -> None:
    verify_simultaneous_drains(cluster)


@register_case
def test_simultaneous_drains_with_etcd_do_not_both_remove_a_majority(cluster: Cluster) -> None:
    cluster.extra_tables = f'[etcd]\nendpoints = ["{ETCD_URL}"]\n'
    cluster.start_etcd()
    verify_simultaneous_drains(cluster)


@register_case
def test_returning_majority_copies_a_revocation_from_its_absence(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=4, replica_count=1)
    all_names = list(cluster.names)
    cluster.stop_nodes(all_names[2:], signal.SIGINT)
    cluster.names = all_names[:2]
    cluster.write_files()
    revoke_account(cluster)
    cluster.stop_nodes(cluster.names, signal.SIGINT)
    cluster.names = all_names
    cluster.write_files()
    cluster.start_nodes()
    verify_copied_revocation(cluster, all_names[2:], "alice")


@register_case
def test_return_to_etcd_ignores_the_copy_of_an_earlier_etcd(cluster: Cluster) -> None:
    def restart_nodes(prefix: str) -> None:
        cluster.stop_nodes(cluster.nodes, signal.SIGINT)
        cluster.extra_tables = f'[etcd]\nendpoints = ["{ETCD_URL}"]\nprefix = "{prefix}"\n' if prefix else ""
        cluster.create_files(gateway_count=1, replica_count=1)
        cluster.start_nodes()

    cluster.start_etcd()
    for prefix, command in (("/first/", "revoke"), ("", "unrevoke")):
        restart_nodes(prefix)
        cluster.check_hst("ctl", "--reply-timeout", "20s", command, "alice")
    restart_nodes("/second/")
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
