"""Very large directories and files need bounded memory. With `-s`, the tests print the figures."""

import errno
import os
import random
import re
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from harness import Cluster, Mount, wait_until

pytestmark = pytest.mark.long_scenario

MIB = 1 << 20
TIB = 1 << 40
# Far below the size of each test's data and metadata, so that every cache has to evict.
MEMORY_BUDGET_MIB = 128
MAX_RESIDENT_MIB = 2 * MEMORY_BUDGET_MIB


def set_memory_budget(cluster: Cluster, budget_mib: int) -> None:
    cluster.stop_all()
    config = re.sub(
        r'role = "(metadata|storage)"\n',
        rf'\g<0>memory_budget = "{budget_mib}MiB"\n',
        cluster.config_path.read_text(),
    )
    cluster.config_path.write_text(config)
    cluster.start_all()


@pytest.fixture
def cluster(cluster: Cluster) -> Cluster:
    """A cluster whose servers have MEMORY_BUDGET_MIB each."""
    set_memory_budget(cluster, MEMORY_BUDGET_MIB)
    return cluster


def create_mounts(cluster: Cluster, count: int) -> list[Mount]:
    return [cluster.mount("--cache-size", f"{MEMORY_BUDGET_MIB // 2}MiB") for _ in range(count)]


def get_peak_resident_mib(pid: int | None) -> int:
    [size_kib] = re.findall(r"VmHWM:\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(size_kib) // 1024


class MemoryMonitor:
    """Checks the peak resident memory of the mounts and the servers after each phase."""

    def __init__(self, cluster: Cluster, mounts: list[Mount]) -> None:
        self._pids_by_role = {
            role: [node.pid for node in cluster.list_nodes(role)]
            for role in ("metadata", "storage")
        }
        self._pids_by_role["mount"] = [mount.process.pid for mount in mounts]
        self._phase_start_time = time.monotonic()

    def check_phase(self, phase_name: str) -> None:
        peak_mib = {
            role: max(map(get_peak_resident_mib, pids)) for role, pids in self._pids_by_role.items()
        }
        duration_s = time.monotonic() - self._phase_start_time
        print(f"{phase_name}: {duration_s:.1f} s, {peak_mib=}", flush=True)
        assert max(peak_mib.values()) < MAX_RESIDENT_MIB
        self._phase_start_time = time.monotonic()


@pytest.mark.timeout(3600)
def test_directory_with_a_million_entries(cluster: Cluster) -> None:
    entry_count, entries_per_phase = 1_000_000, 200_000
    # The kernel serializes the creates of one mount in one directory.
    mounts = create_mounts(cluster, 24)
    monitor = MemoryMonitor(cluster, mounts)
    (mounts[0] / "large").mkdir()

    def create_files(mount: Mount, indexes: range) -> None:
        for index in indexes:
            os.mknod(f"{mount.path}/large/{index}")

    for start in range(0, entry_count, entries_per_phase):
        end = start + entries_per_phase
        ranges = [range(start + offset, end, len(mounts)) for offset in range(len(mounts))]
        with ThreadPoolExecutor(len(mounts)) as executor:
            list(executor.map(create_files, mounts, ranges))
        monitor.check_phase(f"create up to {end}")
    assert sorted(map(int, os.listdir(mounts[0] / "large"))) == list(range(entry_count))
    monitor.check_phase("list")
    assert len({entry.stat().st_ino for entry in os.scandir(mounts[0] / "large")}) == entry_count
    monitor.check_phase("list and stat")


@pytest.mark.timeout(3600)
def test_file_with_100000_random_overwrites(cluster: Cluster) -> None:
    writer, reader = create_mounts(cluster, 2)
    monitor = MemoryMonitor(cluster, [writer, reader])
    generator = random.Random(1)
    expected_content = bytearray(generator.randbytes(128 * MIB))
    (writer / "file").write_bytes(expected_content)
    with open(writer / "file", "r+b", 0) as file:
        for write_count in range(1, 100_001):
            data = generator.randbytes(generator.randint(1, 8192))
            offset = generator.randrange(len(expected_content) - len(data))
            end = offset + len(data)
            assert os.pwrite(file.fileno(), data, offset) == len(data)
            expected_content[offset:end] = data
            if write_count % 25_000 == 0:
                monitor.check_phase(f"overwrite up to {write_count}")
    is_equal = (reader / "file").read_bytes() == expected_content
    assert is_equal  # pytest would format a difference of 128 MiB.
    monitor.check_phase("read")

    def count_extents() -> int:
        return len(cluster.run_json("info", "file")["extents"])

    print(f"extents before compaction: {count_extents()}")
    wait_until(lambda: count_extents() < 1000, "the file is compacted", timeout_s=600)
    is_equal = (writer / "file").read_bytes() == expected_content
    assert is_equal
    monitor.check_phase(f"compact to {count_extents()} extents")


def test_sparse_file_of_1_tib(cluster: Cluster) -> None:
    writer, reader = create_mounts(cluster, 2)
    monitor = MemoryMonitor(cluster, [writer, reader])
    generator = random.Random(1)
    offsets = generator.sample(range(0, TIB, MIB), 10_000)
    data_by_offset = {offset: generator.randbytes(4096) for offset in offsets}
    with open(writer / "file", "wb", 0) as file:
        file.truncate(TIB)
        for offset, data in data_by_offset.items():
            os.pwrite(file.fileno(), data, offset)
    monitor.check_phase("write")
    with open(reader / "file", "rb", 0) as file:
        assert os.fstat(file.fileno()).st_size == TIB
        for offset, data in sorted(data_by_offset.items()):
            assert file.seek(file.tell(), os.SEEK_DATA) == offset
            assert file.read(MIB) == data.ljust(MIB, b"\0")
        with pytest.raises(OSError, match=os.strerror(errno.ENXIO)):
            file.seek(file.tell(), os.SEEK_DATA)
    monitor.check_phase("seek and read")
