"""Orders, fills and account changes that must take effect exactly once."""

import signal
import time

from .cluster import PORT, Cluster, drop_packets
from .process import require_value, wait_until
from .registry import register_case


@register_case
def test_ending_listed_sessions_ends_waiting_logon(cluster: Cluster) -> None:
    cluster.node_command = ["case_gateway"]
    cluster.start_cluster(convergence_delay="300s")
    other_terminal = cluster.start_client("alice")
    other_terminal.commit_bytes(b"hello\n")
    placement = cluster.query_json("locate", "alice")["placement"]
    cluster.move_account("alice", "gateway-1" if placement == "gateway-0" else "gateway-0")
    cluster.check_hst("ctl", "clear-override", "alice")
    token = cluster.check_hst("token", "--account", "alice").strip()
    address = f"{cluster.get_host('admission-0')}:{PORT}"
    connection_id = int(cluster.check_command("crashing_terminal", address, token, "preparing"))
    successor = cluster.start_client("alice")
    successor.commit_bytes(b"hello\n")
    other_terminal.close_input()
    other_terminal.wait_for_exit()
    reply = require_value(successor.exchange_line("end_other_sessions"), "no session is listed")
    final_offsets = dict(entry.split(":") for entry in reply.split())
    if final_offsets.get(str(connection_id), "0") == "0":
        require_value(successor.exchange_line("order"), "the resent order has no reply")
    successor.close_input()

    def count_orders() -> int:
        return cluster.check_hst("log", "--raw").count(b"order\n")

    wait_until(lambda: count_orders() > 1, 20, 2)
    assert (order_count := count_orders()) == 1, f"{order_count=}"


@register_case
def test_change_accepted_by_isolated_owner_is_kept(cluster: Cluster) -> None:
    cluster.node_command = ["case_gateway"]
    cluster.start_cluster()
    cluster.check_hst("connect", "--account", "alice", data=b"get_credit\n")
    owner = cluster.query_json("locate", "alice")["state_owner"]
    host = cluster.get_host(owner)
    drop_packets(f"ip saddr {host} ip daddr != 127.0.0.1", f"ip daddr {host} ip saddr != 127.0.0.1")
    expected_credit = int(cluster.run_hst("ctl", "call", owner, "alice").wait_for_exit() == 0)
    time.sleep(5)
    credit = int(cluster.check_hst("connect", "--account", "alice", data=b"get_credit\n"))
    assert credit >= expected_credit, f"{credit=} {expected_credit=}"


@register_case
def test_exchange_delivers_fill_of_failed_connection(cluster: Cluster) -> None:
    cluster.node_command = ["exchange_gateway"]
    cluster.extra_tables = (
        '[application]\ninstruments = ["ACME"]\nexternal_instruments = []\ncredit_limit = 1000000\n'
    )
    cluster.start_cluster()
    buyer, seller = cluster.start_client("alice"), cluster.start_client("bob")
    require_value(buyer.exchange_line("buy 1 10 100"), "the order has no reply")
    buyer.send_signal(signal.SIGKILL)
    buyer.wait_for_exit()
    seller.write_input(b"sell 1 10 100\n")
    require_value(wait_until(lambda: b"fill" in seller.output), "the orders did not match")
    time.sleep(2)
    successor = cluster.start_client("alice")
    require_value(successor.exchange_line("buy 2 1 1"), "the second logon failed")
    assert wait_until(lambda: b"fill 1" in successor.output, 45), f"no fill in {bytes(successor.output)!r}"
