"""Upgrades of the stored clusters that tests/fixtures/README.md describes."""

import json
import shutil
import signal
import tomllib
from pathlib import Path

from .cluster import CONTROLLER, Cluster, post_to_etcd
from .process import require_value, wait_until
from .registry import register_case

FIXTURE_DIRECTORY = Path(__file__).parents[2] / "fixtures"
DRAINED_NODES = ["gateway-2", "gateway-3"]


def sort_by_connection(lines: list[str]) -> list[str]:
    """Keeps the order of each connection's lines."""
    return sorted(lines, key=lambda line: line.split()[1])


def unpack_fixture(cluster: Cluster, file_name: str) -> None:
    shutil.unpack_archive(FIXTURE_DIRECTORY / file_name, cluster.directory)
    cluster.names = [node["name"] for node in tomllib.loads(cluster.file.read_text())["nodes"]]


def unpack_etcd_fixture(cluster: Cluster) -> None:
    unpack_fixture(cluster, "2217f52b_etcd.tar.xz")
    cluster.start_etcd()
    for entry in json.loads((cluster.directory / "etcd_keys.json").read_text()):
        post_to_etcd("/v3/kv/put", entry)


def start_upgraded_cluster(cluster: Cluster) -> None:
    cluster.check_command("hst", "init", "--directory", cluster.directory)
    for name in set(cluster.names) & set(DRAINED_NODES):
        cluster.start_node(name)
    cluster.start_nodes(name for name in cluster.names if name not in DRAINED_NODES)
    cluster.wait_for_replication()


def check_stored_feed(cluster: Cluster, *options: str, has_open_session: bool = False) -> None:
    earlier_lines = (cluster.directory / "before_cursor.txt").read_text().splitlines()
    unread_lines = (cluster.directory / "after_cursor.txt").read_text().splitlines()
    lines: list[str] = []

    def read_new_lines() -> int:
        lines.extend(cluster.check_hst("log", *options, "--cursor-file", "cursor").decode().splitlines())
        return len(lines)

    assert wait_until(lambda: read_new_lines() >= len(unread_lines) + has_open_session), lines
    if has_open_session:
        assert 'event=session_end account="carol" final_offset=467 ' in lines[-1], lines[-1]
        unread_lines.append(lines[-1])
    assert sort_by_connection(lines) == sort_by_connection(unread_lines)
    all_lines = cluster.check_hst("log", *options).decode().splitlines()
    assert sort_by_connection(all_lines) == sort_by_connection(earlier_lines + unread_lines)


def check_stored_accounts(cluster: Cluster, **order_counts: int) -> None:
    for account, count in {"alice": 20, "bob": 30, "carol": 40, **order_counts}.items():
        assert cluster.check_hst("connect", "--account", account, data=b"order\n") == b"%d\n" % (count + 1)


def check_stored_directory(cluster: Cluster) -> None:
    def list_drained_nodes() -> list[str]:
        return [node["name"] for node in cluster.query_json("status")["nodes"] if node["state"] == "drained"]

    assert wait_until(lambda: list_drained_nodes() == DRAINED_NODES), cluster.query_json("status")
    assert cluster.query_json("locate", "alice")["override"] == "gateway-1"
    assert not cluster.query_json("locate", "bob")["override"]
    assert "revoked" in cluster.run_hst("connect", "--account", "mallory").errors
    cluster.check_hst("connect", "--account", "trent")

    options = "-x509 -config /dev/null -CA credentials/authority.pem -CAkey credentials/authority.key"
    options += " -key leaked.key -subj /CN=operator -addext extendedKeyUsage=clientAuth"
    certificate = cluster.check_command("openssl", "req", *options.split())
    (cluster.credentials_directory / "operator.pem").write_bytes(
        certificate + (cluster.directory / "leaked.key").read_bytes()
    )
    status = cluster.run_hst("ctl", "status")
    assert status.popen.returncode == 1 and "revoked" in status.errors + status.output.decode(), status.errors


@register_case
def test_upgrade_keeps_stored_accounts_session_events_and_cursor(cluster: Cluster) -> None:
    unpack_fixture(cluster, "2aa85e4_crashed.tar.gz")
    node = cluster.run_hst("node", "--name", "gateway-0")
    assert node.wait_for_exit() == 2 and "hst init --directory" in node.errors, node.errors
    start_upgraded_cluster(cluster)
    check_stored_feed(cluster, "--events", has_open_session=True)
    assert cluster.check_hst("connect", "--token-file", "alice.token", data=b"order\n") == b"21\n"
    check_stored_accounts(cluster, alice=21)
    assert "revoked" in cluster.run_hst("connect", "--account", "mallory").errors
    assert "drain started" in cluster.nodes["gateway-2"].errors
    assert cluster.stop_nodes(cluster.names, signal.SIGINT) == [0] * len(cluster.names)


@register_case
def test_upgrade_opens_stopped_cluster(cluster: Cluster) -> None:
    unpack_fixture(cluster, "2217f52b_stopped.tar.xz")
    start_upgraded_cluster(cluster)
    check_stored_feed(cluster, "--events", "--hex")
    check_stored_accounts(cluster)
    check_stored_directory(cluster)


