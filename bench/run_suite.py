"""Measures each published case once, and prints one short line for each.

A part takes a few minutes on 32 CPUs. Its stages run in turn, and the lanes of a stage run side by side on
disjoint CPUs. The program may be the hst_bench of an earlier commit, whose missing cases are left out.
"""

import argparse
import concurrent.futures
import dataclasses
import json
import os
import pathlib
import re
import subprocess
import sys
import time
from typing import Any

HST = "hst,hst_one_copy"
LOSS_METRICS = "p50|wire|cpu"
LIGHT_LOAD = "--moved-connections=2"  # The default of 8 can saturate a gateway.


@dataclasses.dataclass
class Case:
    name: str
    implementations: str
    metric_pattern: str = "^$"  # Selects the secondary metrics.
    options: str = ""


# Each stage is a list of lanes. Only in the part "other" do two lanes with the log on share the disk.
PARTS: dict[str, list[list[list[Case]]]] = {
    "handoffs": [
        [[Case("handoff_delay", HST + ",tcp_pipelined", "p50")]],
        [
            [Case("order_rate", name, "short|cpu") for name in ["hst", "tcp_exported_keys", "hst_xdp"]],
            [
                Case("handoff_delay_loss_1", HST + ",tcp_pipelined_bbr,quic,quic_x3", LOSS_METRICS),
                Case("handoff_delay_loss_30", HST + ",quic,quic_x3", LOSS_METRICS, "--duration=7s"),
                Case("handoff_delay_loss_30", HST + ",quic_x3", LOSS_METRICS, LIGHT_LOAD),
                Case("handoff_delay_loss_1", HST, LOSS_METRICS, LIGHT_LOAD),
            ],
        ],
    ],
    "replication": [
        [
            [
                Case("failover_delay", "hst", "p99|p50|rate|cpu"),
                Case("drain", "hst", "."),
                Case("order_cpu", HST + ",hst_colocated,tcp_exported_keys", "."),
            ],
        ],
    ],
    "load": [
        [
            [
                Case("handoff_cpu", "hst,tcp_pipelined,tcp_tls_reconnect", "wakeups"),
                Case("handoff_rate", "hst"),
                Case("bulk", "hst,tcp_exported_keys", options="--duration=4s"),
                Case("idle_memory", "hst,tcp_exported_keys"),
            ],
            [
                Case("overload", "hst", "capacity|goodput|4x_p99"),
                Case("slow_disk", "hst,no_fault", "drain_duration"),
                Case("order_rate_log", HST, "short", "--duration=5s"),
            ],
        ],
    ],
    "other": [
        [
            [
                Case("logon_rate", HST + ",tcp_tls", options="--connections=5000"),
                Case("wire_overhead", HST, ".", "--duration=5s"),
                Case("handoff_duration", HST, "."),
                Case("idle_cpu", "hst,hst_64_nodes", options="--duration=10s"),
            ],
            [
                Case("background_latency", HST, options="--duration=3s"),
                *(
                    Case(f"handoff_delay_loss_{loss}", "hst_one_copy", LOSS_METRICS, LIGHT_LOAD)
                    for loss in ["30_all", "0_2", "5", "bursts"]
                ),
                Case("log_group", "hst,valkey,etcd", ".", "--duration=2s"),
            ],
        ],
        [
            [Case("tcp_fairness", "cubic,bbr", options="--duration=15s")],
            [Case("order_rate", "quic", "short|cpu")],
        ],
    ],
    "interfaces": [
        [[Case("interfaces", "cpp,c,python,connect", ".")]],
        [[Case("repair", "hst", "."), Case("feed", "hst", ".")]],
    ],
}


def format_value(value: float | None) -> str:
    if value is None:
        return "inf"
    return f"{value / 1000:.3g}k" if value >= 999.5 else f"{value:.3g}"


class Runner:
    def __init__(self, arguments: argparse.Namespace) -> None:
        self.arguments = arguments
        self.help_words = subprocess.check_output([arguments.program, "--help"], text=True).split()

    def measure_implementation(self, case: Case, name: str, cpus: list[int]) -> dict[str, Any] | None:
        """Returns None if the program lacks the implementation, and no entries if the measurement fails."""
        command = ["taskset", "-c", ",".join(map(str, cpus)), self.arguments.program, case.name]
        command += ["--json", "--repetitions=1", f"--seed={self.arguments.seed}", f"--implementation={name}"]
        try:
            process = subprocess.run(
                command + case.options.split(), stdout=subprocess.PIPE, timeout=self.arguments.timeout
            )
        except subprocess.TimeoutExpired:
            return {}
        if process.returncode != 0:
            return None if process.returncode == 2 else {}
        result: dict[str, Any] | None = json.loads(process.stdout).get(name)
        return result

    def run_case(self, case: Case, cpus: list[int]) -> str:
        start_time = time.monotonic()
        metric_names: list[str] = []
        cells = []
        for name in ["hst"] if self.arguments.hst_only else case.implementations.split(","):
            result = self.measure_implementation(case, name, cpus)
            if not result:
                cells.append(f"{name}={'skipped' if result is None else 'FAILED'}")
                continue
            details = result.get("details", {})
            metric_names = [metric for metric in details if re.search(case.metric_pattern, metric)]
            values = [result["median"], *(details[metric]["median"] for metric in metric_names)]
            cells.append(f"{name}={','.join(map(format_value, values))}{'' if result['valid'] else '!'}")
        header = ",".join([case.name, *case.options.split(), *metric_names])
        line = f"{header} {' '.join(cells)} ({time.monotonic() - start_time:.0f}s)\n"
        print(line, end="", flush=True)
        return line

    def is_selected(self, case: Case) -> bool:
        has_implementation = "hst" in case.implementations or not self.arguments.hst_only
        is_skipped = re.fullmatch(self.arguments.skip, case.name)
        return case.name in self.help_words and has_implementation and not is_skipped

    def run_stage(self, lanes: list[list[Case]]) -> list[str]:
        cpus = sorted(os.sched_getaffinity(0), key=read_first_sibling)
        lane_size = max(1, len(cpus) // len(lanes))

        def run_lane(index: int) -> list[str]:
            lane_cpus = cpus[index * lane_size :][:lane_size] or cpus
            return [self.run_case(case, lane_cpus) for case in lanes[index] if self.is_selected(case)]

        with concurrent.futures.ThreadPoolExecutor(len(lanes)) as executor:
            return [line for lines in executor.map(run_lane, range(len(lanes))) for line in lines]


def read_first_sibling(cpu: int) -> int:
    path = pathlib.Path(f"/sys/devices/system/cpu/cpu{cpu}/topology/thread_siblings_list")
    return int(re.split("[-,]", path.read_text())[0]) if path.exists() else cpu


def main() -> None:
    parser = argparse.ArgumentParser(prog="scripts/bench.sh suite", description=__doc__)
    parser.add_argument("--program", required=True, help="the hst_bench to run")
    parser.add_argument("--part", choices=PARTS, help="run only this part")
    parser.add_argument("--skip", default="", help="a regular expression for the cases to leave out")
    parser.add_argument("--hst-only", action="store_true", help="measure only the implementation hst")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=120, help="seconds for each measurement")
    arguments = parser.parse_args()
    runner = Runner(arguments)
    stages = [stage for part in PARTS if arguments.part in (None, part) for stage in PARTS[part]]
    summary = "".join(line for stage in stages for line in runner.run_stage(stage))
    sys.exit("=FAILED" in summary)


if __name__ == "__main__":
    main()
