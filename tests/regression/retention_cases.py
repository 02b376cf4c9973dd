"""Retention on a node that cannot write."""

import contextlib
import signal
import time

from .cluster import Cluster
from .process import require_value, wait_until
from .registry import register_case


@register_case
def test_lower_retention_frees_space_before_first_write(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2, log_segment_size="64KiB")
    directory = cluster.get_log_directory("gateway-0")
    directory.mkdir(parents=True)
    cluster.check_command("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", directory)
    cluster.start_nodes()
    cluster.wait_for_replication()
    cluster.check_hst("connect", "--account", "alice", data=bytes(1 << 20))
    for name in list(cluster.nodes):
        cluster.stop_nodes([name], signal.SIGTERM)
        cluster.start_nodes([name])
        cluster.wait_for_replication()
    cluster.stop_nodes(["gateway-0"], signal.SIGTERM)
    first_segment = min(directory.glob("*.segment"))
    (directory / "preparing").unlink(missing_ok=True)
    with contextlib.suppress(OSError):
        (directory / "filler").write_bytes(bytes(32 << 20))
    require_value(cluster.start_node("gateway-0").wait_for_exit() == 1, "the node starts on a full disk")
    time.sleep(2)
    cluster.settings["log_retention"] = "1s"
    cluster.write_files()
    node = cluster.start_node("gateway-0")
    wait_until(lambda: node.has_exited() or not first_segment.exists())
    assert not first_segment.exists() and wait_until(lambda: cluster.is_ready("gateway-0")), node.errors
