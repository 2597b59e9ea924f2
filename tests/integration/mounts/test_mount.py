"""Files and directories through two mounts."""

import errno
import fcntl
import os
import random
import shutil
import stat
import subprocess
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from subprocess import PIPE

import pytest

from harness import Cluster, wait_until
from harness import system_calls as calls

Directories = tuple[Path, Path]
MIB = 1024 * 1024
FICLONE = 0x40049409


def test_copied_tree_is_equal_and_removal_frees_its_space(cluster: Cluster) -> None:
    def get_used_bytes() -> int:
        pools = {pool["name"]: pool for pool in cluster.get_status()["pools"]}
        return int(pools["data"]["used_bytes"])

    source = "/usr/include/c++"
    first, second = cluster.mount(), cluster.mount()
    subprocess.run(["cp", "-a", source, first / "tree"], check=True)
    subprocess.run(["diff", "-r", "--no-dereference", source, second / "tree"], check=True)
    assert (second / "tree").stat().st_mtime_ns == os.stat(source).st_mtime_ns
    wait_until(lambda: get_used_bytes() > 4 * MIB, "the data pool reports the tree")
    subprocess.run(["rm", "-r", second / "tree"], check=True)
    assert os.listdir(first.path) == []
    wait_until(lambda: get_used_bytes() == 0, "the data pool is empty")


