"""Run this host's share of a scale scenario on a running cluster, and write report.json."""

import argparse
import json
import sys
import threading
import time
from collections.abc import Sequence
from contextlib import closing
from pathlib import Path

from scale.failure_monitor import monitor_failures
from scale.host import Host
from scale.promises import check_promises, judge_audit_traces
from scale.sampling import sample_processes
from scale.scenarios import SCENARIOS, SINGLE_HISTORY_SCENARIOS


def parse_arguments(arguments: Sequence[str]) -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        prog="scale",
        description=__doc__,
        epilog="\n".join(f"{name:<20}{run.__doc__}" for name, run in SCENARIOS.items()),
        formatter_class=argparse.RawDescriptionHelpFormatter,
    )
    add_option = parser.add_argument
    add_option("scenario", choices=SCENARIOS, metavar="SCENARIO")
    add_option("directory", type=Path, help="the cluster directory")
    add_option("output", type=Path, help="a directory with a new name, the same on all hosts")
    add_option("--host", default="", help="this host's name in the inventory or --client-hosts")
    add_option("--client-hosts", nargs="+", default=[""], help="the hosts that run the load")
    add_option("--coordinator", help="runs admin commands (default: the last of --client-hosts)")
    add_option("--checker-host", help="runs the promise checker (default: --coordinator)")
    add_option("--start-time", type=float, default=time.time(), help="seconds since 1970")
    add_option("--clients", type=int, default=4000, help="library clients of all hosts")
    add_option("--mounts", type=int, default=32, help="mounts of all hosts")
    add_option("--threads", type=int, default=4, help="event loops of each host's clients")
    add_option("--warmup", type=float, default=20, help="seconds")
    add_option("--seconds", type=float, default=60)
    add_option("--count", type=int, default=0, help="depends on the scenario")
    add_option("--size", default="0", help="populate: bytes of each file")
    add_option("--faults", choices=("none", "epochs", "churn", "random"), default="none")
    add_option("--seed", type=int, default=1, help="of the fault schedule")
    add_option("--bench-options", default="", help="main-job, feed-cost: options of the load")
    add_option("--nodes", nargs="+", default=[], help="recovery: the names of the nodes")
    add_option("--erase", action="store_true", help="recovery: delete the nodes' data")
    add_option("--lost-hosts", nargs="+", default=[], help="hosts that you cut off during the run")
    add_option("--node-audit", type=Path, help="the EPOCHFS_AUDIT_DIRECTORY of this host's nodes")
    add_option("--keep-backlog", action="store_true", help="feed-cost: after feed-backlog")
    add_option("--time-table", action="store_true", help="main-job: measure for `time-table`")
    add_option("--no-profile", action="store_true", help="--time-table without perf and tcpdump")
    add_option("--no-checker", action="store_true", help="do not run the promise checker")
    return parser.parse_args(arguments)


def main() -> int:
    options = parse_arguments(sys.argv[1:])
    host = Host(options)
    host.report["start_time"] = options.start_time
    stop_event = threading.Event()
    sampler = threading.Thread(target=sample_processes, args=(host, stop_event))
    sampler.start()
    try:
        is_single_history = options.scenario in SINGLE_HISTORY_SCENARIOS
        with closing(host), monitor_failures(host), check_promises(host, is_single_history):
            SCENARIOS[options.scenario](host)
            host.join_threads()
        if options.node_audit:
            judge_audit_traces(host, "node_audit", options.node_audit)
    except Exception as error:
        host.failures.append(repr(error))
        raise
    finally:
        stop_event.set()
        sampler.join()
        host.report["failures"] = host.failures
        (host.output_directory / "report.json").write_text(json.dumps(host.report))
    for failure in host.failures[:10]:
        print(failure, file=sys.stderr)
    return 1 if host.failures else 0


if __name__ == "__main__":
    sys.exit(main())
