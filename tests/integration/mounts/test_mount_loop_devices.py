"""A file system image on a mount keeps what a loop device writes to it."""

import random
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness.program import DeferredCommand

pytestmark = pytest.mark.skipif(not Path("/dev/loop-control").exists(), reason="no loop devices")

LOSETUP = "/usr/sbin/losetup"
IMAGE_SIZE = 300 << 20  # The minimum of XFS.
CONTENT = random.Random(1).randbytes(16 << 20)
MKFS_OPTIONS: dict[str, list[str]] = {"ext4": ["-E", "lazy_journal_init"], "xfs": []}


@contextmanager
def mount_image(image_path: Path, directory: Path, is_direct: bool) -> Iterator[None]:
    direct_option = f"--direct-io={'on' if is_direct else 'off'}"
    command = [LOSETUP, "--find", "--show", direct_option, str(image_path)]
    device = Path(subprocess.check_output(command, text=True).strip())
    # Both also run if this process is killed.
    unmount, detach = DeferredCommand("umount", directory), DeferredCommand(LOSETUP, "-d", device)
    try:
        assert Path(f"/sys/block/{device.name}/loop/dio").read_text() == f"{is_direct:d}\n"
        subprocess.run(["mount", device, directory], check=True)
        yield
    finally:
        unmount.run()
        detach.run()


@pytest.mark.parametrize("is_direct", [False, True])
@pytest.mark.parametrize("file_system", MKFS_OPTIONS)
def test_image_keeps_a_large_write(
    mounted_directories: tuple[Path, Path], tmp_path: Path, file_system: str, is_direct: bool
) -> None:
    image_path, remote_image_path = (directory / "image" for directory in mounted_directories)
    with open(image_path, "wb") as image:
        image.truncate(IMAGE_SIZE)
    command = [f"/usr/sbin/mkfs.{file_system}", "-q", *MKFS_OPTIONS[file_system], str(image_path)]
    subprocess.run(command, check=True)
    with mount_image(image_path, tmp_path, is_direct):
        (tmp_path / "file").write_bytes(CONTENT)
    with mount_image(remote_image_path, tmp_path, is_direct):
        has_content = (tmp_path / "file").read_bytes() == CONTENT
    assert has_content
