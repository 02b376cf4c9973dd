"""Three controllers, each with its own etcd member."""

import signal
import tomllib

from .cluster import Cluster
from .process import require_value, wait_until
from .registry import register_case

CONTROLLERS = [f"controller-{index}" for index in range(3)]


def verify_revocations(cluster: Cluster, accounts: list[str]) -> None:
    for account in accounts:
        assert cluster.query_json("--reply-timeout", "20s", "locate", account)["is_revoked"], account
        assert "revoked" in cluster.run_hst("connect", "--account", account).errors


@register_case
def test_init_with_three_hosts_tolerates_the_loss_of_each_controller(cluster: Cluster) -> None:
    options = ["--hosts", "127.0.1.[1-4]", "--application", "echo"]
    cluster.check_command("hst", "init", "--directory", cluster.directory, *options)
    tables = tomllib.loads(cluster.file.read_text())
    assert [table["address"] for table in tables["controllers"]] == [
        f"127.0.1.{index}:6999" for index in (1, 2, 3)
    ]
    cluster.controller_names = CONTROLLERS
    for table in tables["nodes"]:
        cluster.start_node(table["name"])
    client = cluster.start_client("alice")
    client.commit_bytes(b"order")
    for name in CONTROLLERS:
        cluster.stop_controllers([name])
        cluster.erase_disk(name)
        cluster.check_ctl("revoke", name)
        assert client.exchange_bytes(b"order"), client.errors
        cluster.start_controllers([name])
        member_directory = cluster.get_log_directory(name) / "etcd" / "member" / "wal"
        require_value(wait_until(member_directory.exists), cluster.controllers[name].errors)
    verify_revocations(cluster, CONTROLLERS)


@register_case
def test_paused_controller_undoes_no_later_command(cluster: Cluster) -> None:
    cluster.controller_names = CONTROLLERS
    cluster.start_cluster(gateway_count=2)
    for name in CONTROLLERS:
        cluster.controllers[name].send_signal(signal.SIGSTOP)
        cluster.check_ctl("revoke", name)
        cluster.controllers[name].send_signal(signal.SIGCONT)
    verify_revocations(cluster, CONTROLLERS)


@register_case
def test_directory_survives_a_change_to_three_controllers_and_the_loss_of_all(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2)
    cluster.check_ctl("revoke", "alice")
    cluster.stop_nodes(cluster.names, signal.SIGINT)
    cluster.controller_names = CONTROLLERS
    cluster.write_files()
    cluster.start_controllers()
    cluster.start_nodes()
    cluster.check_ctl("revoke", "bob")
    cluster.stop_controllers()
    for name in CONTROLLERS:
        cluster.erase_disk(name)
    cluster.start_controllers()
    verify_revocations(cluster, ["alice", "bob"])


@register_case
def test_added_controller_stores_its_data_beside_the_first_node(cluster: Cluster) -> None:
    cluster.controller_names = []
    cluster.names = ["gateway-0"]
    directory = cluster.directory / "etc"
    directory.mkdir()
    state_directory = cluster.directory / "var"
    text = cluster.format_cluster_file() + f'log_directory = "{state_directory}/gateway-0"\n'
    (directory / "cluster.toml").write_text(text)
    cluster.check_command("hst", "init", "--directory", directory)
    (table,) = tomllib.loads((directory / "cluster.toml").read_text())["controllers"]
    assert table["data_directory"] == f"{state_directory}/controller-0"
    assert not state_directory.exists(), "hst init has written outside its directory"


@register_case
def test_logons_failovers_and_seals_continue_without_a_controller(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=4, liveness_timeout="5s")
    accounts = [f"trader-{index}" for index in range(4)]
    for account in accounts:
        cluster.move_account(account, "gateway-0")
    cluster.stop_controllers()
    clients = [cluster.start_client(account, "--resume") for account in accounts]
    for client in clients:
        client.commit_bytes(b"1")
    cluster.stop_nodes(["gateway-0"])

    def is_sealed_after_an_order() -> bool:
        for client in clients:
            assert client.exchange_bytes(b"2", 25), client.errors
        return any("the log of gateway-0 is sealed" in node.errors for node in cluster.nodes.values())

    assert wait_until(is_sealed_after_an_order, interval=0.01)
    cluster.start_controllers()
    assert wait_until(lambda: "gateway-0" not in cluster.list_members("admission-0"))
    for account, client in zip(accounts, clients):
        assert cluster.check_hst("log", "--raw", "--account", account) == client.output
