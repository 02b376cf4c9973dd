"""Final offsets and the feed with replica_count = 1."""

import shutil
import signal
import time

from .cluster import CONTROLLER, Cluster
from .process import Process, require_value, wait_until
from .registry import register_case, register_expected_failure

CURSOR_OPTIONS = ("--raw", "--cursor-file", "cursor")


def start_cluster_with_session(cluster: Cluster, **settings: str) -> Process:
    """Returns a client whose first byte is in the log of gateway-0."""
    cluster.start_cluster(2, 1, replica_count=1, **settings)
    cluster.move_account("alice", "gateway-0")
    client = cluster.start_client("alice", "--final-offset-timeout", "30s")
    client.commit_bytes(b"1")
    return client


@register_expected_failure
def test_final_offset_after_chmod_of_crashed_log(cluster: Cluster) -> None:
    client = start_cluster_with_session(cluster)
    cluster.stop_nodes(["gateway-0"])
    client.write_input(b"2")
    time.sleep(3)
    for path in cluster.get_log_directory("gateway-0").glob("journal-*"):
        path.chmod(0o600)
    cluster.start_nodes(["gateway-0"])
    client.wait_for_exit()
    assert client.errors.endswith("final_offset=1"), client.errors


@register_case
def test_feed_reports_deleted_oldest_chunk(cluster: Cluster) -> None:
    client = start_cluster_with_session(cluster, log_segment_size="1MiB")
    # The journal keeps up to 16 MiB of the last entries, from which a start would write their chunks again.
    for _ in range(20):
        client.commit_bytes(bytes(1 << 20))
    client.close_input()
    client.wait_for_exit()
    cluster.stop_nodes(["gateway-0"], signal.SIGTERM)
    min(cluster.get_log_directory("gateway-0").glob("chunk-*")).unlink()
    cluster.start_nodes(["gateway-0"])
    feed = cluster.run_hst("log", "--raw")
    assert feed.wait_for_exit() == 1, f"read {len(feed.output)} of {client.input_size} bytes: {feed.errors}"


def skip_and_restart_first_gateway(cluster: Cluster) -> None:
    client = start_cluster_with_session(cluster)
    cluster.move_account("alice", "gateway-1")
    client.commit_bytes(b"2")
    cluster.stop_nodes(["gateway-0"], signal.SIGTERM)
    first_read = cluster.run_hst("log", *CURSOR_OPTIONS, "--skip-missing", "--timeout", "45s")
    require_value(first_read.output == b"2", f"the feed has {first_read.output!r}: {first_read.errors}")
    cluster.start_nodes(["gateway-0"])


@register_case
def test_skipped_log_does_not_return_out_of_order(cluster: Cluster) -> None:
    skip_and_restart_first_gateway(cluster)
    output = bytes(cluster.run_hst("log", *CURSOR_OPTIONS).output)
    assert not output, f"{output!r} follows b'2'"


@register_case
def test_skipped_log_stays_in_order_while_its_successor_is_down(cluster: Cluster) -> None:
    skip_and_restart_first_gateway(cluster)
    cluster.stop_nodes(["gateway-1"], signal.SIGTERM)
    output = bytes(cluster.run_hst("log", *CURSOR_OPTIONS, "--skip-missing", "--timeout", "8s").output)
    assert not output, f"{output!r} follows b'2'"


@register_case
def test_current_cursor_continues_after_node_removal(cluster: Cluster) -> None:
    client = start_cluster_with_session(cluster)
    cluster.move_account("alice", "gateway-1")
    cluster.check_hst("ctl", "drain", "gateway-0", "--keep-logs")
    require_value(cluster.check_hst("log", *CURSOR_OPTIONS) == b"1", "the cursor is not current")
    cluster.stop_nodes(["gateway-0"], signal.SIGTERM)
    cluster.names.remove("gateway-0")
    cluster.publish_nodes("gateway-0")
    client.commit_bytes(b"2")
    time.sleep(3)
    feed = cluster.run_hst("log", *CURSOR_OPTIONS)
    assert feed.wait_for_exit() == 0 and feed.output == b"2", feed.errors


@register_case
def test_unmarked_directory_of_another_cluster_is_refused(cluster: Cluster) -> None:
    start_cluster_with_session(cluster)
    cluster.stop_nodes(cluster.names)
    # Releases up to e07677a wrote no such files.
    for pattern in ("owner-*", "view.*"):
        for path in cluster.get_log_directory("gateway-0").glob(pattern):
            path.unlink()
    cluster.stop_controllers()
    for name in (CONTROLLER, "admission-0", "gateway-1"):
        cluster.erase_disk(name)
    shutil.rmtree(cluster.credentials_directory)
    cluster.write_files()
    cluster.start_controllers()
    cluster.start_node("admission-0")
    node = cluster.start_node("gateway-0")
    wait_until(lambda: node.has_exited() or cluster.is_ready("gateway-0"))
    assert node.has_exited(), node.errors
