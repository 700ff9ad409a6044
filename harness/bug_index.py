"""python -m harness.bug_index: writes every list of bugs from the entries in journal/bugs.

The lists are docs/known-issues.md, the README's last section, and the index of each folder of entries.
journal/bugs/README.md describes an entry's fields.
"""

import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from os.path import relpath
from pathlib import Path

from . import paths

FOLDER = paths.ROOT / "journal/bugs"
README = paths.ROOT / "README.md"
KNOWN_ISSUES = paths.ROOT / "docs/known-issues.md"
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
# The README names each open bug of these kinds, and only counts the others.
RISKS_TO_DATA = ("loss", "outcome", "wrong")
# The folders of fixed bugs.
AREAS = {
    "sql": "SQL and its execution",
    "tables": "Reading tables",
    "writes": "Writing tables",
    "recovery": "Scheduling and recovery",
    "cluster": "The ledger, the store and running a cluster",
    "sharing": "Limits and sharing a fleet",
    "security": "Security",
    "clients": "Clients and the console",
}
# Most open bugs are of the last kind, so the known issues divide those by the first word of their entries' names.
SUBJECTS = {
    "sql": "SQL",
    "exec": "SQL",
    "tables": "Tables and writes",
    "writes": "Tables and writes",
    "security": "Access rules",
}
OTHER_SUBJECT = "Scheduling and recovery"

INDEX_HEAD = f"""# Bugs

Each bug has an entry: how it showed, its cause, its fix and its test. The open ones are in this folder, and
[the known issues](../../docs/known-issues.md) list them. When one is fixed, its entry moves to its area's folder.

`make docs` writes every list of bugs, this page too, from these parts of an entry:

| part | what it holds |
|---|---|
| The first line | `# ` and what goes wrong, in a sentence |
| The second line | `Kind: KIND. State: open.` or `fixed.` The kinds are {", ".join(f"`{kind}`" for kind in KINDS)}. |
| `**Workaround.**` | What a user can do about this bug |
| `**Precaution.**` | For the first three kinds: its heading in the README, shared by bugs with equal text. \
Without one, the workaround is the heading. |

## Fixed bugs
"""
KNOWN_ISSUES_HEAD = """# Known issues

These are the open bugs, the worst kinds first, each with its workaround. Each links to its cause, and has a test \
that is [expected to fail](../tests/known_issues/README.md), or says why not. `make docs` writes this page from \
[journal/bugs](../journal/bugs/README.md), which has the fixed bugs too.
"""
README_HEADING = "\n## Before you trust it with data\n"
NO_PRECAUTION = "No precaution is known."


@dataclass(frozen=True)
class Bug:
    path: Path
    title: str
    kind: str
    is_open: bool
    workaround: str
    precaution: str

    @property
    def section(self) -> str:
        """Its heading among the known issues."""
        if self.kind != "promise":
            return KINDS[self.kind]
        return SUBJECTS.get(self.path.name.split("-")[0], OTHER_SUBJECT)

    def link(self, page: Path) -> str:
        return f"[{self.title}]({relpath(self.path, page.parent)})"

    def quoted(self, text: str, page: Path) -> str:
        """Some of the entry's text, with its relative links as `page` needs them."""
        return re.sub(r"\]\((?!\w+:)([^)]+)\)", lambda to: f"]({relpath(self.path.parent / to[1], page.parent)})", text)


def paragraph(entry: str, label: str) -> str:
    """The paragraph of an entry that begins with `**label.**`, in one line."""
    return " ".join("".join(re.findall(rf"(?m)^\*\*{label}\.\*\*((?:.+\n)+)", entry)).split())


def bugs() -> list[Bug]:
    found = []
    for path in sorted(path for path in FOLDER.rglob("*.md") if path.name != "README.md"):
        text = path.read_text()
        head = re.match(rf"# (.+)\nKind: ({'|'.join(KINDS)})\. State: (fixed|open)\.", text)
        if not head:
            raise ValueError(f"{path.name} does not begin with a title, a kind and a state")
        advice = paragraph(text, "Workaround"), paragraph(text, "Precaution")
        found.append(Bug(path, head[1], head[2], head[3] == "open", *advice))
    return found


def area_index(page: Path, title: str, fixed: list[Bug]) -> str:
    text = f"# Fixed bugs: {title}\n\n`make docs` writes this page from [the entries](../README.md).\n"
    for kind, heading in KINDS.items():
        if rows := [f"- {bug.link(page)}\n" for bug in fixed if bug.kind == kind and bug.path.parent == page.parent]:
            text += f"\n## {heading}\n{''.join(rows)}"
    return text


def index(fixed: list[Bug]) -> str:
    counts = Counter(bug.path.parent.name for bug in fixed)
    areas = [f"- [{title}]({area}/README.md): {counts[area]}\n" for area, title in AREAS.items()]
    not_moved = [f"- {bug.link(FOLDER / 'README.md')}\n" for bug in fixed if bug.path.parent.name not in AREAS]
    return INDEX_HEAD + "".join(areas + not_moved)


def known_issues(still_open: list[Bug]) -> str:
    text = KNOWN_ISSUES_HEAD
    for section in dict.fromkeys([*KINDS.values(), *SUBJECTS.values(), OTHER_SUBJECT]):
        rows = [
            f"- {bug.link(KNOWN_ISSUES)}. {bug.quoted(bug.workaround, KNOWN_ISSUES)}".rstrip() + "\n"
            for bug in still_open
            if bug.section == section
        ]
        if rows:
            text += f"\n## {section}\n{''.join(rows)}"
    return text


def risks_to_data(still_open: list[Bug]) -> str:
    """The README's last section: the worst open bugs by what a user must do, and the counts of the others."""
    risks = [bug for kind in RISKS_TO_DATA for bug in still_open if bug.kind == kind]
    groups: dict[str, list[Bug]] = defaultdict(list)
    for bug in risks:
        groups[bug.quoted(bug.precaution or bug.workaround or NO_PRECAUTION, README)].append(bug)
    text = README_HEADING
    text += f"These {len(risks)} open bugs can lose data, give a wrong row or report a false outcome. "
    text += "Each stands under what you can do about it.\n"
    for precaution, group in sorted(groups.items(), key=lambda item: (item[0] == NO_PRECAUTION, -len(item[1]))):
        text += f"\n**{precaution}**\n" + "".join(f"- {bug.link(README)}\n" for bug in group)
    others = Counter(bug.kind for bug in still_open if bug.kind not in RISKS_TO_DATA)
    counts = "; ".join(f"{heading.lower()}, {others[kind]}" for kind, heading in KINDS.items() if others[kind])
    text += f"\nAnother {others.total()} bugs are open: {counts}. "
    return text + "[The known issues](docs/known-issues.md) list them all, with workarounds.\n"


def documents() -> dict[Path, str]:
    """What each generated page should say."""
    every = bugs()
    still_open, fixed = [bug for bug in every if bug.is_open], [bug for bug in every if not bug.is_open]
    area_pages = {FOLDER / area / "README.md": title for area, title in AREAS.items()}
    return {
        README: README.read_text().partition(README_HEADING)[0] + risks_to_data(still_open),
        KNOWN_ISSUES: known_issues(still_open),
        FOLDER / "README.md": index(fixed),
        **{page: area_index(page, title, fixed) for page, title in area_pages.items()},
    }


if __name__ == "__main__":
    for path, text in documents().items():
        path.write_text(text)
