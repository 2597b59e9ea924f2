"""Each function yields the header of a table, and then its rows."""

import re
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator, Sequence
from statistics import median

from scale.time_table.profile import ACTIVITIES
from scale.time_table.run import HostReport, Run, get_quantile

Rows = Iterator[Sequence[object]]

REPLICA_COUNT = 3
LAST_HOST_COUNT = 4
MIN_STALL_S = 1
STEAL_GROUP_PERCENT = 10
MIN_REQUESTS_PER_FILE = 0.03
PROCESS_GROUPS = ("mount", "load", "metadata", "storage", "map", "etcd", "kernel", "other")
SERVER_HISTOGRAMS = (
    "metadata.shard_journal_batch_seconds",
    "storage.storage_append_seconds",
    "storage.storage_commit_seconds",
    "map.map_commit_seconds",
)


def format_value(value: object) -> str:
    if isinstance(value, tuple):
        return ", ".join(map(format_value, value))
    if isinstance(value, float):
        return f"{value:,.0f}" if abs(value) >= 100 else f"{value:.{1 if value >= 10 else 2}f}"
    return f"{value:,}" if isinstance(value, int) else str(value)


def format_table(rows: Rows) -> str:
    header = next(rows)
    lines = (header, ["---"] * len(header), *rows)
    return "".join(f"| {' | '.join(map(format_value, line))} |\n" for line in lines)


def format_share(share: float) -> str:
    return f"{share:.0%}"


def format_spread(shares: Iterable[float]) -> str:
    values = list(shares)
    return f"{median(values):.0%}, {max(values):.0%}"


def describe_result(run: Run) -> Rows:
    total = run.total
    yield "Result", "Value"
    yield "Clients; hosts; vCPUs", "; ".join(
        format_value(count)
        for count in (
            total["client_count"],
            len(run.hosts),
            sum(host.hardware["core_count"] for host in run.hosts),
        )
    )
    yield "Files/s offered (0 saturates), verified", (total["parameters"]["rate"], run.files_per_s)
    yield "Create to close: p50, p99, p99.9 (ms)", tuple(
        total[name] for name in ("p50_ms", "p99_ms", "p999_ms")
    )
    if intervals := total.get("intervals"):
        yield "Worst interval: files/s, p99 (ms)", (
            min(row["files_per_s"] for row in intervals),
            max(row["p99_ms"] for row in intervals),
        )
    yield "Longest stall, verification included (s)", total["max_ms"] / 1000
    if abandoned_count := total.get("abandoned_task_count"):
        host_count = sum(host.bench["abandoned_task_count"] > 0 for host in run.clients)
        yield "Tasks abandoned at the drain timeout, and their hosts", (abandoned_count, host_count)
    yield "Feed lag: p99 (ms)", tuple(row["lag"]["p99_ms"] for row in total["consumers"])
    yield "Epochs a minute", total["epochs_per_minute"]
    if "start_time" in run.hosts[0].report["profile"]:
        yield "Start of the profile in the job (s)", (
            median(host.report["profile"]["start_time"] for host in run.hosts) - run.start_time
        )
    yield "Failed calls, wrong answers, failed checks", (
        total["error_count"],
        total["verify_failure_count"],
        sum(len(host.report["failures"]) for host in run.hosts),
    )


def describe_limits(run: Run) -> Rows:
    seconds = run.window[1] - run.window[0]
    title = f"{run.total['file_count']:,} files in {seconds:.0f} s"
    yield title, "Needed", "Available", "Limit (s)"
    disk_mib_per_s = sum(host.hardware.get("disk_mib_per_s", 0) for host in run.hosts)
    written_mib = REPLICA_COUNT * run.total["mib_per_s"] * seconds
    yield (
        "Disks: three replicas of each byte",
        f"{written_mib / 1024:,.0f} GiB",
        f"{disk_mib_per_s:,.0f} MiB/s",
        written_mib / disk_mib_per_s,
    )
    for role, hosts in run.hosts_by_role.items():
        core_s = run.sum_rates(hosts)["busy_cores"] * seconds
        core_count = sum(host.hardware["core_count"] for host in hosts)
        yield f"CPU time used, {role} hosts", f"{core_s:,.0f} s", core_count, core_s / core_count


