"""Fixtures of the integration tests. A failed test saves and prints its cluster's logs."""

import os
import shutil
import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

import pytest

from harness import BUILD_DIRECTORY, Cluster, DiskFaultInjector, Mount
from harness.mount import WITHOUT_PTRACE

CORES_PER_WORKER = 4  # A default cluster has 18 processes.
MAX_WORKER_COUNT = 8
LOG_TAIL_LINE_COUNT = 15

open_clusters: list[Cluster] = []

os.environ["EPOCHFS_LIBRARY"] = str(BUILD_DIRECTORY / "lib" / "libepochfs.so")


def pytest_xdist_auto_num_workers() -> int:
    return max(1, min(len(os.sched_getaffinity(0)) // CORES_PER_WORKER, MAX_WORKER_COUNT))


def pytest_runtest_makereport(item: pytest.Item, call: pytest.CallInfo[None]) -> None:
    if call.excinfo is None or call.excinfo.errisinstance(pytest.skip.Exception):
        return
    for cluster in open_clusters:
        if not cluster.log_directory.exists():
            continue
        output_directory = BUILD_DIRECTORY / "failed-test-logs" / cluster.directory.name
        shutil.copytree(cluster.log_directory, output_directory, dirs_exist_ok=True)
        for log_path in sorted(output_directory.glob("*.log")):
            lines = log_path.read_text(errors="replace").splitlines()[-LOG_TAIL_LINE_COUNT:]
            if lines and not log_path.name.startswith("etcd"):
                item.add_report_section(call.when, str(log_path), "\n".join(lines))


def check_sanitizer_reports(report_directory: Path) -> None:
    reports = []
    for path in report_directory.iterdir():
        reports.append(path.read_text(errors="replace"))
        path.unlink()
    if reports:
        pytest.fail("\n".join(reports), pytrace=False)


@pytest.fixture(scope="session")
def sanitizer_report_directory() -> Iterator[Path]:
    # A sanitized program exits at once if its user cannot reach this directory.
    directory = Path(tempfile.mkdtemp(prefix="epochfs-sanitizer-reports-"))
    directory.chmod(0o1777)
    options = f"log_path={directory}/report:handle_sigbus=0"  # Tests of mappings expect SIGBUS.
    for name in ("ASAN_OPTIONS", "TSAN_OPTIONS", "UBSAN_OPTIONS"):
        os.environ[name] = f"{os.environ.get(name, '')}:{options}"
    yield directory
    check_sanitizer_reports(directory)
    directory.rmdir()


@pytest.fixture(autouse=True)
def fail_on_sanitizer_report(sanitizer_report_directory: Path) -> Iterator[None]:
    """A cluster survives a node that a sanitizer aborts, so no other assertion would notice."""
    yield
    check_sanitizer_reports(sanitizer_report_directory)


@contextmanager
def open_cluster() -> Iterator[Cluster]:
    # Unlike pytest's tmp_path, other users can reach this directory, and it is always deleted.
    directory = Path(tempfile.mkdtemp(prefix="epochfs-test-")).resolve()
    directory.chmod(0o755)
    cluster = Cluster(directory)
    open_clusters.append(cluster)
    try:
        yield cluster
    finally:
        open_clusters.remove(cluster)
        cluster.close()
        shutil.rmtree(directory)


@pytest.fixture
def unstarted_cluster() -> Iterator[Cluster]:
    """An empty cluster directory, for a test that passes its own options to `start_all`."""
    with open_cluster() as cluster:
        yield cluster


@pytest.fixture
def cluster(unstarted_cluster: Cluster) -> Cluster:
    """A running cluster with default settings, for one test."""
    unstarted_cluster.start_all()
    return unstarted_cluster


@pytest.fixture
def disk_faults(tmp_path_factory: pytest.TempPathFactory) -> DiskFaultInjector:
    """Injects disk faults into the nodes that are started with its `environment`."""
    return DiskFaultInjector(tmp_path_factory.mktemp("disk-faults"))


@pytest.fixture(scope="module")
def shared_cluster() -> Iterator[Cluster]:
    """A running cluster with default settings, for those tests of a module that inject no fault."""
    with open_cluster() as cluster:
        cluster.start_all()
        yield cluster


@pytest.fixture(scope="module")
def shared_mounts(shared_cluster: Cluster) -> tuple[Mount, Mount]:
    """Two clients of `shared_cluster`."""
    return shared_cluster.mount(), shared_cluster.mount()


@pytest.fixture
def mounted_directories(shared_mounts: tuple[Mount, Mount]) -> tuple[Path, Path]:
    """The paths of one new, empty directory on each of `shared_mounts`."""
    first_path = Path(tempfile.mkdtemp(dir=shared_mounts[0].path))
    first_path.chmod(0o755)
    return first_path, shared_mounts[1] / first_path.name


@pytest.fixture
def paths_without_ptrace(
    shared_cluster: Cluster, mounted_directories: tuple[Path, Path]
) -> tuple[Path, Path]:
    """One file's path on an ordinary mount, and on a read-only mount without ptrace access."""
    if os.geteuid() != 0:
        pytest.skip("dropping a capability requires root")
    mount = shared_cluster.mount("-o", "ro", command_prefix=WITHOUT_PTRACE)
    return mounted_directories[0] / "file", mount / mounted_directories[0].name / "file"
