"""Nodes with empty disks that cannot reach a copy of the revocation list."""

from .access_cases import verify_saved_revocation
from .cluster import CONTROLLER, ETCD_URL, Cluster
from .process import require_value, wait_until
from .registry import register_case

WAIT_MESSAGE = "waiting for the directory"


def start_empty_majority(cluster: Cluster, erases_store: bool) -> list[str]:
    """Only the last node, which is stopped, keeps its disk and the revocation. Returns the other nodes."""
    cluster.start_nodes()
    cluster.check_ctl("revoke", "alice")
    cluster.stop_nodes(cluster.names)
    if erases_store:
        cluster.stop_controllers()
        cluster.erase_disk(CONTROLLER)
        cluster.start_controllers()
    names = cluster.names[:-1]
    for name in names:
        cluster.erase_disk(name)
        cluster.start_node(name)
    for name in names:
        has_result = wait_until(lambda: WAIT_MESSAGE in cluster.nodes[name].errors or cluster.is_ready(name))
        require_value(has_result, f"{name} did not start")
    return names


@register_case
def test_isolated_majority_with_empty_disks_rejects_revoked_account(cluster: Cluster) -> None:
    cluster.create_files()
    start_empty_majority(cluster, erases_store=False)
    assert not cluster.start_client("alice").exchange_bytes(b"order", 10), "a revoked account has an echo"


@register_case
def test_isolated_majority_with_an_empty_store_waits_for_the_last_node(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2)
    names = start_empty_majority(cluster, erases_store=True)
    assert not cluster.start_client("alice").exchange_bytes(b"order", 10), "a revoked account has an echo"
    assert not any(map(cluster.is_ready, names))
    cluster.start_nodes(cluster.names[-1:])
    verify_saved_revocation(cluster, names, "alice")
    assert cluster.start_client("bob").exchange_bytes(b"order")


@register_case
def test_restarted_nodes_without_the_list_do_not_outvote_it(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2, replica_count=1)
    names = start_empty_majority(cluster, erases_store=True)
    cluster.check_ctl("rebuild", "--lost", cluster.names[-1])
    require_value(wait_until(lambda: all(map(cluster.is_ready, names))), "the nodes do not serve")
    cluster.stop_nodes(names)
    cluster.start_nodes()
    verify_saved_revocation(cluster, names, "alice")


@register_case
def test_empty_disks_wait_for_etcd(cluster: Cluster) -> None:
    cluster.extra_tables = f'[etcd]\nendpoints = ["{ETCD_URL}"]\n'
    cluster.create_files(gateway_count=1, replica_count=1)
    nodes = [cluster.start_node(name) for name in cluster.names]
    assert wait_until(lambda: all(WAIT_MESSAGE in node.errors for node in nodes), 30)
    assert not any(map(cluster.is_ready, cluster.names))
    cluster.start_etcd()
    assert cluster.start_client("alice").exchange_bytes(b"order")


@register_case
def test_terminals_leave_an_admission_node_that_waits_for_the_list(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=1, admission_count=2, replica_count=1)
    cluster.start_nodes(["admission-0", "gateway-0"])
    isolated_file = cluster.directory / "isolated.toml"
    isolated_file.write_text(cluster.file.read_text().replace(cluster.get_host(CONTROLLER), "127.0.2.1"))
    node = cluster.start_process("hst", "node", "--cluster", isolated_file, "--name", "admission-1")
    require_value(wait_until(lambda: WAIT_MESSAGE in node.errors), "admission-1 does not wait")
    clients = [cluster.start_client(f"account-{index}") for index in range(8)]
    assert all(client.exchange_bytes(b"order", 30) for client in clients)
