"""The same as cpp_pipe.cpp, on the Python API."""

import asyncio
import os
import sys

import hst

READ_SIZE = 2**20


async def run_client(authority_file: str, address: str, token: str, failover_timeout_ms: str) -> None:
    host, port = address.split(":")
    reader, writer = await hst.log_on(
        [(host, int(port))],
        hst.Config(authority_file),
        token,
        failover_timeout=int(failover_timeout_ms) / 1000,
        resume_callback=lambda _: True,
    )
    asyncio.get_running_loop().add_reader(
        sys.stdin, lambda: writer.write(os.read(sys.stdin.fileno(), READ_SIZE))
    )
    while output := await reader.read(READ_SIZE):
        os.write(sys.stdout.fileno(), output)


if __name__ == "__main__":
    asyncio.run(run_client(*sys.argv[1:]))
