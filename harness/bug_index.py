"""python -m harness.bug_index: writes the index of journal/bugs, and the README's known issues, from the entries."""

import re
from dataclasses import dataclass
from pathlib import Path
from posixpath import normpath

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
a test that is [expected to fail](../../tests/known_issues/README.md), or says why not. `make docs` writes this page \
from their first lines.
"""
KNOWN_HEADING = "\n## Known issues\n"
KNOWN = """These are the open bugs, the worst kinds first. Each links to its cause, and has a test that is
[expected to fail](tests/known_issues/README.md), or says why not. `make docs` writes this list from \
[journal/bugs](journal/bugs/README.md), which has the fixed bugs too.
"""
# Most open bugs are of the last kind, so the known issues divide those by the first word of their entries' names.
AREAS = {
    "sql": "SQL",
    "exec": "SQL",
    "tables": "Tables and writes",
    "writes": "Tables and writes",
    "security": "Access rules",
}
OTHER_AREA = "Scheduling and recovery"


@dataclass(frozen=True)
class Bug:
    file: str
    title: str
    kind: str
    is_open: bool
    workaround: str

    @property
    def section(self) -> str:
        """Its heading among the known issues."""
        return AREAS.get(self.file.split("-")[0], OTHER_AREA) if self.kind == "promise" else KINDS[self.kind]


def linked_from_root(text: str) -> str:
    """An entry's text, with its relative links as the README needs them."""
    return re.sub(r"\]\((?!\w+:)([^)]+)\)", lambda link: f"]({normpath(f'journal/bugs/{link[1]}')})", text)


def bugs() -> list[Bug]:
    found = []
    for path in sorted(set(FOLDER.glob("*.md")) - {FOLDER / "README.md"}):
        text = path.read_text()
        head = re.match(rf"# (.+)\nKind: ({'|'.join(KINDS)})\. State: (fixed|open)\.", text)
        if not head:
            raise ValueError(f"{path.name} does not begin with a title, a kind and a state")
        workaround = " ".join("".join(re.findall(r"(?m)^\*\*Workaround\.\*\*((?:.+\n)+)", text)).split())
        found.append(Bug(path.name, head[1], head[2], head[3] == "open", linked_from_root(workaround)))
    return found


def index(every: list[Bug]) -> str:
    page = INDEX
    for kind, heading in KINDS.items():
        page += f"\n## {heading}\n"
        for bug in sorted((bug for bug in every if bug.kind == kind), key=lambda bug: not bug.is_open):
            page += f"- {'**Open:** ' * bug.is_open}[{bug.title}]({bug.file})\n"
    return page


def known_issues(every: list[Bug]) -> str:
    page = KNOWN_HEADING + KNOWN
    for section in dict.fromkeys([*KINDS.values(), *AREAS.values(), OTHER_AREA]):
        rows = [
            f"- [{bug.title}](journal/bugs/{bug.file}). {bug.workaround}".rstrip() + "\n"
            for bug in every
            if bug.is_open and bug.section == section
        ]
        if rows:
            page += f"\n### {section}\n{''.join(rows)}"
    return page


def documents() -> dict[Path, str]:
    """What each generated page should say."""
    every = bugs()
    readme = paths.ROOT / "README.md"
    by_hand = readme.read_text().partition(KNOWN_HEADING)[0]
    return {FOLDER / "README.md": index(every), readme: by_hand + known_issues(every)}


if __name__ == "__main__":
    for path, text in documents().items():
        path.write_text(text)
