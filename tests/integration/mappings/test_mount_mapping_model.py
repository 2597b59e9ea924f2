"""Seeded random stores and calls on two mounts, compared with a model of the file."""

import mmap
import os
import random
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack
from pathlib import Path

import pytest

from harness.kernel import requires_shared_mappings

pytestmark = requires_shared_mappings

Directories = tuple[Path, Path]
FILE_SIZE = 64 * mmap.PAGESIZE
PROCESS_COUNT = 4
SEEDS = range(int(os.environ.get("EPOCHFS_SEED_COUNT", 1)))


@pytest.mark.parametrize("seed", SEEDS)
def test_sequential_calls_equal_the_model(mounted_directories: Directories, seed: int) -> None:
    generator = random.Random(seed)
    expected = bytearray(FILE_SIZE)
    (mounted_directories[0] / "file").write_bytes(expected)
    with ExitStack() as stack:
        files = [stack.enter_context(open(path / "file", "r+b", 0)) for path in mounted_directories]
        mappings = [stack.enter_context(mmap.mmap(file.fileno(), 0)) for file in files]
        for _ in range(300):
            mount_index = int(generator.random() < 0.2)
            descriptor, mapping = files[mount_index].fileno(), mappings[mount_index]
            begin = generator.randrange(FILE_SIZE)
            end = min(FILE_SIZE, begin + generator.randint(1, 3 * mmap.PAGESIZE))
            operation = generator.choice(["store", "load", "write", "read"] * 3 + ["truncate"])
            old_size = len(expected)
            if operation != "write" and operation != "truncate":
                begin, end = min(begin, old_size), min(end, old_size)
            data = generator.randbytes(end - begin)
            if operation == "store":
                mapping[begin:end] = expected[begin:end] = data
            elif operation == "load":
                assert mapping[begin:end] == expected[begin:end]
            elif operation == "write":
                os.pwrite(descriptor, data, begin)
                expected = expected.ljust(end, b"\0")
                expected[begin:end] = data
            elif operation == "read":
                assert os.pread(descriptor, FILE_SIZE, 0) == expected
            else:
                os.ftruncate(descriptor, end)
                expected = expected[:end].ljust(end, b"\0")
            if len(expected) > old_size:  # A kernel refuses a fault beyond the size that it knows.
                assert os.fstat(files[1 - mount_index].fileno()).st_size == len(expected)
    assert (mounted_directories[1] / "file").read_bytes() == expected


def increment_counters(path: Path, process_index: int, seed: int) -> dict[int, int]:
    """Increments one byte in each of several pages, and returns the value at each offset."""
    generator = random.Random(seed * PROCESS_COUNT + process_index)
    values = {index * mmap.PAGESIZE + process_index: 0 for index in (0, 1, 40, 63)}
    with open(path, "r+b", 0) as file, mmap.mmap(file.fileno(), 0) as mapping:
        for _ in range(80):
            offset = generator.choice(list(values))
            assert mapping[offset] == values[offset]
            values[offset] += 1
            if generator.random() < 0.3:
                os.pwrite(file.fileno(), bytes([values[offset]]), offset)
            else:
                mapping[offset] = values[offset]
            if generator.random() < 0.1:
                mapping.flush()
            if generator.random() < 0.1:
                assert os.pread(file.fileno(), 1, offset)[0] == values[offset]
    return values


@pytest.mark.parametrize("seed", SEEDS)
def test_concurrent_processes_share_pages(mounted_directories: Directories, seed: int) -> None:
    expected = bytearray(FILE_SIZE)
    paths = [directory / "file" for directory in mounted_directories] * (PROCESS_COUNT // 2)
    paths[0].write_bytes(expected)
    with ProcessPoolExecutor(PROCESS_COUNT) as executor:
        seeds = [seed] * PROCESS_COUNT
        for values in executor.map(increment_counters, paths, range(PROCESS_COUNT), seeds):
            for offset, value in values.items():
                expected[offset] = value
    assert paths[0].read_bytes() == expected
