"""What a TCP client of the bridge sees of a failed connection."""

import contextlib
import select
import signal
import socket
import struct

from .cluster import Cluster
from .process import Process, require_value, wait_until
from .registry import register_expected_failure


def start_bridge(cluster: Cluster) -> Process:
    cluster.start_cluster(gateway_count=1, replica_count=1)
    bridge = cluster.start_client("alice", "--listen", "127.0.0.1:9000")
    require_value(wait_until(lambda: b"listening" in bridge.output), f"no listener: {bridge.errors}")
    return bridge


@register_expected_failure
def test_bridge_saves_the_order_of_a_client_that_resets_before_the_accept(cluster: Cluster) -> None:
    bridge = start_bridge(cluster)
    bridge.send_signal(signal.SIGSTOP)
    with socket.create_connection(("127.0.0.1", 9000), timeout=60) as connection:
        connection.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0))
        connection.sendall(b"x")
    bridge.send_signal(signal.SIGCONT)
    assert wait_until(lambda: cluster.check_hst("log", "--raw") == b"x", 5, 0.5), bridge.errors


@register_expected_failure
def test_bridge_client_reads_no_eof_after_a_failed_send(cluster: Cluster) -> None:
    start_bridge(cluster)
    with socket.create_connection(("127.0.0.1", 9000), timeout=60) as connection:
        connection.sendall(b"x")
        require_value(connection.recv(1), "the order has no reply")
        cluster.check_hst("ctl", "disconnect", "alice")
        select.select([connection], [], [], 60)
        with contextlib.suppress(ConnectionError):
            connection.sendall(b"y")
        with contextlib.suppress(ConnectionError):
            assert connection.recv(1), "the failed connection reads as an EOF"
