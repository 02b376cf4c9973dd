"""An upgrade of the files of release 2aa85e4. tests/system/network has those of the earlier releases."""

import shutil
import signal
from pathlib import Path

from .cluster import Cluster
from .process import wait_until
from .registry import register_case

# It is never regenerated, and its certificates expire in 2037. The application is `counter`. alice moved
# after 10 of her 20 orders. `hst log --events` then wrote before_cursor.txt and saved the cursor. bob resumed
# after 15 of his 30, because gateway-2 was killed. That node was drained, and mallory was revoked. carol
# placed 40. `hst log --events` wrote after_cursor.txt with a copy of the cursor, and all nodes were killed in
# her session.
ARCHIVE = Path(__file__).with_name("cluster_2aa85e4.tar.gz")


def sort_by_connection(lines: list[str]) -> list[str]:
    """Keeps the order of each connection's lines."""
    return sorted(lines, key=lambda line: line.split()[1])


@register_case
def test_upgrade_keeps_stored_accounts_session_events_and_cursor(cluster: Cluster) -> None:
    shutil.unpack_archive(ARCHIVE, cluster.directory)
    earlier_lines = (cluster.directory / "before_cursor.txt").read_text().splitlines()
    unread_lines = (cluster.directory / "after_cursor.txt").read_text().splitlines()
    cluster.names = ["admission-0", "gateway-0", "gateway-1", "gateway-2"]
    drained_node = cluster.start_node("gateway-2")
    cluster.start_nodes(cluster.names[:3])
    cluster.wait_for_replication()
    lines: list[str] = []

    def read_new_lines() -> int:
        lines.extend(cluster.check_hst("log", "--events", "--cursor-file", "cursor").decode().splitlines())
        return len(lines)

    assert wait_until(lambda: read_new_lines() > len(unread_lines)), "carol's session has no end"
    *stored_lines, end_line = lines
    assert 'event=session_end account="carol" final_offset=467 ' in end_line, end_line
    assert sort_by_connection(stored_lines) == sort_by_connection(unread_lines)
    all_lines = cluster.check_hst("log", "--events").decode().splitlines()
    assert sort_by_connection(all_lines) == sort_by_connection([*earlier_lines, *unread_lines, end_line])

    assert cluster.check_hst("connect", "--token-file", "alice.token", data=b"order\n") == b"21\n"
    assert cluster.check_hst("connect", "--account", "bob", data=b"order\n") == b"31\n"
    assert cluster.check_hst("connect", "--account", "carol", data=b"order\n") == b"41\n"
    assert "revoked" in cluster.run_hst("connect", "--account", "mallory").errors
    assert "drain started" in drained_node.errors
    assert cluster.stop_nodes(cluster.names, signal.SIGINT) == [0] * len(cluster.names)
