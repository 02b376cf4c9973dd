"""Sessions that must trade or fail, final offsets, and rolling restarts."""

import signal
import time

from .cluster import Cluster
from .process import Process, require_value, wait_until
from .registry import register_case, register_expected_failure

STALL_TIMEOUT_S = 75  # More than twice liveness_timeout.


def assert_no_session_stalls(clients: list[Process]) -> None:
    output_sizes = {client: len(client.output) for client in clients}

    def count_stalled_sessions() -> int:
        return sum(
            len(client.output) == size and not client.has_exited() for client, size in output_sizes.items()
        )

    for client in clients:
        client.write_input(b"order\n")
    wait_until(lambda: count_stalled_sessions() == 0, STALL_TIMEOUT_S)
    assert (count := count_stalled_sessions()) == 0, f"{count} sessions neither trade nor fail"


def start_sessions(cluster: Cluster, account: str, count: int, *options: str) -> list[Process]:
    clients = []
    for _ in range(count):
        clients.append(cluster.start_client(account, *options))
        require_value(clients[-1].exchange_line("order"), f"a logon failed: {clients[-1].errors}")
    return clients


def assert_rolling_restart_applies(cluster: Cluster, **settings: object) -> None:
    cluster.settings |= settings
    cluster.write_files()
    for name in cluster.names:
        cluster.stop_nodes([name], signal.SIGTERM)
        node = cluster.start_node(name)
        assert wait_until(lambda: cluster.is_ready(name) or node.has_exited(), 45), f"{name} is not ready"
        if node.has_exited():  # A refusal before any harm is correct too.
            assert node.wait_for_exit() == 2 and name == cluster.names[0], node.errors
            return
        assert wait_until(cluster.is_fully_replicated, 45, 1), f"under-replicated after the restart of {name}"


@register_case
def test_sessions_trade_after_drain_to_full_gateway(cluster: Cluster) -> None:
    cluster.start_cluster(application="counter", max_connections=4)
    source = cluster.query_json("locate", "alice")["placement"]
    cluster.check_hst("ctl", "drain", source)
    target = cluster.query_json("locate", "alice")["placement"]
    cluster.check_hst("ctl", "undrain", source)
    cluster.move_account("bob", target)
    clients = start_sessions(cluster, "alice", 3)
    start_sessions(cluster, "bob", 3)
    cluster.run_hst("ctl", "drain", source)
    assert_no_session_stalls([*clients, cluster.start_client("alice")])


@register_case
def test_sessions_trade_after_resume_without_serving_gateway(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, application="counter")
    cluster.run_hst("ctl", "drain", "gateway-1", "--keep-logs")
    clients = start_sessions(cluster, "alice", 12, "--resume")
    time.sleep(1)
    cluster.stop_nodes(["gateway-0"])
    assert_no_session_stalls(clients)


@register_case
def test_refused_session_trades_after_its_account_moves(cluster: Cluster) -> None:
    cluster.node_command = ["case_gateway"]
    cluster.start_cluster()
    cluster.move_account("alice", "gateway-0")
    clients = start_sessions(cluster, "alice", 2)
    clients[0].exchange_line("refuse_restore")
    cluster.run_hst("ctl", "move", "alice", "gateway-1", "--timeout", "3s")
    assert_no_session_stalls(clients)


@register_case
def test_bulk_output_continues_after_move(cluster: Cluster) -> None:
    bulk_size = 60_000_000  # Exceeds the gateway's send buffer plus the client's receive buffer.
    cluster.node_command = ["case_gateway"]
    cluster.start_cluster()
    cluster.move_account("alice", "gateway-0")
    client = cluster.start_client("alice", reads_output=False)
    client.write_input(b"bulk %d\n" % bulk_size)
    time.sleep(3)
    cluster.move_account("alice", "gateway-1")
    client.start_reading_output()
    assert client.wait_for_output(bulk_size, 45), f"received {len(client.output)} of {bulk_size} bytes"


@register_case
def test_timed_out_session_does_not_resume(cluster: Cluster) -> None:
    cluster.node_command = ["case_gateway"]
    cluster.start_cluster()
    cluster.move_account("alice", "gateway-0")
    (client,) = start_sessions(cluster, "alice", 1, "--resume")
    client.send_signal(signal.SIGSTOP)
    time.sleep(35)  # Exceeds liveness_timeout.
    client.send_signal(signal.SIGCONT)
    has_resumed = client.exchange_line("order", 20) is not None
    assert (
        not has_resumed or b"cause=timed_out" not in cluster.nodes["gateway-0"].output
    ), "resumed after kTimedOut"


@register_case
def test_rolling_restart_changes_replica_count(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, admission_count=2, replica_count=1)
    assert_rolling_restart_applies(cluster, replica_count=3)


@register_case
def test_rolling_restart_changes_key_exchange_group(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, admission_count=2)
    assert_rolling_restart_applies(cluster, key_exchange_group="P-256")


@register_expected_failure
def test_final_offset_after_power_loss_with_one_node_down(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    cluster.move_account("alice", "gateway-0")
    client = cluster.start_client("alice", "--final-offset-timeout", "30s")
    client.commit_bytes(b"order 1\n")
    cluster.stop_nodes(cluster.names)
    client.write_input(b"order 2\n")
    cluster.start_nodes(["admission-0", "gateway-0"])
    client.wait_for_exit()
    assert client.errors.endswith("final_offset=8"), client.errors
