"""SQL that nobody here wrote: DataFusion's sqllogictest corpus, on a cluster. Run with -s to see the counts."""

from collections import Counter

import pyarrow as pa
import pytest

from harness.sqllogic import replay_corpus, summary
from harness.sqllogic.answers import same_answer, without_limit


def test_the_corpus_gets_no_wrong_answer(tmp_path, trino_url):
    outcomes = replay_corpus(tmp_path, trino_url)
    print(summary(outcomes))

    faults = [one for one in outcomes if one.verdict == "different" or one.reason == "INTERNAL"]
    assert not faults, "\n\n".join(f"{one.record.place}\n{one.record.sql}\n{one.detail}" for one in faults)
    verdicts, reasons = Counter(one.verdict for one in outcomes), Counter(one.reason for one in outcomes)
    assert verdicts["same"] >= 6_700
    assert reasons["in several tasks"] >= 3_780
    # docs/internals/sql-tests.md says what they are.
    assert verdicts["refused"] <= 390
    assert reasons["its answer depends on the order of a table's rows"] <= 25


@pytest.mark.parametrize(
    ("sql", "right", "wrong"),
    [
        ("SELECT k FROM t", [2, 1, 2], [1, 1, 2]),
        ("SELECT k FROM t ORDER BY k", [1, 2, 2], [2, 1, 2]),
        ("SELECT k FROM t ORDER BY 1, abs(v) LIMIT 3", [1, 2, 2], [2, 2, 1]),
        ("SELECT k FROM (SELECT k FROM t ORDER BY k)", [2, 2, 1], [1, 2]),
    ],
)
def test_the_comparison_can_fail(sql, right, wrong):
    expected = pa.table({"k": [1, 2, 2]})
    assert same_answer(sql, pa.table({"k": right}), expected)
    assert not same_answer(sql, pa.table({"k": wrong}), expected)


def test_a_limit_leaves_a_choice_only_where_the_answer_shows_its_order():
    assert without_limit("SELECT k FROM t ORDER BY k LIMIT 2", ["k"]) == "SELECT k FROM t ORDER BY k "
    assert without_limit("SELECT k FROM t ORDER BY v LIMIT 2", ["k"]) is None
    assert without_limit("SELECT k FROM t ORDER BY abs(k) LIMIT 2", ["k"]) is None
