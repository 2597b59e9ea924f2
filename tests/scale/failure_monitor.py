"""Checks that only the targets of a scenario's faults are evicted, marked down or failed over."""

import json
import subprocess
import threading
import time
from collections.abc import Iterable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from typing import IO

from checker.history import JsonObject
from harness import BUILD_DIRECTORY
from scale.host import Fault, Host
from scale.sampling import read_metrics

EVICTION_METRIC = "map_automatic_evictions_total"
POLL_INTERVAL_S = 1
MAX_CLOCK_SKEW_S = 2
# From the planned end of a fault. It covers the node's start and a change of the map leader.
MAX_DETECTION_DELAY_S = 30


def is_caused_by_fault(event: JsonObject, faults: Iterable[Fault]) -> bool:
    """A server that has caught up after its fault may get a shard back at any later time."""
    return any(
        event["time"] >= fault.start_time - MAX_CLOCK_SKEW_S
        and (
            event.get("successor") == fault.node_name
            or event["name"] == fault.node_name
            and event["time"] <= fault.end_time + MAX_DETECTION_DELAY_S
        )
        for fault in faults
    )


def read_events(lines: IO[str]) -> list[JsonObject]:
    return [{**json.loads(line), "time": time.time()} for line in lines]


def count_automatic_evictions(host: Host, stop_event: threading.Event) -> int:
    """Return the increase of EVICTION_METRIC on all map servers, whose restart resets it."""
    nodes = [node for node in host.all_nodes if node.role == "map"]
    previous_counts: dict[str, int] = {}
    eviction_count = 0
    while True:
        is_last_poll = stop_event.is_set()
        for node in nodes:
            if EVICTION_METRIC in (metrics := read_metrics(node)):
                count = metrics[EVICTION_METRIC]
                previous_count = previous_counts.get(node.name, count)
                eviction_count += count - previous_count if count >= previous_count else count
                previous_counts[node.name] = count
        if is_last_poll:
            assert previous_counts, f"no map server reports {EVICTION_METRIC}"
            return eviction_count
        stop_event.wait(POLL_INTERVAL_S)


def judge_failures(host: Host, events: Sequence[JsonObject], eviction_count: int) -> None:
    lost_hosts = host.options.lost_hosts
    faults = host.faults + [Fault(n.name) for n in host.all_nodes if n.host in lost_hosts]
    unexpected_events = [event for event in events if not is_caused_by_fault(event, faults)]
    host.report["failure_monitor"] = {
        "down_count": sum(event["type"] == "down" for event in events),
        "takeover_count": sum(event["type"] == "takeover" for event in events),
        "unexpected_count": len(unexpected_events),
        "automatic_eviction_count": eviction_count,
    }
    host.failures += [f"a server without a fault failed: {event}" for event in unexpected_events]
    if eviction_count > 0 and set(lost_hosts).isdisjoint(host.options.client_hosts):
        host.failures.append(f"shards evicted {eviction_count} clients without a fault")


@contextmanager
def monitor_failures(host: Host) -> Iterator[None]:
    """On the coordinator, follow the cluster during the body and compare it with `host.faults`."""
    if not host.is_coordinator:
        yield
        return
    program = BUILD_DIRECTORY / "bin" / "scale_benchmark"
    command = [str(program), "watch", "--config", str(host.cluster.config_path)]
    stop_event = threading.Event()
    with (
        subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process,
        ThreadPoolExecutor() as executor,
    ):
        try:
            assert process.stdout and process.stdout.readline(), f"{command} did not start"
            events = executor.submit(read_events, process.stdout)
            eviction_count = executor.submit(count_automatic_evictions, host, stop_event)
            yield
            assert process.poll() is None, f"{command} exited with {process.returncode}"
        finally:
            stop_event.set()
            process.kill()
    judge_failures(host, events.result(), eviction_count.result())
