"""The writes of a 32-bit program are atomic, and their flags apply."""

import errno
import os
import platform
import random
import struct
import subprocess
from pathlib import Path

import pytest

from harness import Cluster
from harness.kernel import KERNEL_VERSION
from harness.system_calls import RWF_NOAPPEND
from mounts.test_mount_large_writes import MIB, Directories

CALL_NUMBERS = {
    "write": 4, "writev": 146, "pwrite64": 181, "io_submit": 248, "pwritev": 334, "pwritev2": 379
}
MAX_SIZE_WITHOUT_LARGEFILE = 2**31 - 1
pytestmark = pytest.mark.skipif(
    os.geteuid() != 0 or platform.machine() != "x86_64", reason="needs ptrace access and x86"
)


def build_32_bit_program(source_path: Path, output_directory: Path) -> Path:
    path = output_directory / source_path.stem
    options = ["-m32", "-static", "-nostdlib", "-ffreestanding", "-fuse-ld=lld-19"]
    subprocess.run(["clang-19", *options, "-o", path, source_path], check=True)
    try:
        subprocess.run([path], input=b"", capture_output=True, cwd=path.parent)
    except OSError as error:
        if error.errno != errno.ENOEXEC:
            raise
        pytest.skip("the kernel runs no 32-bit programs")
    return path


@pytest.fixture(scope="module")
def program(tmp_path_factory: pytest.TempPathFactory) -> Path:
    source_path = Path(__file__).with_name("write_32_bit.c")
    return build_32_bit_program(source_path, tmp_path_factory.mktemp("program"))


def run_write(
    program: Path,
    directory: Path,
    call_name: str,
    data: bytes,
    open_flags: int = 0,
    write_flags: int = 0,
) -> int:
    """Write `data` at offset 0 of `directory`/file. Return the count, or a negative errno."""
    header = struct.pack("4i", CALL_NUMBERS[call_name], open_flags, write_flags, len(data))
    output = subprocess.check_output([program], input=header + data, cwd=directory, timeout=60)
    return int.from_bytes(output, "little", signed=True)


@pytest.mark.parametrize("call_name", CALL_NUMBERS)
def test_write_beyond_a_quota_has_no_effect(
    shared_cluster: Cluster, mounted_directories: Directories, program: Path, call_name: str
) -> None:
    first, second = mounted_directories
    shared_cluster.run("quota", "set", first.name, "--bytes", 8 * MIB)
    (first / "file").touch()
    data = random.Random(0).randbytes(12 * MIB)
    assert run_write(program, first, call_name, data) == -errno.EDQUOT
    assert (second / "file").stat().st_size == 0
    size = 3 * MIB + 1
    assert run_write(program, first, call_name, data[:size]) == size
    assert hash((second / "file").read_bytes()) == hash(data[:size])


def test_count_is_exact_at_the_limit_of_a_descriptor_without_largefile(
    mounted_directories: Directories, program: Path
) -> None:
    first, second = mounted_directories
    (first / "file").touch()
    os.truncate(first / "file", MAX_SIZE_WITHOUT_LARGEFILE - 2 * MIB)
    assert run_write(program, first, "write", bytes(4 * MIB), os.O_APPEND) == 2 * MIB
    assert (second / "file").stat().st_size == MAX_SIZE_WITHOUT_LARGEFILE


@pytest.mark.skipif(KERNEL_VERSION < (6, 9), reason="RWF_NOAPPEND needs Linux 6.9")
def test_rwf_noappend_overwrites(mounted_directories: Directories, program: Path) -> None:
    first, second = mounted_directories
    (second / "file").write_bytes(b"old content")
    assert run_write(program, first, "pwritev2", b"new con", os.O_APPEND, RWF_NOAPPEND) == 7
    assert (second / "file").read_bytes() == b"new content"


def test_write_of_a_64_bit_program_is_atomic_beyond_that_limit(
    shared_cluster: Cluster, mounted_directories: Directories
) -> None:
    directory = mounted_directories[0]
    shared_cluster.run("quota", "set", directory.name, "--bytes", 8 * MIB)
    with open(directory / "file", "wb") as file:
        with pytest.raises(OSError, match=os.strerror(errno.EDQUOT)):
            os.pwrite(file.fileno(), bytes(12 * MIB), MAX_SIZE_WITHOUT_LARGEFILE - MIB)