def describe_hardware(run: Run) -> Rows:
    names = ("compression_ms", "round_trip_ms", "sync_ms", "disk_mib_per_s")
    header = ("CPU test (ms)", "Round trip (ms)", "4 KiB sync (ms)", "Synced writes (MiB/s)")
    yield "Hosts: least, median, most", *header
    for role, hosts in run.hosts_by_role.items():
        columns = [[h.hardware[name] for h in hosts if name in h.hardware] for name in names]
        cells = ((min(values), median(values), max(values)) if values else "" for values in columns)
        yield f"{len(hosts)} {role}", *cells


def describe_phases(run: Run) -> Rows:
    yield "Phase, in seconds", "50% of client hosts", "90%", "Last", "Long tail", "Last host"
    phases = {"Mounting, before the job": {h.name: h.report["mount_seconds"] for h in run.clients}}
    for name in ("started", "produced", "verified", "deleted"):
        phases[name.capitalize()] = {
            host.name: host.bench["milestones"][name] - run.start_time for host in run.clients
        }
    for name, times in phases.items():
        half, most, last = (get_quantile(list(times.values()), q) for q in (0.5, 0.9, 1))
        last_host = max(times, key=times.__getitem__)
        yield name, *(f"{time:.2f}" for time in (half, most, last, last - most)), last_host


def describe_calls(run: Run) -> Rows:
    yield "Call", "Per file", "p50 (ms)", "p99", "Longest", "ms per file", "Share of tasks' time"
    calls = sorted(run.total["calls"].items(), key=lambda item: -float(item[1]["total_seconds"]))
    total_seconds = sum(row["total_seconds"] for _, row in calls)
    file_count = run.total["file_count"]
    for name, row in calls:
        yield (
            name,
            row["call_count"] / file_count,
            *(row[key] for key in ("p50_ms", "p99_ms", "max_ms")),
            1000 * row["total_seconds"] / file_count,
            format_share(row["total_seconds"] / total_seconds),
        )


def describe_server_latencies(run: Run) -> Rows:
    yield "At the servers", "Per file", "Mean (ms)", "p50 below", "p99 below"
    rates = run.sum_rates(run.hosts)
    for name in SERVER_HISTOGRAMS:
        if count := rates[f"node.{name}_count"]:
            pattern = re.compile(rf'node\.{name}_bucket{{le="(.*)"}}')
            buckets = {float(m[1]): rate for k, rate in rates.items() if (m := pattern.match(k))}
            bounds = (
                1000 * min(bound for bound, rate in buckets.items() if rate >= quantile * count)
                for quantile in (0.5, 0.99)
            )
            mean_ms = 1000 * rates[f"node.{name}_sum"] / count
            yield name.partition(".")[2], count / run.files_per_s, mean_ms, *bounds


def count_activities(hosts: Sequence[HostReport]) -> dict[str, Counter[str]]:
    counts: dict[str, Counter[str]] = defaultdict(Counter)
    for host in hosts:
        for group, activities in host.report["profile"]["activities"].items():
            counts[group].update(activities)
    return counts


