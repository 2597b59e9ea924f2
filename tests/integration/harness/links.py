"""Checks the relative links of Markdown pages."""

import re
from collections.abc import Iterable
from pathlib import Path


def read_prose(page: Path) -> str:
    return re.sub(r"(?ms)^```.*?^```", "", page.read_text())


def make_anchor(heading: str) -> str:
    return re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-")


def list_anchors(page: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", read_prose(page))
    return set(map(make_anchor, headings))


def find_broken_links(pages: Iterable[Path]) -> list[str]:
    broken_links = []
    for page in pages:
        for link in re.findall(r"\]\((?!\w+:)([^)\s]+)\)", read_prose(page)):
            name, _, anchor = link.partition("#")
            target = page.parent / name if name else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page}: {link}")
    return broken_links
