#!/usr/bin/python3
"""Draw journal/comparison-with-peers.svg from the first table of the entry with that name."""

import re
from pathlib import Path

from matplotlib import pyplot, rcParams  # type: ignore[import]

DOCUMENT_PATH = Path(__file__).resolve().parent.parent / "journal" / "comparison-with-peers.md"
# Case | EpochFS runs | Peer | Peer runs | Ratio | Target | ...
ROW_PATTERN = re.compile(r"^\| (.+?) \| .+? \| (\w+) \| .+? \| \**([\d.]+)x\** \| ([\d.]+)x", re.M)


def main() -> None:
    rows = ROW_PATTERN.findall(DOCUMENT_PATH.read_text())[::-1]
    labels = [f"{case} ({peer})" for case, peer, _, _ in rows]
    rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "epochfs"})
    figure, axes = pyplot.subplots(figsize=(9, 4), layout="constrained")
    bars = axes.barh(labels, [float(row[2]) for row in rows], label="measured")
    axes.bar_label(bars, fmt="%.1fx", label_type="center", color="white")
    axes.scatter([float(row[3]) for row in rows], labels, 300, "black", marker="|", label="target")
    axes.set_xlabel("EpochFS relative to the peer, by medians; higher is better")
    axes.legend(loc="lower right", markerscale=0.5)
    figure.savefig(DOCUMENT_PATH.with_suffix(".svg"), metadata={"Date": None})


if __name__ == "__main__":
    main()