def describe_machine_time(run: Run) -> Rows:
    """The profile divides the busy time. Beside a network, other processes are its tunnel."""
    yield (
        *("Hosts", "Computing", "Sending", "Disk code", "Idle, disk pending", "Idle", "Steal"),
        *("Busy: median, most", "Steal: median, most", "A thread waits for a core", "Disk busy"),
    )
    for role, hosts in run.hosts_by_role.items():
        sums = run.sum_rates(hosts)
        core_count = sum(host.hardware["core_count"] for host in hosts)
        counts = count_activities(hosts)
        samples = sum((row for group, row in counts.items() if group != "other"), Counter[str]())
        samples["user" if role == "all" else "network"] += counts["other"].total()
        busy_count = samples.total() - samples["idle"]
        busy = sums["busy_cores"] / core_count
        busy_cells = [f"{format_share(busy)} with the next two", "", ""]
        if busy_count:
            sending, disk = (samples[name] / busy_count for name in ("network", "disk"))
            busy_cells = [format_share(busy * n) for n in (1 - sending - disk, sending, disk)]
        yield (
            f"{len(hosts)} {role}",
            *busy_cells,
            *(format_share(sums[f"cpu.{n}"] / core_count) for n in ("iowait", "idle", "steal")),
            *(
                format_spread(run.rates[host.name][name] for host in hosts)
                for name in ("busy", "steal", "pressure.cpu", "disk.busy")
            ),
        )


def describe_processes(run: Run) -> Rows:
    activities = [name for name in ACTIVITIES if name != "idle"]
    yield "Hosts, process", "CPU ms per file", "Runnable ms", "Switches", *activities
    for role, hosts in run.hosts_by_role.items():
        sums, counts = run.sum_rates(hosts), count_activities(hosts)
        for group in PROCESS_GROUPS:
            cores = sums[f"process.{group}.user"] + sums[f"process.{group}.system"]
            sample_count = sum(counts[group][name] for name in activities)
            if cores > 0.02 * sums["busy_cores"]:
                yield (
                    f"{role}, {group}",
                    1000 * cores / run.files_per_s,
                    1000 * sums[f"process.{group}.runnable"] / run.files_per_s,
                    sums[f"process.{group}.switches"] / run.files_per_s,
                    *(
                        format_share(counts[group][name] / sample_count) if sample_count else ""
                        for name in activities
                    ),
                )


def describe_traffic(run: Run) -> Rows:
    yield "Per file", "Packets in", "Out", "Out, by cause", "KiB out", "Disk writes", "KiB to disk"
    for role, hosts in run.hosts_by_role.items():
        per_file = {name: rate / run.files_per_s for name, rate in run.sum_rates(hosts).items()}
        counts = sum((Counter[str](host.report["packets"]) for host in hosts), Counter[str]())
        scale = per_file["network.tx_packets"] / max(counts.total(), 1)
        causes = [f"{name} {scale * n:.1f}" for name, n in counts.most_common() if scale * n > 0.05]
        yield (
            *(role, per_file["network.rx_packets"], per_file["network.tx_packets"]),
            *("; ".join(causes), per_file["network.tx_bytes"] / 1024),
            *(per_file["disk.write_count"], per_file["disk.written_bytes"] / 1024),
        )


def describe_requests(run: Run) -> Rows:
    yield "Server", "Requests per file", "By method"
    pattern = re.compile(r'node\.(\w+)\.rpc_requests_total{method="(.*)"}')
    rates = run.sum_rates(run.hosts)
    counts: dict[str, dict[str, float]] = defaultdict(dict)
    for name, rate in sorted(rates.items(), key=lambda item: -item[1]):
        if match := pattern.match(name):
            counts[match[1]][match[2]] = rate / run.files_per_s
    for role, row in counts.items():
        cells = (f"{name} {n:.2f}" for name, n in row.items() if n >= MIN_REQUESTS_PER_FILE)
        yield role, sum(row.values()), ", ".join(cells)


def describe_shard_balance(run: Run) -> Rows:
    yield "Per metadata server and second", "Least", "Median", "Most", "Most over median"
    for metric in ("rpc_requests_total", "metadata_mutations_total", "metadata_queries_total"):
        rates: dict[str, float] = defaultdict(float)
        for host_rates in run.rates.values():
            for name, rate in host_rates.items():
                if match := re.match(rf"node\.(metadata-\d+)\.{metric}", name):
                    rates[match[1]] += rate
        least, middle, most = min(rates.values()), median(rates.values()), max(rates.values())
        yield metric, least, middle, most, most / middle


