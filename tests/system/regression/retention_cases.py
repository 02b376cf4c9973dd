"""What retention removes when a node starts."""

import contextlib
import shutil
import signal
import time
from pathlib import Path

from .cluster import Cluster
from .process import require_value, wait_until
from .registry import register_case


def write_closed_logs(cluster: Cluster, segment_size: str, data_size: int) -> Path:
    """Returns the log directory of gateway-0, which is a file system of its own."""
    cluster.create_files(gateway_count=2, log_segment_size=segment_size)
    directory = cluster.get_log_directory("gateway-0")
    directory.mkdir(parents=True)
    cluster.check_command("mount", "-t", "tmpfs", "-o", "size=32m", "tmpfs", directory)
    cluster.start_nodes()
    cluster.wait_for_replication()
    cluster.check_hst("connect", "--account", "alice", data=bytes(data_size))
    for name in list(cluster.nodes):
        cluster.stop_nodes([name], signal.SIGTERM)
        cluster.start_nodes([name])
        cluster.wait_for_replication()
    return directory


@register_case
def test_lower_retention_frees_space_before_first_write(cluster: Cluster) -> None:
    directory = write_closed_logs(cluster, segment_size="64KiB", data_size=1 << 20)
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


@register_case
def test_start_frees_space_without_room_for_full_segments(cluster: Cluster) -> None:
    # A start keeps the open generation of a sealed log, so the seals must follow the first three segments.
    directory = write_closed_logs(cluster, segment_size="1MiB", data_size=2 << 20)
    cluster.stop_nodes(cluster.names)
    segments = sorted(directory.glob("*.segment"))[:3]
    (directory / "preparing").unlink(missing_ok=True)
    (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (800 << 10)))
    time.sleep(2)
    cluster.settings["log_retention"] = "1s"
    cluster.write_files()
    node = cluster.start_node("gateway-0")
    # The other holders are down, so only the start can remove a segment with entries.
    assert wait_until(lambda: not any(path.exists() for path in segments)), node.errors


@register_case
def test_restored_segments_are_kept_without_retention(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2, log_segment_size="64KiB")
    directory = cluster.get_log_directory("gateway-0")
    cluster.start_nodes()
    cluster.wait_for_replication()
    cluster.check_hst("connect", "--account", "alice", data=bytes(1 << 20))
    cluster.stop_nodes(["gateway-0"], signal.SIGTERM)
    # The directory after its first segments have expired and have been moved back from the archive.
    segments = sorted(directory.glob("*.segment"))[:3]
    next(directory.glob("expired-*")).rename(directory / "expired-3-0")
    cluster.start_nodes(["gateway-0"])
    cluster.wait_for_replication()
    time.sleep(1)
    assert [path for path in segments if not path.exists()] == []
