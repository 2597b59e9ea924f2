"""Samples all processors with perf, and attributes each sample to a process and an activity."""

import re
import subprocess
import time
from collections import Counter, defaultdict
from pathlib import Path

from checker.history import JsonObject

PROFILE_DURATION_S = 8
SAMPLES_PER_S = 199
MAX_SYMBOL_COUNT = 80
# The first activity with a match among the kernel frames of a sample applies.
ACTIVITY_PATTERNS = {
    "network": r"(tcp|udp|v?sock|tun)_(?!poll)|__sys_(send|recv|connect)|net_rx|virtio_transport",
    "disk": r"ext4_|jbd2_|blk_|virtblk_|iomap_|aio_|wb_workfn",
    "fuse": r"fuse_",
    "idle": r"do_idle",
    "scheduling": r"do_epoll_|do_futex|do_sched_yield|schedule$|eventfd_|timerfd_",
    "memory": r"exc_page_fault|do_madvise|vm_mmap|__vm_munmap",
}
ACTIVITIES = ("user", *ACTIVITY_PATTERNS, "other_kernel")


def record_profile(path: Path) -> JsonObject:
    start_time = time.time()
    command = ["perf", "record", "--quiet", "--all-cpus", "-g", "--kernel-callchains"]
    command += ["--no-buildid", "--no-bpf-event", "-e", "cpu-clock", "-F", str(SAMPLES_PER_S)]
    subprocess.run([*command, "-o", str(path), "sleep", str(PROFILE_DURATION_S)], check=True)
    return {"start_time": start_time, "end_time": time.time()}


def classify_sample(kernel_symbols: list[str]) -> str:
    if not kernel_symbols:
        return "user"
    for activity, pattern in ACTIVITY_PATTERNS.items():
        if any(map(re.compile(pattern).match, kernel_symbols)):
            return activity
    return "other_kernel"


def read_samples(path: Path, *options: str) -> str:
    command = ["perf", "script", "--no-inline", "-i", str(path), "-F", "pid,ip,sym", *options]
    return subprocess.run(command, check=True, capture_output=True, text=True).stdout


def summarize_profile(path: Path, process_groups: dict[int, str]) -> JsonObject:
    """Return the sample counts of each process group, by activity and by function."""
    activities: dict[str, Counter[str]] = defaultdict(Counter)
    symbols: dict[str, Counter[str]] = defaultdict(Counter)
    groups = process_groups | {0: "kernel"}
    stacks = read_samples(path).strip().split("\n\n")
    for stack, leaf in zip(stacks, read_samples(path, "--hide-call-graph").splitlines()):
        pid, _, symbol = leaf.split(maxsplit=2)
        frames = [line.split(maxsplit=1) for line in stack.strip().splitlines()[1:]]
        activity = classify_sample([name for address, name in frames if len(address) == 16])
        group = groups.get(int(pid), "other")
        activities[group][activity] += 1
        if activity != "idle":
            symbols[group][f"{activity}: {symbol[:100]}"] += 1
    return {
        "activities": activities,
        "symbols": {name: dict(row.most_common(MAX_SYMBOL_COUNT)) for name, row in symbols.items()},
    }