@register_case
def test_upgrade_opens_crashed_cluster(cluster: Cluster) -> None:
    unpack_fixture(cluster, "2217f52b_crashed.tar.xz")
    start_upgraded_cluster(cluster)
    check_stored_feed(cluster, "--events", "--hex", has_open_session=True)
    check_stored_accounts(cluster)
    check_stored_directory(cluster)


@register_case
def test_upgrade_opens_cluster_with_one_copy(cluster: Cluster) -> None:
    unpack_fixture(cluster, "2217f52b_one_copy.tar.xz")
    start_upgraded_cluster(cluster)
    check_stored_feed(cluster, "--hex")
    check_stored_directory(cluster)


@register_case
def test_upgrade_opens_crashed_cluster_with_one_copy(cluster: Cluster) -> None:
    unpack_fixture(cluster, "2217f52b_one_copy_crashed.tar.xz")
    start_upgraded_cluster(cluster)
    # A copy of an open log cannot show that the original had no later records.
    feed = cluster.run_hst("log", "--hex", "--cursor-file", "cursor", "--timeout", "3s")
    assert feed.popen.returncode == 1 and "the feed is incomplete" in feed.errors, feed.errors
    expected_lines = (cluster.directory / "after_cursor.txt").read_text().splitlines()
    assert sort_by_connection(feed.output.decode().splitlines()) == sort_by_connection(expected_lines)
    check_stored_directory(cluster)


@register_case
def test_upgrade_opens_cluster_with_etcd(cluster: Cluster) -> None:
    unpack_etcd_fixture(cluster)
    start_upgraded_cluster(cluster)
    check_stored_feed(cluster, "--events", "--hex")
    check_stored_accounts(cluster)
    check_stored_directory(cluster)


@register_case
def test_upgrade_opens_cluster_with_archive(cluster: Cluster) -> None:
    unpack_fixture(cluster, "2217f52b_archive.tar.xz")
    cluster.use_archive_directories()
    start_upgraded_cluster(cluster)
    check_stored_feed(cluster, "--events", "--hex")
    check_stored_accounts(cluster, dave=6000)
    check_stored_directory(cluster)


def move_to_own_machine(cluster: Cluster, name: str) -> Path:
    """Returns the cluster file of a directory that has no other node's files, and no directory file."""
    machine_directory = cluster.directory / "machines" / name
    shutil.copytree(cluster.credentials_directory, machine_directory / "credentials")
    (machine_directory / "logs").mkdir()
    if name != CONTROLLER:
        cluster.get_log_directory(name).rename(machine_directory / "logs" / name)
    return Path(shutil.copy(cluster.file, machine_directory))


@register_case
def test_upgrade_collects_the_directory_from_separate_machines(cluster: Cluster) -> None:
    unpack_fixture(cluster, "2217f52b_stopped.tar.xz")
    cluster.check_command("hst", "init", "--directory", cluster.directory)
    # Only the node that starts last has received the commands.
    for name in cluster.names[:-1]:
        (cluster.get_log_directory(name) / "directory-view.toml").unlink()
    for name in (CONTROLLER, *cluster.names):
        command = "controller" if name == CONTROLLER else "node"
        process = cluster.start_process(
            "hst", command, "--cluster", move_to_own_machine(cluster, name), "--name", name
        )
        require_value(process.wait_for_output(1), f"{name} did not start: {process.errors}")
    cluster.wait_for_replication()
    check_stored_directory(cluster)


@register_case
def test_upgrade_waits_for_an_absent_node_until_it_is_declared_lost(cluster: Cluster) -> None:
    unpack_fixture(cluster, "2217f52b_stopped.tar.xz")
    cluster.check_command("hst", "init", "--directory", cluster.directory)
    view = cluster.get_log_directory("gateway-3") / "directory-view.toml"
    view.write_text(
        view.read_text().replace("account:mallory", "account:eve")
    )  # Only this node knows of eve.
    nodes = [cluster.start_node(name) for name in cluster.names[:-1]]
    assert wait_until(lambda: all("start gateway-3, or" in node.errors for node in nodes)), nodes[0].errors
    cluster.check_ctl("rebuild", "--lost", "gateway-3")
    check_stored_accounts(cluster)
    assert "revoked" in cluster.run_hst("connect", "--account", "mallory").errors
    cluster.start_node("gateway-3")
    assert wait_until(lambda: "revoked" in cluster.run_hst("connect", "--account", "eve").errors)


@register_case
def test_upgrade_refuses_a_cluster_file_that_lacks_a_member_in_etcd(cluster: Cluster) -> None:
    unpack_etcd_fixture(cluster)
    cluster.file.write_text(cluster.file.read_text().replace("gateway-3", "gateway-9"))
    cluster.check_command("hst", "init", "--directory", cluster.directory)
    for name in (*cluster.names[:-1], "gateway-9"):
        cluster.start_node(name)
    controller = cluster.controllers[CONTROLLER]
    assert controller.wait_for_exit() == 2 and "gateway-3 is in etcd" in controller.errors, controller.errors
