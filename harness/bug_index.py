"""python -m harness.bug_index: writes the index of journal/bugs, and the README's known issues, from the entries."""

import re
from dataclasses import dataclass
from pathlib import Path

from . import paths

FOLDER = paths.ROOT / "journal/bugs"
# The worst comes first.
KINDS = {
    "loss": "Lost or damaged data",
    "outcome": "A write that is not what its client was told",
    "wrong": "Wrong answers",
    "hole": "Security",
    "crash": "A node ends",
    "hang": "A query or a node is stuck",
    "promise": "Other promises",
}
INDEX = """# Bugs

One entry for each bug that has been found since `6e38e5b`: how it showed, its cause, its fix and its test.
One that names no finder came up among the first fixes, from the outside checks' notes or a review. \
An open one has
a test that is [expected to fail](../../tests/known_issues/README.md). `make docs` writes this page \
from their first lines.
"""


@dataclass(frozen=True)
class Bug:
    file: str
    title: str
    kind: str
    is_open: bool


def bugs() -> list[Bug]:
    found = []
    for path in sorted(set(FOLDER.glob("*.md")) - {FOLDER / "README.md"}):
        head = re.match(rf"# (.+)\nKind: ({'|'.join(KINDS)})\. State: (fixed|open)\.", path.read_text())
        if not head:
            raise ValueError(f"{path.name} does not begin with a title, a kind and a state")
        found.append(Bug(path.name, head[1], head[2], head[3] == "open"))
    return found


def documents() -> dict[Path, str]:
    """What each should say."""
    index, known, every = INDEX, "| kind | what happens |\n|---|---|\n", bugs()
    for kind, heading in KINDS.items():
        index += f"\n## {heading}\n"
        for bug in sorted((bug for bug in every if bug.kind == kind), key=lambda bug: not bug.is_open):
            index += f"- {'**Open:** ' * bug.is_open}[{bug.title}]({bug.file})\n"
            known += f"| {heading} | [{bug.title}](journal/bugs/{bug.file}) |\n" * bug.is_open
    readme = paths.ROOT / "README.md"
    with_known = re.sub(r"\| kind \| what happens \|\n(\|.*\n)+", lambda _: known, readme.read_text())
    return {FOLDER / "README.md": index, readme: with_known}


if __name__ == "__main__":
    for path, text in documents().items():
        path.write_text(text)
