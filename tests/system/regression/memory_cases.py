"""A node's resident memory."""

import re
from pathlib import Path

from .cluster import Cluster
from .process import wait_until
from .registry import register_case

ARENA_ALIGNMENT = 64 << 20  # Of the heaps that glibc creates for other threads than the first.


def measure_arena_size(process_id: int) -> int:
    """Returns the resident bytes of those heaps."""
    text = Path(f"/proc/{process_id}/smaps").read_text()
    # They have no name. The main heap has one, and its random address can be aligned too.
    mappings = re.findall(r"^(\w+)-\w+ rw-p .* 0 +\n(?:.*\n)*?Anonymous: +(\d+) kB", text, re.MULTILINE)
    return sum(int(size) << 10 for address, size in mappings if int(address, 16) % ARENA_ALIGNMENT == 0)


@register_case
def test_idle_workers_return_their_freed_memory(cluster: Cluster) -> None:
    def measure_max_size() -> int:
        return max(measure_arena_size(node.popen.pid) for node in cluster.nodes.values())

    cluster.start_cluster(gateway_count=2)
    cluster.check_hst("connect", "--account", "alice", data=bytes(32 << 20))
    cluster.check_hst("log", "--raw")
    assert wait_until(lambda: measure_max_size() < 3 << 20, timeout=3), f"{measure_max_size()=}"
