"""The documents point at things that exist."""

import re
import subprocess
from collections import Counter
from pathlib import Path

import pytest

from harness import bug_index, paths

FOLDERS = ("docs", "journal", "check", "tests", "deploy")
DOCUMENTS = [*paths.ROOT.glob("*.md"), *(file for name in FOLDERS for file in (paths.ROOT / name).rglob("*.md"))]

# Open bugs that no quick and steady test can show. Each entry says why.
OPEN_WITHOUT_A_TEST = {
    "promises-reclaims-still-add-cpu-time.md",
    "security-siege-slows-other-users.md",
}


def prose(document: Path) -> str:
    return re.sub(r"(?s)```.*?```", "", document.read_text())


def anchors(document: Path) -> set[str]:
    headings = re.findall(r"(?m)^#+ (.*)", prose(document))
    slugs = Counter(re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings)
    return {f"{slug}-{n}" if n else slug for slug, count in slugs.items() for n in range(count)}


@pytest.mark.parametrize("reference", ["settings", "functions"])
def test_a_generated_reference_is_current(reference):
    printed = subprocess.check_output([paths.BINARY, reference], text=True)
    assert (paths.ROOT / f"docs/{reference}.md").read_text() == printed, "run `make docs`"


def test_every_link_leads_to_a_file_and_a_heading():
    broken = []
    for document in DOCUMENTS:
        for file, anchor in re.findall(r"\]\((?!\w+:)([^)#]*)#?([^)]*)\)", re.sub(r"`[^`\n]*`", "", prose(document))):
            target = document.parent / file if file else document
            if not target.exists() or (anchor and target.suffix == ".md" and anchor not in anchors(target)):
                broken.append(f"{document.relative_to(paths.ROOT)}: {file}#{anchor}")
    assert not broken, "\n".join(broken)


def test_every_image_is_shown_by_a_document():
    text = "".join(document.read_text() for document in DOCUMENTS)
    images = [image for name in ("docs", "journal") for image in (paths.ROOT / name).rglob("*.png")]
    assert [image.name for image in images if f"/{image.name})" not in text] == []


def test_the_journal_lists_every_entry():
    listed = (paths.ROOT / "journal/README.md").read_text()
    entries = {entry.name for entry in (paths.ROOT / "journal").glob("*.md")} - {"README.md"}
    assert sorted(name for name in entries if f"({name})" not in listed) == []


def test_the_index_of_bugs_and_the_known_issues_are_current():
    assert [path.name for path, text in bug_index.documents().items() if path.read_text() != text] == [], "make docs"


def test_the_open_bugs_are_those_with_an_expected_failure():
    files = [*paths.ROOT.glob("tests/known_issues/*.py"), *paths.ROOT.glob("crates/*/tests/known_issues.rs")]
    tests = "".join(path.read_text() for path in files)
    tested = set(re.findall(r"journal/bugs/([\w-]+\.md)", tests))
    assert not tested & OPEN_WITHOUT_A_TEST
    assert tested | OPEN_WITHOUT_A_TEST == {bug.path.name for bug in bug_index.bugs() if bug.is_open}


def test_the_map_names_files_that_exist():
    named = re.findall(r"`(\w+)/([\w/]+\.rs)`", (paths.ROOT / "ARCHITECTURE.md").read_text())
    places = {f"{first}/{rest}": [f"crates/{first}/src/{rest}", f"{first}/{rest}"] for first, rest in named}
    assert [name for name, where in places.items() if not any((paths.ROOT / it).exists() for it in where)] == []


def test_the_list_of_promises_names_checks_that_exist():
    checks = " ".join(re.findall(r"(?m)^\| [A-Z]\d+ \|.*\|(.+)\|$", (paths.ROOT / "docs/guarantees.md").read_text()))
    judge = "".join(file.read_text() for file in (paths.ROOT / "check/judge").glob("*.py"))
    named = re.findall(r"`([\w/.]+)`", checks)
    assert named
    assert [name for name in named if not ((paths.ROOT / "tests" / name).is_file() or f"def {name}(" in judge)] == []
