"""Measures each published case once, and prints one short line for each.

Cases run one at a time, because a second one makes the load generator fall behind. The program may be the
hst_bench of an earlier commit, whose missing cases are left out.
"""

import argparse
import dataclasses
import json
import math
import re
import subprocess
import sys
import time
from typing import Any

HST = "hst,hst_one_copy"
MAX_ATTEMPT_COUNT = 2
LOSS_METRICS = "p50|wire|cpu"
PEER_DURATION = "--duration=7s"  # Under loss, a peer's p99 needs fewer samples than HST's rare outliers.


@dataclasses.dataclass
class Case:
    name: str
    implementations: str
    metric_pattern: str = "^$"  # Selects the secondary metrics.
    options: str = ""


# Parts and their cases are in order of importance. A part takes about five minutes on 32 CPUs.
PARTS: dict[str, list[Case]] = {
    "venue": [
        Case("venue", "hst,hst_loss_1,no_handoffs", "."),
        Case("recovery", "hst,hst_half_core", "."),
        Case("slow_node", "hst,hst_tenth_core", "."),
    ],
    "handoffs": [
        Case("handoff_delay", HST + ",tcp_pipelined", "p50"),
        Case("handoff_delay_loss_1", HST, LOSS_METRICS),
        Case("handoff_delay_loss_1", "quic,quic_x3", LOSS_METRICS, PEER_DURATION),
        Case("handoff_delay_loss_30", HST, LOSS_METRICS),
        Case("handoff_delay_loss_30", "quic_x3", LOSS_METRICS, PEER_DURATION),
        Case("handoff_delay_loss_30_all", HST, LOSS_METRICS),
        Case("handoff_delay_loss_30_all", "quic_x3", LOSS_METRICS, PEER_DURATION),
    ],
    "load": [
        Case("overload", "hst", "capacity|goodput|4x_p99"),
        Case("drain", "hst", "."),
        Case("failover_delay", "hst", "p99|p50|rate|cpu"),
        Case("order_cpu", HST + ",tcp_exported_keys", "."),
        Case("order_rate", "hst,tcp_exported_keys", "short|cpu"),
    ],
    "costs": [
        Case("order_rate_log", HST, "short", "--duration=5s"),
        Case("handoff_cpu", "hst,tcp_tls_reconnect", "wakeups"),
        Case("handoff_rate", "hst"),
        Case("handoff_duration", "hst_one_copy", "p99"),
        Case("logon_rate", HST, options="--connections=5000"),
        Case("idle_memory", "hst"),
        Case("bulk", "hst", options="--duration=4s"),
        Case("wire_overhead", "hst_one_copy", ".", "--duration=5s"),
    ],
    "other": [
        Case("order_rate", "hst_xdp", "short|cpu"),
        *(
            Case(f"handoff_delay_loss_{loss}", "hst_one_copy", LOSS_METRICS)
            for loss in ["0_2", "5", "bursts"]
        ),
        Case("background_latency", HST, options="--duration=3s"),
        Case("slow_disk", "hst,no_fault", "drain_duration"),
        Case("order_cpu", "hst_colocated", "."),
        Case("handoff_duration", "hst", "p99"),
        Case("wire_overhead", "hst", ".", "--duration=5s"),
        Case("idle_cpu", "hst,hst_64_nodes", options="--duration=10s"),
        Case("tcp_fairness", "cubic,bbr", options="--duration=15s"),
    ],
    "peers": [
        Case("handoff_delay_loss_1", "tcp_pipelined_bbr,quic_x2", LOSS_METRICS, PEER_DURATION),
        Case("handoff_delay_loss_30", "quic", LOSS_METRICS, PEER_DURATION),
        Case("order_rate", "quic", "short|cpu"),
        Case("handoff_cpu", "tcp_pipelined", "wakeups"),
        Case("logon_rate", "tcp_tls", options="--connections=5000"),
        Case("idle_memory", "tcp_exported_keys"),
        Case("bulk", "tcp_exported_keys", options="--duration=4s"),
        Case("log_group", "hst,valkey,etcd", ".", "--duration=2s"),
    ],
    "interfaces": [
        Case("interfaces", "cpp,c,python,connect", "."),
        Case("repair", "hst", "."),
        Case("feed", "hst", "."),
    ],
}