def test_open_reader_sees_each_write_at_once(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with open(first / "log", "wb", 0) as writer, open(second / "log", "rb", 0) as reader:
        for index in range(50):
            line = b"line %d\n" % index
            writer.write(line)
            assert os.fstat(reader.fileno()).st_size == writer.tell()
            assert reader.read(100) == line
    assert (first / "log").stat().st_ino == (second / "log").stat().st_ino
    assert (first / "log").stat().st_mtime_ns == (second / "log").stat().st_mtime_ns


def test_tail_follows_a_log_of_another_client(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    command = ["tail", "--follow", "--sleep-interval=0.01", str(second / "log")]
    with open(first / "log", "ab", 0) as log, subprocess.Popen(command, stdout=PIPE) as tail:
        assert tail.stdout is not None
        try:
            for line in (b"line %d\n" % index for index in range(20)):
                log.write(line)
                assert tail.stdout.readline() == line
        finally:
            tail.kill()


def test_concurrent_appends_are_atomic(mounted_directories: Directories) -> None:
    def append_lines(writer_index: int) -> list[bytes]:
        lines = [b"%d %d %s\n" % (writer_index, index, b"x" * index) for index in range(100)]
        with open(mounted_directories[writer_index % 2] / "log", "ab", 0) as log:
            for line in lines:
                log.write(line)
        return lines

    with ThreadPoolExecutor() as executor:
        lines_by_writer = list(executor.map(append_lines, range(4)))
    stored_lines = (mounted_directories[0] / "log").read_bytes().splitlines(keepends=True)
    assert sorted(stored_lines, key=lambda line: line[0]) == sum(lines_by_writer, [])


def test_name_always_resolves_while_it_is_replaced(mounted_directories: Directories) -> None:
    first, second = mounted_directories

    def publish_versions() -> None:
        for version in range(1, 200):
            (first / "temporary").write_text(str(version))
            (first / "temporary").rename(first / "current")

    (first / "current").write_text("0")
    with ThreadPoolExecutor() as executor:
        publisher = executor.submit(publish_versions)
        versions = []
        while not publisher.done():
            assert (second / "current").stat().st_size > 0
            versions.append(int((second / "current").read_text()))
        publisher.result()
    assert versions == sorted(versions)
    assert (second / "current").read_text() == "199"


def test_open_file_works_after_another_client_unlinks_it(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with open(first / "file", "w+b", 0) as file:
        file.write(b"before ")
        (second / "file").unlink()
        file.write(b"after")
        assert os.pread(file.fileno(), 100, 0) == b"before after"
        assert os.fstat(file.fileno()).st_nlink == 0
    assert not (first / "file").exists()


def test_open_directory_is_empty_after_removal(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    (first / "directory").mkdir()
    descriptor = os.open(first / "directory", os.O_RDONLY)
    (second / "directory").rmdir()
    assert os.listdir(descriptor) == []
    assert os.fstat(descriptor).st_nlink == 0
    with pytest.raises(FileNotFoundError):
        os.mkdir("child", dir_fd=descriptor)
    os.close(descriptor)


def test_directory_moves_between_parents_on_alternating_mounts(
    mounted_directories: Directories,
) -> None:
    stages = ["queued", "running", "failed", "running", "done", "queued"]
    for stage in set(stages):
        (mounted_directories[0] / stage).mkdir()
    (mounted_directories[1] / "queued" / "job" / "output").mkdir(parents=True)
    for index, (source, target) in enumerate(zip(stages, stages[1:])):
        root = mounted_directories[index % 2]
        (root / source / "job").rename(root / target / "job")
    assert os.listdir(mounted_directories[1] / "queued" / "job") == ["output"]


def test_listing_has_each_stable_entry_once(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    stable_names = [f"stable-{index:0200}" for index in range(1500)]
    for name in stable_names:
        os.mknod(first / name)
    listed_names = []
    for index, entry in enumerate(os.scandir(second)):
        listed_names.append(entry.name)
        if index % 100 == 0:
            (first / f"added-{index}").touch()
            (first / f"added-{index - 100}").unlink(missing_ok=True)
    assert sorted(name for name in listed_names if name.startswith("stable")) == stable_names


def test_listing_is_complete_when_it_starts_to_prefetch(mounted_directories: Directories) -> None:
    # The long names exceed one readdir buffer, so the lookups happen between two reads.
    expected_entries = [(f"{size:0200}", size) for size in range(600)]
    for name, size in expected_entries:
        (mounted_directories[0] / name).write_bytes(bytes(size))
    with os.scandir(mounted_directories[1]) as entries:
        assert sorted((entry.name, entry.stat().st_size) for entry in entries) == expected_entries


def test_names_links_and_special_files(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    long_name = os.fsdecode(b"\xff\n" + b"n" * 253)
    (first / long_name).write_text("content")
    (first / "symlink").symlink_to(long_name)
    os.link(first / long_name, first / "link")
    os.mkfifo(first / "fifo")
    assert set(os.listdir(second)) == {long_name, "symlink", "link", "fifo"}
    assert (second / "symlink").read_text() == "content"
    assert (second / "link").stat().st_nlink == 2
    assert stat.S_ISFIFO((second / "fifo").stat().st_mode)
    with pytest.raises(OSError, match=os.strerror(errno.ENAMETOOLONG)):
        (first / ("n" * 256)).touch()


def test_sparse_file(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    data_offset = 1 << 39
    with open(first / "sparse", "wb", 0) as file:
        os.pwrite(file.fileno(), b"d" * 4096, data_offset)
        file.truncate(2 * data_offset)
    with open(second / "sparse", "rb", 0) as file:
        assert os.pread(file.fileno(), 4, data_offset - 2) == b"\0\0dd"
        assert file.seek(0, os.SEEK_DATA) == data_offset
        assert file.seek(data_offset, os.SEEK_HOLE) == data_offset + 4096
        assert os.fstat(file.fileno()).st_blocks == 8
        with pytest.raises(OSError, match=os.strerror(errno.ENXIO)):
            file.seek(data_offset + 4096, os.SEEK_DATA)


def test_copy_file_range_and_posix_fallocate(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    content = random.Random(1).randbytes(3 * MIB)
    (second / "source").write_bytes(content)
    with open(first / "source", "rb") as source, open(first / "target", "w+b") as target:
        assert os.copy_file_range(source.fileno(), target.fileno(), 9 * MIB, MIB, 5) == 2 * MIB
        os.posix_fallocate(target.fileno(), 2 * MIB, 10_000)
    assert (second / "target").read_bytes() == bytes(5) + content[MIB:] + bytes(9995)


@pytest.mark.parametrize("should_use_sendfile", [False, True])
def test_open_and_stat_refresh_the_size_of_a_kernel_copy(
    mounted_directories: Directories, should_use_sendfile: bool
) -> None:
    def copy_remaining_data() -> None:
        if should_use_sendfile:
            os.sendfile(target.fileno(), source.fileno(), None, MIB)
        else:
            os.copy_file_range(source.fileno(), target.fileno(), MIB)

    first, second = mounted_directories
    with open(first / "source", "wb", 0) as writer, open(second / "target", "wb", 0) as target:
        assert (second / "source").stat().st_size == 0
        writer.write(b"before ")
        with open(second / "source", "rb", 0) as source:
            copy_remaining_data()
            assert (first / "target").read_bytes() == b"before "
            writer.write(b"after")
            os.fstat(source.fileno())
            copy_remaining_data()
    assert (first / "target").read_bytes() == b"before after"


def test_punched_hole_reads_as_zeros_and_is_not_allocated(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    with open(first / "file", "wb", 0) as writer, open(second / "file", "rb", 0) as reader:
        writer.write(b"d" * 3072)
        assert reader.read() == b"d" * 3072
        old_mtime_ns = os.fstat(reader.fileno()).st_mtime_ns
        calls.punch_hole(writer.fileno(), 512, 1024)
        calls.punch_hole(writer.fileno(), 2560, MIB)
        assert os.pread(reader.fileno(), MIB, 0) == (b"d" * 512 + bytes(1024) + b"d" * 1024).ljust(
            3072, b"\0"
        )
        assert reader.seek(512, os.SEEK_DATA) == 1536
        attributes = os.fstat(reader.fileno())
        assert attributes.st_blocks == 3 and attributes.st_mtime_ns > old_mtime_ns


def test_unsupported_calls_return_the_errno_for_a_fallback(
    mounted_directories: Directories,
) -> None:
    first, _ = mounted_directories
    expect_unsupported = partial(pytest.raises, OSError, match=os.strerror(errno.EOPNOTSUPP))
    with open(first / "file", "wb") as file, open(first / "other", "w+b") as other:
        with expect_unsupported():
            calls.fallocate(file.fileno(), calls.FALLOC_FL_COLLAPSE_RANGE, 0, MIB)
        with expect_unsupported():
            fcntl.ioctl(file, FICLONE, other.fileno())
    with pytest.raises(OSError, match=os.strerror(errno.EINVAL)):
        calls.renameat2(first / "file", first / "other", calls.RENAME_WHITEOUT)
    assert (first / "file").stat().st_size == 0


def test_program_runs_from_the_mount(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    for source, exit_code in (("/bin/true", 0), ("/bin/false", 1)):
        shutil.copy(source, first / "program")
        assert subprocess.run([second / "program"], check=False).returncode == exit_code


def test_extended_attributes(mounted_directories: Directories) -> None:
    first, second = mounted_directories
    os.setxattr(first, "user.sample", b"\0value")
    os.setxattr(first, "user.empty", b"")
    assert sorted(os.listxattr(second)) == ["user.empty", "user.sample"]
    assert os.getxattr(second, "user.sample") == b"\0value"
    with pytest.raises(FileExistsError):
        os.setxattr(second, "user.sample", b"", os.XATTR_CREATE)
    os.removexattr(second, "user.sample")
    with pytest.raises(OSError, match=os.strerror(errno.ENODATA)):
        os.getxattr(first, "user.sample")
    with pytest.raises(OSError, match=os.strerror(errno.EOPNOTSUPP)):
        os.getxattr(first, "system.nfs4_acl")


def test_statfs_reports_capacity(mounted_directories: Directories) -> None:
    usage = os.statvfs(mounted_directories[0])
    assert 0 < usage.f_bavail <= usage.f_blocks
    assert usage.f_namemax == 255
