"""The removal of a drained node while another node is absent."""

import signal

from .cluster import Cluster
from .process import wait_until
from .registry import register_case


def get_state(cluster: Cluster, name: str) -> str:
    return str(next(node["state"] for node in cluster.query_json("status")["nodes"] if node["name"] == name))


@register_case
def test_drained_node_can_be_removed_while_another_is_down(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    cluster.check_hst("ctl", "--reply-timeout", "20s", "drain", "gateway-0")
    cluster.stop_nodes(["gateway-1"])
    assert cluster.stop_nodes(["gateway-0"], signal.SIGTERM) == [0]
    cluster.start_nodes(["gateway-1"])
    cluster.names.remove("gateway-0")
    cluster.publish_nodes()
    cluster.wait_for_replication()
    assert cluster.start_client("alice").exchange_bytes(b"1", 25)


@register_case
def test_node_is_needed_until_an_absent_node_can_replace_it(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    cluster.stop_nodes(["gateway-1"], signal.SIGINT)
    assert cluster.run_hst("ctl", "drain", "gateway-0", "--timeout", "2s").wait_for_exit() == 1
    assert get_state(cluster, "gateway-0") == "draining"
    assert cluster.stop_nodes(["gateway-0"], signal.SIGTERM) == [1]
    assert "a log has no quorum without it" in cluster.nodes["gateway-0"].errors
    cluster.start_nodes(["gateway-1"])
    cluster.start_node("gateway-0")
    assert wait_until(lambda: cluster.query_json("status").get("failures") == [])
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
    assert result.wait_for_exit() == 1 and "only 1 of the members" in result.errors, result.errors
    cluster.check_hst(*drain, "--keep-logs")
