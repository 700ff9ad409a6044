"""The answers written in tests/sql are a real Trino's, and a cluster gives the same through Trino's protocol.

The Rust test `cases` runs the same files in one process, which is quicker but has no coordinator to spell the values.
"""

import json
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path

import pytest

from harness import Cluster
from harness.answers.sql_cases import Case, ask, read_cases
from harness.trino.answers import same_rows

FILES = sorted((Path(__file__).parent / "sql").glob("*.sql"))
each_file = pytest.mark.parametrize("file", FILES, ids=[file.stem for file in FILES])


@pytest.fixture(scope="module")
def holdfast_url(tmp_path_factory) -> Iterator[str]:
    with Cluster(tmp_path_factory.mktemp("cases"), tmp_path_factory.mktemp("no-tables")) as cluster:
        yield cluster.start(workers=2).urls()[0]


def is_as_written(case: Case, answer: str) -> bool:
    if case.expected.startswith("fails") or answer.startswith("fails"):
        return case.expected.startswith("fails") == answer.startswith("fails")
    (types, rows), (written_types, written_rows) = (text.split(" | ", 1) for text in (answer, case.expected))
    tolerance = 1e-9 if "approx" in case.marks else 0
    return types == written_types and same_rows(case.sql, json.loads(rows), json.loads(written_rows), tolerance)


def check(file: Path, url: str, wanted: Callable[[Case], bool], passes: Callable[[Case, str], bool]) -> None:
    cases = list(filter(wanted, read_cases(file.read_text())))
    with ThreadPoolExecutor(4) as pool:
        answers = pool.map(lambda case: ask(url, case), cases)
    wrong = [
        f"{file.name}:{case.line}: {case.sql}\n  written: {case.expected}\n  given:   {answer}"
        for case, answer in zip(cases, answers, strict=True)
        if not passes(case, answer)
    ]
    assert not wrong, "\n".join(wrong)


@each_file
@pytest.mark.xdist_group("trino")
def test_trino_gives_the_written_answers(file, trino_url):
    def passes(case: Case, answer: str) -> bool:
        if case.trinos:
            return is_as_written(replace(case, expected=case.trinos), answer) and not is_as_written(case, answer)
        return not answer.startswith("fails") if case.expected.startswith("refused") else is_as_written(case, answer)

    check(file, trino_url, lambda case: "extension" not in case.marks, passes)


@each_file
@pytest.mark.xdist_group("cases")
def test_a_cluster_gives_the_written_answers(file, holdfast_url):
    def passes(case: Case, answer: str) -> bool:
        is_refusal = case.expected.startswith("refused")
        return answer.startswith("fails NOT_SUPPORTED") if is_refusal else is_as_written(case, answer)

    check(file, holdfast_url, lambda _: True, passes)
