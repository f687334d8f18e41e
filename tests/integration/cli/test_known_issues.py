"""The open bugs of the README are exactly the bugs that have an expected-failure test."""

import re
from pathlib import Path

ROOT = Path(__file__).parents[3]


def test_every_known_issue_has_an_expected_failure_and_a_journal_entry():
    section = (ROOT / "README.md").read_text().partition("## Known issues")[2].partition("\n## ")[0]
    listed_names = set(re.findall(r"^\| `(\w+)` \|", section, re.MULTILINE))
    sources = [path.read_text() for pattern in ("*.cc", "*.py") for path in (ROOT / "tests").rglob(pattern)]
    marked_names = set(re.findall(r'(?:EXPECT_KNOWN_BUG|mark\.known_bug)\(\s*"(\w+)"', "".join(sources)))
    assert listed_names == marked_names
    journal_names = {path.stem.replace("-", "_") for path in (ROOT / "journal").rglob("*.md")}
    assert listed_names <= journal_names
