"""A restarted node's view of the directory, if the directory file cannot supply it."""

from .access_cases import verify_copied_revocation
from .cluster import Cluster
from .process import wait_until
from .registry import register_case


@register_case
def test_revocations_are_copied_between_ipv6_peer_addresses(cluster: Cluster) -> None:
    cluster.create_files(gateway_count=2)
    text = cluster.file.read_text()
    for port, name in enumerate(cluster.names, 7100):
        keys = f'address = "127.0.0.1:{port}"\npeer_address = "[::1]:{port}"\nlisten_address = "[::]:{port}"'
        text = text.replace(f'\naddress = "{cluster.get_host(name)}:7000"', f"\n{keys}")
    cluster.file.write_text(text)
    cluster.start_nodes()
    cluster.check_hst("ctl", "--reply-timeout", "20s", "revoke", "mallory")
    cluster.stop_nodes(["gateway-0"])
    cluster.erase_disk("gateway-0")
    (cluster.directory / "directory.toml").write_text("")
    cluster.start_node("gateway-0")
    verify_copied_revocation(cluster, ["gateway-0"], "mallory")


@register_case
def test_start_with_invalid_directory_file_keeps_drain_mark(cluster: Cluster) -> None:
    cluster.start_cluster()
    cluster.check_hst("ctl", "--reply-timeout", "20s", "drain", "gateway-0")
    view = cluster.get_log_directory("gateway-0") / "directory-view.toml"
    wait_until(
        lambda: "gateway-0" not in view.read_text(), 3
    )  # It must stay after the node has read the file.
    cluster.stop_nodes(["gateway-0"])
    with open(cluster.directory / "directory.toml", "a") as file:
        file.write("alice = gateway-1\n")
    node = cluster.start_node("gateway-0")
    assert wait_until(lambda: "drain started" in node.errors, 30), node.errors
