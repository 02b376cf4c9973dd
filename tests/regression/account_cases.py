"""Sessions' output in the members' memory."""

import re
from pathlib import Path

from .cluster import Cluster, encode_order
from .process import require_value, wait_until
from .registry import register_case


@register_case
def test_members_release_output_of_completed_sessions(cluster: Cluster) -> None:
    cluster.start_cluster(gateway_count=2, application="orders")
    status_file = Path(f"/proc/{cluster.nodes['admission-0'].popen.pid}/status")

    def read_resident_size() -> int:
        return (
            int(require_value(re.search(r"RssAnon:\s*(\d+)", status_file.read_text()), "no RssAnon")[1]) << 10
        )

    initial_size = read_resident_size()
    for sequence in range(24):
        order = encode_order(sequence, reply_size=1 << 20, reply_count=8)
        assert len(cluster.check_hst("connect", "--account", "alice", "--resume", data=order)) == 8 << 20
    assert wait_until(lambda: read_resident_size() - initial_size < 150 << 20), read_resident_size()
