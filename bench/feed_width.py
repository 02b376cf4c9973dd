"""Measures one feed consumer in a cluster of many nodes on this machine.

Each consumer program in turn follows the feed of an idle cluster and of a trading one, and then reads the
whole backlog.
"""

import argparse
import contextlib
import os
import pathlib
import subprocess
import tempfile
import time
from collections.abc import Iterator

SCENARIO = """duration = "{duration_s}s"
terminals = [{{ name = "traders", count = {terminal_count}, order_rate = {order_rate} }}]
"""
# A consumer first makes one TLS handshake with each node.
WARMUP_DURATION_S = 4
SAMPLE_DURATION_S = 3


@contextlib.contextmanager
def run_until_exit(
    command: list[str], output: int = subprocess.PIPE, errors: int | None = subprocess.DEVNULL
) -> Iterator[subprocess.Popen[bytes]]:
    with subprocess.Popen(command, stdout=output, stderr=errors) as process:
        try:
            yield process
        finally:
            process.terminate()


def wait_for_ready(process: subprocess.Popen[bytes]) -> None:
    assert process.stdout
    if not any(line.startswith(b"ready") for line in process.stdout):
        raise RuntimeError(f"{process.args!r} exited before it was ready")


def read_cpu_time(process_id: int) -> float:
    return int(pathlib.Path(f"/proc/{process_id}/schedstat").read_text().split()[0]) / 1e9


def measure_follower(command: list[str]) -> str:
    with run_until_exit([*command, "--follow"], subprocess.DEVNULL, errors=None) as follower:
        time.sleep(WARMUP_DURATION_S)
        start_cpu_time = read_cpu_time(follower.pid)
        time.sleep(SAMPLE_DURATION_S)
        if follower.poll() is not None:
            raise RuntimeError(f"{command} exited with status {follower.returncode}")
        return f"cores={(read_cpu_time(follower.pid) - start_cpu_time) / SAMPLE_DURATION_S:.3f}"


def measure_backlog(command: list[str]) -> str:
    start_time = time.monotonic()
    with subprocess.Popen(command, stdout=subprocess.PIPE) as reader:
        record_count = int(subprocess.check_output(["wc", "-l"], stdin=reader.stdout))
        _, status, usage = os.wait4(reader.pid, 0)
    duration_s = time.monotonic() - start_time
    return (
        f"exit_status={os.waitstatus_to_exitcode(status)} records={record_count} duration_s={duration_s:.2f} "
        f"records_per_s={record_count / duration_s:.0f} cpu_s={usage.ru_utime + usage.ru_stime:.2f} "
        f"peak_mib={usage.ru_maxrss // 1024}"
    )


def run_phases(arguments: argparse.Namespace, directory: pathlib.Path) -> None:
    cluster = ["--cluster", str(directory / "cluster.toml")]
    consumers = [[program, "log", *cluster] for program in arguments.consumer or [arguments.program]]
    for command in consumers:
        print("idle", command[0], measure_follower(command), flush=True)

    runs = consumers * arguments.repeats
    scenario = directory / "scenario.toml"
    duration_s = len(runs) * (WARMUP_DURATION_S + SAMPLE_DURATION_S) + 1
    scenario.write_text(SCENARIO.format(duration_s=duration_s, **vars(arguments)))
    options = ["--scenario", str(scenario), "--output-directory", str(directory / "results")]
    with run_until_exit([arguments.program, "terminals", *cluster, *options]) as terminals:
        wait_for_ready(terminals)
        for index, command in enumerate(runs):
            cursor = ["--cursor-file", str(directory / f"cursor-{index % len(consumers)}")]
            print("following", command[0], measure_follower([*command, *cursor]), flush=True)
        terminals.communicate()
    for command in runs:
        print("backlog", command[0], measure_backlog(command), flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--program", default="build/release/hst")
    parser.add_argument("--consumer", action="append", help="an hst program to measure; by default --program")
    parser.add_argument("--admissions", default="40")
    parser.add_argument("--gateways", default="600")
    parser.add_argument("--terminal-count", type=int, default=3000)
    parser.add_argument("--order-rate", type=int, default=10000)
    parser.add_argument("--repeats", type=int, default=3)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory(prefix="hst-feed-") as directory:
        sizes = ["--admissions", arguments.admissions, "--gateways", arguments.gateways]
        with run_until_exit([arguments.program, "up", "--directory", directory, *sizes]) as cluster:
            wait_for_ready(cluster)
            run_phases(arguments, pathlib.Path(directory))


if __name__ == "__main__":
    main()
