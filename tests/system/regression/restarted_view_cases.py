"""A restarted node's view of the directory."""

from .access_cases import verify_saved_revocation
from .cluster import CONTROLLER, Cluster
from .process import wait_until
from .registry import register_case


@register_case
def test_empty_disk_gets_the_revocations_over_ipv6(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2)
    text = cluster.file.read_text().replace(cluster.get_host(CONTROLLER), "[::1]")
    for port, name in enumerate(cluster.names, 7100):
        keys = f'address = "127.0.0.1:{port}"\npeer_address = "[::1]:{port}"\nlisten_address = "[::]:{port}"'
        text = text.replace(f'\naddress = "{cluster.get_host(name)}:7000"', f"\n{keys}")
    cluster.file.write_text(text)
    cluster.start_nodes()
    cluster.check_ctl("revoke", "mallory")
    cluster.stop_nodes(["gateway-0"])
    cluster.erase_disk("gateway-0")
    cluster.start_node("gateway-0")
    verify_saved_revocation(cluster, ["gateway-0"], "mallory")


@register_case
def test_returning_node_and_empty_disk_get_an_unrevoke(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, replica_count=1)
    cluster.check_ctl("revoke", "alice")
    cluster.stop_nodes(["gateway-1"])
    cluster.run_hst("ctl", "unrevoke", "alice")
    cluster.start_nodes(["gateway-1"])
    cluster.stop_nodes(["gateway-0"])
    cluster.erase_disk("gateway-0")
    cluster.start_nodes(["gateway-0"])
    verify_saved_revocation(cluster, cluster.names, "alice", is_revoked=False)
    assert cluster.start_client("alice").exchange_bytes(b"order")


@register_case
def test_start_with_invalid_directory_file_keeps_drain_mark(cluster: Cluster) -> None:
    cluster.start_cluster()
    cluster.check_ctl("drain", "gateway-0")
    cluster.stop_nodes(["gateway-0"])
    (cluster.directory / "directory.toml").write_text("alice = gateway-1\n")
    cluster.start_controllers()
    node = cluster.start_node("gateway-0")
    assert wait_until(lambda: "drain started" in node.errors, 30), node.errors
