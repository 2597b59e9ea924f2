"""A path walk leaves the entry of a file attached that another thread is creating."""

import os
import subprocess
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from threading import get_native_id

import pytest

from harness import Cluster, wait_until
from harness.kernel import is_in_request, requires_kernel_stacks
from mounts.test_mount_delayed_threads import pause_servers

Directories = tuple[Path, Path]
pytestmark = requires_kernel_stacks


def create_and_get_kernel_path(path: Path) -> Path:
    with open(path, "xb") as file:
        return Path(os.readlink(f"/proc/self/fd/{file.fileno()}"))


def open_with_create_flag(path: Path) -> None:
    open(path, "ab").close()


@pytest.mark.parametrize("owner_id", [0, 1000])  # A walk reads the ACL of another user's directory.
@pytest.mark.parametrize("look_up", [os.stat, open_with_create_flag])
def test_lookup_during_a_create_keeps_the_entry_attached(
    shared_cluster: Cluster,
    mounted_directories: Directories,
    look_up: Callable[[Path], object],
    owner_id: int,
) -> None:
    path = mounted_directories[0] / "file"
    os.chown(path.parent, owner_id, owner_id)
    path.parent.chmod(0o770)
    path.with_name("other").touch()  # Takes the grants that the walk needs.
    with ThreadPoolExecutor(1) as creator, ThreadPoolExecutor() as executor:
        thread_id = creator.submit(get_native_id).result()
        with pause_servers(shared_cluster, "storage"):
            create = creator.submit(create_and_get_kernel_path, path)
            wait_until(lambda: is_in_request(thread_id, "fuse_create_open"), "the create is sent")
            lookup = executor.submit(look_up, path)
            wait([lookup], timeout=0.3)
        lookup.result()
        assert create.result() == path


def test_failed_lookup_before_an_unrelated_open_blocks_no_create(
    mounted_directories: Directories, tmp_path: Path
) -> None:
    path, fifo_path = mounted_directories[1] / "file", tmp_path / "fifo"
    os.mkfifo(fifo_path)
    script = 'test -e "$0" || echo > "$1"'
    with subprocess.Popen(["sh", "-c", script, path, fifo_path]) as shell:
        try:
            stack_path = Path(f"/proc/{shell.pid}/stack")
            wait_until(lambda: "fifo_open" in stack_path.read_text(), "the shell opens the FIFO")
            subprocess.run(["touch", path], check=True, timeout=20)
        finally:
            shell.kill()
