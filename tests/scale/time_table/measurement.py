"""One host's measurements beside the main job."""

import threading
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

from scale.host import Host
from scale.time_table.packets import CAPTURE_DURATION_S, count_packets
from scale.time_table.profile import PROFILE_DURATION_S, record_profile, summarize_profile
from scale.time_table.timeline import classify_processes, record_timeline


@contextmanager
def measure_time(host: Host) -> Iterator[None]:
    """Record the timeline during the body, and packets and a profile at the end of the warm-up."""
    nodes = list(filter(host.is_local, host.all_nodes))
    host.report["host"] = {
        "name": host.options.host or "localhost",
        "roles": sorted({node.role for node in nodes} | ({"client"} if host.is_client else set())),
    }
    host.report |= {"packets": {}, "profile": {"activities": {}, "symbols": {}}}
    profile_path = host.output_directory / "perf.data"

    def profile_warmup() -> dict[int, str]:
        host.sleep_until(host.options.warmup - PROFILE_DURATION_S - CAPTURE_DURATION_S)
        host.report["packets"] = count_packets(host)
        host.report["profile"] = record_profile(profile_path)
        return classify_processes(nodes)

    stop_event = threading.Event()
    with ThreadPoolExecutor() as executor:
        timeline = executor.submit(record_timeline, host, stop_event)
        process_groups = None if host.options.no_profile else executor.submit(profile_warmup)
        try:
            yield
        finally:
            stop_event.set()
    timeline.result()
    if process_groups:
        host.report["profile"] |= summarize_profile(profile_path, process_groups.result())
