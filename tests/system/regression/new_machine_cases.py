"""A cluster whose nodes are all replaced at once."""

from .cluster import Cluster
from .process import require_value
from .registry import register_case


@register_case
def test_only_new_nodes_on_new_machines_start_no_empty_account(cluster: Cluster) -> None:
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
    for name in new_names:
        cluster.start_node(name)
    assert cluster.start_client("alice").exchange_line("b", 15) != "1", "the count has started again"
