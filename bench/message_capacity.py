"""Measures the time from a trader's order to its fill, through books, in a cluster on this machine.

The traders are accounts without terminals, so the figures are those of the messages and their commits alone.
"""

import argparse
import bisect
import collections
import itertools
import json
import os
import pathlib
import signal
import subprocess
import sys
import tempfile
import time
from typing import Any

from feed_width import run_until_exit, wait_for_ready

SETTINGS = """
[application]
book_count = {books}
trader_count = {traders}
order_rate = {rate}
start_time_ns = {start_time_ns}
warmup = "{warmup}s"
duration = "{duration}s"
"""
LATENCY_RESOLUTION_MS = 0.1
FILL_TIMEOUT_S = 3


def find_book_process(parent_id: int) -> int:
    return int(subprocess.check_output(["pgrep", "--parent", str(parent_id), "--full", "gateway-0( |$)"]))


def run_cluster(arguments: argparse.Namespace, directory: pathlib.Path) -> None:
    hst = str(arguments.build_directory / "hst")
    node_program = str(arguments.build_directory.resolve() / "hst_message_node")
    options = ["--gateways", str(arguments.books + arguments.gateways), "--edges", "0"]
    options += ["--replica-count", str(arguments.replica_count)]
    command = [hst, "init", "--directory", str(directory), "--program", node_program, *options]
    subprocess.run(command, check=True, stdout=subprocess.DEVNULL)
    start_time_ns = time.monotonic_ns() + arguments.start_delay * 10**9
    with (directory / "cluster.toml").open("a") as file:
        file.write(SETTINGS.format(start_time_ns=start_time_ns, **vars(arguments)))
    with (directory / "nodes.log").open("w") as log:
        with run_until_exit([hst, "up", "--directory", str(directory)], errors=log.fileno()) as cluster:
            wait_for_ready(cluster)
            if arguments.signal:
                fault_time_s = start_time_ns / 1e9 + arguments.warmup + arguments.duration / 2
                time.sleep(max(0.0, fault_time_s - time.monotonic()))
                os.kill(find_book_process(cluster.pid), signal.Signals[arguments.signal])
            end_time_s = start_time_ns / 1e9 + arguments.warmup + arguments.duration + FILL_TIMEOUT_S
            time.sleep(max(0.0, end_time_s - time.monotonic()))


def find_percentile(counts: collections.Counter[int], fraction: float) -> float:
    latencies = sorted(counts)
    totals = itertools.accumulate(counts[latency] for latency in latencies)
    index = bisect.bisect_left(list(totals), fraction * counts.total())
    return (latencies[index] + 1) * LATENCY_RESOLUTION_MS


def describe_usage(results: list[Any], order_count: int) -> str:
    def sum_usage(key: str) -> float:
        return (
            float(sum(each["last_usage"][key] - each["first_usage"][key] for each in results)) / order_count
        )

    return (
        f"user_us={sum_usage('user_s') * 1e6:.1f} system_us={sum_usage('system_s') * 1e6:.1f} "
        f"datagrams_in={sum_usage('datagrams_received'):.2f} datagrams_out={sum_usage('datagrams_sent'):.2f}"
    )


def report_results(arguments: argparse.Namespace, directory: pathlib.Path) -> bool:
    """Returns whether each order has had one fill."""
    paths = [directory / f"gateway-{index}.json" for index in range(arguments.books + arguments.gateways)]
    results = [json.loads(path.read_text()) for path in paths[1 if arguments.signal else 0 :]]
    counts: collections.Counter[int] = collections.Counter()
    for result in results:
        counts.update(dict(result["latency_counts"]))
    sent, refused, errors = (
        sum(result[key] for result in results) for key in ("sent_count", "refused_count", "error_count")
    )
    if not arguments.signal:
        print(f"books, for each order: {describe_usage(results[: arguments.books], sent)}")
        print(f"gateways, for each order: {describe_usage(results[arguments.books :], sent)}")
    print(
        f"orders_per_s={sent / arguments.duration:.0f} refused={refused} unfilled={sent - counts.total()} "
        f"errors={errors} p50_ms={find_percentile(counts, 0.5):.1f} "
        f"p99_ms={find_percentile(counts, 0.99):.1f} max_ms={find_percentile(counts, 1):.1f}"
    )
    return bool(sent == counts.total() and refused == errors == 0)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build-directory", type=pathlib.Path, default=pathlib.Path("build/release"))
    parser.add_argument("--data-directory", help="for the logs; by default the temporary directory")
    parser.add_argument("--books", type=int, default=16)
    parser.add_argument("--gateways", type=int, default=8, help="those with traders")
    parser.add_argument("--replica-count", type=int, default=3)
    parser.add_argument("--traders", type=int, default=20000)
    parser.add_argument("--rate", type=int, default=100000, help="orders per second")
    parser.add_argument("--start-delay", type=int, default=10, help="seconds in which to create the accounts")
    parser.add_argument("--warmup", type=int, default=4, help="seconds")
    parser.add_argument("--duration", type=int, default=20, help="seconds")
    parser.add_argument("--signal", choices=["SIGTERM", "SIGKILL"], help="for the first book's node, halfway")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=arguments.data_directory) as directory:
        run_cluster(arguments, pathlib.Path(directory))
        is_correct = report_results(arguments, pathlib.Path(directory))
        if not is_correct:
            sys.stderr.write(pathlib.Path(directory, "nodes.log").read_text()[-2000:])
    sys.exit(0 if is_correct else 1)


if __name__ == "__main__":
    main()
