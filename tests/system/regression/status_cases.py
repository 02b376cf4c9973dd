"""`hst ctl status` and `hst ctl sessions`."""

import signal

from .cluster import Cluster, drop_packets
from .process import wait_until
from .registry import register_case


def list_states(cluster: Cluster) -> list[str]:
    return [node["state"] for node in cluster.query_json("status")["nodes"]]


@register_case
def test_status_needs_only_the_controller_or_only_the_nodes(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    version = cluster.check_command("hst", "--version").split()[1].decode()
    # The ports of links to the controller are not 7000.
    drop_packets("ip daddr 127.0.1.1-127.0.1.3 udp dport 7000 ip saddr 127.0.0.1")
    assert cluster.run_hst("ctl", "sessions", "--node", "gateway-0").wait_for_exit() == 1
    assert wait_until(lambda: list_states(cluster) == ["serving"] * 3)
    status = cluster.query_json("--reply-timeout", "20s", "status")
    assert status["controller"] == "controller-0"
    assert [node["version"] for node in status["nodes"]] == [version] * 3

    drop_packets()
    cluster.nodes["gateway-1"].send_signal(signal.SIGSTOP)
    assert list_states(cluster)[2] == "unreachable"
    cluster.stop_controllers()
    assert wait_until(lambda: list_states(cluster) == ["serving", "serving", "unreachable"])
    assert cluster.query_json("status")["controller"] is None


@register_case
def test_status_and_sessions_show_a_trading_terminal(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    account = 'a "b" c=d'
    cluster.move_account(account, "gateway-1")
    client = cluster.start_client(account, "--resume")

    def shows_orders() -> bool:
        client.commit_bytes(b"order")
        node = cluster.query_json("status")["nodes"][2]
        return bool(
            node["p99_order_latency_ms"] and node["mean_order_latency_ms"] > 0 and node["cpu_load"] > 0
        )

    assert wait_until(shows_orders)
    (session,) = cluster.query_json("--reply-timeout", "20s", "sessions", "--node", "gateway-[0-1]")[
        "sessions"
    ]
    assert (session["node"], session["account"], session["is_resumable"]) == ("gateway-1", account, True)
    assert cluster.check_ctl("sessions", "--node", "gateway-1").startswith(
        rb'account="a \"b\" c=d" node=gateway-1 '
    )
    assert cluster.check_ctl("sessions", "--node", "gateway-1", "--account-prefix", "b") == b""
