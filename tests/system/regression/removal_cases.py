"""The removal of a drained node while another node is absent."""

import signal

from .cluster import Cluster
from .process import wait_until
from .registry import register_case


def get_state(cluster: Cluster, name: str) -> str:
    return str(next(node["state"] for node in cluster.query_json("status")["nodes"] if node["name"] == name))


@register_case
def test_stop_of_a_drained_node_fails_while_a_log_needs_it(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    cluster.check_hst("ctl", "--reply-timeout", "20s", "drain", "gateway-0")
    assert cluster.stop_nodes(["gateway-1"], signal.SIGTERM) == [0]
    assert wait_until(lambda: get_state(cluster, "gateway-0") == "draining")
    assert cluster.stop_nodes(["gateway-0"], signal.SIGTERM) == [1]
    assert "a log has no quorum without it" in cluster.nodes["gateway-0"].errors


@register_case
def test_drained_node_is_needed_until_a_removed_dead_node_is_replaced(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    cluster.check_hst("ctl", "--reply-timeout", "20s", "drain", "gateway-0")
    cluster.stop_nodes(["gateway-1"])
    cluster.names.remove("gateway-1")
    cluster.publish_nodes("gateway-1")
    assert wait_until(lambda: cluster.list_members("admission-0") == ["admission-0", "gateway-0"])
    assert not wait_until(lambda: get_state(cluster, "gateway-0") == "drained", timeout=4)
    cluster.names.append("gateway-2")
    cluster.publish_nodes()
    cluster.start_nodes(["gateway-2"])
    assert wait_until(lambda: get_state(cluster, "gateway-0") == "drained")


@register_case
def test_drain_that_keeps_logs_does_not_count_a_removable_node(cluster: Cluster) -> None:
    cluster.domains = {"admission-0": "first", "gateway-0": "first"}
    cluster.start_cluster()
    drain = ["ctl", "--reply-timeout", "20s", "drain"]
    cluster.check_hst(*drain, "gateway-1")
    result = cluster.run_hst(*drain, "--keep-logs", "gateway-2")
    assert result.wait_for_exit() == 1 and "first undrain gateway-1" in result.errors, result.errors
    for name in ["gateway-1", "gateway-2"]:
        cluster.check_hst(*drain, "--keep-logs", name)


@register_case
def test_drain_of_all_nodes_but_one_is_refused(cluster: Cluster) -> None:
    cluster.domains = dict.fromkeys(["admission-0", "gateway-0", "gateway-1", "gateway-2"], "first")
    cluster.start_cluster()
    drain = ["ctl", "--reply-timeout", "20s", "drain", "gateway-[0-2]"]
    result = cluster.run_hst(*drain)
    assert result.wait_for_exit() == 1 and "only 1 of the 3 members" in result.errors, result.errors
    cluster.check_hst(*drain, "--keep-logs")
