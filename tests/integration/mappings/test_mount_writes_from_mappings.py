"""A write that faults in its buffer holds the inode lock before it sends a request."""

import subprocess
import sys

from harness import Cluster
from harness.kernel import requires_shared_mappings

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
def test_write_from_a_mapping_after_a_truncation_causes_no_eviction(cluster: Cluster) -> None:
    target = cluster.mount() / "file"
    source = cluster.mount() / "file"
    target.write_bytes(bytes(20_000))
    subprocess.run([sys.executable, "-c", SCRIPT, target, source], check=True, timeout=60)
    assert source.read_bytes() == b"new".ljust(20_000, b"\0") + b"new"
