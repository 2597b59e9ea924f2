"""Compares what the main job writes to a disk with what that disk can take."""

import json
import os
import subprocess
import tempfile
import threading
import time
from pathlib import Path

# Three replicas of the main job's mean file size.
PAYLOAD_BYTES_PER_FILE = 208 * 1024
SECTOR_SIZE = 512
# Indexes into /sys/block/*/stat. A request for a flush also counts as a write.
WRITE_COUNT_INDEX = 4
WRITTEN_SECTORS_INDEX = 6
FLUSH_COUNT_INDEX = 15
FIO_OPTIONS = (
    "--name=limit --rw=write --direct=1 --sync=dsync --refill_buffers --bs=256k --numjobs=6"
    " --size=2000m --fallocate=none --runtime=10 --group_reporting --output-format=json"
)


def measure_file_rate_limit(directory: Path) -> float:
    """Return the files/s of the main job that the disk could take as new, synced data."""
    with tempfile.TemporaryDirectory(dir=directory) as fio_directory:
        output = subprocess.check_output(["fio", *FIO_OPTIONS.split()], cwd=fio_directory)
    return float(json.loads(output)["jobs"][0]["write"]["bw_bytes"]) / PAYLOAD_BYTES_PER_FILE


class DiskUsage(threading.Thread):
    """Measures the block device of `directory` for `duration_s`, from `delay_s` after `start`."""

    def __init__(self, directory: Path, delay_s: float, duration_s: float) -> None:
        super().__init__(daemon=True)
        device = directory.stat().st_dev
        self._stat_path = Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat")
        if not self._stat_path.exists():
            raise ValueError(f"directory={directory} is not on a block device")
        self._delay_s = delay_s
        self._duration_s = duration_s
        self._rates: list[float] = []

    def run(self) -> None:
        time.sleep(self._delay_s)
        first_counters = self._read_counters()
        time.sleep(self._duration_s)
        self._rates = [
            (last - first) / self._duration_s
            for first, last in zip(first_counters, self._read_counters())
        ]

    def format_per_file(self, files_per_s: float) -> str:
        self.join()
        per_file = [rate / files_per_s for rate in self._rates]
        return (
            f"disk_kib={per_file[WRITTEN_SECTORS_INDEX] * SECTOR_SIZE / 1024:.0f}"
            f" disk_writes={per_file[WRITE_COUNT_INDEX]:.1f}"
            f" disk_flushes={per_file[FLUSH_COUNT_INDEX]:.1f}"
        )

    def _read_counters(self) -> list[int]:
        return [int(field) for field in self._stat_path.read_text().split()]
