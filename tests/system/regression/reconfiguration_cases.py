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
def test_drain_of_half_of_every_group_is_refused(cluster: Cluster) -> None:
    cluster.start_cluster(replica_count=4)
    cluster.check_hst("ctl", "drain", "gateway-2")
    drain = cluster.run_hst("ctl", "drain", "gateway-1")
    assert drain.wait_for_exit() == 1 and "2 of the 4 members" in drain.errors, drain.errors
    cluster.check_hst("ctl", "drain", "gateway-1", "--keep-logs")
