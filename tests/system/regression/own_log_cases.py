"""What `hst log --name` reads from a node's own disk."""

from .cluster import Cluster
from .process import wait_until
from .registry import register_case


@register_case
def test_own_log_of_a_restarted_gateway_ends_at_the_final_offset(cluster: Cluster) -> None:
    def is_log_complete() -> bool:
        reader = cluster.run_hst("log", "--name", "gateway-0", "--raw")
        return reader.wait_for_exit() == 0 and reader.output in (b"1saved", b"saved")

    cluster.start_cluster(gateway_count=2)
    cluster.move_account("alice", "gateway-0")
    client = cluster.start_client("alice")
    client.commit_bytes(b"1")
    cluster.move_account("alice", "gateway-0")  # A logon can fall back to another gateway.
    client.commit_bytes(b"saved")
    cluster.stop_nodes(["gateway-0"])
    client.write_input(b"in doubt")
    cluster.start_nodes(["gateway-0"])
    assert client.wait_for_exit() == 1 and client.errors.endswith("final_offset=6"), client.errors
    assert wait_until(is_log_complete, interval=0.3), "the disk of gateway-0 lacks the bytes or the seal"
