"""Shows that a power loss on the audit's block device exposes a commit without fdatasync."""

import mmap
import os
import subprocess
import tempfile
import unittest
from pathlib import Path

from .block_device import BlockDevice

BLOCK_SIZE = 4096


class BlockDeviceTest(unittest.TestCase):
    def test_power_loss_discards_only_unsynced_direct_writes(self) -> None:
        root = Path(self.enterContext(tempfile.TemporaryDirectory()))
        try:
            device = BlockDevice(root / "disk")
        except (subprocess.CalledProcessError, FileNotFoundError):
            self.skipTest("this user cannot mount a loop device")
        self.addCleanup(device.unmount_image)
        path = device.mount_point / "segment"
        descriptor = os.open(path, os.O_RDWR | os.O_CREAT | os.O_DIRECT)
        with mmap.mmap(-1, BLOCK_SIZE) as block:
            for content, index, is_synced in [
                (b"f", 0, True),
                (b"f", 1, True),
                (b"a", 0, True),
                (b"b", 1, False),
            ]:
                block[:] = content * BLOCK_SIZE
                os.pwrite(descriptor, block, index * BLOCK_SIZE)
                if is_synced:
                    os.fdatasync(descriptor)
        os.close(descriptor)
        device.discard_page_cache()
        self.assertEqual(path.read_bytes()[::BLOCK_SIZE], b"af")
