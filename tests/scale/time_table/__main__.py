"""Print Markdown tables of where the time of one `main-job --time-table` run went."""

import argparse
from pathlib import Path

from scale.time_table import tables
from scale.time_table.run import Run


def main() -> None:
    parser = argparse.ArgumentParser(prog="scale.time_table", description=__doc__)
    parser.add_argument("reports", type=Path, nargs="+", help="each host's report.json[.gz]")
    parser.add_argument("--functions", type=int, default=0, help="profile rows of each process")
    options = parser.parse_args()
    run = Run(options.reports)
    for make_table in tables.TABLES:
        print(tables.format_table(make_table(run)))
    if options.functions:
        print(tables.format_table(tables.list_functions(run, options.functions)))


if __name__ == "__main__":
    main()
