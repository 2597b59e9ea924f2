"""Record a history on a running cluster, or judge a recorded one."""

import argparse
import json
import sys
import time
from dataclasses import asdict
from pathlib import Path

from checker.judge import judge_history
from checker.recorder import Recorder, finish_killed_recording


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(prog="checker", description=__doc__)
    commands = parser.add_subparsers(dest="command", required=True)
    record = commands.add_parser("record", help="run recorded clients and a feed consumer")
    finish = commands.add_parser("finish", help="finish a recording whose host has crashed")
    for command in (record, finish):
        command.add_argument("history_directory", type=Path, help="which `record` creates")
        command.add_argument("--config", type=Path, required=True)
        command.add_argument("--verification-mount", type=Path, required=True, help="an unused one")
    record.add_argument("--mounts", type=Path, nargs="+", required=True, help="one per client")
    record.add_argument("--seconds", type=float, default=60)
    record.add_argument("--entries", type=int, default=10_000, help="of the large listed directory")
    judge = commands.add_parser("judge", help="print a report; exit with 1 after a violation")
    judge.add_argument("history_directory", type=Path)
    judge.add_argument("--audit-files", type=Path, nargs="+", default=[], help="from all hosts")
    judge.add_argument(
        "--evicted-clients", type=int, nargs="+", default=[], help="indexes into --mounts"
    )
    judge.add_argument("--may-fill-pool", action="store_true", help="accept ENOSPC")
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    if arguments.command == "record":
        with Recorder(
            arguments.config, arguments.mounts, arguments.history_directory, arguments.entries
        ) as recorder:
            time.sleep(arguments.seconds)
            recorder.finish_recording(arguments.verification_mount)
        return 0
    if arguments.command == "finish":
        finish_killed_recording(
            arguments.config, arguments.history_directory, arguments.verification_mount
        )
        return 0
    report = judge_history(
        arguments.history_directory,
        arguments.audit_files,
        arguments.evicted_clients,
        may_fill_pool=arguments.may_fill_pool,
    )
    print(json.dumps(asdict(report), indent=2))
    return 1 if report.violations else 0


if __name__ == "__main__":
    sys.exit(main())
