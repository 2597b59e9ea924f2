"""Makes the disks of running nodes slow, hung or failing. Example, with the fixtures:

    unstarted_cluster.start_all(environment=disk_faults.environment)
    disk_faults.set_fault("storage-0", DiskFault(is_hung=True))
"""

import struct
import subprocess
from dataclasses import astuple, dataclass
from pathlib import Path


@dataclass(frozen=True)
class DiskFault:
    """The default is a healthy disk. A failed call returns EIO and transfers nothing."""

    read_delay_ms: int = 0
    write_delay_ms: int = 0  # Also delays syncs.
    max_jitter_ms: int = 0  # A uniformly distributed extra delay of each call.
    bytes_per_s: int = 0  # Shared by all of the node's reads and writes; 0 is unlimited.
    is_hung: bool = False  # Calls block until the fault is cleared.
    fails_reads: bool = False
    fails_writes: bool = False
    fails_syncs: bool = False
    is_full: bool = False  # A failed call returns ENOSPC instead.
    blocks_aio_submissions: bool = False  # That stops the node's event loop.
    hangs_header_reads: bool = False  # Like is_hung, but only for a read of a file's first 4 KiB.


class DiskFaultInjector:
    """Controls the nodes that were started with `environment`. A fault outlasts their restarts."""

    def __init__(self, directory: Path) -> None:
        """Compile the preloaded library into `directory`, which also holds the fault files."""
        self._directory = directory
        library_path = directory / "disk_faults.so"
        source_path = Path(__file__).with_suffix(".c")
        subprocess.run(
            ["clang-19", "-O2", "-shared", "-fPIC", "-o", library_path, source_path], check=True
        )
        self.environment = {"LD_PRELOAD": str(library_path), "DISK_FAULT_DIRECTORY": str(directory)}

    def set_fault(self, node_name: str, fault: DiskFault) -> None:
        fields = astuple(fault)
        path = self._directory / node_name
        path.touch()
        with path.open("r+b") as file:  # Truncation would raise SIGBUS in the node.
            file.write(struct.pack(f"{len(fields)}q", *fields))

    def clear_fault(self, node_name: str) -> None:
        self.set_fault(node_name, DiskFault())
