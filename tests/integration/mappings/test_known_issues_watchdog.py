"""An open limit of a mount's watchdog. See journal/bugs/watchdog-used-up-process-ids.md."""

import subprocess
from contextlib import suppress

import pytest

from harness import Cluster, wait_until
from harness.kernel import requires_shared_mappings
from mappings.test_mount_ended_pages import count_watchdog_processes
from mounts.test_mount_eviction import start_mapper

FILE_COUNT = 64
MAP_FILES = (
    "import signal; signal.signal(signal.SIGBUS, signal.SIG_IGN); "
    f"files = [open(sys.argv[1] + str(index), 'r+b') for index in range({FILE_COUNT})]; "
    "mappings = [mmap.mmap(file.fileno(), 0) for file in files]; "
    "[mapping[0] for mapping in mappings]"
)


@requires_shared_mappings
# Not strict: on an overloaded host, the watchdog may fork only after the timeout.
@pytest.mark.xfail(reason="a drop blocks on each dirty file", raises=AssertionError, strict=False)
def test_stopped_mount_takes_fewer_processes_than_it_has_dirty_files(cluster: Cluster) -> None:
    def has_process_for_each_file() -> bool:
        return count_watchdog_processes(watchdog_id) >= FILE_COUNT

    mount = cluster.mount()
    watchdog_id = int(subprocess.check_output(["pgrep", "-P", str(mount.process.pid)]))
    for suffix in "", *range(FILE_COUNT):
        (mount / f"file{suffix}").write_bytes(b"x")
    with start_mapper(mount / "file", 0) as run_statement:
        run_statement(MAP_FILES)
        mount.pause()
        try:
            run_statement("for mapping in mappings: mapping[0] = 1")
            with suppress(TimeoutError):
                wait_until(has_process_for_each_file, "the drops block", timeout_s=30)
            assert not has_process_for_each_file()
        finally:
            mount.resume()
