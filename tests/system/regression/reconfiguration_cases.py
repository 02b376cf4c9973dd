"""Changes of a cluster and those that are refused before they do harm."""

import signal

from .cluster import Cluster
from .registry import register_case


@register_case
def test_replica_count_rises_from_one_in_a_rolling_restart(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, replica_count=1)
    cluster.move_account("alice", "gateway-0")
    cluster.check_hst("connect", "--account", "alice", data=b"1")
    cluster.settings["replica_count"] = 3
    cluster.write_files()
    for name in cluster.names:
        cluster.stop_nodes([name], signal.SIGINT)
        cluster.start_nodes([name])
    cluster.wait_for_replication()
    assert cluster.check_hst("log", "--raw", "--account", "alice") == b"1"


@register_case
def test_half_of_every_group_can_be_drained_and_lost(cluster: Cluster) -> None:
    cluster.start_cluster(replica_count=4)
    client = cluster.start_client("alice")
    client.commit_bytes(b"1")
    for name in ["gateway-2", "gateway-1"]:
        cluster.check_hst("ctl", "drain", name)
    cluster.stop_nodes(["gateway-2", "gateway-1"])
    assert client.exchange_bytes(b"2", 25), client.errors


@register_case
def test_feed_is_incomplete_without_nodes_that_had_a_lower_replica_count(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=4)
    cluster.move_account("alice", "gateway-0")
    lower_names = ["admission-0", "gateway-0"]
    other_names = [name for name in cluster.names if name not in lower_names]
    cluster.stop_nodes(cluster.names, signal.SIGINT)
    cluster.settings["replica_count"] = 2
    cluster.write_files()
    cluster.start_nodes(lower_names)
    cluster.check_hst("connect", "--account", "alice", data=b"1")
    cluster.stop_nodes(lower_names, signal.SIGINT)
    cluster.settings["replica_count"] = 3
    cluster.write_files()
    cluster.start_nodes(other_names)
    assert cluster.run_hst("log", "--raw", "--timeout", "3s").wait_for_exit() == 1
    cluster.start_nodes(lower_names)
    assert cluster.check_hst("log", "--raw", "--account", "alice") == b"1"
