"""Reduces one shard's `feed read` output to the rows of history.FEED_FILE.

It is a program, so that the shards are filtered in parallel. It copies each record that contains
the recorder's name or concerns an inode of such a record, and only the numbers of the others.
"""

import json
import re
import sys
from collections.abc import Iterator
from io import FileIO

READ_SIZE = 2**20
# Faster than parsing the JSON. A quotation mark inside a JSON string is escaped.
RECORD_PATTERN = re.compile(rb'"record":(\d+)')
INODE_PATTERN = re.compile(rb'inode":(\d+)')


class FeedFilter:
    def __init__(self, shard: int, name: str, inodes_path: str) -> None:
        """The filters of all shards share the recorder's inode numbers through `inodes_path`."""
        self._shard = shard
        self._name = name.encode()
        self._inodes_writer = FileIO(inodes_path, "a")
        self._inodes_reader = FileIO(inodes_path)
        self._own_inodes: set[bytes] = set()

    def filter_lines(self, text: bytes) -> Iterator[bytes]:
        """Yield the rows for `text`, which holds whole lines."""
        self._own_inodes.update(self._inodes_reader.readall().split())
        if not self._has_own_record(text):
            yield from self._summarize_lines([text])
            return
        skipped_lines: list[bytes] = []
        for line in text.splitlines(keepends=True):
            if not self._has_own_record(line):
                skipped_lines.append(line)
                continue
            record = json.loads(line)
            inode = b"%d" % record["inode"]
            if inode not in self._own_inodes and "dependencies" not in record:
                self._own_inodes.add(inode)
                self._inodes_writer.write(inode + b"\n")
            yield from self._summarize_lines(skipped_lines)
            skipped_lines.clear()
            yield line
        yield from self._summarize_lines(skipped_lines)

    def _has_own_record(self, text: bytes) -> bool:
        if b'"dependencies"' in text:  # Its directory may be unknown to this filter yet.
            return True
        return self._name in text or not self._own_inodes.isdisjoint(INODE_PATTERN.findall(text))

    def _summarize_lines(self, lines: list[bytes]) -> Iterator[bytes]:
        """Yield one row for consecutive record numbers, and otherwise one for each record."""
        numbers = list(map(int, RECORD_PATTERN.findall(b"".join(lines))))
        is_consecutive = numbers and numbers == list(range(numbers[0], numbers[0] + len(numbers)))
        count = len(numbers) if is_consecutive else 1
        for number in numbers[::count]:
            yield b'{"shard":%d,"record":%d,"count":%d}\n' % (self._shard, number, count)


def main() -> None:
    shard, name, inodes_path = sys.argv[1:]
    feed_filter = FeedFilter(int(shard), name, inodes_path)
    standard_input = FileIO(sys.stdin.fileno())
    partial_line = b""  # A killed reader may leave one.
    while chunk := standard_input.read(READ_SIZE):
        text, newline, partial_line = (partial_line + chunk).rpartition(b"\n")
        sys.stdout.buffer.writelines(feed_filter.filter_lines(text + newline))
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    main()