def describe_last_hosts(run: Run) -> Rows:
    yield (
        *("Client host", "Verified at (s)", "Files/s", "p99 (ms)", "Longest stall (s)"),
        *("CPU test (ms)", "Round trip (ms)", "Busy", "Steal", "A thread waits for a core"),
    )
    by_time = sorted(run.clients, key=lambda host: -float(host.bench["milestones"]["verified"]))
    by_latency = sorted(run.clients, key=lambda host: -float(host.bench["p99_ms"]))
    reasons = {by_latency[len(by_latency) // 2]: "median p99"}
    reasons |= dict.fromkeys(by_latency[:LAST_HOST_COUNT], "high p99")
    reasons |= dict.fromkeys(by_time[:LAST_HOST_COUNT], "last")
    for host, reason in reasons.items():
        yield (
            f"{host.name}, {reason}",
            f"{host.bench['milestones']['verified'] - run.start_time:.2f}",
            *(host.bench["files_per_s"], host.bench["p99_ms"], host.bench["max_ms"] / 1000),
            *(host.hardware["compression_ms"], host.hardware["round_trip_ms"]),
            *(format_share(run.rates[host.name][key]) for key in ("busy", "steal", "pressure.cpu")),
        )


def describe_steal_groups(run: Run) -> Rows:
    yield "Steal of a client host", "Hosts", "Their p99 (ms): median, most", "Longest stall (s)"
    groups = defaultdict(list)
    for host in run.clients:
        groups[int(100 * run.rates[host.name]["steal"]) // STEAL_GROUP_PERCENT].append(host.bench)
    for index, results in sorted(groups.items()):
        latencies = [float(result["p99_ms"]) for result in results]
        yield (
            f"{index * STEAL_GROUP_PERCENT} to {(index + 1) * STEAL_GROUP_PERCENT}%",
            len(results),
            (median(latencies), max(latencies)),
            max(result["max_ms"] for result in results) / 1000,
        )


def describe_stalls(run: Run) -> Rows:
    """Each host reports only its 100 slowest calls."""
    yield (
        *(f"Calls above {MIN_STALL_S} s", "Count", "Hosts", "Longest (s)", "At (s)"),
        *("Its host meanwhile: busy, steal", "The server host with most steal"),
    )
    stalls = defaultdict(list)
    for host in run.clients:
        for call in host.bench["slowest_calls"]:
            if call["seconds"] > MIN_STALL_S:
                stalls[call["name"]].append((call["seconds"], call["start_time"], host))
    servers = [host for host in run.hosts if host.role != "client"]
    for name, calls in sorted(stalls.items(), key=lambda item: -len(item[1])):
        seconds, start_time, host = max(calls, key=lambda call: float(call[0]))
        interval = (start_time, start_time + seconds)
        rates = host.get_rates(*interval)
        steal, server = max((h.get_rates(*interval)["steal"], h.name) for h in servers)
        yield (
            *(name, len(calls), len({call[2] for call in calls})),
            *(seconds, start_time - run.start_time),
            f"{host.name}: {rates['busy']:.0%}, {rates['steal']:.0%}",
            f"{server}: {steal:.0%}",
        )


def list_functions(run: Run, row_count: int) -> Rows:
    yield "Process", "Share of its samples", "Activity: function"
    activities = count_activities(run.hosts)
    for group in PROCESS_GROUPS:
        symbols: Counter[str] = Counter()
        for host in run.hosts:
            symbols.update(host.report["profile"]["symbols"].get(group, {}))
        sample_count = activities[group].total() - activities[group]["idle"]
        for name, count in symbols.most_common(row_count):
            yield group, f"{count / sample_count:.1%}", f"`{name}`"


TABLES = (
    describe_result,
    describe_limits,
    describe_hardware,
    describe_phases,
    describe_calls,
    describe_server_latencies,
    describe_machine_time,
    describe_processes,
    describe_traffic,
    describe_requests,
    describe_shard_balance,
    describe_last_hosts,
    describe_steal_groups,
    describe_stalls,
)
