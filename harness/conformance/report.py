"""The table of verdicts, and a file for each verdict with its statements grouped by cause."""

import re
from collections import Counter, defaultdict
from dataclasses import dataclass
from pathlib import Path

from ..trino.answers import Answer, Verdict
from .sources import SOURCES, Case

# Trino accepts such a statement, and then fails on its values. An answer from us is worth a look.
VALUE_ERRORS = {"NUMERIC_VALUE_OUT_OF_RANGE", "INVALID_CAST_ARGUMENT", "INVALID_FUNCTION_ARGUMENT", "DIVISION_BY_ZERO"}
VALUE_ERRORS |= {"SUBQUERY_MULTIPLE_ROWS", "INVALID_WINDOW_FRAME"}


@dataclass
class Outcome:
    source: str
    case: Case
    # None if Trino fails.
    verdict: Verdict | None
    cause: str
    detail: str


def outcome(source: str, case: Case, verdict: Verdict | None, ours: Answer, theirs: Answer) -> Outcome:
    cause, detail = case.origin, f"  ours:  {ours}\n  Trino: {theirs}"
    if ours.error:
        message = re.sub(r"^line \d+:\d+: ", "", ours.message.partition("\n")[0])
        cause = f"{ours.error}: " + (message if ours.error == "FUNCTION_NOT_FOUND" else _blur(message))[:90]
    elif verdict is Verdict.OTHER_TYPE:
        pairs = zip(ours.types + ours.names, theirs.types + theirs.names, strict=True)
        cause = next(_blur(f"{mine} for {wanted}") for mine, wanted in pairs if mine != wanted)
    elif verdict is Verdict.DIFFERENT and len(theirs.rows) > 5:
        mine, wanted = (Counter(map(str, answer.rows)) for answer in (ours, theirs))
        detail += f"\n  only ours:  {sorted(mine - wanted)[:3]}\n  only Trino's: {sorted(wanted - mine)[:3]}"[:1000]
    return Outcome(source, case, verdict, cause, detail)


def _blur(text: str) -> str:
    return re.sub(r"\d+", "N", re.sub(r"'[^']*'", "'…'", text))


def table(outcomes: list[Outcome]) -> str:
    def line(title: str, verdicts: list[Verdict]) -> str:
        counts = Counter(verdicts)
        cells = (f"{counts[verdict]:,} ({counts[verdict] / len(verdicts):.1%})" for verdict in Verdict)
        return f"| {title} | {len(verdicts):,} | {' | '.join(cells).replace('0 (0.0%)', '0')} |"

    judged = [outcome for outcome in outcomes if outcome.verdict]
    rows = {title: [o.verdict for o in judged if o.source == source] for source, (title, _) in SOURCES.items()}
    rows["**all**"] = [outcome.verdict for outcome in judged]
    head = f"| source | statements | {' | '.join(verdict.value for verdict in Verdict)} |"
    return "\n".join([head, "|---|" + "---:|" * (len(Verdict) + 1), *(line(*row) for row in rows.items() if row[1])])


def write_lists(outcomes: list[Outcome], folder: Path) -> None:
    folder.mkdir(parents=True, exist_ok=True)
    for verdict in [*(verdict for verdict in Verdict if verdict is not Verdict.SAME), None]:
        groups = defaultdict(list)
        for outcome in outcomes:
            if outcome.verdict is verdict:
                groups[outcome.cause].append(f"[{outcome.case.origin}] {outcome.case.sql}\n{outcome.detail}\n")
        ranked = sorted(groups.items(), key=lambda group: -len(group[1]))
        text = "".join(f"## {len(cases)} {cause}\n" + "\n".join(cases) + "\n" for cause, cases in ranked)
        (folder / f"{verdict.name.lower() if verdict else 'only_trino_fails'}.txt").write_text(text)
