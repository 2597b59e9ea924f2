"""A write that faults in its buffer holds the inode lock before it sends a request."""

import os
import subprocess
import sys

import pytest

from harness import Cluster
from harness.kernel import requires_shared_mappings
from harness.mount import WITHOUT_PTRACE

# The fault on the source needs the page grant that the target's mount has kept for the truncation.
SCRIPT = """
import mmap, os, sys
target, source = (os.open(path, os.O_RDWR) for path in sys.argv[1:])
target_mapping, source_mapping = mmap.mmap(target, 4096), mmap.mmap(source, 4096)
target_mapping[:3] = b"new"
os.ftruncate(target, 20_000)
os.pwrite(target, memoryview(source_mapping)[:3], 20_000)
"""


@requires_shared_mappings
@pytest.mark.skipif(os.geteuid() != 0, reason="dropping a capability requires root")
@pytest.mark.parametrize("command_prefix", [(), WITHOUT_PTRACE], ids=["ptrace", "no_ptrace"])
def test_write_from_a_mapping_after_a_truncation_causes_no_eviction(
    cluster: Cluster, command_prefix: tuple[str, ...]
) -> None:
    target = cluster.mount(command_prefix=command_prefix) / "file"
    source = cluster.mount() / "file"
    target.write_bytes(bytes(20_000))
    subprocess.run([sys.executable, "-c", SCRIPT, target, source], check=True, timeout=60)
    assert source.read_bytes() == b"new".ljust(20_000, b"\0") + b"new"
