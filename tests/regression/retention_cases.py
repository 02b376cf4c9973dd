"""Retention on a node that cannot write."""

import resource
import signal
import time

from .cluster import Cluster
from .registry import register_expected_failure


def limit_file_size() -> None:
    """No new segment fits, as on a full disk."""
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (16 << 10, 16 << 10))


@register_expected_failure
def test_lower_retention_frees_space_before_first_write(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, log_segment_size="64KiB")
    cluster.check_hst("connect", "--account", "alice", data=bytes(1 << 20))
    for name in list(cluster.nodes):
        cluster.stop_nodes([name], signal.SIGTERM)
        cluster.start_nodes([name])
        cluster.wait_for_replication()
    cluster.stop_nodes(["gateway-0"], signal.SIGTERM)
    first_segment = min(cluster.get_log_directory("gateway-0").glob("*.segment"))
    time.sleep(2)
    cluster.settings["log_retention"] = "1s"
    cluster.write_files()
    node = cluster.start_node("gateway-0", preexec_fn=limit_file_size)
    node.wait_for_exit(30)
    assert not first_segment.exists(), node.errors
