"""A node's threads."""

import os
import signal

from .cluster import Cluster
from .process import require_value, wait_until
from .registry import register_case


@register_case
def test_running_node_starts_no_thread(cluster: Cluster) -> None:
    def list_threads() -> set[str]:
        return {
            task for node in cluster.nodes.values() for task in os.listdir(f"/proc/{node.popen.pid}/task")
        }

    cluster.create_files(gateway_count=2)
    cluster.start_nodes()
    initial_threads = list_threads()
    require_value(cluster.start_client("alice").exchange_line("order"), "the logon failed")
    cluster.check_hst("log", "--raw")
    node = cluster.nodes["gateway-0"]
    node.send_signal(signal.SIGHUP)
    require_value(wait_until(lambda: "reloaded" in node.errors), "SIGHUP had no effect")
    assert not (new_threads := list_threads() - initial_threads), f"{new_threads=}"
