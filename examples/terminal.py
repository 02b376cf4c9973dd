"""Logs on to the venue and places three orders. Usage: terminal.py CLUSTER_FILE TOKEN_FILE"""

import asyncio
import pathlib
import sys

import hst
from hst import venue


async def place_orders(cluster_file: str, token_file: str) -> None:
    addresses, config = venue.read_cluster_file(cluster_file)
    try:
        reader, writer = await venue.log_on(
            addresses,
            config,
            pathlib.Path(token_file).read_text(),
            failover_timeout=1,
            resume_callback=lambda interruption: print(f"resuming after {interruption}", file=sys.stderr),
        )
        # Nothing is awaited before the reads, because only they return the received replies before a failure.
        for sequence in (1, 2, 3):
            writer.write(venue.encode_order(sequence, b"buy 100"))
        writer.write_eof()
        while reply := await venue.read_message(reader):
            print(f"order {reply.sequence} is placed")
        await writer.wait_closed()
    except venue.LogonRejectedError as error:
        sys.exit(f"the logon was rejected: {error}")
    except hst.ConnectionFailedError as error:
        sys.exit(f"{error} final_offset={await error.resolve_final_offset()}")


if __name__ == "__main__":
    if len(sys.argv) != 3:
        sys.exit(__doc__)
    asyncio.run(place_orders(*sys.argv[1:]))
