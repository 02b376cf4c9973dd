"""The commands' signals and standard streams."""

import os
import shutil
import signal
import socket

from .cluster import Cluster
from .process import require_value, wait_until
from .registry import register_case


@register_case
def test_terminated_bridge_logs_off(cluster: Cluster) -> None:
    def find_session_end() -> bytes:
        return cluster.check_hst("log", "--events").partition(b"event=session_end")[2]

    cluster.start_cluster(gateway_count=2)
    bridge = cluster.start_client("alice", "--listen", "127.0.0.1:9000")
    require_value(wait_until(lambda: b"listening" in bridge.output), f"no listener: {bridge.errors}")
    with socket.create_connection(("127.0.0.1", 9000), timeout=60) as connection:
        connection.sendall(b"x")
        require_value(connection.recv(1), "the order has no reply")
        bridge.send_signal(signal.SIGTERM)
        session_end = require_value(wait_until(find_session_end, interval=0.3), "the session has no end")
    assert b"reason=shutting_down" in session_end, session_end


@register_case
def test_closed_stdout_keeps_feed_cursor(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=1, replica_count=1)
    cluster.start_client("alice").commit_bytes(b"order\n")
    options = ["--raw", "--cursor-file", "cursor"]
    assert cluster.start_hst("log", *options, preexec_fn=lambda: os.close(1)).wait_for_exit() == 1
    assert cluster.check_hst("log", *options) == b"order\n"


def run_archiver(cluster: Cluster, *options: str, **environment: str) -> int | None:
    """Appends to archive/orders, and returns the exit status."""
    with open(cluster.directory / "archive" / "orders", "ab") as output:
        arguments = ["--raw", "--cursor-file", "archive/cursor", *options]
        return cluster.start_hst(
            "log", *arguments, stdout=output, env=os.environ | environment
        ).wait_for_exit()


def prepare_archive(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=1, replica_count=1)
    cluster.start_client("alice").commit_bytes(b"order\n")
    (cluster.directory / "archive").mkdir()


def assert_next_run_completes_archive(cluster: Cluster) -> None:
    require_value(run_archiver(cluster) == 0, "the second run failed")
    assert (archive := (cluster.directory / "archive" / "orders").read_bytes()) == b"order\n", archive


@register_case
def test_archive_has_no_gap_after_failed_sync(cluster: Cluster) -> None:
    prepare_archive(cluster)
    library = require_value(shutil.which("libfailing_sync.so"), "libfailing_sync.so is not on PATH")
    require_value(run_archiver(cluster, "--follow", LD_PRELOAD=library) == 1, "the sync did not fail")
    assert_next_run_completes_archive(cluster)


@register_case
def test_archive_repeats_nothing_after_full_disk(cluster: Cluster) -> None:
    prepare_archive(cluster)
    cluster.check_command("mount", "-t", "tmpfs", "-o", "nr_blocks=1", "archive", "archive")
    require_value(run_archiver(cluster) == 1, "the cursor fitted beside the output")
    cluster.check_command("mount", "-o", "remount,size=1m", "archive")
    assert_next_run_completes_archive(cluster)
