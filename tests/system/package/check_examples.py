"""Usage: check_examples.py PROGRAM_DIRECTORY

Runs both example clients against two example servers that hand each connection back and forth.
"""

import socket
import subprocess
import sys
import tempfile
import unittest


def find_two_free_addresses() -> list[str]:
    with socket.socket(type=socket.SOCK_DGRAM) as first, socket.socket(type=socket.SOCK_DGRAM) as second:
        first.bind(("127.0.0.1", 0))
        second.bind(("127.0.0.1", 0))
        return [f"127.0.0.1:{udp_socket.getsockname()[1]}" for udp_socket in (first, second)]


class ExamplesTest(unittest.TestCase):
    def setUp(self) -> None:
        self.directory = self.enterContext(tempfile.TemporaryDirectory())
        subprocess.run(["hst", "init", "--directory", self.directory], check=True, capture_output=True)
        self.addresses = find_two_free_addresses()

    def start_server(self, index: int) -> None:
        server = self.start_example(
            "handoff_server",
            f"{self.directory}/credentials/nodes/gateway-{index}.pem",
            f"{self.directory}/log-{index}",
            self.addresses[index],
            self.addresses[1 - index],
        )
        self.wait_until_ready(server)

    def wait_until_ready(self, server: subprocess.Popen[str]) -> None:
        assert server.stdout is not None
        self.assertEqual(server.stdout.readline(), "ready\n")

    def start_example(self, name: str, *arguments: str) -> subprocess.Popen[str]:
        authority_file = f"{self.directory}/credentials/authority.pem"
        return self.start_process(f"{sys.argv[1]}/{name}", authority_file, *arguments)

    def start_process(self, *command: str) -> subprocess.Popen[str]:
        process = self.enterContext(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )
        self.addCleanup(process.kill)
        return process

    def check_one_reply_per_line(self) -> None:
        client = self.start_example("client", self.addresses[0], *["order"] * 100)
        output, _ = client.communicate(timeout=120)
        self.assertEqual([int(line.split()[1]) for line in output.splitlines()], list(range(1, 101)))
        self.assertEqual(client.returncode, 0)

    def test_client_receives_one_reply_per_line(self) -> None:
        self.start_server(0)
        self.start_server(1)
        self.check_one_reply_per_line()

    def test_connection_stays_if_the_next_server_runs_another_application(self) -> None:
        cluster_file = f"{self.directory}/cluster.toml"
        with open(cluster_file, "w", encoding="utf-8") as file:
            file.write(f'[[nodes]]\nname = "gateway-1"\nrole = "gateway"\naddress = "{self.addresses[1]}"\n')
        subprocess.run(["hst", "init", "--directory", self.directory], check=True, capture_output=True)
        self.start_process("hst", "controller", "--cluster", cluster_file, "--name", "controller-0")
        node = self.start_process("hst", "node", "--cluster", cluster_file, "--name", "gateway-1")
        self.wait_until_ready(node)
        self.start_server(0)
        self.check_one_reply_per_line()

    def test_the_line_count_and_a_partial_line_move_with_the_connection(self) -> None:
        self.start_server(0)
        self.start_server(1)
        client = self.start_example("poll_client", self.addresses[0])
        assert client.stdin is not None and client.stdout is not None
        owners = ["gateway-0"]
        line_count = 0
        while len(owners) <= 10:
            line_count += 1
            self.assertLess(line_count, 100_000, "the connection does not move")
            print("der\nor", end="", file=client.stdin, flush=True)
            owner, count = client.stdout.readline().split()
            self.assertEqual(int(count), line_count)
            if owner != owners[-1]:
                owners.append(owner)
        output, _ = client.communicate("der\n", timeout=120)
        self.assertEqual(output.split()[1:], [str(line_count + 1)])
        self.assertEqual(client.returncode, 0)


if __name__ == "__main__":
    unittest.main(argv=sys.argv[:1])
