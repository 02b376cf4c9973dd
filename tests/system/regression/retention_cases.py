"""What retention removes and keeps."""

import contextlib
import random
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
    directory = write_closed_logs(cluster, segment_size="64KiB", data_size=4 << 20)
    cluster.stop_nodes(["gateway-0"], signal.SIGTERM)
    first_chunk = max(directory.glob("chunk-*"), key=lambda path: path.stat().st_size)
    with contextlib.suppress(OSError):
        (directory / "filler").write_bytes(bytes(32 << 20))
    node = cluster.start_node("gateway-0")
    require_value(
        wait_until(lambda: node.has_exited() or "nearly full" in node.errors), "the disk is not full"
    )
    cluster.stop_nodes(["gateway-0"])
    with contextlib.suppress(OSError):
        (directory / "second_filler").write_bytes(bytes(32 << 20))
    time.sleep(2)
    cluster.settings["log_retention"] = "1s"
    cluster.write_files()
    node = cluster.start_node("gateway-0")
    wait_until(lambda: node.has_exited() or not first_chunk.exists())
    assert not first_chunk.exists() and wait_until(lambda: cluster.is_ready("gateway-0")), node.errors


@register_case
def test_start_frees_space_without_a_controller(cluster: Cluster) -> None:
    directory = write_closed_logs(cluster, segment_size="1MiB", data_size=2 << 20)
    cluster.stop_nodes(cluster.names)
    cluster.stop_controllers()
    chunks = list(directory.glob("chunk-*"))
    require_value(len(chunks) >= 3, "the node has too few chunks")
    (directory / "filler").write_bytes(bytes(shutil.disk_usage(directory).free - (800 << 10)))
    time.sleep(2)
    cluster.settings["log_retention"] = "1s"
    cluster.write_files()
    node = cluster.start_process("hst", "node", "--cluster", cluster.file, "--name", "gateway-0")
    assert wait_until(lambda: not any(path.exists() for path in chunks)), node.errors


@register_case
def test_archived_chunks_have_every_order_and_can_be_restored(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2, log_segment_size="64KiB", log_retention="2s")
    node_command = cluster.node_command
    cluster.use_archive_directories()
    cluster.start_nodes()
    cluster.wait_for_replication()
    cluster.move_account("alice", "gateway-0")
    data = random.Random(1).randbytes(1 << 20)
    cluster.check_hst("connect", "--account", "alice", data=data)
    directory = cluster.get_log_directory("gateway-0")

    def has_expired() -> bool:
        return cluster.run_hst("log", "--name", "gateway-0", "--raw").output == b""

    assert wait_until(has_expired), sorted(directory.iterdir())
    cluster.stop_nodes(cluster.names, signal.SIGINT)
    for path in (cluster.directory / "archive" / "gateway-0").glob("chunk-*"):
        path.rename(directory / path.name)
    del cluster.settings["log_retention"]
    cluster.write_files()
    cluster.node_command = node_command
    cluster.start_nodes()
    cluster.wait_for_replication()
    time.sleep(1)
    output = cluster.check_hst("log", "--name", "gateway-0", "--raw")
    assert output == data, (len(output), sorted(path.name for path in directory.iterdir()))
