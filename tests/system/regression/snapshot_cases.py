"""What a log's snapshot holds of idle sessions."""

import signal
import time

from .cluster import REPLY_SIZE, Cluster, encode_order
from .process import require_value, wait_until
from .registry import register_case

REPLY_COUNT = 6
TERMINAL_COUNT = 4


@register_case
def test_snapshot_omits_output_that_idle_sessions_have_saved(cluster: Cluster) -> None:
    cluster.start_cluster(application="orders", log_segment_size="1MiB")
    cluster.move_account("alice", "gateway-0")
    clients = [cluster.start_client("alice", "--resume", reads_output=False) for _ in range(TERMINAL_COUNT)]
    for sequence, client in enumerate(clients):
        client.write_input(encode_order(sequence, reply_size=1 << 20, reply_count=REPLY_COUNT))
    time.sleep(1)  # The gateway writes all replies before the terminals read them.
    for client in clients:
        client.start_reading_output()
        require_value(client.wait_for_output(REPLY_COUNT << 20), f"missing replies: {client.errors}")

    def measure_journal(name: str) -> int:
        return sum(path.stat().st_size for path in cluster.get_log_directory(name).glob("journal-*"))

    def commit_order() -> None:
        size = len(clients[0].output) + REPLY_SIZE
        clients[0].write_input(encode_order(size))
        require_value(clients[0].wait_for_output(size), f"no commit: {clients[0].errors}")

    member = next(name for name in cluster.list_members("gateway-0")[1:] if name != "admission-0")
    commit_order()
    joiner = next(name for name in cluster.names if name not in cluster.list_members("gateway-0"))
    cluster.stop_nodes([member], signal.SIGTERM)
    require_value(wait_until(lambda: member not in cluster.list_members("gateway-0")), "no change of members")
    commit_order()
    # The new member stores the table and the recent entries. Its first files and its spare take 2.3 MiB.
    require_value(wait_until(lambda: joiner in cluster.list_members("gateway-0")), "no new member")
    commit_order()
    assert measure_journal(joiner) < REPLY_COUNT << 20, measure_journal(joiner)
