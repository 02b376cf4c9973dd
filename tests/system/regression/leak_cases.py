"""scripts/test-sanitizers.sh also runs this case. LeakSanitizer checks only a process that exits normally."""

import os
import signal

from .cluster import Cluster
from .process import require_value, wait_until
from .registry import register_case

ROUND_COUNT = 8


def use_every_interface(cluster: Cluster, round_index: int) -> None:
    client = cluster.start_client("alice")
    assert client.exchange_line("order") == str(2 * round_index + 1), client.errors
    cluster.move_account("alice", f"gateway-{round_index % 2}")
    assert client.exchange_line("order") == str(2 * round_index + 2), client.errors
    client.close_input()
    assert client.wait_for_exit() == 0, client.errors
    cluster.check_hst("log", "--events")
    cluster.check_hst("ctl", "--reply-timeout", "20s", "status")
    for name, node in cluster.nodes.items():
        require_value(wait_until(lambda: cluster.fetch_page(name, "/metrics")), f"{name} has no metrics")
        reload_count = node.errors.count("reloaded")
        node.send_signal(signal.SIGHUP)
        require_value(wait_until(lambda: node.errors.count("reloaded") > reload_count), node.errors)


@register_case
def test_nodes_keep_no_descriptor_of_finished_requests(cluster: Cluster) -> None:
    def count_descriptors(name: str) -> int:
        return len(os.listdir(f"/proc/{cluster.nodes[name].popen.pid}/fd"))

    cluster.start_cluster(gateway_count=2, application="counter")
    use_every_interface(cluster, 0)
    # A segment may be opened later. One descriptor for every other round exceeds the limit.
    limits = {name: count_descriptors(name) + ROUND_COUNT // 2 for name in cluster.names}
    for round_index in range(1, ROUND_COUNT + 1):
        use_every_interface(cluster, round_index)
    for name, limit in limits.items():
        assert wait_until(
            lambda: count_descriptors(name) < limit
        ), f"{name}: {count_descriptors(name)=} {limit=}"
    assert cluster.stop_nodes(["gateway-0"], signal.SIGTERM) == [0]
    assert cluster.stop_nodes(["admission-0", "gateway-1"], signal.SIGINT) == [0, 0]
