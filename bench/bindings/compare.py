"""Times the C++, C and Python clients alternately against one echo server on loopback.

Each client takes AUTHORITY_FILE ADDRESS MESSAGE_SIZE MESSAGE_COUNT DURATION_MS. It writes a batch
with one call per message, compares every byte of the echo and repeats. It prints the mean seconds per batch.
"""

import argparse
import pathlib
import statistics
import subprocess
import sys
import tempfile

# The message size and the number of messages in a batch.
WORKLOADS = {
    "1 x 100 B": (100, 1),
    "100 x 100 B": (100, 100),
    "1 x 64 KiB": (2**16, 1),
    "4 x 1 MiB": (2**20, 4),
}


def compare_clients(commands: dict[str, list[str]], duration_ms: int, repeat_count: int) -> None:
    print("Microseconds per batch: median (minimum to maximum)\n")
    print("| Batch |", " | ".join(commands), "|")
    print("|---" * (len(commands) + 1) + "|")
    for workload, sizes in WORKLOADS.items():
        samples: dict[str, list[float]] = {language: [] for language in commands}
        for _ in range(repeat_count):
            for language, command in commands.items():
                output = subprocess.check_output([*command, *map(str, sizes), str(duration_ms)])
                samples[language].append(float(output) * 1e6)
        cells = [
            f"{statistics.median(times):,.1f} ({min(times):,.1f} to {max(times):,.1f})"
            for times in samples.values()
        ]
        print(f"| {workload} |", " | ".join(cells), "|", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=pathlib.Path)
    parser.add_argument("--duration-ms", type=int, default=500)
    parser.add_argument("--repeats", type=int, default=5)
    arguments = parser.parse_args()
    program_prefix = f"{arguments.build_directory}/bench/bindings/bindings_"

    with tempfile.TemporaryDirectory() as directory:
        init_command = [arguments.build_directory / "hst", "init", "--directory", directory]
        subprocess.run(init_command, check=True, stdout=subprocess.DEVNULL)
        authority_file = f"{directory}/credentials/authority.pem"
        certificate_file = f"{directory}/credentials/nodes/gateway-0.pem"
        server_command = [program_prefix + "echo_server", authority_file, certificate_file]
        with subprocess.Popen(server_command, stdout=subprocess.PIPE, text=True) as server:
            try:
                assert server.stdout is not None
                target = [authority_file, server.stdout.readline().strip()]
                commands = {
                    "C++": [program_prefix + "cpp_client", *target],
                    "C": [program_prefix + "c_client", *target],
                    "Python": [
                        sys.executable,
                        str(pathlib.Path(__file__).with_name("python_client.py")),
                        *target,
                    ],
                }
                compare_clients(commands, arguments.duration_ms, arguments.repeats)
            finally:
                server.kill()


if __name__ == "__main__":
    main()
