"""A cluster whose nodes are all replaced at once."""

from .cluster import CONTROLLER, Cluster
from .process import require_value, wait_until
from .registry import register_case, register_expected_failure


def start_only_new_nodes(cluster: Cluster, replaces_controller: bool) -> None:
    cluster.start_cluster(gateway_count=2, application="counter")
    require_value(cluster.start_client("alice").exchange_line("a") == "1", "no first count")
    cluster.stop_nodes(cluster.names)
    earlier_names, new_names = cluster.names, ["admission-7", "gateway-7", "gateway-8"]
    cluster.names = earlier_names + new_names
    cluster.write_files()
    # A new machine has only its own node's files in the credentials directory.
    for name in earlier_names:
        for path in cluster.credentials_directory.glob(f"nodes/{name}.*"):
            path.unlink()
    cluster.names = new_names
    cluster.write_files()
    if replaces_controller:
        cluster.stop_controllers()
        cluster.erase_disk(CONTROLLER)
        cluster.start_controllers()
    for name in new_names:
        cluster.start_node(name)


@register_case
def test_only_new_nodes_on_new_machines_start_no_empty_account(cluster: Cluster) -> None:
    start_only_new_nodes(cluster, replaces_controller=False)
    assert wait_until(lambda: all("is not a member" in cluster.nodes[name].errors for name in cluster.names))
    assert cluster.start_client("alice").exchange_line("b", 15) != "1", "the count has started again"


@register_expected_failure
def test_only_new_nodes_and_a_new_controller_start_no_empty_account(cluster: Cluster) -> None:
    start_only_new_nodes(cluster, replaces_controller=True)
    assert cluster.start_client("alice").exchange_line("b", 15) != "1", "the count has started again"
