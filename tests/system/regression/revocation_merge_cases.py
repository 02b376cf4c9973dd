"""Nodes that have missed a `revoke` or an `unrevoke`, or cannot know whether they have."""

import tomllib
from pathlib import Path

from .access_cases import copy_operator_files
from .cluster import Cluster
from .empty_disk_cases import backdate_authority, revoke_account
from .process import require_value, wait_until
from .registry import register_case, register_expected_failure


@register_case
def test_returning_node_and_empty_disk_copy_an_unrevoke(cluster: Cluster) -> None:
    def has_unrevoke(name: str) -> bool:
        path = cluster.get_log_directory(name) / "directory-view.toml"
        view = tomllib.loads(path.read_text()) if path.exists() else {}
        return view.get("revoked") == [] and "account:alice" in view["revocation_timestamps"]

    cluster.create_files(gateway_count=2, replica_count=1)
    cluster.start_nodes()
    revoke_account(cluster)
    cluster.stop_nodes([cluster.names.pop()])
    operator_file = copy_operator_files(cluster, "second")
    Path(operator_file).write_text(cluster.format_cluster_file())
    cluster.check_command(
        "hst", "ctl", "--cluster", operator_file, "--reply-timeout", "20s", "unrevoke", "alice"
    )
    cluster.start_nodes(["gateway-1"])
    assert wait_until(lambda: has_unrevoke("gateway-1")), "gateway-1 keeps the entry"
    cluster.stop_nodes(["gateway-0"])
    cluster.erase_disk("gateway-0")
    cluster.start_nodes(["gateway-0"])
    assert wait_until(lambda: has_unrevoke("gateway-0")), "gateway-0 lacks the timestamp"
    assert cluster.start_client("alice").exchange_bytes(b"order")


@register_expected_failure
def test_upgraded_cluster_without_logs_starts_without_one_node(cluster: Cluster) -> None:
    """With `log = false`, a node of 2aa85e4 that has received no command leaves no file."""
    cluster.create_files(gateway_count=2, log=False)
    backdate_authority(cluster)
    node = cluster.start_node("admission-0")
    cluster.start_node("gateway-0")
    has_result = wait_until(lambda: "clients wait" in node.errors or cluster.is_ready("admission-0"))
    require_value(has_result, "admission-0 did not start")
    assert wait_until(lambda: cluster.is_ready("admission-0"), 4), node.errors
