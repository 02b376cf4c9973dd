"""The timeout of `hst ctl drain`."""

import signal

from .cluster import Cluster
from .process import wait_until
from .registry import register_case


@register_case
def test_drain_does_not_wait_for_a_timed_out_session(cluster: Cluster) -> None:
    cluster.start_cluster(application="counter", liveness_timeout="2s", resume_timeout="30s")
    client = cluster.start_client("alice", "--resume")
    assert client.exchange_line("a", 30) == "1"
    owner = cluster.query_json("locate", "alice")["state_owner"]
    client.popen.send_signal(signal.SIGKILL)
    assert wait_until(lambda: "connection ended" in cluster.nodes[owner].errors)
    drain = cluster.run_hst("ctl", "drain", owner, "--timeout", "10s")
    assert drain.wait_for_exit() == 0, drain.errors
