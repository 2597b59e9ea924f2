#!/usr/bin/python3
"""Plot the main job's rate by the number of metadata servers. Requires python3-matplotlib."""

import argparse
from pathlib import Path

from matplotlib import pyplot  # type: ignore[import]


def parse_point(text: str) -> tuple[int, float]:
    server_count, files_per_s = text.split(":")
    return int(server_count), float(files_per_s)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output", type=Path, help="an image file")
    parser.add_argument("points", type=parse_point, nargs="+", metavar="SERVERS:FILES_PER_S")
    arguments = parser.parse_args()
    counts, rates = zip(*sorted(arguments.points))
    figure, axes = pyplot.subplots(figsize=(6, 3.5), layout="tight")
    axes.plot(counts, [rates[0] * count / counts[0] for count in counts], "--", label="Linear")
    axes.plot(counts, rates, "o", label="Measured")
    axes.set(xlabel="Metadata servers (storage nodes and clients in proportion)", xticks=counts)
    axes.set(ylabel="Verified files/s", ylim=(0, None))
    axes.legend()
    figure.savefig(arguments.output)


if __name__ == "__main__":
    main()