def format_value(value: float | None) -> str:
    if value is None:
        return "inf"
    return f"{value / 1000:.3g}k" if value >= 999.5 else f"{value:.3g}"


def format_result(result: dict[str, Any], metric_names: list[str]) -> str:
    if not result:
        return "FAILED"
    values = [result["median"], *(result["details"][metric]["median"] for metric in metric_names)]
    return ",".join(map(format_value, values)) + ("" if result["valid"] else "!")


class Runner:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.deadline = time.monotonic() + arguments.time_limit
        self.remaining_retry_count = arguments.retries
        self.help_words = subprocess.check_output([arguments.program, "--help"], text=True).split()

    def measure_implementation(self, case: Case, name: str) -> dict[str, Any] | None:
        """Returns None if the implementation is unavailable or time_limit has passed, and {} on failure."""
        if time.monotonic() >= self.deadline:
            return None
        command = [self.arguments.program, case.name, *case.options.split(), *self.arguments.options.split()]
        command += ["--json", "--repetitions=1", f"--seed={self.arguments.seed}", f"--implementation={name}"]
        try:
            process = subprocess.run(command, stdout=subprocess.PIPE, timeout=self.arguments.timeout)
        except subprocess.TimeoutExpired:
            return {}
        if process.returncode != 0:
            return None if process.returncode == 2 else {}
        result: dict[str, Any] | None = json.loads(process.stdout).get(name)
        return result

    def measure_until_valid(self, case: Case, name: str) -> list[dict[str, Any]]:
        """Returns every attempt. Only an invalid one is repeated, whatever its values are."""
        results: list[dict[str, Any]] = []
        while (result := self.measure_implementation(case, name)) is not None:
            results.append(result)
            if (
                result.get("valid", True)
                or len(results) == MAX_ATTEMPT_COUNT
                or self.remaining_retry_count <= 0
            ):
                break
            self.remaining_retry_count -= 1
        return results

    def run_case(self, case: Case) -> str:
        start_time = time.monotonic()
        metric_names: list[str] = []
        cells = []
        for name in ["hst"] if self.arguments.hst_only else case.implementations.split(","):
            results = self.measure_until_valid(case, name)
            if results and results[0]:
                details = results[0].get("details", {})
                metric_names = [metric for metric in details if re.search(case.metric_pattern, metric)]
            attempts = "/".join(format_result(result, metric_names) for result in results)
            cells.append(f"{name}={attempts or 'skipped'}")
        header = ",".join([case.name, *case.options.split(), *metric_names])
        line = f"{header} {' '.join(cells)} ({time.monotonic() - start_time:.0f}s)\n"
        print(line, end="", flush=True)
        return line

    def is_selected(self, case: Case) -> bool:
        has_implementation = not self.arguments.hst_only or case.implementations.split(",")[0] in HST.split(
            ","
        )
        is_named = re.fullmatch(self.arguments.cases, case.name) is not None
        return case.name in self.help_words and has_implementation and is_named


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/bench.sh suite", description=__doc__)
    parser.add_argument("--program", required=True, help="the hst_bench to run")
    parser.add_argument("--part", choices=PARTS, help="run only this part")
    parser.add_argument(
        "--cases", default=".*", help="a regular expression for the names of the cases to run"
    )
    parser.add_argument("--hst-only", action="store_true", help="measure only the implementation hst")
    parser.add_argument("--options", default="", help="further options for the program")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--retries", type=int, default=4, help="invalid measurements to repeat, in total")
    parser.add_argument("--timeout", type=float, default=120, help="seconds for each measurement")
    parser.add_argument(
        "--time-limit", type=float, default=math.inf, help="seconds after which no measurement starts"
    )
    arguments = parser.parse_args()
    runner = Runner(arguments)
    cases = [case for part in PARTS if arguments.part in (None, part) for case in PARTS[part]]
    summary = "".join(runner.run_case(case) for case in cases if runner.is_selected(case))
    sys.exit("FAILED" in summary)


if __name__ == "__main__":
    main()
