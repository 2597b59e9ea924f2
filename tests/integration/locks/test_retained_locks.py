"""SQLite loses no row between mounts that retain its locks."""

import sqlite3
import subprocess
import sys
from contextlib import closing

from harness import Cluster

INSERT = "BEGIN IMMEDIATE; INSERT INTO counts SELECT count(*) FROM counts; COMMIT;\n"
# The queries make the writer's lock changes frequent enough to be retained.
TRANSACTION = INSERT + 10 * "SELECT count(*) FROM counts;\n"
TRANSACTION_COUNT = 30
WRITER = """import sqlite3, sys
sqlite3.connect(sys.argv[1], timeout=600, isolation_level=None).executescript(sys.argv[2])"""


def test_concurrent_sqlite_writers_number_their_rows_consecutively(shared_cluster: Cluster) -> None:
    first, second = (shared_cluster.mount("-o", "retain-locks") for _ in range(2))
    paths = [mount / "retained-locks.db" for mount in (first, first, second)]
    with closing(sqlite3.connect(paths[0])) as connection:
        connection.execute("CREATE TABLE counts (value INTEGER UNIQUE)")
        writers = [
            subprocess.Popen([sys.executable, "-c", WRITER, path, TRANSACTION_COUNT * TRANSACTION])
            for path in paths
        ]
        assert [writer.wait() for writer in writers] == [0] * len(paths)
        values = [row[0] for row in connection.execute("SELECT value FROM counts ORDER BY rowid")]
        assert values == list(range(len(paths) * TRANSACTION_COUNT))
