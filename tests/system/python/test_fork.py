"""A client forks, and the child exits."""

import asyncio
import sys

from cluster import ClusterTestCase

CLIENT_SOURCE = """
import asyncio, os, signal, sys
from hst import venue

async def main(cluster_file, token, child_action):
    reader, writer = await venue.log_on(*venue.read_cluster_file(cluster_file), token)
    if os.fork() == 0:
        if child_action == "close":
            writer.write(b"child")
            writer.close()
            await asyncio.sleep(0)
        sys.exit(0)
    assert os.wait()[1] == 0
    writer.write(b"order")
    writer.write_eof()
    print((await asyncio.wait_for(reader.read(), 20)).decode(), end="")

signal.alarm(30)
asyncio.run(main(*sys.argv[1:]))
"""

LOOKUP_SOURCE = """
import asyncio, os, signal, socket, sys, time
from hst._streams import resolve_addresses

def look_up_slowly(host, port, family=0, type=0, proto=0, flags=0):
    if flags:
        raise socket.gaierror()
    time.sleep(0.1)
    return [(socket.AF_INET, type, 0, "", ("127.0.0.1", 0))]

async def main():
    if os.fork() == 0:
        sys.exit(0)
    os.wait()
    print(*await resolve_addresses("gateway", 7000), end="")

socket.getaddrinfo = look_up_slowly
signal.alarm(30)
asyncio.run(main())
"""


class ForkTest(ClusterTestCase):
    async def test_parent_continues(self) -> None:
        await self.start_cluster("--application", "echo")
        for child_action in ("exit", "close"):
            with self.subTest(child_action):
                arguments = ["-c", CLIENT_SOURCE, self.cluster_file, self.token, child_action]
                client = await asyncio.create_subprocess_exec(
                    sys.executable, *arguments, stdout=asyncio.subprocess.PIPE
                )
                self.assertEqual((await client.communicate())[0], b"order")
                self.assertEqual(client.returncode, 0)

    async def test_parent_resolves_a_host_name(self) -> None:
        client = await asyncio.create_subprocess_exec(
            sys.executable, "-c", LOOKUP_SOURCE, stdout=asyncio.subprocess.PIPE
        )
        self.assertEqual((await client.communicate())[0], b"127.0.0.1:7000")
        self.assertEqual(client.returncode, 0)
