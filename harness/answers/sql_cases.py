"""The cases of tests/sql, in the format of its README, and what a server of Trino's protocol answers to them.

`python -m harness.answers.sql_cases URL FILE...` has that server fill in the answers that the files lack.
"""

import json
import re
import sys
from dataclasses import dataclass
from pathlib import Path

import requests

# A line that sets the zone, or a statement, perhaps its answer, and perhaps the other answer that Trino gives.
ENTRY = re.compile(r"^-- zone: (\S+)$|^(?!--|$)(.*?);(?:\s+--> ([^\n]*)(?:\n-- Trino: ([^\n]*))?)?$", re.M | re.S)
MARKS = {"extension", "approx", "named"}


@dataclass
class Case:
    sql: str
    zone: str
    marks: set[str]
    # What follows the marks. Empty if it has yet to be filled in.
    expected: str
    line: int
    # Where the case ends in its file.
    end: int
    # Trino's answer, where that is wrong and so not the expected one.
    trinos: str | None = None


def read_cases(text: str) -> list[Case]:
    cases, zone = [], "UTC"
    for entry in ENTRY.finditer(text):
        if entry[1]:
            zone = entry[1]
            continue
        words, marks = (entry[3] or "").split(" "), set()
        while words and words[0] in MARKS:
            marks.add(words.pop(0))
        line = text.count("\n", 0, entry.start()) + 1
        cases.append(Case(entry[2], zone, marks, " ".join(words), line, entry.end(), entry[4]))
    return cases


def ask(url: str, case: Case) -> str:
    """The server's answer, written as a case would have it. An error has the server's own name for it."""
    headers = {"X-Trino-User": "local", "X-Trino-Time-Zone": case.zone}
    headers["X-Trino-Client-Capabilities"] = "PARAMETRIC_DATETIME"
    document = requests.post(f"{url}/v1/statement", data=case.sql.encode(), headers=headers, timeout=60).json()
    columns, rows = [], []
    while "error" not in document:
        columns = document.get("columns", columns)
        rows += document.get("data", [])
        if "nextUri" not in document:
            types = (f"{it['name']} {it['type']}" if "named" in case.marks else it["type"] for it in columns)
            return f"{', '.join(types)} | {json.dumps(rows, ensure_ascii=False)}"
        document = requests.get(document["nextUri"], headers=headers, timeout=60).json()
    return f"fails {document['error']['errorName']}: {document['error']['message'].splitlines()[0]}"


def fill_in(url: str, file: Path) -> None:
    text = file.read_text()
    for case in reversed(read_cases(text)):
        if not case.expected:
            answer = ask(url, case)
            if answer.startswith("fails"):
                print(f"{file}:{case.line}: {case.sql}\n    {answer}")
                continue
            arrow = "" if case.marks else "\n-->" if len(case.sql) + len(answer) > 114 else " -->"
            text = f"{text[: case.end]}{arrow} {answer}{text[case.end :]}"
    file.write_text(text)


if __name__ == "__main__":
    for name in sys.argv[2:]:
        fill_in(sys.argv[1], Path(name))
