"""`hst ctl rollout`. Its command asks the case for a restart, as a service manager's client does."""

import signal
from pathlib import Path

from .cluster import Cluster
from .process import Process, require_value, wait_until
from .registry import register_case

RESTART_COMMAND = """
printf '%s %s' "$HST_HOST" "$HST_FAILURE_DOMAIN" > "$HST_NODE.new" && mv "$HST_NODE.new" "$HST_NODE.request"
echo not JSON
while test -e "$HST_NODE.request"; do sleep 0.05; done
"""
SHELL_TEXT = "$(touch injected); `touch injected` 'a b"


def start_three_domains(cluster: Cluster) -> list[Process]:
    """Returns one terminal on each gateway. None of them can resume."""
    cluster.create_files(gateway_count=3, admission_count=3)
    cluster.domains = {name: f"{SHELL_TEXT}-{name[-1]}" for name in cluster.names}
    cluster.write_files()
    cluster.start_nodes()
    cluster.wait_for_replication()
    for index in range(3):
        cluster.move_account(f"trader-{index}", f"gateway-{index}")
    clients = [cluster.start_client(f"trader-{index}") for index in range(3)]
    for client in clients:
        client.commit_bytes(b"first")
    return clients


def serve_restarts(cluster: Cluster, rollout: Process, clients: list[Process]) -> list[str]:
    """Returns the restarted nodes, in order."""
    names = []

    def restart_node(request: Path) -> None:
        name = request.stem
        assert request.read_text() == f"{cluster.get_host(name)} {cluster.domains[name]}"
        # A crash would end every connection that the rollout had not moved.
        cluster.stop_nodes([name], signal.SIGKILL if name.endswith("0") else signal.SIGTERM)
        exchange_orders()
        cluster.start_node(name)
        names.append(name)
        request.unlink()

    def exchange_orders() -> None:
        for client in clients:
            assert client.exchange_bytes(b"order"), client.errors

    def has_finished() -> bool:
        exchange_orders()
        for request in cluster.directory.glob("*.request"):
            restart_node(request)
        return rollout.has_exited()

    require_value(wait_until(has_finished, 300), rollout.errors)
    return names


def list_states(cluster: Cluster) -> dict[str, str]:
    return {node["name"]: node["state"] for node in cluster.query_json("status")["nodes"]}


@register_case
def test_rollout_restarts_each_domain_in_turn_and_disconnects_nobody(cluster: Cluster) -> None:
    clients = start_three_domains(cluster)
    steps = cluster.query_json("rollout", "--dry-run")["steps"]
    assert [step["nodes"] for step in steps] == [
        [f"admission-{index}", f"gateway-{index}"] for index in range(3)
    ]

    rollout = cluster.start_hst(
        "ctl", "--json", "--reply-timeout", "20s", "rollout", "--command", RESTART_COMMAND
    )
    names = serve_restarts(cluster, rollout, clients)
    assert rollout.wait_for_exit() == 0 and rollout.output.startswith(b"{"), rollout.errors
    assert "".join(name[-1] for name in names) == "001122" and sorted(names) == cluster.names, names
    assert not (cluster.directory / "injected").exists()
    assert set(list_states(cluster).values()) == {"serving"}
    for index, client in enumerate(clients):
        assert cluster.check_hst("log", "--raw", "--account", f"trader-{index}") == client.output


@register_case
def test_rollout_stops_at_the_first_error_and_can_be_continued(cluster: Cluster) -> None:
    clients = start_three_domains(cluster)
    options = ("ctl", "--reply-timeout", "20s", "rollout", "--nodes", "gateway-[1-2]", "--command")
    for arguments, error in (
        (["exit 3"], "the command for gateway-1 has exited with status 3"),
        (["true", "--timeout", "10s"], "gateway-1 has not restarted"),
    ):
        result = cluster.run_hst(*options, *arguments)
        assert result.wait_for_exit() == 1 and error in result.errors, result.errors
        assert "undrain gateway-1\n" in result.errors and "--nodes gateway-1,gateway-2" in result.errors
        assert [name for name, state in list_states(cluster).items() if state != "serving"] == ["gateway-1"]
        cluster.check_ctl("undrain", "gateway-1")

    # A node that the operator has drained stays drained.
    cluster.check_ctl("drain", "gateway-2", "--keep-logs")
    rollout = cluster.start_hst(*options, RESTART_COMMAND)
    assert serve_restarts(cluster, rollout, clients) == ["gateway-1", "gateway-2"], rollout.errors
    assert rollout.wait_for_exit() == 0, rollout.errors
    assert [name for name, state in list_states(cluster).items() if state != "serving"] == ["gateway-2"]


@register_case
def test_rollout_restarts_nothing_while_a_node_is_down(cluster: Cluster) -> None:
    start_three_domains(cluster)
    cluster.stop_nodes(["admission-2"])
    result = cluster.run_hst("ctl", "rollout", "--timeout", "1s", "--command", "touch restarted")
    assert result.wait_for_exit() == 1 and "is unreachable" in result.errors, result.errors
    assert not (cluster.directory / "restarted").exists()
