"""Usage: check_faults.py COMMAND...

A client echoes a stream through real edges and gateways, which are killed, paused, drained and cut off.
"""

import functools
import random
import signal
import sys
import threading
import time
from collections.abc import Callable

from edge_cluster import EDGE_ADDRESSES, EDGE_PORTS, EdgeCluster, create_cluster

from tests.system.regression.cluster import drop_packets
from tests.system.regression.process import Process

ACCOUNT = "alice"
NODE_HOSTS = "127.0.1.1-127.0.1.100"


class FaultRun:
    def __init__(self, cluster: EdgeCluster, client: Process) -> None:
        self.cluster = cluster
        self.client = client
        self.data = bytearray()
        self.stop_event = threading.Event()

    def write_data(self) -> None:
        generator = random.Random(1)
        while not self.stop_event.wait(0.002):
            data = generator.randbytes(generator.randint(1, 400))
            self.data += data
            self.client.write_input(data)

    def await_new_echo(self) -> None:
        """Waits for bytes that are written after this call."""
        assert self.client.wait_for_output(
            len(self.data) + 1000
        ), f"the echo has stopped: {self.client.errors}"

    def restart_edge(self, number: int, name: str) -> None:
        self.cluster.stop_edge(name, number)
        self.await_new_echo()
        self.cluster.start_edge(name)

    def pause_edge(self, name: str) -> None:
        """The edge wakes with bytes in its socket that the client has sent again through the other edge."""
        self.cluster.edges[name].send_signal(signal.SIGSTOP)
        self.await_new_echo()
        self.cluster.edges[name].send_signal(signal.SIGCONT)

    def cut_terminal(self, direction: str, name: str) -> None:
        drop_packets(f"tcp {direction} {EDGE_PORTS[name]}", protocol="tcp")
        self.await_new_echo()
        drop_packets()

    def cut_edges(self, match: str) -> None:
        drop_packets(match)
        time.sleep(3)
        drop_packets()

    def drain_gateway(self) -> None:
        name = self.cluster.find_gateway(ACCOUNT)
        self.cluster.check_ctl("drain", name, "--keep-logs")
        self.cluster.check_ctl("undrain", name)

    def crash_gateway(self) -> None:
        name = self.cluster.find_gateway(ACCOUNT)
        self.cluster.stop_nodes([name])
        self.await_new_echo()
        self.cluster.start_nodes([name])
        self.cluster.wait_for_replication()

    def list_faults(self) -> list[Callable[[], None]]:
        """Each kind hits both edges in turn, so at least once the one that the client uses."""
        edge_faults: list[Callable[[str], None]] = [
            functools.partial(self.restart_edge, signal.SIGKILL),
            functools.partial(self.restart_edge, signal.SIGTERM),
            self.pause_edge,
            functools.partial(self.cut_terminal, "sport"),
            functools.partial(self.cut_terminal, "dport"),
        ]
        return [
            *(functools.partial(fault, name) for fault in edge_faults for name in EDGE_PORTS),
            functools.partial(self.cut_edges, f"ip saddr 127.0.0.1 ip daddr {NODE_HOSTS}"),
            functools.partial(self.cut_edges, f"ip saddr {NODE_HOSTS} ip daddr 127.0.0.1"),
            self.drain_gateway,
            self.crash_gateway,
        ]

    def run_faults(self) -> None:
        writer = threading.Thread(target=self.write_data, daemon=True)
        writer.start()
        self.await_new_echo()
        for fault in self.list_faults():
            start_time = time.monotonic()
            fault()
            self.await_new_echo()
            print(f"{time.monotonic() - start_time:4.1f} s: {fault}", flush=True)
        self.stop_event.set()
        writer.join()
        self.client.close_input()
        assert self.client.wait_for_exit() == 0, self.client.errors
        assert self.client.output == self.data, f"{len(self.client.output)} bytes echo {len(self.data)}"


def main() -> None:
    with create_cluster() as cluster:
        cluster.start_cluster()
        for name in EDGE_PORTS:
            cluster.start_edge(name)
        token_file = cluster.directory / "token"
        token_file.write_text(cluster.issue_token(ACCOUNT))
        authority_file = cluster.credentials_directory / "edges" / "authority.pem"
        client = cluster.start_process(*sys.argv[1:], authority_file, token_file, *EDGE_ADDRESSES)
        FaultRun(cluster, client).run_faults()


if __name__ == "__main__":
    main()
