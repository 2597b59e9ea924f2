"""The promise checker's feed filter preserves what the checks need."""

import json
from collections.abc import Iterable
from pathlib import Path

import pytest

from checker.feed_checks import check_feed_sequence
from checker.feed_filter import FeedFilter
from checker.history import JsonObject


def filter_records(shard: int, records: Iterable[JsonObject], directory: Path) -> list[JsonObject]:
    text = "".join(json.dumps(record, separators=(",", ":")) + "\n" for record in records)
    feed_filter = FeedFilter(shard, "checker-1", str(directory / "inodes"))
    return [json.loads(line) for line in feed_filter.filter_lines(text.encode())]


@pytest.mark.parametrize(
    "numbers", [[1, 2, 3, 4], [1, 2, 4], [1, 2, 2, 3, 4], [1, 3, 2, 4], [1, 2, 2, 4], [1, 2, 3]]
)
def test_sequence_errors_in_other_clients_records_are_detected(
    numbers: list[int], tmp_path: Path
) -> None:
    rows = filter_records(0, ({"record": number, "inode": 9} for number in numbers), tmp_path)
    violations = list(check_feed_sequence(rows, {"0": (1, 4)}))
    assert bool(violations) == (numbers != [1, 2, 3, 4])


def test_records_of_own_inodes_are_kept_on_every_shard(tmp_path: Path) -> None:
    records: list[JsonObject] = [
        {"record": 1, "inode": 7, "name": 'other "record":9 "inode":5'},
        {"record": 2, "inode": 5, "name": "checker-1-file"},
        {"record": 3, "inode": 55},
        {"record": 4, "inode": 7},
        {"record": 5, "inode": 5},
    ]
    assert filter_records(0, records, tmp_path) == [
        {"shard": 0, "record": 1, "count": 1},
        records[1],
        {"shard": 0, "record": 3, "count": 2},
        records[4],
    ]
    record = {"record": 1, "inode": 8, "other_inodes": [{"inode": 5}]}
    assert filter_records(1, [record], tmp_path) == [record]
