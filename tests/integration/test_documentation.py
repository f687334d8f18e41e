"""The manual and the journal refer only to files and sections that exist, and the tutorial runs."""

import os
import re
from pathlib import Path

from harness.programs import BUILD_DIRECTORY, run_program

ROOT_DIRECTORY = Path(__file__).parents[2]
MANUAL_PAGES = [*ROOT_DIRECTORY.glob("*.md"), *ROOT_DIRECTORY.glob("docs/**/*.md"),
                ROOT_DIRECTORY / "specs/README.md"]


def read_prose(page):
    return re.sub(r"```.*?```", "", page.read_text(), flags=re.DOTALL)


def list_anchors(page):
    headings = re.findall(r"^#+ (.*)", read_prose(page), re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


def test_links_resolve():
    broken_links = []
    for page in [*MANUAL_PAGES, *ROOT_DIRECTORY.glob("journal/**/*.md")]:
        for path, anchor in re.findall(r"\]\((?!https?:)([^)#]*)#?([^)]*)\)", read_prose(page)):
            target = page.parent / path if path else page
            if not target.exists() or (anchor and anchor not in list_anchors(target)):
                broken_links.append(f"{page.relative_to(ROOT_DIRECTORY)}: {path}#{anchor}")
    assert not broken_links, "\n".join(broken_links)


def test_source_paths_in_the_manual_exist():
    pattern = r"`((?:src|tools|tests|benchmarks|scenarios|scripts|specs|packaging|cmake)/[a-z0-9_./-]*)[` ]"
    paths = {path for page in MANUAL_PAGES for path in re.findall(pattern, read_prose(page))}
    assert paths
    assert [path for path in paths if not (ROOT_DIRECTORY / path).exists()] == []


def test_the_readme_links_every_page():
    readme = (ROOT_DIRECTORY / "README.md").read_text()
    pages = [str(page.relative_to(ROOT_DIRECTORY)) for page in ROOT_DIRECTORY.glob("docs/**/*.md")]
    assert [page for page in pages if f"]({page})" not in readme] == []


def test_getting_started(make_cluster):
    cluster = make_cluster()
    text = (ROOT_DIRECTORY / "docs/getting-started.md").read_text()
    _build_block, *blocks = re.findall(r"```sh\n(.*?)```", text, re.DOTALL)
    script = "".join(blocks).replace("/tmp/handoff", str(cluster.directory))
    search_path = f"{BUILD_DIRECTORY / 'bin'}:{os.environ['PATH']}"
    result = run_program("bash", "-ec", script, environment={"PATH": search_path})
    assert "host-0 is safe to reboot" in result.stderr
    assert "read 1048576/1048576 bytes" in result.stdout
