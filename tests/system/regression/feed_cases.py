"""The completeness of the feed, and its cursor file."""

import signal
import time

from .cluster import Cluster, drop_packets
from .process import wait_until
from .registry import register_case


@register_case
def test_feed_waits_for_node_that_an_erased_disk_has_not_heard(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2)
    names = ["admission-0", "gateway-0"]
    cluster.start_nodes(names)
    cluster.run_hst("ctl", "move", "alice", "gateway-0")  # It fails for gateway-1, but stores the override.
    cluster.check_hst("connect", "--account", "alice", data=b"order")
    cluster.stop_nodes(names)
    cluster.erase_disk("gateway-0")
    cluster.start_nodes(["gateway-0", "gateway-1"])
    commands = [("log", "--raw", "--timeout", "3s"), ("log", "--raw", "--name", "gateway-0")]
    for command, expected_text in zip(commands, ("admission-0", "is not on this disk")):
        reader = cluster.run_hst(*command)
        assert reader.wait_for_exit() == 1 and expected_text in reader.errors, f"{command}: {reader.errors}"
    cluster.start_nodes(["admission-0"])
    assert wait_until(lambda: cluster.run_hst(*commands[0]).output == b"order", interval=0.5)


@register_case
def test_first_run_creates_the_target_of_a_linked_cursor_file(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=1, replica_count=1)
    cluster.check_hst("connect", "--account", "alice", data=b"order")
    (cluster.directory / "link").symlink_to("cursor")
    assert cluster.check_hst("log", "--raw", "--cursor-file", "link") == b"order"
    assert cluster.check_hst("log", "--raw", "--cursor-file", "cursor") == b""


@register_case
def test_cursor_passes_a_log_that_never_had_an_entry(cluster: Cluster) -> None:
    """The links of gateway-2 open, but its new log reaches no member. It then returns with an empty disk."""
    cluster.start_cluster()
    options = ("--raw", "--cursor-file", "cursor")
    cluster.check_hst("connect", "--account", "alice", data=b"first")
    assert cluster.check_hst("log", *options) == b"first"
    source = f"ip saddr {cluster.get_host('gateway-2')}"
    peers = [f"{source} ip daddr {cluster.get_host(name)}" for name in cluster.names if name != "gateway-2"]
    consumer = cluster.start_hst("log", "--follow", *options)
    for packet_count in (3, 5, 7):
        cluster.stop_nodes(["gateway-2"])
        drop_packets(*(f"{match} numgen inc mod 1000000 >= {packet_count}" for match in peers))
        cluster.start_node("gateway-2")
        time.sleep(2)
        cluster.stop_nodes(["gateway-2"])
        cluster.erase_disk("gateway-2")
        drop_packets()
        cluster.start_nodes(["gateway-2"])
        cluster.wait_for_replication()
    consumer.send_signal(signal.SIGTERM)
    consumer.wait_for_exit()
    cluster.check_hst("connect", "--account", "alice", data=b"second")
    assert cluster.check_hst("log", *options) == b"second"
