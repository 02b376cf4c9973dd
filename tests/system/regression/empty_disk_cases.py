"""Nodes with empty disks that cannot reach a node with the revocation list."""

import re
import ssl

from .access_cases import copy_operator_files, verify_copied_revocation
from .cluster import ETCD_URL, Cluster
from .process import require_value, wait_until
from .registry import register_case, register_expected_failure


def revoke_account(cluster: Cluster) -> None:
    """The nodes' directory file does not get the entry."""
    other_file = copy_operator_files(cluster, "other")
    cluster.check_command("hst", "ctl", "--cluster", other_file, "--reply-timeout", "20s", "revoke", "alice")


def remove_start_markers(cluster: Cluster) -> None:
    """The result is that of a read-only credentials directory."""
    for path in cluster.credentials_directory.glob("nodes/*.started"):
        path.unlink()


def backdate_authority(cluster: Cluster) -> None:
    """Changes the year of notBefore. Nobody verifies the signature of a trusted certificate."""
    path = cluster.credentials_directory / "authority.pem"
    certificate = ssl.PEM_cert_to_DER_cert(path.read_text())
    path.write_text(
        ssl.DER_cert_to_PEM_cert(re.sub(rb"(?<=\x17\r)\d\d(?=\d{10}Z)", b"16", certificate, count=1))
    )


def start_empty_majority(cluster: Cluster, has_start_markers: bool) -> list[str]:
    """Only gateway-1, which is stopped, keeps its disk and the revocation. Returns the other nodes."""
    cluster.start_nodes()
    revoke_account(cluster)
    cluster.stop_nodes(cluster.names)
    if not has_start_markers:
        remove_start_markers(cluster)
    names = cluster.names[:-1]
    for name in names:
        cluster.erase_disk(name)
        cluster.start_node(name)
    for name in names:
        has_result = wait_until(
            lambda: "clients wait" in cluster.nodes[name].errors or cluster.is_ready(name)
        )
        require_value(has_result, f"{name} did not start")
    return names


def verify_wait_for_last_node(cluster: Cluster, names: list[str]) -> None:
    assert not cluster.start_client("alice").exchange_bytes(b"order", 5), "a revoked account has an echo"
    for name in names:
        metric = b"hst_log_can_commit 0"
        assert wait_until(lambda: metric in (cluster.fetch_page(name, "/metrics") or b"")), "peers remain"
    cluster.start_nodes(cluster.names[-1:])
    verify_copied_revocation(cluster, names, "alice")
    assert cluster.start_client("bob").exchange_bytes(b"order")


@register_case
def test_isolated_majority_with_empty_disks_rejects_revoked_account(cluster: Cluster) -> None:
    cluster.start_cluster()
    cluster.check_command("hst", "ctl", "--cluster", copy_operator_files(cluster, "other"), "revoke", "alice")
    cluster.stop_nodes(cluster.names)
    erased_names = cluster.names[:-1]
    for name in erased_names:
        cluster.erase_disk(name)
        cluster.start_node(name)
    wait_until(lambda: all(map(cluster.is_ready, erased_names)), 10, 0.3)
    assert not cluster.start_client("alice").exchange_bytes(b"order", 10), "a revoked account has an echo"


@register_case
def test_isolated_majority_with_empty_disks_waits_for_the_last_node(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2)
    verify_wait_for_last_node(cluster, start_empty_majority(cluster, has_start_markers=True))


@register_case
def test_isolated_majority_with_an_old_authority_rejects_revoked_account(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2)
    backdate_authority(cluster)
    verify_wait_for_last_node(cluster, start_empty_majority(cluster, has_start_markers=False))


@register_expected_failure
def test_isolated_majority_with_new_read_only_credentials_rejects_revoked_account(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2)
    start_empty_majority(cluster, has_start_markers=False)
    assert not cluster.start_client("alice").exchange_bytes(b"order", 10), "a revoked account has an echo"


@register_case
def test_restarted_nodes_without_the_list_do_not_outvote_it(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2, replica_count=1)
    names = start_empty_majority(cluster, has_start_markers=False)
    for name in names:
        marker = cluster.get_log_directory(name) / "revocations-unknown"
        require_value(wait_until(lambda: not marker.exists()), f"{name} does not serve")
    cluster.stop_nodes(names)
    cluster.start_nodes()
    verify_copied_revocation(cluster, names, "alice")


@register_case
def test_empty_disks_wait_for_etcd(cluster: Cluster) -> None:
    cluster.extra_tables = f'[etcd]\nendpoints = ["{ETCD_URL}"]\n'
    cluster.create_files(gateway_count=1, replica_count=1)
    nodes = [cluster.start_node(name) for name in cluster.names]
    assert wait_until(lambda: all("the directory is unavailable" in node.errors for node in nodes), 30)
    assert not any(map(cluster.is_ready, cluster.names))
    cluster.start_etcd()
    assert cluster.start_client("alice").exchange_bytes(b"order")


@register_case
def test_terminals_leave_an_admission_node_that_waits_for_the_list(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=1, admission_count=2, replica_count=1)
    cluster.start_nodes(["admission-0", "gateway-0"])
    # This node has wrong addresses for the others.
    text = cluster.file.read_text()
    for name in ("admission-0", "gateway-0"):
        text = text.replace(cluster.get_host(name), "127.0.2.1" if name == "gateway-0" else "127.0.2.2")
    isolated_file = cluster.directory / "isolated.toml"
    isolated_file.write_text(text)
    node = cluster.start_process("hst", "node", "--cluster", isolated_file, "--name", "admission-1")
    require_value(wait_until(lambda: "clients wait" in node.errors), "admission-1 does not wait")
    clients = [cluster.start_client(f"account-{index}") for index in range(8)]
    assert all(client.exchange_bytes(b"order", 30) for client in clients)
