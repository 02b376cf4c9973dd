"""Samples a node's memory, descriptors and log size."""

import os
import time
from contextlib import suppress
from pathlib import Path

from .cluster import Cluster
from .record import ResourceSample


def sum_file_sizes(paths: set[Path]) -> int:
    size = 0
    for path in paths:
        with suppress(FileNotFoundError):  # Retention removed it.
            size += path.stat().st_size
    return size


def sample_resources(cluster: Cluster, node: str) -> None:
    with suppress(KeyError, FileNotFoundError, ProcessLookupError):  # The node is stopped.
        process_directory = Path(f"/proc/{cluster.processes[node].pid}")
        _, resident, shared, *_ = map(int, (process_directory / "statm").read_text().split())
        paths = set(cluster.get_log_directory(node).iterdir())
        view_paths = {path for path in paths if "directory-view.toml" in path.name}
        cluster.record.samples.append(
            ResourceSample(
                node=node,
                time=time.time(),
                memory_size=(resident - shared) * os.sysconf("SC_PAGE_SIZE"),
                descriptor_count=len(os.listdir(process_directory / "fd")),
                log_size=sum_file_sizes(paths - view_paths),
                directory_view_size=sum_file_sizes(view_paths),
            )
        )
