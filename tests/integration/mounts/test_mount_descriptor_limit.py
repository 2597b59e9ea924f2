"""No user can exhaust a mount's descriptors, and without free ones it gives the same results."""

import errno
import mmap
import os
import resource
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import ExitStack, contextmanager, suppress
from itertools import repeat
from pathlib import Path

import pytest

from harness import Cluster, Mount
from harness.kernel import requires_shared_mappings
from mounts.test_mount_eviction import start_mapper

MIB = 1 << 20
DESCRIPTOR_LIMIT = 256
USER_ID, GROUP_ID = 1234, 777
# Python's mmap module would keep a duplicate of each descriptor.
MAP_FILES = (
    "import ctypes; libc = ctypes.CDLL(None); libc.mmap.restype = ctypes.c_void_p; "
    "descriptors = [os.open(f'{sys.argv[1]}{index}', os.O_RDWR) for index in range(file_count)]; "
    "pages = [ctypes.c_char.from_address(libc.mmap(None, 1, 3, mmap.MAP_SHARED, descriptor, 0)) "
    "for descriptor in descriptors]"
)


def mount_with_limit(cluster: Cluster) -> Mount:
    return cluster.mount(command_prefix=["prlimit", f"--nofile={DESCRIPTOR_LIMIT}"])


def count_descriptors(mount: Mount) -> int:
    return len(os.listdir(f"/proc/{mount.process.pid}/fd"))


@contextmanager
def exhaust_descriptors(mount: Mount) -> Iterator[None]:
    """Lower the limit to the three standard streams."""
    limits = resource.prlimit(mount.process.pid, resource.RLIMIT_NOFILE)
    resource.prlimit(mount.process.pid, resource.RLIMIT_NOFILE, (3, limits[1]))
    try:
        yield
    finally:
        resource.prlimit(mount.process.pid, resource.RLIMIT_NOFILE, limits)


@requires_shared_mappings
def test_more_mapped_files_than_descriptors_keep_their_stores(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    mount, directory = mount_with_limit(shared_cluster), mounted_directories[0]
    paths = [directory / f"file{index}" for index in range(DESCRIPTOR_LIMIT + 20)]
    with ThreadPoolExecutor(16) as executor:
        list(executor.map(Path.write_bytes, [directory / "file", *paths], repeat(b"a")))
    with start_mapper(mount / directory.name / "file", 0) as run_statement:
        assert run_statement(f"file_count = {len(paths)}; {MAP_FILES}")
        assert run_statement("for page in pages: page.value = b'b'")
        assert count_descriptors(mount) < DESCRIPTOR_LIMIT * 3 // 4
        assert paths[-1].read_bytes() == b"b"
        assert run_statement("for descriptor in descriptors: os.fsync(descriptor)")
        instance_ids = shared_cluster.list_instance_ids(mount.path)
        mount.kill()
        shared_cluster.run("client", "evict", *instance_ids, check=False)  # Shortens the reads.
        with ThreadPoolExecutor(16) as executor:
            assert set(executor.map(Path.read_bytes, paths)) == {b"b"}


@requires_shared_mappings
def test_mapping_processes_take_no_descriptors(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> None:
    mount, directory = mount_with_limit(shared_cluster), mounted_directories[0]
    (directory / "file").touch()
    os.truncate(directory / "file", DESCRIPTOR_LIMIT * mmap.PAGESIZE)
    with start_mapper(mount / directory.name / "file", 0) as run_statement:
        assert run_statement("mapping = mmap.mmap(descriptor, 0)")
        assert run_statement("mapping.madvise(mmap.MADV_RANDOM)")
        # An unreaped process keeps its id.
        assert run_statement(
            "for offset in range(0, len(mapping), mmap.PAGESIZE): "
            "assert os.waitid(os.P_PID, os.fork() or os._exit(mapping[offset]), "
            "os.WEXITED | os.WNOWAIT).si_status == 0"
        )
        assert count_descriptors(mount) < DESCRIPTOR_LIMIT * 3 // 4


@pytest.mark.skipif(os.geteuid() != 0, reason="changing the user requires root")
def test_supplementary_group_counts_without_free_descriptors(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "directory").mkdir()
    os.chown(mount / "directory", 0, GROUP_ID)
    os.chmod(mount / "directory", 0o770)
    os.mkfifo(mount / "directory/first")  # Connects to the shard, and refreshes the kernel's mode.
    command = ["mkfifo", str(mount / "directory/second")]
    with exhaust_descriptors(mount):
        process = subprocess.Popen(command, user=USER_ID, group=USER_ID, extra_groups=[GROUP_ID])
        with suppress(subprocess.TimeoutExpired):
            process.wait(timeout=5)
    assert process.wait() == 0


def test_large_write_is_atomic_without_free_descriptors(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "tree").mkdir()
    cluster.run("quota", "set", "tree", "--bytes", 8 * MIB)
    with open(mount / "tree/file", "wb", buffering=0) as file, ThreadPoolExecutor(1) as executor:
        file.write(b"a")  # Connects to the storage nodes.
        with exhaust_descriptors(mount):
            write = executor.submit(file.write, bytes(12 * MIB))
            wait([write], timeout=5)
        with pytest.raises(OSError, match=os.strerror(errno.EDQUOT)):
            write.result()
        assert os.fstat(file.fileno()).st_size == 1


def test_create_waits_for_a_free_descriptor(cluster: Cluster) -> None:
    mount = cluster.mount()
    with ExitStack() as stack, ThreadPoolExecutor(1) as executor:
        stack.enter_context(open(mount / "first", "wb"))  # Leaves no unused hidden inode.
        with exhaust_descriptors(mount):
            create = executor.submit(os.open, mount / "second", os.O_WRONLY | os.O_CREAT)
            wait([create], timeout=0.5)
        os.close(create.result())
