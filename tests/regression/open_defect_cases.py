"""Open defects of the directory and of a cluster's start."""

import signal

from .access_cases import copy_operator_files
from .cluster import PORT, Cluster
from .process import require_value, wait_until
from .registry import register_expected_failure


def read_directory_file(cluster: Cluster) -> str:
    return (cluster.directory / "directory.toml").read_text()


def deploy_directory_file(cluster: Cluster, text: str) -> None:
    temporary_file = cluster.directory / "directory.new"
    temporary_file.write_text(text)
    temporary_file.rename(temporary_file.with_suffix(".toml"))


@register_expected_failure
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


@register_expected_failure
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


@register_expected_failure
def test_cluster_on_one_machine_serves_with_an_unresolved_host_name(cluster: Cluster) -> None:
    cluster.create_files()
    # A label of more than 63 bytes fails to resolve without a DNS query.
    host_name = "x" * 64 + ".invalid"
    lines = cluster.file.read_text().splitlines(keepends=True)
    text = "".join(line for line in lines if not line.startswith("failure_domain"))
    for index, name in enumerate(cluster.names):
        address = f"{cluster.get_host(name)}:{PORT}"
        host = host_name if name == "gateway-2" else "127.0.0.1"
        text = text.replace(f'\naddress = "{address}"', f'\naddress = "{host}:{PORT + 10 * (index + 1)}"')
    cluster.file.write_text(text)
    names = cluster.names[:-1]
    for name in names:
        node = cluster.start_node(name)
        require_value(wait_until(lambda: "node started" in node.errors), f"no start: {node.errors}")
    assert wait_until(lambda: all(map(cluster.is_ready, names)), 15, 0.3), "the other nodes are not ready"


@register_expected_failure
def test_isolated_majority_with_empty_disks_rejects_revoked_account(cluster: Cluster) -> None:
    cluster.start_cluster()
    cluster.check_command("hst", "ctl", "--cluster", copy_operator_files(cluster, "other"), "revoke", "alice")
    cluster.stop_nodes(cluster.names)
    erased_names = cluster.names[:-1]
    for name in erased_names:
        cluster.erase_disk(name)
        cluster.start_node(name)
    wait_until(lambda: all(map(cluster.is_ready, erased_names)), 10, 0.3)
    assert not cluster.start_client("alice").exchange_bytes(b"order", 10), "a revoked account has an echo"


@register_expected_failure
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
