"""The latency of a small file's round trips alone: TCP handshakes, which only kernels answer."""

import math
import random
import select
import socket
import time
from collections.abc import Sequence
from contextlib import ExitStack

from scale.host import Host

REPLICA_COUNT = 3
FILE_INTERVAL_S = 0.05
HANDSHAKE_TIMEOUT_S = 10

Endpoint = tuple[str, int]


def draw_write_count() -> int:
    """Return the number of 8 KiB writes of one of the main job's files up to 64 KiB."""
    return 1 if random.random() < 5 / 9 else math.ceil(2 ** random.uniform(-1, 3))


def time_handshakes(endpoints: Sequence[Endpoint]) -> float:
    """Return the seconds until the last of these parallel handshakes ends."""
    with ExitStack() as stack:
        connections = [stack.enter_context(socket.socket()) for _ in endpoints]
        start_time = time.perf_counter()
        for connection, endpoint in zip(connections, endpoints):
            connection.setblocking(False)
            connection.connect_ex(endpoint)
        for connection, endpoint in zip(connections, endpoints):
            is_finished = select.select([], [connection], [], HANDSHAKE_TIMEOUT_S)[1]
            error_number = connection.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)
            assert is_finished and not error_number, f"cannot connect to {endpoint}"
        duration_s = time.perf_counter() - start_time
    return duration_s


def list_endpoints(host: Host, role: str) -> list[Endpoint]:
    addresses = (n.metrics_address.rpartition(":") for n in host.all_nodes if n.role == role)
    return [(socket.gethostbyname(name), int(port)) for name, _, port in addresses]


def run_network_floor(host: Host) -> None:
    """For --seconds, time the round trips from create to close without any file system work."""
    if not host.is_client:
        return
    shards, storage_nodes = list_endpoints(host, "metadata"), list_endpoints(host, "storage")
    durations_ms = host.report["network_floor_ms"] = []
    host.sleep_until(0)
    while not durations_ms or time.time() < host.options.start_time + host.options.seconds:
        # The create calls a shard, which writes its journal. This host stands in for that shard.
        rounds = [random.sample(shards, 1), random.sample(storage_nodes, REPLICA_COUNT)]
        rounds += draw_write_count() * [random.sample(storage_nodes, REPLICA_COUNT)]
        durations_ms.append(round(1000 * sum(map(time_handshakes, rounds)), 2))
        time.sleep(FILE_INTERVAL_S)
