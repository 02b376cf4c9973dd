"""The client of compare.py on the Python API."""

import asyncio
import os
import sys
import time

import hst


async def run_client(
    authority_file: str, address: str, message_size: int, count: int, duration_ms: int
) -> None:
    host, port = address.split(":")
    reader, writer = await hst.open_connection(host, int(port), hst.Config(authority_file))
    # Bytes objects are immutable, so two batches alternate in place of a counter.
    batches = [[os.urandom(message_size) for _ in range(count)] for _ in range(2)]
    expected_echoes = [b"".join(batch) for batch in batches]
    batch_count = 0
    start_time = time.monotonic()
    while (elapsed_time := time.monotonic() - start_time) < duration_ms / 1000 or batch_count == 0:
        for message in batches[batch_count % 2]:
            writer.write(message)
        await writer.drain()
        if await reader.readexactly(message_size * count) != expected_echoes[batch_count % 2]:
            sys.exit("the echo differs from the batch")
        batch_count += 1
    print(elapsed_time / batch_count)
    writer.close()
    await writer.wait_closed()


if __name__ == "__main__":
    asyncio.run(run_client(sys.argv[1], sys.argv[2], *map(int, sys.argv[3:])))
