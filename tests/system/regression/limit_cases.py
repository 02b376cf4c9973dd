"""Limits on buffers, audit lines and the duration of a move."""

import time

from .cluster import PORT, REPLY_SIZE, Cluster, encode_order
from .process import require_value, wait_until
from .registry import register_case, register_expected_failure


@register_expected_failure
def test_stalled_large_order_delays_no_other_account(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=1, replica_count=1, application="orders", max_buffered_bytes="256KiB")
    order = encode_order(1, size=900_000)
    stalled_client, client = cluster.start_client("alice"), cluster.start_client("bob")
    stalled_client.write_input(encode_order(0) + order[:-1])
    require_value(stalled_client.wait_for_output(REPLY_SIZE), "the first order has no reply")
    time.sleep(3)
    client.write_input(order)
    assert client.wait_for_output(REPLY_SIZE, 15), f"no reply after 15 s {client.errors}"


@register_case
def test_audit_line_of_long_request_has_its_type(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=1, replica_count=1)
    argument = "x" * 600
    cluster.run_hst("ctl", "call", "gateway-0", argument)
    node = cluster.nodes["gateway-0"]
    lines = wait_until(lambda: [line for line in node.errors.splitlines() if argument[:50] in line])
    assert "type=application" in require_value(lines, "no audit line")[0], lines[0]


@register_case
def test_move_ends_promptly_if_client_exits_at_cutover(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    cluster.move_account("alice", "gateway-0")
    token = cluster.check_hst("token", "--account", "alice").strip()
    address = f"{cluster.get_host('admission-0')}:{PORT}"
    terminal = cluster.start_process("crashing_terminal", address, token, "finished")
    require_value(wait_until(lambda: b"order" in terminal.output), "the order has no reply")
    move = cluster.start_hst("ctl", "move", "alice", "gateway-1")
    require_value(terminal.wait_for_exit() == 0, "the handoff did not complete")
    assert move.wait_for_exit(20) is not None, "the move still runs 20 s after the cutover"
