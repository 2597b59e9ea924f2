"""An open bug of a mount's exit. The test asserts the correct behavior."""

import pytest

from harness import Cluster, wait_until
from harness.kernel import requires_shared_mappings
from mounts.test_mount_delayed_threads import pause_servers
from mounts.test_mount_eviction import start_mapper

EXIT_TIMEOUT_S = 35  # Without a store, the mount exits after 20 s.


@requires_shared_mappings
@pytest.mark.xfail(reason="a worker waits in the kernel for the writeback", raises=TimeoutError)
def test_sigterm_ends_a_mount_with_a_store_in_a_storage_outage(cluster: Cluster) -> None:
    mount = cluster.mount()
    (mount / "file").write_bytes(b"\0")
    with start_mapper(mount / "file", 0) as run_statement:
        assert run_statement("mapping = mmap.mmap(descriptor, 0); mapping[0] = 1")
        with pause_servers(cluster, "storage"):
            mount.process.terminate()
            wait_until(lambda: mount.process.poll() is not None, "it exits", EXIT_TIMEOUT_S)
