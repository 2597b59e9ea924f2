"""A mapping uses another kernel inode than its file's other calls, which no program can tell."""

import errno
import fcntl
import mmap
import os
import random
import shutil
import signal
import subprocess
import sys
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import Cluster, wait_until
from harness.kernel import requires_shared_mappings
from harness.system_calls import punch_hole
from mounts.test_mount_eviction import evict_mount_with_store, get_errno, start_mapper
from mounts.test_mount_open_files import read_with_sendfile, repeat_calls

pytestmark = requires_shared_mappings

Directories = tuple[Path, Path]
SHARED_SIZE = 1000
# Python's mmap keeps a duplicate of its descriptor.
MAP_WITHOUT_DESCRIPTOR = "mapping = mmap.mmap(descriptor, 0); os.closerange(descriptor, 100)"


def can_lock(path: Path) -> bool:
    with open(path, "rb") as file:
        return get_errno(lambda: fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)) is None


def test_mapping_keeps_its_file_and_flock_after_the_close(mounted_directories: Directories) -> None:
    path, remote_path = (directory / "file" for directory in mounted_directories)
    path.write_bytes(b"old")
    with start_mapper(path, 0) as run_statement:
        assert run_statement("import fcntl; fcntl.flock(descriptor, fcntl.LOCK_EX)")
        assert run_statement(MAP_WITHOUT_DESCRIPTOR)
        assert not can_lock(path) and not can_lock(remote_path)
        assert run_statement("mapping[:] = b'new'")
        assert remote_path.read_bytes() == b"new"
        assert run_statement("mapping.close()")
        assert can_lock(path) and can_lock(remote_path)


def test_mapping_follows_its_unlinked_file(mounted_directories: Directories) -> None:
    path, remote_path = (directory / "file" for directory in mounted_directories)
    path.write_bytes(b"old")
    with start_mapper(path, 0) as run_statement, open(remote_path, "r+b", 0) as remote_file:
        assert run_statement(MAP_WITHOUT_DESCRIPTOR)
        remote_path.unlink()
        remote_file.write(b"new")
        assert run_statement("assert mapping[:] == b'new'")


@pytest.mark.parametrize("truncating_mount_index", [0, 1])
def test_page_beyond_the_end_gives_sigbus(
    mounted_directories: Directories, truncating_mount_index: int
) -> None:
    (mounted_directories[0] / "file").write_bytes(b"o" * 3 * mmap.PAGESIZE)
    with start_mapper(mounted_directories[0] / "file", -signal.SIGBUS) as run_statement:
        assert run_statement("mapping = mmap.mmap(descriptor, 0); mapping[:]")
        os.truncate(mounted_directories[truncating_mount_index] / "file", mmap.PAGESIZE + 1)
        assert run_statement("assert mapping[mmap.PAGESIZE:mmap.PAGESIZE + 2] == b'o\\0'")
        assert not run_statement("mapping[2 * mmap.PAGESIZE]")


def test_calls_on_the_mount_see_each_store(mounted_directories: Directories) -> None:
    with (
        open(mounted_directories[0] / "file", "w+b", 0) as file,
        open(mounted_directories[0] / "copy", "w+b", 0) as copy,
    ):
        file.write(b".")
        with mmap.mmap(file.fileno(), 0) as mapping:
            for value in b"ace":
                mapping[0] = value
                assert read_with_sendfile(file.fileno(), 1, 0) == bytes([value])
                mapping[0] = value + 1
                assert os.pread(file.fileno(), 1, 0) == bytes([value + 1])
                mapping[0] = value
                assert os.copy_file_range(file.fileno(), copy.fileno(), 1, 0, 0) == 1
                assert os.pread(copy.fileno(), 1, 0) == bytes([value])
            punch_hole(file.fileno(), 0, 1)
            assert mapping[:] == read_with_sendfile(file.fileno(), 1, 0) == b"\0"


@pytest.mark.parametrize("statement", ["os.fsync(descriptor)", "os.close(descriptor)"])
def test_store_is_durable_after_a_call_on_the_descriptor(cluster: Cluster, statement: str) -> None:
    mount, remote_path = cluster.mount(), cluster.mount() / "file"
    remote_path.write_bytes(b"\0")
    with start_mapper(mount / "file", 0) as run_statement:
        assert run_statement(f"mapping = mmap.mmap(descriptor, 0); mapping[0] = 1; {statement}")
        instance_ids = cluster.list_instance_ids(mount.path)
        mount.kill()
        cluster.run("client", "evict", *instance_ids, check=False)  # Shortens the next read.
        assert remote_path.read_bytes() == b"\1"


def test_close_reports_a_lost_store(cluster: Cluster) -> None:
    mount, remote_path = cluster.mount(), cluster.mount() / "file"
    remote_path.write_bytes(b"\0")
    with start_mapper(mount / "file", errno.EIO) as run_statement:
        assert run_statement("import signal; signal.signal(signal.SIGBUS, signal.SIG_IGN)")
        assert run_statement("mapping = mmap.mmap(descriptor, 0); mapping[0] = 1")
        evict_mount_with_store(cluster, mount, remote_path)
        script = "try: os.close(descriptor)\nexcept OSError as error: os._exit(error.errno)"
        assert not run_statement(f"exec({script!r})")


