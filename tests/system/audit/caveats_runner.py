"""Runs the cases of caveats.py concurrently, each on a cluster of its own."""

import argparse
import asyncio
import shutil
import sys
import tempfile
import traceback
from pathlib import Path

from .caveats import ANSWER_RETENTION_S, CASES, Case
from .cluster import FIRST_PORT, Cluster
from .lagging_group import CLONE_PORT_OFFSET, LaggingGroup
from .program import COMMAND_TIMEOUT_S, Program
from .record import Record, Settings

PORTS_PER_CASE = 2 * CLONE_PORT_OFFSET
LIVENESS_TIMEOUT_S = 15
MAX_ATTEMPT_COUNT = 3  # To reach a state that depends on timing. An attempt with a violation is the last.


async def run_case(cluster: Cluster, case: Case) -> tuple[list[str], list[str]]:
    """Returns each client's outcome, and the missed states. Violations are incidents of the record."""
    cluster.is_traced = not case.starts_with_laggard
    cluster.machines = dict(zip(cluster.nodes, case.machines))
    await cluster.set_up()
    group = LaggingGroup(cluster)
    try:
        async with asyncio.timeout(COMMAND_TIMEOUT_S + case.is_slow * 2 * ANSWER_RETENTION_S):
            await group.commit_first_block()
            if case.starts_with_laggard:
                await group.commit_without_laggard()
            await case.apply_faults(group)
            checks = (
                group.check_client(
                    account, case.is_within_budget, account in case.completing_accounts, case.blocker_pattern
                )
                for account in group.clients
            )
            return [*await asyncio.gather(*checks), *group.coverage_notes], group.missed_states
    except Exception:  # The other cases continue.
        cluster.report_incident(traceback.format_exc())
        return [], []
    finally:
        await group.stop_processes()
        cluster.unmount_block_devices()


async def run_cases(arguments: argparse.Namespace, directory: Path) -> int:
    """Returns the number of violations."""
    program = Program(shutil.copy(arguments.program, directory / "hst"))
    settings = Settings(
        "echo",
        arguments.seed,
        0,
        LIVENESS_TIMEOUT_S,
        0,
        replica_count=3,
        has_block_devices=arguments.block_devices,
    )
    semaphore = asyncio.Semaphore(arguments.jobs)

    async def report_case(index: int, name: str) -> int:
        case, record = CASES[name], Record(directory / name, settings)
        nodes = ["admission-0", *(f"gateway-{number}" for number in range(case.node_count - 1))]
        async with semaphore:
            for _ in range(MAX_ATTEMPT_COUNT):
                shutil.rmtree(record.directory, ignore_errors=True)
                record.directory.mkdir()
                cluster = Cluster(program, record, nodes, FIRST_PORT + PORTS_PER_CASE * index)
                outcomes, missed_states = await run_case(cluster, case)
                if record.incidents or not missed_states:
                    break
            else:
                cluster.report_incident(
                    f"{MAX_ATTEMPT_COUNT} attempts missed the intended state: {missed_states}"
                )
        violations = [f"\nVIOLATION {name}: {incident.description}" for incident in record.incidents]
        print(f"{name}:", *outcomes, *violations, flush=True)
        if not violations:
            shutil.rmtree(record.directory)
        return len(violations)

    names = arguments.case or [name for name, case in CASES.items() if not case.is_slow]
    return sum(await asyncio.gather(*(report_case(index, name) for index, name in enumerate(names))))


def main() -> int:
    parser = argparse.ArgumentParser(prog="python3 -m tests.system.audit.caveats_runner", description=__doc__)
    parser.add_argument("--program", type=Path, default="build/release/hst")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--jobs", type=int, default=16, help="concurrent cases")
    parser.add_argument(
        "--block-devices", action="store_true", help="put each log on a loop device (needs root)"
    )
    parser.add_argument("--case", action="append", choices=CASES, metavar="NAME", help="run only these cases")
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="hst-audit-"))
    violation_count = asyncio.run(run_cases(arguments, directory))
    print(f"violations: {violation_count}" + (f"; see {directory}" if violation_count else ""))
    if not violation_count:
        shutil.rmtree(directory)
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
