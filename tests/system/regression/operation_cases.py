"""First starts, restores, drains and revocations as an operator runs them."""

import shutil
import signal

from .cluster import Cluster
from .process import require_value, wait_until
from .registry import register_case

MISMATCH_WARNING = "gives this node another peer_address"


def place_order(cluster: Cluster) -> bytes:
    return bytes(cluster.run_hst("connect", "--account", "alice", data=b"order\n", timeout=30).output)


@register_case
def test_node_starts_after_a_crash_during_the_write_of_its_owner_file(cluster: Cluster) -> None:
    cluster.start_cluster(1, 1, replica_count=1)
    cluster.stop_nodes(["gateway-0"])
    (path,) = cluster.get_log_directory("gateway-0").glob("owner-*")
    path.rename(path.with_suffix(".a1B2c3"))
    node = cluster.start_node("gateway-0")
    wait_until(lambda: node.has_exited() or cluster.is_ready("gateway-0"))
    assert cluster.is_ready("gateway-0"), node.errors


@register_case
def test_restored_copy_does_not_contact_the_original_cluster(cluster: Cluster) -> None:
    cluster.start_cluster(2, application="counter")
    require_value(place_order(cluster) == b"1\n", "the first order failed")
    cluster.stop_nodes(cluster.names, signal.SIGINT)
    shutil.copytree(cluster.directory, cluster.directory / "copy")
    cluster.start_nodes()
    require_value(place_order(cluster) == b"2\n", "the second order failed")

    # The copy's saved views and its store have the original's addresses.
    copy = Cluster(cluster.directory / "copy")
    copy.file.write_text(cluster.file.read_text().replace("127.0.1.", "127.0.2."))
    try:
        nodes = [copy.start_node(name) for name in cluster.names]
        require_value(wait_until(lambda: all(node.output for node in nodes)), "the copy did not start")
        assert [place_order(copy), place_order(cluster), place_order(copy)] == [b"2\n", b"3\n", b"3\n"]
        assert all(MISMATCH_WARNING in node.errors for node in nodes)
    finally:
        copy.kill_processes()
    assert cluster.check_hst("log", "--raw") == b"order\n" * 3


def start_cluster_with_one_copy_of_an_order(cluster: Cluster) -> None:
    """The order is in the log of gateway-1, which is stopped."""
    cluster.start_cluster(2, 2, replica_count=1)
    cluster.move_account("alice", "gateway-1")
    require_value(place_order(cluster) == b"order\n", "the order failed")
    cluster.stop_nodes(["gateway-1"], signal.SIGTERM)


@register_case
def test_drain_with_one_copy_moves_the_orders_to_another_node(cluster: Cluster) -> None:
    start_cluster_with_one_copy_of_an_order(cluster)
    table = 'name = "gateway-1"\nrole = '
    cluster.file.write_text(cluster.format_cluster_file().replace(table + '"gateway"', table + '"admission"'))
    cluster.check_ctl("publish")
    cluster.start_nodes(["gateway-1"])
    cluster.check_ctl("drain", "gateway-1")
    cluster.stop_nodes(["gateway-1"], signal.SIGTERM)
    cluster.erase_disk("gateway-1")
    cluster.names.remove("gateway-1")
    cluster.publish_nodes()
    assert cluster.check_hst("log", "--raw") == b"order\n"


@register_case
def test_drain_without_a_log_fails_if_the_directory_has_orders(cluster: Cluster) -> None:
    start_cluster_with_one_copy_of_an_order(cluster)
    cluster.stop_nodes(["admission-0", "admission-1", "gateway-0"], signal.SIGINT)
    for name in ("admission-0", "admission-1"):
        cluster.erase_disk(name)
    cluster.settings["log"] = False
    cluster.write_files()
    cluster.start_nodes()
    drain = cluster.run_hst("ctl", "drain", "gateway-1")
    assert (
        drain.wait_for_exit() == 1 and "were not copied" in drain.output.decode() + drain.errors
    ), drain.errors
    for arguments in (["gateway-1", "--keep-logs"], ["admission-0"], ["admission-1"]):
        drain = cluster.run_hst("ctl", "drain", *arguments)
        assert drain.wait_for_exit() == 0, (arguments, drain.output, drain.errors)


@register_case
def test_revoke_refuses_a_file_with_two_unrelated_certificates(cluster: Cluster) -> None:
    cluster.start_cluster(1, 1, replica_count=1)
    texts = {path.stem: path.read_text() for path in cluster.credentials_directory.glob("*.pem")}
    path = cluster.directory / "leaked.pem"
    path.write_text(texts["consumer"] + texts["operator"])
    result = cluster.run_hst("ctl", "revoke", "--certificate", path)
    assert result.wait_for_exit() != 0 and "its own file" in result.errors, result.errors
    path.write_text(texts["consumer"] + texts["authority"] + texts["consumer"])
    assert cluster.query_json("revoke", "--certificate", str(path)) == {"revocation_count": 1}


@register_case
def test_error_names_the_invalid_authority_file(cluster: Cluster) -> None:
    cluster.create_files()
    (cluster.credentials_directory / "authority.pem").write_text("invalid\n")
    errors = cluster.run_hst("ctl", "status").errors
    assert "authority.pem" in errors and "operator.pem" not in errors, errors


@register_case
def test_sighup_ends_a_follower_after_it_has_saved_its_cursor(cluster: Cluster) -> None:
    cluster.start_cluster(1, 1, replica_count=1)
    options = ("--raw", "--cursor-file", "cursor")
    follower = cluster.start_process(
        "env", "--default-signal=HUP", "hst", "log", "--cluster", cluster.file, "--follow", *options
    )
    require_value(place_order(cluster) and follower.wait_for_output(6), "the feed lacks the order")
    follower.send_signal(signal.SIGHUP)
    assert follower.wait_for_exit() == 0, follower.errors
    assert cluster.check_hst("log", *options) == b""
