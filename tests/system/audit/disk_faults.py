"""Damages a stopped node's journal, using the format in docs/internals/journal.md."""

import ctypes
import math
import os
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
PAYLOAD_SIZE = 496
BATCH_START_BIT = 1 << 63
BATCH_PREFIX = struct.Struct("<QQQ")  # The size of the items, the position and the time.
LOG_FILE_PATTERNS = ("journal-*", "chunk-*", "floor-*", "*.segment")


@dataclass(frozen=True)
class Disk:
    log_directory: Path
    backup_directory: Path  # A copy of log_directory from before the crash.
    generator: random.Random


class JournalFile:
    """The batches of a file's last use. Each is the byte range of the sectors that hold its items."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self.content = path.read_bytes()
        (self.salt,) = struct.unpack_from("<Q", self.content, SALT_OFFSET)
        self.block_size: int = struct.unpack_from("<Q", self.content, BLOCK_SIZE_OFFSET)[0]
        self.use = self.read_tag(self.block_size) & ~BATCH_START_BIT
        self.batches: list[range] = []
        self.next_position = 0
        self.end_offset = self.block_size
        while self.count_free_sectors() > 0 and self.read_tag(self.end_offset) == self.use | BATCH_START_BIT:
            size, position, _ = BATCH_PREFIX.unpack_from(self.content, self.end_offset)
            sector_count = math.ceil((BATCH_PREFIX.size + size) / PAYLOAD_SIZE)
            batch = range(self.end_offset, self.end_offset + sector_count * SECTOR_SIZE)
            self.batches.append(batch)
            self.next_position = position + 1
            self.end_offset = batch.stop + -batch.stop % self.block_size

    def count_free_sectors(self) -> int:
        return (len(self.content) - self.end_offset - self.block_size) // SECTOR_SIZE

    def read_tag(self, offset: int) -> int:
        return int(struct.unpack_from("<Q", self.content, offset + PAYLOAD_SIZE)[0])

    def write_sector(self, offset: int, payload: bytes, tag: int) -> None:
        compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_64bits_withSeed
        compute_hash.argtypes = [ctypes.c_char_p, ctypes.c_size_t, ctypes.c_uint64]
        compute_hash.restype = ctypes.c_uint64
        fields = payload + struct.pack("<Q", tag)
        checksum = compute_hash(fields, len(fields), (self.salt + offset) % 2**64)
        self.overwrite(offset, fields + struct.pack("<Q", checksum))

    def overwrite(self, offset: int, content: bytes) -> None:
        with self.path.open("r+b") as file:
            file.seek(offset)
            file.write(content)


def find_active_file(disk: Disk) -> JournalFile:
    paths = disk.log_directory.glob("journal-*")
    return max((file for file in map(JournalFile, paths) if file.batches), key=lambda file: file.use)


def back_up_log(disk: Disk) -> None:
    shutil.rmtree(disk.backup_directory, ignore_errors=True)
    disk.backup_directory.mkdir(parents=True)
    for pattern in LOG_FILE_PATTERNS:
        for path in sorted(disk.log_directory.glob(pattern)):
            try:
                shutil.copy2(path, disk.backup_directory)
            except FileNotFoundError:  # The running node has removed it.
                pass


def keep_log(disk: Disk) -> None:
    """Leaves the log as the crash left it."""


def tear_write(disk: Disk) -> None:
    """Appends a batch of three sectors, of which only one or two reached the disk."""
    file = find_active_file(disk)
    if file.count_free_sectors() < 3:
        return
    size = 3 * PAYLOAD_SIZE - BATCH_PREFIX.size
    batch = BATCH_PREFIX.pack(size, file.next_position, time.time_ns()) + disk.generator.randbytes(size)
    for index in disk.generator.sample(range(3), disk.generator.randint(1, 2)):
        offset = index * PAYLOAD_SIZE
        tag = file.use | (BATCH_START_BIT if index == 0 else 0)
        file.write_sector(file.end_offset + index * SECTOR_SIZE, batch[offset:][:PAYLOAD_SIZE], tag)


def flip_bit(disk: Disk) -> None:
    """Prefers the last batch, in which corruption is hardest to tell from a torn write."""
    file = find_active_file(disk)
    batch = disk.generator.choice([file.batches[-1], disk.generator.choice(file.batches)])
    offset = disk.generator.choice(batch)
    file.overwrite(offset, bytes([file.content[offset] ^ 1 << disk.generator.randrange(8)]))


def truncate_log(disk: Disk) -> None:
    """Cuts the active file at a batch boundary, or removes it."""
    file = find_active_file(disk)
    if disk.generator.random() < 0.5:
        file.path.unlink()
    else:
        os.truncate(file.path, disk.generator.choice(file.batches[-20:]).start)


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
