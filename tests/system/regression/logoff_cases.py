"""The cause in the end event of a session whose terminal has logged off."""

import signal

from .cluster import Cluster
from .process import require_value, wait_until
from .registry import register_case


@register_case
def test_logoff_after_the_crash_of_its_gateway_keeps_its_cause(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, application="counter")
    client = cluster.start_client("alice")
    require_value(client.exchange_line("a", 30) == "1", "no first count")
    owner = cluster.query_json("locate", "alice")["state_owner"]
    cluster.stop_nodes([owner])
    client.popen.send_signal(signal.SIGTERM)
    client.wait_for_exit()
    cluster.start_nodes([owner])

    def read_end() -> bytes:
        return bytes(cluster.run_hst("log", "--events").output).partition(b"event=session_end")[2]

    require_value(wait_until(lambda: bool(read_end()), interval=0.5), "no session_end")
    assert b"cause=closed_by_peer" in read_end(), "the end does not have cause=closed_by_peer"
