#!/usr/bin/python3
"""Checks a client of the edge protocol against scripted edges.

COMMAND is run with the further arguments AUTHORITY_FILE TOKEN_FILE HOST:PORT.... It must copy its standard
input to a session and finish it at the input's end, copy the session to its standard output, and always
resume. It exits with 0 if the session has completed. Otherwise it prints "saved_offset=N sent_offset=N", the
bounds of the final offset, to its standard error and exits with 1.
"""

import argparse
import asyncio
import sys

from protocol_cases import CASES
from trial import run_cases


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--transport", choices=("tls", "websocket"), required=True)
    parser.add_argument(
        "--case", choices=[case.__name__ for case in CASES], metavar="NAME", help="run only NAME"
    )
    parser.add_argument("command", nargs="+", metavar="COMMAND")
    arguments = parser.parse_args()
    cases = [case for case in CASES if arguments.case in (None, case.__name__)]
    failure_count = asyncio.run(run_cases(cases, arguments.command, arguments.transport == "websocket"))
    print(f"{len(cases)} cases, {failure_count} failed")
    return 1 if failure_count else 0


if __name__ == "__main__":
    sys.exit(main())
