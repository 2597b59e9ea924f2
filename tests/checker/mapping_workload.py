"""Records accesses to counters in a shared mapping until its standard input ends.

It is a program, because a page fault holds the interpreter lock. Each process increments only its
own counter and reads all of them, through the mapping or through system calls.
"""

import mmap
import os
import random
import select
import struct
import subprocess
import sys
import time
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import asdict
from pathlib import Path

from checker.history import append_json_line, read_json_lines
from checker.mapping_checks import CounterAccess

COUNTER = struct.Struct("Q")
PAGE_COUNT = 2
PROCESSES_PER_MOUNT = 2
MAX_ACCESS_INTERVAL_S = 0.02
SYSTEM_CALL_PROBABILITY = 0.2


def get_counter_offset(counter_index: int) -> int:
    return counter_index % PAGE_COUNT * mmap.PAGESIZE + counter_index * COUNTER.size


def access_counters(path: Path, own_index: int, counter_count: int, history_path: Path) -> None:
    generator = random.Random(own_index)
    descriptor = os.open(path, os.O_RDWR)
    mapping = mmap.mmap(descriptor, 0)
    words = memoryview(mapping).cast("Q")
    own_value = 0
    while not select.select([sys.stdin], [], [], generator.uniform(0, MAX_ACCESS_INTERVAL_S))[0]:
        is_store = generator.random() < 0.5
        uses_system_call = generator.random() < SYSTEM_CALL_PROBABILITY
        counter_index = own_index if is_store else generator.randrange(counter_count)
        offset = get_counter_offset(counter_index)
        value = own_value = own_value + is_store
        start_ns = time.monotonic_ns()
        if is_store and uses_system_call:
            os.pwrite(descriptor, COUNTER.pack(value), offset)
        elif is_store:
            words[offset // COUNTER.size] = value
        elif uses_system_call:
            (value,) = COUNTER.unpack(os.pread(descriptor, COUNTER.size, offset))
        else:
            value = words[offset // COUNTER.size]
        access = CounterAccess(counter_index, value, is_store, start_ns, time.monotonic_ns())
        append_json_line(history_path, asdict(access))
    mapping.flush()


@contextmanager
def record_counter_accesses(
    paths: Sequence[Path], history_path: Path
) -> Iterator[list[CounterAccess]]:
    """`paths` name one new file on several mounts. The yielded list is filled after the body."""
    paths[0].write_bytes(bytes(PAGE_COUNT * mmap.PAGESIZE))
    counter_count = PROCESSES_PER_MOUNT * len(paths)
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    accesses: list[CounterAccess] = []
    processes = []
    with ExitStack() as stack:
        for index in range(counter_count):
            arguments = (paths[index % len(paths)], index, counter_count, history_path)
            command = [sys.executable, "-m", __name__, *map(str, arguments)]
            process = subprocess.Popen(command, stdin=subprocess.PIPE, env=environment)
            processes.append(stack.enter_context(process))
        yield accesses
    assert [process.returncode for process in processes] == [0] * counter_count, processes
    accesses += (CounterAccess(**row) for row in read_json_lines(history_path))
    content, now_ns = paths[0].read_bytes(), time.monotonic_ns()
    for index in range(counter_count):
        (value,) = COUNTER.unpack_from(content, get_counter_offset(index))
        accesses.append(CounterAccess(index, value, False, now_ns, now_ns))


if __name__ == "__main__":
    access_counters(Path(sys.argv[1]), int(sys.argv[2]), int(sys.argv[3]), Path(sys.argv[4]))