def test_new_mapping_drops_no_page(mounted_directories: Directories) -> None:
    path = mounted_directories[0] / "file"
    path.write_bytes(b"x")
    with open(path, "rb") as file, mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
        assert mapping[:] == b"x"
        with open(path, "rb") as other_file:
            mmap.mmap(other_file.fileno(), 0, prot=mmap.PROT_READ).close()
        fields = Path("/proc/self/smaps").read_text().partition(str(path))[2].split()
        assert fields[fields.index("Rss:") + 1] != "0"


def test_mapping_keeps_its_own_write_lease(mounted_directories: Directories) -> None:
    script = """
import fcntl, mmap
file = open("file", "w+b", 0)
file.write(b"x")
fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
mmap.mmap(file.fileno(), 0)[0]
"""
    command = [sys.executable, "-c", script]
    subprocess.run(command, cwd=mounted_directories[0], check=True, timeout=30)


@contextmanager
def mount_without_passthrough(cluster: Cluster, path: Path) -> Iterator[list[str]]:
    """Mount read-only in a user namespace. Yields the command that runs a Python script there."""
    prefix = ["unshare", "--map-root-user", "--mount"]
    mount = cluster.spawn("mount", path, "-o", "ro", command_prefix=prefix)
    try:
        mounts_path = Path(f"/proc/{mount.pid}/mounts")
        wait_until(lambda: f" {path} " in mounts_path.read_text(), "it mounts")
        yield ["nsenter", f"--target={mount.pid}", "--user", "--mount", sys.executable, "-c"]
    finally:
        mount.kill()


def test_read_only_mount_without_passthrough_maps_and_runs_files(
    shared_cluster: Cluster, mounted_directories: Directories, tmp_path: Path
) -> None:
    script = """
import mmap, subprocess, sys
subprocess.run([sys.argv[1] + "/true"], check=True)
with open(sys.argv[1] + "/file", "rb") as file:
    mapping = mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ)
print(mapping[:].decode(), flush=True)
input()
print(mapping[:].decode())
"""
    directory = mounted_directories[0]
    shutil.copy("/bin/true", directory)
    (directory / "file").write_bytes(b"old")
    with mount_without_passthrough(shared_cluster, tmp_path) as python_command:
        with subprocess.Popen(
            [*python_command, script, tmp_path / directory.name],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
        ) as mapper:
            assert mapper.stdout is not None and mapper.stdout.readline() == b"old\n"
            with open(directory / "file", "r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
                mapping[:] = b"new"
                assert mapper.communicate(b"\n")[0] == b"new\n"


def test_mapping_of_a_growing_file_gives_no_sigbus_without_passthrough(
    shared_cluster: Cluster, mounted_directories: Directories, tmp_path: Path
) -> None:
    script = """
import mmap, sys
for _ in range(200):
    with open(sys.argv[1], "rb") as file:
        with mmap.mmap(file.fileno(), 0, prot=mmap.PROT_READ) as mapping:
            mapping[-1]
"""
    directory = mounted_directories[0]
    with mount_without_passthrough(shared_cluster, tmp_path) as python_command:
        with open(directory / "file", "ab", 0) as writer, ThreadPoolExecutor() as executor:
            writer.write(b"x")
            command = [*python_command, script, f"{tmp_path}/{directory.name}/file"]
            with repeat_calls(lambda: writer.write(b"x" * 70)):
                exit_codes = list(executor.map(subprocess.call, 4 * [command]))
    assert exit_codes == 4 * [0]


def test_sendfile_of_a_writable_sparse_file_succeeds_at_the_quota(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    path, allocated_size = mounted_directories[0] / "file", 1 << 20
    path.write_bytes(b"a" * allocated_size)
    os.truncate(path, 32 * allocated_size)
    shared_cluster.run("quota", "set", path.parent.name, "--bytes", allocated_size)
    with open(path, "r+b") as file:
        assert read_with_sendfile(file.fileno(), 1, 0) == b"a"


def change_and_check_byte(paths: list[Path], offset: int) -> None:
    """Change the byte at `offset`, which no other process changes, and read it back."""
    generator = random.Random(offset)
    descriptors = [os.open(path, os.O_RDWR) for path in paths]
    mappings = [mmap.mmap(descriptor, SHARED_SIZE) for descriptor in descriptors]
    other_calls: list[Callable[[int], object]] = [
        lambda descriptor: os.ftruncate(descriptor, generator.randint(SHARED_SIZE, 10_000)),
        lambda descriptor: os.fchmod(descriptor, 0o644),
        os.fstat,
        os.fsync,
    ]
    reads: list[Callable[[int], int]] = [
        lambda index: mappings[index][offset],
        lambda index: os.pread(descriptors[index], 1, offset)[0],
    ]
    for value in range(1, 100):
        index = generator.randrange(len(paths))
        match generator.randrange(4):
            case 0:
                os.pwrite(descriptors[index], bytes([value]), offset)
            case 1:
                punch_hole(descriptors[index], offset, 1)
                value = 0
            case _:
                mappings[index][offset] = value
        generator.choice(other_calls)(generator.choice(descriptors))
        assert generator.choice(reads)(generator.randrange(len(paths))) == value


def test_processes_on_two_mounts_share_a_page_beside_other_calls(
    mounted_directories: Directories,
) -> None:
    paths = [directory / "file" for directory in mounted_directories]
    paths[0].write_bytes(bytes(SHARED_SIZE))
    with ProcessPoolExecutor(6) as executor:
        list(executor.map(change_and_check_byte, [paths] * 6, range(6)))
