"""A node's resident memory."""

import re
import time
from pathlib import Path

from .cluster import Cluster, encode_order
from .process import require_value, wait_until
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


def measure_peak_size(process_id: int) -> int:
    return int(Path(f"/proc/{process_id}/status").read_text().split("VmHWM:")[1].split()[0]) << 10


@register_case
def test_stalled_readers_cost_each_log_member_their_unsaved_replies(cluster: Cluster) -> None:
    reader_count, reply_count = 4, 15  # Of 1 MiB each, which fit into a send buffer.
    cluster.start_cluster(gateway_count=2, application="orders", max_buffered_bytes="128MiB")
    for account in ("alice", "bob"):
        cluster.move_account(account, "gateway-0")
    for sequence in range(reader_count):
        reader = cluster.start_client("alice", "--resume", reads_output=False)
        reader.write_input(encode_order(sequence, reply_size=1 << 20, reply_count=reply_count))
    time.sleep(2)
    # Several times the table passes through the log meanwhile.
    client = cluster.start_client("bob", "--resume")
    for sequence in range(64):
        client.write_input(encode_order(sequence, reply_size=1 << 20, reply_count=4))
        require_value(client.wait_for_output((sequence + 1) * 4 << 20), f"missing replies: {client.errors}")
    sizes = {name: measure_peak_size(node.popen.pid) >> 20 for name, node in cluster.nodes.items()}
    assert sizes.pop("gateway-0") < 3 * 128 and max(sizes.values()) < 2 * 128, sizes
