"""Open defects of a cluster's start."""

from .cluster import PORT, Cluster
from .process import require_value, wait_until
from .registry import register_expected_failure


@register_expected_failure
def test_cluster_on_one_machine_serves_with_an_unresolved_host_name(cluster: Cluster) -> None:
    cluster.create_files()
    # A label of more than 63 bytes fails to resolve without a DNS query.
    host_name = "x" * 64 + ".invalid"
    lines = cluster.file.read_text().splitlines(keepends=True)
    text = "".join(line for line in lines if not line.startswith("failure_domain"))
    for index, name in enumerate(cluster.names):
        address = f"{cluster.get_host(name)}:{PORT}"
        host = host_name if name == "gateway-2" else "127.0.0.1"
        text = text.replace(f'\naddress = "{address}"', f'\naddress = "{host}:{PORT + 10 * (index + 1)}"')
    cluster.file.write_text(text)
    names = cluster.names[:-1]
    for name in names:
        node = cluster.start_node(name)
        require_value(wait_until(lambda: node.output), f"no start: {node.errors}")
    assert wait_until(lambda: all(map(cluster.is_ready, names)), 15, 0.3), "the other nodes are not ready"
