"""Rotates the credentials of the running cluster, as docs/operations/access.md describes."""

import asyncio
import signal
import time

from .cluster import CONTROLLER, Cluster
from .plan import NODES
from .program import send_signal

CERTIFICATE_INTERVAL_S = 7


async def rotate_credentials(cluster: Cluster, end_time: float) -> None:
    token_key_due_time = 0.0
    while time.time() + CERTIFICATE_INTERVAL_S < end_time:
        await asyncio.sleep(CERTIFICATE_INTERVAL_S)
        options = ["--rotate-certificates"]
        if time.time() >= token_key_due_time:
            options.append("--rotate-token-key")
            # The interval exceeds every pause, so no node is more than one token key behind.
            token_key_due_time = time.time() + 3 * cluster.record.settings.liveness_timeout_s
        await cluster.run_init(*options)
        for name in cluster.processes.keys() & {*NODES, CONTROLLER}:
            send_signal(cluster.processes[name], signal.SIGHUP)
