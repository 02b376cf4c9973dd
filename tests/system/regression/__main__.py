"""Runs cases concurrently, each in network and PID namespaces of its own. The programs must be on PATH."""

import argparse
import importlib
import os
import subprocess
import sys
import tempfile
import time
import traceback
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from .cluster import Cluster
from .registry import CASES

CASE_TIMEOUT_S = 400
START_INTERVAL_S = 0.5  # A cluster needs most of its CPU time at its start.
EXIT_BROKEN_PROMISE = 10
# The end of a PID namespace's first process ends all the others.
UNSHARE = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
UNSHARE += ["--map-root-user"] if os.geteuid() != 0 else []


def run_in_namespace(name: str, directory: Path) -> int:
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    cluster = Cluster(directory)
    try:
        CASES[name].function(cluster)
        return 0
    except AssertionError:
        traceback.print_exc()
        return EXIT_BROKEN_PROMISE
    finally:
        cluster.kill_processes()


def run_case(name: str) -> bool:
    """Prints the case's result, and returns whether that is acceptable."""
    start_time = time.monotonic()
    with tempfile.TemporaryDirectory(prefix="hst-regression-") as directory:
        command = [
            *UNSHARE,
            sys.executable,
            "-B",
            "-m",
            "tests.system.regression",
            name,
            "--directory",
            directory,
        ]
        result = subprocess.run(
            ["timeout", "--signal=KILL", str(CASE_TIMEOUT_S), *command],
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
        )
    output = result.stdout.decode(errors="replace").strip()
    verdict = {0: "passed", EXIT_BROKEN_PROMISE: "FAILED"}.get(result.returncode, "ERROR")
    # An expected failure must reach its assertion: a set-up error or a timeout tests nothing.
    is_known_issue = CASES[name].is_failure_expected and result.returncode in (0, EXIT_BROKEN_PROMISE)
    if is_known_issue:
        verdict = f"{verdict.lower()} (known issue)"
        output = output.rpartition("\n")[2][:300]
    print(f"{name}: {verdict} after {time.monotonic() - start_time:.0f} s {output}", flush=True)
    return result.returncode == 0 or is_known_issue


def main() -> int:
    for path in sorted(Path(__file__).parent.glob("*_cases.py")):
        importlib.import_module(f"tests.system.regression.{path.stem}")
    parser = argparse.ArgumentParser(prog="python3 -m tests.system.regression", description=__doc__)
    parser.add_argument("names", nargs="*", metavar="CASE", help="run only these cases")
    parser.add_argument("--jobs", type=int, default=24, help="concurrent cases")
    parser.add_argument("--directory", type=Path, help=argparse.SUPPRESS)
    arguments = parser.parse_args()
    if unknown_names := set(arguments.names) - set(CASES):
        parser.error(f"unknown cases: {sorted(unknown_names)}")
    if arguments.directory:
        return run_in_namespace(arguments.names[0], arguments.directory)
    os.environ["PATH"] += ":/usr/sbin"
    if subprocess.call([*UNSHARE, "true"]) != 0:
        sys.exit("namespaces are unavailable")
    results = []
    with ThreadPoolExecutor(arguments.jobs) as executor:
        for name in arguments.names or CASES:
            results.append(executor.submit(run_case, name))
            time.sleep(START_INTERVAL_S)
    return 0 if all(result.result() for result in results) else 1


if __name__ == "__main__":
    sys.exit(main())
