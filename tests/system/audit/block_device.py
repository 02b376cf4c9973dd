"""An ext4 file system on a loop device. A copy of its image lacks whatever is only in the page cache."""

import subprocess
from pathlib import Path

IMAGE_SIZE = "1G"
# With data=journal, ext4 also buffers O_DIRECT writes, like a device's volatile write cache. The long commit
# interval leaves it to fdatasync to store them.
MOUNT_OPTIONS = "loop,noinit_itable,data=journal,commit=3600"


def run_command(*arguments: str | Path) -> None:
    subprocess.run(arguments, check=True, stdout=subprocess.DEVNULL)


class BlockDevice:
    def __init__(self, mount_point: Path) -> None:
        self.mount_point = mount_point
        self.image_path = mount_point.with_suffix(".image")
        self.snapshot_path = mount_point.with_suffix(".snapshot")
        mount_point.mkdir(parents=True)
        run_command("mkfs.ext4", "-q", self.image_path, IMAGE_SIZE)
        self.mount_image()

    def mount_image(self) -> None:
        run_command("mount", "-o", MOUNT_OPTIONS, self.image_path, self.mount_point)

    def unmount_image(self) -> None:
        run_command("umount", "--lazy", self.mount_point)

    def take_snapshot(self) -> None:
        """The copy is consistent only while the node is paused or stopped."""
        run_command("cp", "--sparse=always", self.image_path, self.snapshot_path)

    def restore_snapshot(self) -> None:
        self.replace_image(self.snapshot_path)

    def discard_page_cache(self) -> None:
        self.replace_image(self.image_path)

    def replace_image(self, source_path: Path) -> None:
        copy_path = self.image_path.with_suffix(".copy")
        run_command("cp", "--sparse=always", source_path, copy_path)
        self.unmount_image()
        copy_path.replace(self.image_path)
        self.mount_image()
