#!/usr/bin/env python3
"""Starts a whole venue of idle nodes on this machine, and times its start, `hst ctl` and a controller's loss.

It uses fixed loopback ports, so run it in tests/support/isolate_network.sh. Three controllers need etcd.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.request
from collections.abc import Callable
from pathlib import Path

FIRST_NODE_PORT = 10000
NODES_PER_DOMAIN = 4
TIMEOUT_S = 120
REPEAT_COUNT = 11


def wait_until(predicate: Callable[[], bool]) -> None:
    deadline = time.monotonic() + TIMEOUT_S
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the condition was false for {TIMEOUT_S} s")
        time.sleep(0.02)


def is_ready(port: int) -> bool:
    try:
        urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://127.0.0.1:{port}/readyz", timeout=5
        ).close()
        return True
    except OSError:
        return False


class Venue:
    def __init__(self, program: Path, directory: Path, node_count: int, controller_count: int) -> None:
        self.program = program
        self.file = directory / "cluster.toml"
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.controller_names = [f"controller-{index}" for index in range(controller_count)]
        admission_count = node_count // 16
        self.node_names = [f"admission-{index}" for index in range(admission_count)]
        self.node_names += [f"gateway-{index}" for index in range(node_count - admission_count)]
        text = '[node]\napplication = "echo"\n'
        for index, name in enumerate(self.controller_names):
            text += f'[[controllers]]\nname = "{name}"\naddress = "127.0.1.{index + 1}:6999"\n'
        for index, name in enumerate(self.node_names):
            address = f'"127.0.0.1:{FIRST_NODE_PORT + index}"'
            text += f'[[nodes]]\nname = "{name}"\nrole = "{name.split("-")[0]}"\naddress = {address}\n'
            domain_index = index % (node_count // NODES_PER_DOMAIN)
            text += f'metrics_address = {address}\nfailure_domain = "{domain_index}"\n'
        self.file.write_text(text)
        subprocess.run([program, "init", "--directory", directory], check=True, stdout=subprocess.DEVNULL)

    def start_process(self, command: str, name: str) -> None:
        with self.file.with_name(f"{name}.log").open("ab") as log:
            arguments: list[str | Path] = [self.program, command, "--cluster", self.file, "--name", name]
            self.processes[name] = subprocess.Popen(arguments, stdout=log, stderr=log)

    def run_ctl(self, *arguments: str) -> bytes:
        return subprocess.check_output(
            [self.program, "ctl", "--cluster", self.file, "--reply-timeout", "20s", *arguments]
        )

    def is_fully_replicated(self) -> bool:
        status = json.loads(self.run_ctl("--json", "status"))
        return len(status["log_groups"]) == len(self.node_names) and status["under_replicated_count"] == 0

    def find_active_controller(self) -> str:
        """The one that has logged the latest activation. Each line starts with its time."""
        logs = [(name, self.file.with_name(f"{name}.log").read_text()) for name in self.controller_names]
        return max(
            (line, name) for name, text in logs for line in text.splitlines() if "controller active" in line
        )[1]

    def stop_processes(self) -> None:
        for process in self.processes.values():
            process.kill()
        for process in self.processes.values():
            process.wait()


def measure_duration(action: Callable[[], object]) -> float:
    start_time = time.monotonic()
    action()
    return time.monotonic() - start_time


def start_venue(venue: Venue) -> None:
    for name in venue.controller_names:
        venue.start_process("controller", name)
    for name in venue.node_names:
        venue.start_process("node", name)
    for index in range(len(venue.node_names)):
        wait_until(lambda: is_ready(FIRST_NODE_PORT + index))


def time_echoes(client: subprocess.Popen[bytes], stop: threading.Event, durations: list[float]) -> None:
    assert client.stdin and client.stdout
    while not stop.wait(0.01):
        start_time = time.monotonic()
        client.stdin.write(b"x")
        if client.stdout.read(1) != b"x":
            raise ConnectionError("the terminal has got no echo")
        durations.append(time.monotonic() - start_time)


def replace_controller(venue: Venue, name: str) -> None:
    """Ends when every node has confirmed a change. The only controller is restarted at once."""
    venue.processes[name].kill()
    venue.processes[name].wait()
    if len(venue.controller_names) == 1:
        venue.start_process("controller", name)
    venue.run_ctl("revoke", "after-takeover")


def run_benchmark(venue: Venue) -> None:
    print(f"ready: {measure_duration(lambda: start_venue(venue)):.2f} s")
    wait_until(venue.is_fully_replicated)
    command: list[str | Path] = [venue.program, "connect", "--cluster", venue.file, "--account", "alice"]
    client = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, bufsize=0)
    venue.processes["terminal"] = client
    durations: list[float] = []
    stop = threading.Event()
    thread = threading.Thread(target=time_echoes, args=(client, stop, durations), daemon=True)
    thread.start()
    time.sleep(3)
    for arguments in (["status"], ["move", "alice", "gateway-{}"], ["revoke", "mallory-{}"]):
        times = [
            measure_duration(lambda: venue.run_ctl(*(text.format(index) for text in arguments)))
            for index in range(REPEAT_COUNT)
        ]
        print(f"{arguments[0]}: median {statistics.median(times):.3f} s, maximum {max(times):.3f} s")
    durations.clear()
    time.sleep(3)
    idle_duration = max(durations)
    active_name = venue.find_active_controller()
    durations.clear()
    print(f"takeover: {measure_duration(lambda: replace_controller(venue, active_name)):.2f} s")
    time.sleep(1)
    if not thread.is_alive():
        raise ConnectionError("the terminal has failed")
    stop.set()
    thread.join()
    print(f"slowest echo: {1000 * idle_duration:.1f} ms before it, {1000 * max(durations):.1f} ms during it")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("program", type=Path, help="the hst program")
    parser.add_argument("--nodes", type=int, default=640)
    parser.add_argument("--controllers", type=int, default=1)
    parser.add_argument("--directory", type=Path, default="/dev/shm", help="for the temporary cluster")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="hst-controller-", dir=arguments.directory) as directory:
        venue = Venue(arguments.program.resolve(), Path(directory), arguments.nodes, arguments.controllers)
        try:
            run_benchmark(venue)
        finally:
            venue.stop_processes()


if __name__ == "__main__":
    main()
