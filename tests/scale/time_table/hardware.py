"""Measures this host's processor, disk and network before the load starts."""

import os
import random
import socket
import tempfile
import time
import zlib
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import median

from checker.history import JsonObject
from scale.host import Host

STREAM_COUNT = 6
STREAM_DURATION_S = 3
MAX_STREAM_MIB = 512
PEER_COUNT = 8


def measure_median_ms(function: Callable[[], object], call_count: int) -> float:
    durations = []
    for _ in range(call_count):
        start_time = time.perf_counter()
        function()
        durations.append(time.perf_counter() - start_time)
    return 1000 * median(durations)


def measure_sync_ms(directory: Path) -> float:
    """Return the duration of a durable overwrite of 4 KiB."""
    with tempfile.TemporaryFile(dir=directory) as file:
        block = os.urandom(4096)
        return measure_median_ms(lambda: os.pwritev(file.fileno(), [block], 0, os.RWF_DSYNC), 50)


def measure_stream_mib_per_s(directory: Path) -> float:
    """Return the rate of durable appends of 1 MiB."""
    block = os.urandom(2**20)
    with tempfile.TemporaryFile(dir=directory, buffering=0) as file:
        start_time = time.perf_counter()
        for written_mib in range(1, MAX_STREAM_MIB + 1):
            file.write(block)
            os.fdatasync(file.fileno())
            if (duration_s := time.perf_counter() - start_time) > STREAM_DURATION_S:
                break
        return written_mib / duration_s


def measure_round_trip_ms(address: str) -> float:
    """Return the duration of a TCP handshake."""
    name, _, port = address.rpartition(":")
    endpoint = (socket.gethostbyname(name), int(port))
    return measure_median_ms(lambda: socket.create_connection(endpoint).close(), 5)


def measure_hardware(host: Host) -> JsonObject:
    text = os.urandom(2**17).hex().encode()
    nodes = [node for node in host.all_nodes if node.role == "storage"]
    peers = random.sample(nodes, min(PEER_COUNT, len(nodes)))
    result = {
        "core_count": os.cpu_count(),
        "compression_ms": measure_median_ms(lambda: zlib.compress(text), 9),
        "round_trip_ms": median(measure_round_trip_ms(node.metrics_address) for node in peers),
    }
    if local_nodes := list(filter(host.is_local, nodes)):
        directory = local_nodes[0].data_directory.parent
        result["sync_ms"] = measure_sync_ms(directory)
        with ThreadPoolExecutor(STREAM_COUNT) as executor:
            rates = executor.map(measure_stream_mib_per_s, STREAM_COUNT * [directory])
            result["disk_mib_per_s"] = sum(rates)
    return result
