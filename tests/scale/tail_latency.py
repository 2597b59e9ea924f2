"""Measure the main job beside each kind of background work, on a new default local cluster."""

import argparse
import json
import os
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path

from harness import Cluster
from harness.program import Argument
from scale.sampling import sum_metrics

WINDOW_S = 6
WARMUP_S = 12  # The window ends before the first checkpoint of a shard.
CHECKPOINT_WARMUP_S = 27  # Shards write a checkpoint every 30 s.
COMPACTION_AGE_S = 30
FILE_SIZE = 256 * 2**10
FILE_COUNT = 4096
CASES = ("none", "checkpoints", "compaction", "repair", "bulk-writes")


def prepare_compaction(cluster: Cluster) -> Callable[[], None]:
    """Write 1 GiB, and return a function that deletes 60% of it from every container."""
    mount = cluster.mount()
    paths = [mount / str(index) for index in range(FILE_COUNT)]
    content = os.urandom(FILE_SIZE)
    with ThreadPoolExecutor(max_workers=16) as executor:
        list(executor.map(Path.write_bytes, paths, [content] * FILE_COUNT))
    time.sleep(COMPACTION_AGE_S - WARMUP_S)

    def delete_files() -> None:
        for index, path in enumerate(paths):
            if index % 5 < 3:
                path.unlink()

    return delete_files


def write_streams(cluster: Cluster) -> str:
    options = ("--case", "streams", "--seconds", WINDOW_S + 1, "--max-bytes", "8GiB")
    return f"bulk_mib_per_s={cluster.run_json('bench', *options)['write']['mib_per_s']:.0f}"


def prepare_background_work(cluster: Cluster, case: str) -> Callable[[], object]:
    if case == "compaction":
        return prepare_compaction(cluster)
    if case == "repair":
        return lambda: cluster.spawn("node", "drain", "storage-0")
    return lambda: write_streams(cluster) if case == "bulk-writes" else None


def measure_case(cluster: Cluster, case: str, rate: int) -> str:
    cluster.start_all("--storage-quota", "8GiB")
    nodes = cluster.list_nodes()
    run_background_work = prepare_background_work(cluster, case)
    warmup_s = CHECKPOINT_WARMUP_S if case == "checkpoints" else WARMUP_S
    options: list[Argument] = ["--rate", rate, "--warmup", warmup_s, "--seconds", WINDOW_S]
    main_job = cluster.spawn("bench", "--json", *options)
    time.sleep(warmup_s)
    with ThreadPoolExecutor() as executor:
        initial_totals = sum_metrics(nodes, "storage") + sum_metrics(nodes, "metadata")
        background_work = executor.submit(run_background_work)
        time.sleep(WINDOW_S)
        totals = sum_metrics(nodes, "storage") + sum_metrics(nodes, "metadata") - initial_totals
    report = json.loads(main_job.communicate()[0])
    assert main_job.returncode == 0, f"the main job failed: {report}"
    figures = [f"{key}={report[key]:.1f}" for key in ("files_per_s", "p50_ms", "p99_ms", "p999_ms")]
    figures.append(f"checkpoints={totals['shard_checkpoints_total']}")
    for name in ("compacted", "copied"):
        figures.append(f"{name}_mib={totals[f'storage_{name}_bytes_total'] >> 20}")
    result = background_work.result()
    return " ".join([case, *figures, result if isinstance(result, str) else ""])


def main() -> None:
    parser = argparse.ArgumentParser(prog="scale.tail_latency", description=__doc__)
    parser.add_argument("directory", type=Path, help="on the disk to measure, with 20 GiB free")
    parser.add_argument("--cases", nargs="+", choices=CASES, default=CASES)
    parser.add_argument("--rate", type=int, default=1112, help="of the main job, in files/s")
    options = parser.parse_args()
    for case in options.cases:
        with tempfile.TemporaryDirectory(dir=options.directory.resolve()) as directory:
            with closing(Cluster(Path(directory))) as cluster:
                print(measure_case(cluster, case, options.rate), flush=True)


if __name__ == "__main__":
    main()
