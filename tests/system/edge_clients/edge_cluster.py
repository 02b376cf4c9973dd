"""A cluster with two edges, in the network namespace of the test."""

import contextlib
import signal
import tempfile
from collections.abc import Iterator
from pathlib import Path

from tests.system.regression.cluster import Cluster
from tests.system.regression.process import Process, require_value, wait_until

EDGE_PORTS = {"edge-0": 7443, "edge-1": 7444}
EDGE_ADDRESSES = [f"127.0.0.1:{port}" for port in EDGE_PORTS.values()]


class EdgeCluster(Cluster):
    def __init__(self, directory: Path) -> None:
        super().__init__(directory)
        self.edges: dict[str, Process] = {}
        for name, address in zip(EDGE_PORTS, EDGE_ADDRESSES):
            self.extra_tables += f'[[edges]]\nname = "{name}"\naddress = "{address}"\n'

    def start_edge(self, name: str) -> None:
        edge = self.edges[name] = self.start_hst("edge", "--name", name)
        require_value(edge.wait_for_output(1), f"{name} did not start: {edge.errors}")

    def stop_edge(self, name: str, number: int = signal.SIGKILL) -> None:
        self.edges[name].send_signal(number)
        assert self.edges[name].wait_for_exit() is not None, f"{name} still runs after signal {number}"

    def issue_token(self, account: str) -> str:
        return self.check_hst("token", "--account", account).decode()

    def find_gateway(self, account: str) -> str:
        def list_gateways() -> list[str]:
            names = [row["node"] for row in self.query_json("locate", account).get("connections", [])]
            return names if len(names) == 1 and names[0].startswith("gateway") else []

        return require_value(wait_until(list_gateways), f"no single gateway has {account}")[0]


@contextlib.contextmanager
def create_cluster() -> Iterator[EdgeCluster]:
    with tempfile.TemporaryDirectory(prefix="hst-edge-") as directory:
        cluster = EdgeCluster(Path(directory))
        try:
            yield cluster
        finally:
            cluster.kill_processes()
