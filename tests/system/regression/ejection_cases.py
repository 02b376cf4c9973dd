"""A gateway that is slow, but never silent for long."""

import signal
import time

from .cluster import Cluster
from .process import Process, wait_until
from .registry import register_case


def get_state(cluster: Cluster, name: str) -> str:
    rows = cluster.query_json("status")["nodes"]
    return str(next(row["state"] for row in rows if row["name"] == name))


def list_gateways(cluster: Cluster, account: str) -> list[str]:
    return [row["node"] for row in cluster.query_json("locate", account)["connections"]]


def trade_beside_pauses(cluster: Cluster, clients: list[Process], max_pause_count: int) -> bool:
    """Lets gateway-0 run for 50 ms after each pause of 1 s. Returns whether the controller ejects it."""
    for _ in range(max_pause_count):
        cluster.nodes["gateway-0"].send_signal(signal.SIGSTOP)
        for client in clients:
            client.write_input(b"order")
        time.sleep(1)
        cluster.nodes["gateway-0"].send_signal(signal.SIGCONT)
        time.sleep(0.05)
        if "ejecting a slow gateway" in cluster.controllers["controller-0"].errors:
            return True
    return False


def start_clients(cluster: Cluster) -> list[Process]:
    clients = []
    for index in range(3):
        cluster.move_account(f"desk-{index}", f"gateway-{index}")
        clients.append(cluster.start_client(f"desk-{index}"))
    for _ in range(5):
        for client in clients:
            client.commit_bytes(b"order")
        time.sleep(0.2)
    return clients


@register_case
def test_slow_gateway_is_ejected_until_an_undrain(cluster: Cluster) -> None:
    cluster.start_cluster()
    clients = start_clients(cluster)
    assert trade_beside_pauses(cluster, clients, max_pause_count=100)
    assert wait_until(lambda: get_state(cluster, "gateway-0") == "ejected")
    assert wait_until(lambda: list_gateways(cluster, "desk-0") in (["gateway-1"], ["gateway-2"]))
    for client in clients:
        assert client.exchange_bytes(b"order") and client.output == b"order" * (client.input_size // 5)
    cluster.check_ctl("undrain", "gateway-0")
    assert get_state(cluster, "gateway-0") == "serving"


@register_case
def test_operator_ejects_a_gateway(cluster: Cluster) -> None:
    cluster.start_cluster(eject_slow_gateways=False)
    client = start_clients(cluster)[0]
    cluster.check_ctl("eject", "gateway-0")
    assert get_state(cluster, "gateway-0") == "ejected"
    assert wait_until(lambda: list_gateways(cluster, "desk-0") in (["gateway-1"], ["gateway-2"]))
    assert client.exchange_bytes(b"order")
    assert "does not have the role gateway" in cluster.run_hst("ctl", "eject", "admission-0").errors


@register_case
def test_setting_keeps_a_slow_gateway_in_service(cluster: Cluster) -> None:
    cluster.start_cluster(eject_slow_gateways=False)
    assert not trade_beside_pauses(cluster, start_clients(cluster), max_pause_count=8)
    assert get_state(cluster, "gateway-0") == "serving"
