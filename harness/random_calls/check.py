"""Makes a call on both engines: here over columns, over constants, and over a column beside constants."""

from collections.abc import Iterator

from ..trino.answers import Answer, Endpoint, Verdict, judge
from .calls import Call
from .known import is_known

# Trino refuses the values. With any other error it refuses the types, or has a defect.
BAD_VALUE = {"DIVISION_BY_ZERO", "INVALID_CAST_ARGUMENT", "INVALID_FUNCTION_ARGUMENT", "NUMERIC_VALUE_OUT_OF_RANGE"}
BAD_TYPES = {"FUNCTION_NOT_FOUND", "TYPE_MISMATCH", "AMBIGUOUS_FUNCTION_CALL", "INVALID_LITERAL"}
_NAMES = [f"c{position}" for position in range(10)]


def differences(call: Call, holdfast: Endpoint, trino: Endpoint) -> list[str]:
    found = (_over_all_rows if call.statements else _row_by_row)(call, holdfast, trino)
    return [
        f"{sql}\n  here:  {ours}\n  Trino: {theirs}" for sql, ours, theirs in found if not is_known(sql, ours, theirs)
    ]


def _over_all_rows(call: Call, holdfast: Endpoint, trino: Endpoint) -> Iterator[tuple[str, Answer, Answer]]:
    for statement in call.statements:
        sql = f"WITH t AS (SELECT * FROM {_table(call.rows)}) {statement.replace('@', call.of(_NAMES))}"
        ours, theirs = holdfast.ask(sql), trino.ask(sql)
        if theirs.error:
            if ours.shows_a_defect or (theirs.error in BAD_VALUE and not ours.error):
                yield sql, ours, theirs
        elif judge("", ours, theirs, lambda _, theirs=theirs: theirs) is not Verdict.SAME:
            yield sql, ours, theirs


def _row_by_row(call: Call, holdfast: Endpoint, trino: Endpoint) -> Iterator[tuple[str, Answer, Answer]]:
    answers, agreed = _trinos_answers(call, trino), []
    for row, theirs in zip(call.rows, answers, strict=False):
        sql = f"SELECT {call.of(row)} AS v"
        ours = holdfast.ask(sql)
        should_have_failed = theirs.error in BAD_VALUE and not ours.error
        if ours.shows_a_defect or should_have_failed or (not theirs.error and not _is_same(ours, theirs)):
            yield sql, ours, theirs
        elif not theirs.error:
            agreed.append((row, theirs))
    if not agreed or not call.rows[0]:
        return
    rows, first = [row for row, _ in agreed], agreed[0][1]
    together = Answer(first.names, first.types, [theirs.rows[0] for _, theirs in agreed])
    forms = [(_over(call.of(_NAMES), rows), together)]
    for place, (row, theirs) in enumerate(agreed[:4] if len(rows[0]) > 1 else []):
        place %= len(row)
        mixed = call.of([*row[:place], _NAMES[0], *row[place + 1 :]])
        forms.append((_over(mixed, [[row[place]]] * 2), Answer(theirs.names, theirs.types, theirs.rows * 2)))
    for sql, theirs in forms:
        if not _is_same(ours := holdfast.ask(sql), theirs):
            yield sql, ours, theirs


def _over(expression: str, rows: list[list[str]]) -> str:
    return f"SELECT {expression} AS v FROM {_table(rows)} ORDER BY n"


def _table(rows: list[list[str]]) -> str:
    values = ", ".join(f"({', '.join([str(number), *row])})" for number, row in enumerate(rows))
    names = ", ".join(["n", *_NAMES[: len(rows[0])]])
    return f"(VALUES {values}) v({names})"


def _trinos_answers(call: Call, trino: Endpoint) -> list[Answer]:
    """One for each row, from one query if it can be. None if Trino does not have the call."""
    expression = call.of(_NAMES)
    together = trino.ask(_over(f"try(ROW({expression})) IS NULL, try({expression})", call.rows))
    if together.error in BAD_TYPES:
        return []
    if together.error:
        return [trino.ask(f"SELECT {call.of(row)} AS v") for row in call.rows]
    refused = Answer(error="INVALID_FUNCTION_ARGUMENT", message="or another that try catches")
    return [refused if failed else Answer(["v"], together.types[1:], [[value]]) for failed, value in together.rows]


def _is_same(ours: Answer, theirs: Answer) -> bool:
    """Row for row, with floats alike but for their last digits."""
    if ours.error or len(ours.rows) != len(theirs.rows):
        return False
    pairs = ((Answer(side.names, side.types, [side.rows[n]]) for side in (ours, theirs)) for n in range(len(ours.rows)))
    return all(judge("", *pair, ask_trino=lambda _: theirs) is Verdict.SAME for pair in pairs)
