"""Checks a saved record: python3 -m checker.audit events.jsonl"""

import sys
from pathlib import Path

from checker.audit.checks import check_record
from checker.audit.events import read_events

violations = list(check_record(read_events(Path(sys.argv[1]))))
print(*violations, f"violation_count={len(violations)}", sep="\n")
sys.exit(bool(violations))
