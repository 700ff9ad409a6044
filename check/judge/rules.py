"""Ways to hold rows against the oracle's. Each returns what is wrong, or None.

Rows that are not `whole` are the pages of a query that did not complete. They must be part of some right answer.
"""

import math
from collections import Counter

from check.queries import LIMIT

Rows = list[tuple]
# The rules under which a result has the very columns of the oracle's.
OF_THE_ORACLES_COLUMNS = ("bag", "ordered", "some", "snapshot")


def typed(rows: Rows, expected: Rows) -> str | None:
    """To Python, and so to the other rules, 1, 1.0 and True are equal."""
    for number, columns in enumerate(zip(zip(*rows, strict=True), zip(*expected, strict=True), strict=False)):
        got, wanted = (set(map(type, column)) for column in columns)
        if strange := got - wanted - {type(None)}:
            return f"column {number} has values of {strange}, not of {wanted}"
    return None


def bag(rows: Rows, expected: Rows, whole: bool) -> str | None:
    got, wanted = Counter(rows), Counter(expected)
    if whole and dict(got) == dict(wanted):
        return None
    extra, missing = got - wanted, wanted - got if whole else Counter()
    if extra or missing:
        return f"{extra.total()} rows too many {list(extra)[:3]}, {missing.total()} missing {list(missing)[:3]}"
    return None


def ordered(rows: Rows, expected: Rows, whole: bool) -> str | None:
    if rows == (expected if whole else expected[: len(rows)]):
        return None
    return bag(rows, expected, whole) or "the rows are out of order"


def some(rows: Rows, expected: Rows, whole: bool) -> str | None:
    return bag(rows, expected, False) or _limited(rows, whole)


def tagged(rows: Rows, expected: Rows, whole: bool) -> str | None:
    """(key, count, random tag): a key that met two executions of the tags is split over two rows."""
    return bag([row[:2] for row in rows], expected, whole)


def totals(rows: Rows, expected: Rows, whole: bool) -> str | None:
    """(random bucket, count, sum): each input row is in exactly one bucket."""
    if len({row[0] for row in rows}) < len(rows):
        return "a bucket appears twice"
    got = (sum(row[1] for row in rows), sum(row[2] for row in rows))
    return f"the buckets add up to {got}, not {expected[0]}" if whole and got != expected[0] else None


def counted(rows: Rows, expected: Rows, whole: bool) -> str | None:
    """(key, float, bucket, size of the bucket)"""
    if wrong := bag([row[:1] for row in rows], [row[:1] for row in expected], whole):
        return wrong
    values = dict(expected)
    if off := [row for row in rows if not math.isclose(row[1], values[row[0]], rel_tol=1e-9)]:
        return f"{off[0]} should have the value {values[off[0][0]]}"
    return _claims_hold([(bucket, 1, size) for _, _, bucket, size in rows], whole)


def some_counted(rows: Rows, expected: Rows, whole: bool) -> str | None:
    return counted(rows, expected, False) or _limited(rows, whole) or counted(rows, [row[:2] for row in rows], whole)


def numbered(rows: Rows, expected: Rows, whole: bool) -> str | None:
    """(key, partition, sort key, row number, sum of the keys with that number): ties may be numbered in any order."""
    return (
        bag([row[:3] for row in rows], [row[:3] for row in expected], whole)
        or bag([row[1:4] for row in rows], [row[1:4] for row in expected], whole)
        or _claims_hold([(number, key, claim) for key, _, _, number, claim in rows], whole)
    )


def _limited(rows: Rows, whole: bool) -> str | None:
    return f"{len(rows)} rows for LIMIT {LIMIT}" if len(rows) > LIMIT or (whole and len(rows) < LIMIT) else None


def _claims_hold(rows: Rows, whole: bool) -> str | None:
    """Each (group, share, claim) claims that the shares in its group add up to `claim`."""
    sums, claims = Counter(), {}
    for group, share, claim in rows:
        sums[group] += share
        if claims.setdefault(group, claim) != claim:
            return f"group {group} claims both {claims[group]} and {claim}"
    for group, claim in claims.items():
        if sums[group] > claim or (whole and sums[group] < claim):
            return f"group {group} claims {claim} and has {sums[group]}"
    return None
