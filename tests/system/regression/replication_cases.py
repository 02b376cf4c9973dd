"""Failure detection and the membership of log groups."""

import signal
import time

from .cluster import Cluster, drop_packets
from .process import require_value, wait_until
from .registry import register_case


@register_case
def test_owner_that_receives_nothing_is_replaced(cluster: Cluster) -> None:
    cluster.start_cluster()
    cluster.move_account("alice", "gateway-0")
    client = cluster.start_client("alice", "--resume", "--failover-timeout", "3s")
    client.commit_bytes(b"1")
    time.sleep(1)
    drop_packets(f"ip daddr {cluster.get_host('gateway-0')}")
    time.sleep(4)  # From here on, the owner polls its silent members each second.
    assert client.exchange_bytes(b"2", 15), client.errors


@register_case
def test_second_domain_is_removed_only_after_a_merge(cluster: Cluster) -> None:
    cluster.domains = dict.fromkeys(["admission-0", "gateway-0", "gateway-1"], "first")
    cluster.start_cluster()
    client = cluster.start_client("alice")
    client.commit_bytes(b"1")
    drain = cluster.run_hst("ctl", "drain", "gateway-2")
    assert drain.wait_for_exit() == 1 and "failure_domain" in drain.errors, drain.errors

    cluster.domains["gateway-2"] = "first"
    cluster.publish_nodes()

    def has_one_domain() -> bool:
        return bool(cluster.query_json("status")["failure_domain_count"] == 1)

    require_value(wait_until(has_one_domain, interval=0.3), "the nodes did not apply the change")
    cluster.check_hst("ctl", "drain", "gateway-2")
    assert cluster.stop_nodes(["gateway-2"], signal.SIGTERM) == [0]
    assert client.exchange_bytes(b"2", 25), client.errors
