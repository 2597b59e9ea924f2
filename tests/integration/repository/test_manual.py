"""The manual's and the journal's links and indexes."""

import ast
import re

from harness.links import find_broken_links, make_anchor
from harness.program import REPOSITORY_DIRECTORY


def test_every_link_has_its_target() -> None:
    patterns = ["*.md", "docs/*.md", "journal/**/*.md"]
    pages = [page for pattern in patterns for page in REPOSITORY_DIRECTORY.glob(pattern)]
    assert find_broken_links(pages) == []


def test_readme_lists_every_page() -> None:
    readme = (REPOSITORY_DIRECTORY / "README.md").read_text()
    names = [page.name for page in REPOSITORY_DIRECTORY.glob("docs/*.md")]
    assert [name for name in names if f"](docs/{name})" not in readme] == []


def test_journal_index_lists_every_design_decision() -> None:
    index = (REPOSITORY_DIRECTORY / "journal/README.md").read_text()
    names = [page.name for page in REPOSITORY_DIRECTORY.glob("journal/*.md")]
    assert [name for name in names if f"]({name})" not in index] == ["README.md"]


def test_known_issues_name_exactly_the_expected_failures() -> None:
    page = (REPOSITORY_DIRECTORY / "docs/known-issues.md").read_text()
    expected_names = {
        node.name
        for path in REPOSITORY_DIRECTORY.glob("tests/integration/*/test_*.py")
        for node in ast.parse(path.read_text()).body
        if isinstance(node, ast.FunctionDef)
        and any("mark.xfail" in ast.unparse(decorator) for decorator in node.decorator_list)
    }
    assert set(re.findall(r"`(test_\w+)`", page)) == expected_names


def test_readme_ends_with_a_link_to_each_known_issue() -> None:
    page = (REPOSITORY_DIRECTORY / "docs/known-issues.md").read_text()
    expected_anchors = [make_anchor(heading) for heading in re.findall(r"(?m)^### (.*)", page)]
    section = (REPOSITORY_DIRECTORY / "README.md").read_text().rpartition("\n## ")[2]
    assert section.startswith("Known issues\n")
    anchors = re.findall(r"(?m)^- \[.*\]\(docs/known-issues\.md#(.*)\)$", section)
    assert sorted(anchors) == sorted(expected_anchors)
