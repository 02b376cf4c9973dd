"""`hst connect` on the Python package: the same streams, signals, exit statuses and offsets."""

import argparse
import asyncio
import dataclasses
import os
import signal
import sys
import tomllib
from contextlib import suppress
from pathlib import Path

import hst
from hst import venue

CHUNK_SIZE = 1 << 16


def report_resume(interruption: hst.Interruption) -> None:
    print(f"resumed ({interruption.cause}): final_offset={interruption.final_offset}", file=sys.stderr)


async def log_on(arguments: argparse.Namespace) -> tuple[asyncio.StreamReader, hst.StreamWriter]:
    addresses, config = venue.read_cluster_file(arguments.cluster)
    liveness_timeout = tomllib.loads(arguments.cluster.read_text())["node"]["liveness_timeout"]
    return await venue.log_on(
        addresses,
        dataclasses.replace(config, liveness_timeout=float(liveness_timeout.removesuffix("s"))),
        arguments.token_file.read_text().strip(),
        failover_timeout=1 if arguments.resume else None,
        resume_callback=report_resume if arguments.resume else None,
    )


async def copy_input(writer: hst.StreamWriter) -> None:
    stdin = asyncio.StreamReader()
    await asyncio.get_running_loop().connect_read_pipe(lambda: asyncio.StreamReaderProtocol(stdin), sys.stdin)
    with suppress(ConnectionError):  # The reader reports it.
        while chunk := await stdin.read(CHUNK_SIZE):
            writer.write(chunk)
            await writer.drain()
        writer.write_eof()


def write_output(chunk: bytes) -> None:
    sys.stdout.buffer.write(chunk)
    sys.stdout.buffer.flush()


async def carry_streams(arguments: argparse.Namespace) -> str | None:
    """Returns the description of a failure."""
    try:
        reader, writer = await log_on(arguments)
        for number in (signal.SIGINT, signal.SIGTERM):
            asyncio.get_running_loop().add_signal_handler(number, writer.transport.abort)
        input_task = asyncio.create_task(copy_input(writer))
        while chunk := await reader.read(CHUNK_SIZE):
            await asyncio.to_thread(write_output, chunk)
        await input_task
        writer.close()
        await writer.wait_closed()
    except hst.LogonRejectedError as error:
        return f"{error}: saved_offset=0 sent_offset=0 final_offset=0"
    except hst.ConnectionFailedError as error:
        final_offset = await error.resolve_final_offset()
        return f"{error} final_offset={'unknown' if final_offset is None else final_offset}"
    return None


async def run_client(arguments: argparse.Namespace) -> None:
    failure = await carry_streams(arguments)
    if failure:
        print(failure, file=sys.stderr)
    os._exit(1 if failure else 0)  # Closing the event loop would restore the signals' default actions.


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cluster", type=Path, required=True)
    parser.add_argument("--resume", action="store_true")
    parser.add_argument("token_file", type=Path)
    asyncio.run(run_client(parser.parse_args()))
