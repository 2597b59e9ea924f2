"""Each function is one host's share of a scenario. Its docstring is the scenario's help."""

import json
import os
import shlex
import subprocess
import time
from collections import Counter
from collections.abc import Sequence
from concurrent.futures import Future, ThreadPoolExecutor, wait
from contextlib import nullcontext
from pathlib import Path
from typing import Any

from harness import Node, wait_until
from harness.program import Argument
from scale import faults
from scale.host import Host
from scale.network_floor import run_network_floor
from scale.sampling import count_events, sum_metrics
from scale.shared_files import run_shared_files
from scale.time_table.hardware import measure_hardware
from scale.time_table.measurement import measure_time

EVICTION_INTERVAL_S = 3
EPOCHS_PER_MINUTE = 200
MOUNT_FILES_PER_S = 4  # Of each mount beside the main job.
BENCH_START_DELAY_S = 15  # Covers the time until all parts of `epochfs bench` have started.
CONSUMER_NAMES = ("first", "second", "third")
POPULATE_RECORD_TYPES = ("CREATE", "RENAME", "UNLINK")  # One of each for a file of --remove.
CONSUMER_STATES = ("none", "stopped", "catching_up")
SETTLING_FRACTION = 0.15  # Of the time in each consumer state; it is not measured.
CATCH_UP_RECORDS_PER_S = 500_000  # Of each consumer in the feed-cost scenarios.
RECOVERY_TIMEOUT_S = 3600
MIN_HEALTHY_S = 2


def run_bench(host: Host, key: str, *arguments: Argument) -> None:
    """Run this host's part. A separate --coordinator is part 0, and runs only the consumers."""
    options = host.options
    part_hosts = list(options.client_hosts)
    if options.coordinator not in (None, *part_hosts):
        part_hosts.insert(0, options.coordinator)
        arguments += ("--idle-first-part",)
    common: list[Argument] = ["--directory", f"{host.run_name}-{key}", "--json"]
    common += ["--parts", len(part_hosts), "--part", part_hosts.index(options.host)]
    common += ["--warmup", options.warmup, "--seconds", options.seconds]
    host.run_program(key, "epochfs", "bench", *common, *arguments)


def wait_for_writers(host: Host) -> None:
    """Move --start-time to when the writers have connected, which may take tens of seconds."""
    command = ("info", f"{host.run_name}-writers")
    wait_until(lambda: host.cluster.run(*command, check=False).returncode == 0, "writers start")
    host.options.start_time = time.time()


