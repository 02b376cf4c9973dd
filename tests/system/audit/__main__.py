"""Records a run of one application under faults, or loads an earlier record, and checks it."""

import argparse
import asyncio
import shutil
import sys
import tempfile
from pathlib import Path

from .applications import APPLICATIONS
from .program import Program
from .record import Record, Settings, load_record, save_record
from .recorder import Recorder
from .report import find_violations, summarize_record


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="python3 -m tests.system.audit", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    run = commands.add_parser("run", help="record a run and check it")
    run.add_argument("application", choices=APPLICATIONS)
    run.add_argument("--program", type=Path, default="build/release/hst")
    run.add_argument("--seed", type=int, default=1)
    run.add_argument("--duration", type=float, default=120, metavar="SECONDS")
    run.add_argument("--liveness-timeout", type=float, default=30, metavar="SECONDS")
    run.add_argument("--clients", type=int, default=8, help="concurrent `hst connect` processes")
    run.add_argument("--survivable", action="store_true", help="inject only faults that end no connection")
    run.add_argument("--replica-count", type=int, choices=(1, 3), default=3, help="copies of each log")
    run.add_argument("--sequential", action="store_true", help="start each fault after the previous repair")
    run.add_argument(
        "--block-devices", action="store_true", help="put each log on a loop device (needs root)"
    )
    run.add_argument("--released-program", help="an earlier release's hst, for some of the clients")
    run.add_argument(
        "--output-directory",
        type=Path,
        help="a new directory for the record (default: a temporary one, kept after a violation)",
    )
    check = commands.add_parser("check", help="check an earlier record again")
    check.add_argument("output_directory", type=Path)
    arguments = parser.parse_args()
    if arguments.command == "run" and arguments.sequential:
        if arguments.survivable or arguments.replica_count == 1:
            parser.error("--sequential excludes --survivable and --replica-count 1")
    return arguments


def create_record(arguments: argparse.Namespace, directory: Path) -> Record:
    settings = Settings(
        arguments.application,
        arguments.seed,
        arguments.duration,
        arguments.liveness_timeout,
        arguments.clients,
        arguments.survivable,
        arguments.replica_count,
        arguments.sequential,
        arguments.block_devices,
        arguments.released_program,
        retention_size=arguments.replica_count * Settings.retention_size,
    )
    record = Record(directory, settings)
    (directory / "streams").mkdir(parents=True)
    # A rebuild during the run must not change the program that restarted nodes execute.
    program = Program(shutil.copy(arguments.program, directory / "hst"))
    print(f"recording {settings} in {directory}", file=sys.stderr)
    try:
        asyncio.run(Recorder(program, record).record_run())
    finally:
        save_record(record)
    return record


def main() -> int:
    arguments = parse_arguments()
    directory = Path(arguments.output_directory or tempfile.mkdtemp(prefix="hst-audit-")).resolve()
    is_new = arguments.command == "run"
    record = create_record(arguments, directory) if is_new else load_record(directory)
    violations = [f"VIOLATION {check}: {text}" for check, text in find_violations(record)]
    print(*summarize_record(record), *violations, f"violations: {len(violations)}", sep="\n")
    if not violations and not arguments.output_directory:
        shutil.rmtree(directory)
    return 1 if violations else 0


if __name__ == "__main__":
    sys.exit(main())
