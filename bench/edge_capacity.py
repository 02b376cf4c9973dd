#!/usr/bin/env python3
"""Runs scenarios/edge_capacity.toml through the edge and over UDP in turn, and prints the edge's costs."""

import argparse
import json
import os
import re
import subprocess
import tempfile
import time
from pathlib import Path

SCENARIO = Path(__file__).parent.parent / "scenarios/edge_capacity.toml"
SAMPLE_SECONDS = 15


def find_edge(runner: int) -> Path:
    children = Path(f"/proc/{runner}/task/{runner}/children").read_text().split()
    directories = (Path("/proc") / child for child in children)
    return next(path for path in directories if b"\0edge\0" in (path / "cmdline").read_bytes())


def read_cpu_seconds(process: Path) -> float:
    return int((process / "schedstat").read_text().split()[0]) / 1e9


def read_resident_size(process: Path) -> int:
    return int((process / "statm").read_text().split()[1]) * os.sysconf("SC_PAGE_SIZE")


def run_scenario(options: argparse.Namespace, transport: str) -> None:
    text = SCENARIO.read_text().replace('"edge"', f'"{transport}"')
    text = re.sub(
        r"count = \d+, order_rate = \d+", f"count = {options.count}, order_rate = {options.rate}", text
    )
    with tempfile.TemporaryDirectory(prefix="hst-edge-capacity-") as name:
        directory = Path(name)
        (directory / "scenario.toml").write_text(text)
        command = [
            options.program,
            "run",
            directory / "scenario.toml",
            "--output-directory",
            directory / "run",
        ]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as runner:
            assert runner.stderr
            next(line for line in runner.stderr if "logging on" in line)
            edge = find_edge(runner.pid)
            initial_size = read_resident_size(edge)
            next(line for line in runner.stderr if re.match(r"\[ *[1-9][0-9.]*s\]", line))
            initial_cpu_seconds = read_cpu_seconds(edge)
            time.sleep(SAMPLE_SECONDS)
            core_share = (read_cpu_seconds(edge) - initial_cpu_seconds) / SAMPLE_SECONDS
            connection_size = (read_resident_size(edge) - initial_size) / options.count
            runner.communicate()
        report = json.loads((directory / "run/report.json").read_text())
    latency = report["background_latency_ms"]
    costs = f", edge: {core_share:.2f} cores, {connection_size / 1024:.1f} KiB per connection"
    print(
        f"{transport}: passed={report['passed']}, p50 {latency['p50']} ms, p99 {latency['p99']} ms"
        f"{costs if transport == 'edge' else ''}",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/release/hst")
    parser.add_argument("--count", type=int, default=19_900, help="connections")
    parser.add_argument("--rate", type=int, default=25_000, help="orders per second")
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--transports", nargs="+", default=["edge", "udp"])
    options = parser.parse_args()
    for transport in options.transports * options.repeats:
        run_scenario(options, transport)


if __name__ == "__main__":
    main()
