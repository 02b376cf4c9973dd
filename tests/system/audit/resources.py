"""Samples a node's memory, descriptors and log size."""

import glob
import os
import time
from contextlib import suppress
from pathlib import Path

from .cluster import Cluster
from .record import ResourceSample, ChunkFile


def sum_file_sizes(paths: set[Path]) -> int:
    size = 0
    for path in paths:
        with suppress(FileNotFoundError):  # Retention removed it.
            size += path.stat().st_size
    return size


class ChunkSampler:
    """Records how much each node has written since any time, which bounds what retention may remove."""

    def __init__(self, cluster: Cluster) -> None:
        self.cluster = cluster
        self.files: dict[tuple[Path, int], ChunkFile] = {}  # By path and inode.

    def sample_chunks(self) -> None:
        for node in self.cluster.nodes:
            for path in map(Path, glob.glob(f"{self.cluster.get_log_directory(node)}/chunk-*")):
                with suppress(FileNotFoundError):  # Retention or a disk fault removed it.
                    status = path.stat()
                    if (key := (path, status.st_ino)) not in self.files:
                        self.files[key] = ChunkFile(node, time.time(), 0)
                        self.cluster.record.chunks.append(self.files[key])
                    self.files[key].size = max(self.files[key].size, status.st_size)


def sample_resources(cluster: Cluster, node: str) -> None:
    with suppress(KeyError, FileNotFoundError, ProcessLookupError):  # The node is stopped.
        process_directory = Path(f"/proc/{cluster.processes[node].pid}")
        _, resident, shared, *_ = map(int, (process_directory / "statm").read_text().split())
        paths = set(cluster.get_log_directory(node).iterdir())
        view_paths = {path for path in paths if path.name.startswith("view.")}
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
