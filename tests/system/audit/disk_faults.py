"""Damages a stopped node's delivery log, using the format in docs/internals/delivery-log.md."""

import ctypes
import random
import shutil
import struct
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

SECTOR_SIZE = 512
SALT_OFFSET = 48
BLOCK_SIZE_OFFSET = 72
BATCH_HEADER = struct.Struct("<QQQQII")
RECORDS_KIND = 2


@dataclass(frozen=True)
class Disk:
    log_directory: Path
    backup_directory: Path  # A copy of log_directory from before the crash.
    generator: random.Random


class Segment:
    def __init__(self, path: Path) -> None:
        self.path = path
        self.content = path.read_bytes()
        (self.salt,) = struct.unpack_from("<Q", self.content, SALT_OFFSET)
        self.block_size = struct.unpack_from("<Q", self.content, BLOCK_SIZE_OFFSET)[0] or SECTOR_SIZE
        self.batches: list[range] = []
        self.next_position = 0
        self.end_offset = self.block_size
        while self.count_free_sectors() > 0 and not self.is_filler(self.end_offset):
            _, _, position, _, size, _ = BATCH_HEADER.unpack_from(self.content, self.end_offset)
            batch = range(self.end_offset, self.end_offset + BATCH_HEADER.size + size)
            self.batches.append(batch)
            self.next_position = position + 1
            self.end_offset = batch.stop + -batch.stop % self.block_size

    def count_free_sectors(self) -> int:
        return int(len(self.content) - self.end_offset - self.block_size) // SECTOR_SIZE

    def get_seed(self, offset: int) -> int:
        return int((self.salt + offset) % 2**64)

    def is_filler(self, offset: int) -> bool:
        return self.content.startswith(struct.pack("<Q", self.get_seed(offset) | 1), offset)

    def overwrite(self, offset: int, content: bytes) -> None:
        with self.path.open("r+b") as file:
            file.seek(offset)
            file.write(content)


def find_active_segment(disk: Disk) -> Segment:
    paths = sorted(disk.log_directory.glob("*.segment"), reverse=True)
    return next(segment for segment in map(Segment, paths) if segment.batches)


def back_up_log(disk: Disk) -> None:
    shutil.rmtree(disk.backup_directory, ignore_errors=True)
    disk.backup_directory.mkdir(parents=True)
    for path in sorted(disk.log_directory.glob("*.segment")):
        try:
            shutil.copy2(path, disk.backup_directory)
        except FileNotFoundError:  # The running node's retention removed it.
            pass


def keep_log(disk: Disk) -> None:
    """Leaves the log as the crash left it."""


def tear_write(disk: Disk) -> None:
    """Appends a batch of three sectors, of which only one or two reached the disk."""
    segment = find_active_segment(disk)
    if segment.count_free_sectors() < 3:
        return
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
    compute_hash.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
    compute_hash.restype = ctypes.c_uint64
    seed = segment.get_seed(segment.end_offset)
    body = disk.generator.randbytes(3 * SECTOR_SIZE - BATCH_HEADER.size)
    body_checksum = compute_hash(body, len(body), seed)
    fields = BATCH_HEADER.pack(
        0, body_checksum, segment.next_position, time.time_ns(), len(body), RECORDS_KIND
    )[8:]
    batch = struct.pack("<Q", compute_hash(fields, len(fields), seed)) + fields + body
    sector_offsets = range(0, len(batch), SECTOR_SIZE)
    for offset in disk.generator.sample(sector_offsets, disk.generator.randint(1, 2)):
        segment.overwrite(segment.end_offset + offset, batch[offset:][:SECTOR_SIZE])


def flip_bit(disk: Disk) -> None:
    """Prefers the last batch, in which corruption is hardest to tell from a torn write."""
    segment = find_active_segment(disk)
    batch = disk.generator.choice([segment.batches[-1], disk.generator.choice(segment.batches)])
    offset = disk.generator.choice(batch)
    segment.overwrite(offset, bytes([segment.content[offset] ^ 1 << disk.generator.randrange(8)]))


def truncate_log(disk: Disk) -> None:
    """Cuts the active segment at a batch boundary, or removes it."""
    segment = find_active_segment(disk)
    if disk.generator.random() < 0.5:
        segment.path.unlink()
    else:
        with segment.path.open("r+b") as file:
            file.truncate(disk.generator.choice(segment.batches[-20:]).start)


def erase_log(disk: Disk) -> None:
    shutil.rmtree(disk.log_directory)


def restore_in_place(disk: Disk) -> None:
    shutil.copytree(disk.backup_directory, disk.log_directory, dirs_exist_ok=True)


def restore_as_new_files(disk: Disk) -> None:
    erase_log(disk)
    shutil.copytree(disk.backup_directory, disk.log_directory)


DISK_FAULTS: dict[str, Callable[[Disk], None]] = {
    "keep": keep_log,
    "torn": tear_write,
    "corrupt": flip_bit,
    "truncated": truncate_log,
    "empty": erase_log,
    "stale": restore_as_new_files,
    "stale_in_place": restore_in_place,
}