def start_writers(host: Host) -> None:
    """Start this host's part of --clients writers, which end after --warmup and --seconds."""
    options = host.options
    if options.clients == 0:
        return
    if host.is_client:
        load = ["--clients", options.clients // host.part_count]
        load += ["--seconds", options.warmup + options.seconds]
        host.start_thread(host.run_clients, "writers", "writers", *load)
    wait_for_writers(host)


def run_main_job(host: Host) -> None:
    """The main job through --mounts mounts, or through --clients beside lightly loaded mounts."""
    options = host.options
    if options.time_table:
        host.report["hardware"] = measure_hardware(host)
    mount_start_time = time.time()
    has_part = host.is_client or host.is_coordinator
    mount_count = max(2, -(-options.mounts // host.part_count))  # Of each client host.
    paths = []
    if has_part and options.mounts > 0:
        paths = [str(host.mount()) for _ in range(mount_count if host.is_client else 1)]
    host.report["mount_seconds"] = time.time() - mount_start_time
    if options.time_table:
        options.start_time = max(options.start_time, time.time())
    host.sleep_until(0)
    with measure_time(host) if options.time_table else nullcontext():
        run_main_job_load(host, paths, mount_count)
        host.join_threads()


def run_main_job_load(host: Host, paths: list[str], mount_count: int) -> None:
    options = host.options
    if options.faults == "churn":
        host.start_thread(faults.restart_storage_nodes, host)
    if options.faults == "random":
        host.start_thread(faults.inject_random_faults, host)
    if host.is_coordinator and options.faults == "churn":
        host.start_thread(faults.toggle_full_flag, host)
    if host.is_coordinator and options.faults in ("churn", "random"):
        count = int(options.seconds / EVICTION_INTERVAL_S)
        schedule = ["--delay", options.warmup, "--interval", EVICTION_INTERVAL_S]
        schedule += ["--clients", count + 20, "--evictions", count]
        schedule += ["--seconds", options.warmup + options.seconds + 5]
        host.start_thread(host.run_clients, "evictions", "writers", *schedule)
    if not (host.is_client or host.is_coordinator):
        host.sleep_until(BENCH_START_DELAY_S + options.warmup + options.seconds)
        return
    load: list[Argument] = [*shlex.split(options.bench_options), "--epochs-per-minute"]
    load.append(0 if options.faults == "none" else EPOCHS_PER_MINUTE)
    if options.time_table:
        load.append("--time-calls")
    if options.clients > 0:
        load += ["--clients", options.clients // host.part_count if host.is_client else 1]
        host.start_thread(run_bench, host, "library", "--threads", options.threads, *load)
        load = ["--rate", MOUNT_FILES_PER_S * mount_count * host.part_count, "--consumers", 0]
    if paths:
        host.start_thread(run_bench, host, "mounts", "--mounts", ",".join(paths), *load)
    if host.is_coordinator:
        host.sleep_until(options.warmup)
        with count_events(host, "counters", "map", "metadata"):
            host.sleep_until(options.warmup + options.seconds)


def run_map_churn(host: Host) -> None:
    """200 evictions a minute beside --clients writers in one process, which has one clock."""
    options = host.options
    if host.is_coordinator:
        host.sleep_until(0)
        interval_s = 60 / EPOCHS_PER_MINUTE
        count = int((options.seconds + options.warmup) / interval_s)
        schedule = ["--clients", options.clients + count, "--evictions", count, "--delay", 0]
        schedule += ["--interval", interval_s, "--seconds", options.warmup + options.seconds + 5]
        host.start_thread(host.run_clients, "writers", "writers", *schedule)
    wait_for_writers(host)
    if host.is_coordinator:
        host.sleep_until(options.warmup)
        with count_events(host, "counters", "map", "metadata"):
            time.sleep(options.seconds)
    host.sleep_until(options.warmup + options.seconds)


def run_held_grants(host: Host) -> None:
    """One client's other files while --count of its grants wait, beside --clients writers."""
    start_writers(host)
    host.sleep_until(host.options.warmup)
    if host.is_coordinator:
        host.run_clients("barrier", "barrier", "--grants", host.options.count, "--clients", 2)


def run_epoch_flood(host: Host) -> None:
    """Unthrottled epochs for --seconds with one storage node down, under a light main job."""
    options = host.options
    node = next(node for node in host.all_nodes if node.role == "storage")
    host.start_thread(faults.apply_fault, host, node, "kill", options.warmup + options.seconds)
    if host.is_client:
        load = ["--clients", options.clients // host.part_count, "--threads", options.threads]
        load += ["--rate", 100, "--epochs-per-minute", 1_000_000]
        host.start_thread(run_bench, host, "library", *load)
    for _ in faults.schedule_events(host, options.seconds / 10):
        if host.is_coordinator:
            metrics = sum_metrics(host.all_nodes, "map")
            row = {name: metrics[f"cluster_{name}"] for name in ("epoch", "blocklist_ranges")}
            host.report.setdefault("map", []).append(row)
    host.sleep_until(options.warmup + options.seconds)


def run_full_mark(host: Host) -> None:
    """Eight writers for each of --clients fill a quota of --count more MiB, after --warmup."""
    options = host.options
    if host.is_coordinator:
        (pool,) = (pool for pool in host.cluster.get_status()["pools"] if pool["name"] == "data")
        host.cluster.run("pool", "set-quota", "data", pool["used_bytes"] + options.count * 2**20)
    try:
        if host.is_client:
            load = ["--clients", options.clients // host.part_count, "--seconds", options.seconds]
            load += ["--start-time", options.start_time + options.warmup]
            host.run_clients("full_mark", "full-mark", *load)
        host.sleep_until(options.warmup + options.seconds)
    finally:
        if host.is_coordinator:
            host.cluster.run("pool", "set-quota", "data", "none")


def run_mount_storm(host: Host) -> None:
    """--mounts mounts start at once, and each writes a file."""
    if not host.is_client:
        return

    def mount_and_write(path: Path) -> float:
        path.mkdir()
        host.cluster.run("mount", "-d", path)
        (path / f"{host.run_name}-{host.part_index}-{path.name}").write_text(path.name)
        return float(time.time() - host.options.start_time)

    count = host.options.mounts // host.part_count
    paths = [host.output_directory / f"storm-{index}" for index in range(count)]
    host.sleep_until(0)
    try:
        with ThreadPoolExecutor(max_workers=count) as executor:
            host.report["mount_storm"] = {"max_s": max(executor.map(mount_and_write, paths))}
        host.sleep_until(host.options.seconds)
        for path, other_path in zip(paths, paths[1:] + paths[:1]):
            file = other_path / f"{host.run_name}-{host.part_index}-{path.name}"
            assert file.read_text() == path.name, f"{file} has wrong content"
            file.unlink()
    finally:
        for path in filter(os.path.ismount, paths):
            subprocess.run(["fusermount3", "-u", path])
            path.rmdir()


def run_eviction_storm(host: Host) -> None:
    """--count of --clients writers are evicted at once."""
    if host.is_coordinator:
        load = ["--clients", host.options.clients, "--seconds", host.options.seconds]
        host.run_clients("writers", "writers", *load, "--evictions", host.options.count)


def run_failover_storm(host: Host) -> None:
    """After --warmup, kill the server of a shard that has sessions of all --clients writers."""
    options = host.options
    start_writers(host)
    host.sleep_until(options.warmup - 3)
    shard = host.cluster.run_json("info", f"{host.run_name}-writers")["shard"]
    node = host.cluster.get_node(host.cluster.get_status()["shards"][shard]["server"])
    if host.is_local(node):
        host.report["session_count"] = sum_metrics([node], "metadata")["metadata_sessions"]
    host.sleep_until(options.warmup)
    faults.apply_fault(host, node, "kill", options.seconds / 2)


def run_for_each_consumer(host: Host, command: str) -> None:
    if host.is_coordinator:
        for name in CONSUMER_NAMES:
            host.cluster.run("feed", command, name)


def start_consumer(host: Host, key: str, name: str, *options: Argument) -> Future[Any]:
    command = ("scale_benchmark", "consume", name, *options)
    return host.start_thread(host.run_program, f"{key}_{name}", *command)


def run_feed_backlog(host: Host) -> None:
    """Three stopped consumers, while --count files are created, renamed and removed."""
    options = host.options
    run_for_each_consumer(host, "register")
    host.sleep_until(0)
    if options.faults == "random":
        host.start_thread(faults.inject_random_faults, host)
    if host.is_client:
        load = ["--clients", options.clients // host.part_count, "--remove"]
        load += ["--files", options.count // host.part_count]
        host.run_clients("populate", "populate", *load, is_shared=False)
    host.sleep_until(options.warmup + options.seconds)


def run_feed_catch_up(host: Host) -> None:
    """The consumers of feed-backlog advance to different positions, and then read the rest."""
    if not host.is_coordinator:
        return
    host.report["metadata"] = {
        name: value
        for name, value in sum_metrics(host.all_nodes, "metadata").items()
        if name.startswith(("feed_", "shard_journal_", "shard_checkpoints"))
    }
    for step, fractions in (("advance", (0, 0.1, 0.3)), ("resume", (1, 1, 1))):
        for name, fraction in zip(CONSUMER_NAMES, fractions):
            start_consumer(host, step, name, "--fraction", fraction)
        host.join_threads()
    expected_count = host.options.count // host.part_count * host.part_count
    for name in CONSUMER_NAMES:
        reports = [host.report[f"{step}_{name}"] for step in ("advance", "resume")]
        counts: Counter[str] = Counter()
        for report in reports:
            counts.update(report.get("populate_records", {}))
        if counts != dict.fromkeys(POPULATE_RECORD_TYPES, expected_count):
            host.failures.append(f"{name} read {counts}; expected {expected_count} of each type")
    run_for_each_consumer(host, "deregister")


def create_files(host: Host, duration_s: float, *arguments: Argument) -> None:
    if host.is_client:
        load = ["--clients", host.options.clients // host.part_count, "--seconds", duration_s]
        load += ["--files", 10**12, *arguments]
        host.run_clients("populate", "populate", *load, is_shared=False)


def run_feed_lag(host: Host) -> None:
    """The three live consumers of a light main job, beside --count more records per second."""
    options = host.options
    duration_s = 2 * options.warmup + options.seconds
    rate = options.count / len(POPULATE_RECORD_TYPES) / host.part_count
    host.sleep_until(0)
    host.start_thread(create_files, host, duration_s, "--remove", "--rate", rate)
    if host.is_coordinator:
        host.sleep_until(options.warmup)
        load = ["--rate", 100, "--warmup", 0, "--seconds", options.seconds, "--json"]
        with count_events(host, "counters", "metadata"):
            host.run_program("library", "epochfs", "bench", *load)
    host.sleep_until(duration_s)


def count_feed_records(host: Host) -> tuple[int, float]:
    """Return the records that all shards have committed, and the time of that count."""
    return sum_metrics(host.all_nodes, "metadata")["feed_records_total"], time.monotonic()


def measure_feed_cost(host: Host) -> None:
    """Cycle --count times through CONSUMER_STATES, and report the commit rate in each."""
    options = host.options
    states = CONSUMER_STATES[1:] if options.keep_backlog else CONSUMER_STATES
    period_s = options.seconds / options.count / len(states)
    rates: dict[str, list[int]] = {state: [] for state in states}
    host.report["committed_records_per_s"] = rates
    host.sleep_until(options.warmup)
    for index, state in enumerate(states * options.count):
        if state == "stopped":
            run_for_each_consumer(host, "register")
        consumers = []
        if state == "catching_up":
            # The newer half of a short backlog may not be archived yet.
            pace = ["--repeat-seconds", period_s, "--rate", CATCH_UP_RECORDS_PER_S]
            for name in CONSUMER_NAMES:
                key = f"round_{len(rates[state])}"
                consumers.append(start_consumer(host, key, name, "--fraction", 0.5, *pace))
        host.sleep_until(options.warmup + (index + SETTLING_FRACTION) * period_s)
        start_count, start_time = count_feed_records(host)
        host.sleep_until(options.warmup + (index + 1) * period_s)
        end_count, end_time = count_feed_records(host)
        rates[state].append(round((end_count - start_count) / (end_time - start_time)))
        wait(consumers)
        if consumers and not options.keep_backlog:
            run_for_each_consumer(host, "deregister")


def run_feed_cost_creation(host: Host) -> None:
    """Saturated creation without consumers, with stopped ones, and while they catch up."""
    options = host.options
    host.sleep_until(0)
    if host.is_coordinator:
        host.start_thread(measure_feed_cost, host)
    create_files(host, options.warmup + options.seconds, *shlex.split(options.bench_options))
    host.sleep_until(options.warmup + options.seconds)


def run_feed_cost_main_job(host: Host) -> None:
    """The same for the main job, without its own consumers."""
    host.options.bench_options += " --consumers 0"
    if host.is_coordinator:
        host.start_thread(measure_feed_cost, host)
    run_main_job(host)


def populate_files(host: Host, max_duration_s: float) -> None:
    options = host.options
    if host.is_client:
        load = ["--clients", options.clients // host.part_count, "--seconds", max_duration_s]
        load += ["--files", options.count // host.part_count, "--size", options.size]
        host.run_clients("populate", "populate", *load, is_shared=False)


def run_populate(host: Host) -> None:
    """Create --count files, for at most --seconds, and read random ones."""
    populate_files(host, host.options.seconds)


def restart_and_time_recovery(
    host: Host, nodes: Sequence[Node], kind: str, duration_s: float
) -> None:
    """After --warmup, keep `nodes` down for `duration_s`. recovery_s counts from then."""
    host.sleep_until(host.options.warmup - 1)
    # The start of a storage node or a metadata server commits an epoch.
    min_epoch = host.cluster.get_status()["epoch"] + any(node.role != "map" for node in nodes)
    host.sleep_until(host.options.warmup)
    end_time = time.time() + duration_s
    with ThreadPoolExecutor(max_workers=len(nodes)) as executor:
        list(executor.map(lambda node: faults.apply_fault(host, node, kind, duration_s), nodes))
    time.sleep(max(0, end_time - time.time()))

    def is_recovered() -> bool:
        """The first status after a fault may not show it yet."""
        elapsed_s = time.time() - end_time
        status = json.loads(host.cluster.run("status", "--json", check=False).stdout or "{}")
        if status.get("health") != "ok" or status["epoch"] < min_epoch:
            host.report.pop("recovery_s", None)
            return False
        return bool(elapsed_s - host.report.setdefault("recovery_s", elapsed_s) >= MIN_HEALTHY_S)

    wait_until(is_recovered, "the cluster's health stays ok", RECOVERY_TIMEOUT_S)


def run_recovery(host: Host) -> None:
    """Beside --clients writers, kill --nodes, with --erase delete their data, and start them."""
    assert host.options.nodes, "recovery requires --nodes"
    nodes = [host.cluster.get_node(name) for name in host.options.nodes]
    start_writers(host)
    restart_and_time_recovery(host, nodes, "erase" if host.options.erase else "kill", 0)


def run_map_outage(host: Host) -> None:
    """Beside populate, which goes on for --warmup more, all map servers are down for --seconds."""
    options = host.options
    host.start_thread(populate_files, host, 2 * options.warmup + options.seconds)
    nodes = [node for node in host.all_nodes if node.role == "map"]
    restart_and_time_recovery(host, nodes, "kill", options.seconds)


SCENARIOS = {
    "main-job": run_main_job,
    "map-churn": run_map_churn,
    "held-grants": run_held_grants,
    "epoch-flood": run_epoch_flood,
    "full-mark": run_full_mark,
    "shared-files": run_shared_files,
    "network-floor": run_network_floor,
    "mount-storm": run_mount_storm,
    "eviction-storm": run_eviction_storm,
    "failover-storm": run_failover_storm,
    "feed-lag": run_feed_lag,
    "feed-backlog": run_feed_backlog,
    "feed-catch-up": run_feed_catch_up,
    "feed-cost-creation": run_feed_cost_creation,
    "feed-cost-main-job": run_feed_cost_main_job,
    "populate": run_populate,
    "recovery": run_recovery,
    "map-outage": run_map_outage,
}
# These count map traffic, compare latencies over time, have periods in which no new process can
# join or reach a shard, or stop the checker's consumer.
SINGLE_HISTORY_SCENARIOS = ("map-churn", "held-grants", "recovery", "map-outage", "feed-backlog")
