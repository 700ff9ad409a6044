"""The statements in a checkout of Trino. Only those that its tests spell out are found, not those that they compute."""

import re
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass
from pathlib import Path

from . import java

CASES_PER_FUNCTION = 25
_MAIN_TESTS = "core/trino-main/src/test/java/io/trino"
_QUERY = re.compile(r"[\s(]*(SELECT|WITH|VALUES|TABLE)\b", re.I)
_RUNS_A_QUERY = re.compile(r"assertQuery\w*|query|compute(Actual|Scalar)|execute")
# These ask about the engine and its catalogs, not about SQL.
_ABOUT_THE_ENGINE = re.compile(r"information_schema|\b(system|tpch|tpcds|mock|memory)\s*\.|\b(tiny|sf\d+)\.|\"\$", re.I)
_OPERATORS = {
    "ADD": "({}) + ({})",
    "SUBTRACT": "({}) - ({})",
    "MULTIPLY": "({}) * ({})",
    "DIVIDE": "({}) / ({})",
    "MODULUS": "({}) % ({})",
    "NEGATION": "-({})",
    "EQUAL": "({}) = ({})",
    "LESS_THAN": "({}) < ({})",
    "LESS_THAN_OR_EQUAL": "({}) <= ({})",
    "IDENTICAL": "({}) IS NOT DISTINCT FROM ({})",
    "SUBSCRIPT": "({})[{}]",
}


@dataclass(frozen=True)
class Case:
    # The file or the function that it comes from.
    origin: str
    sql: str
    dataset: str = "tpch"


def documentation(checkout: Path) -> Iterator[Case]:
    pages = checkout / "docs/src/main/sphinx"
    for page in sorted([*pages.glob("functions/*.md"), *pages.glob("language/*.md"), *pages.glob("sql/*.md")]):
        for block in re.findall(r"^ *```[^\n]*\n(.*?)^ *```", page.read_text(), re.M | re.S):
            block = re.sub(r"\s--\s[^\n]*", "", block)
            for piece in filter(str.strip, re.split(r";|\n\s*\n(?=\s*(?:SELECT|WITH|VALUES)\b)", block)):
                if _QUERY.match(piece):
                    yield Case(page.stem, piece.strip())
                elif page.parent.name == "functions" and re.match(r"\s*\w+\(", piece):
                    yield Case(page.stem, f"SELECT {piece.strip()}")


def _queries(files: Iterator[Path]) -> Iterator[Case]:
    for file in sorted(files):
        for call in java.calls(file.read_text()):
            texts = (text for text in call.arguments if not isinstance(text, java.Name))
            if _RUNS_A_QUERY.fullmatch(call.name) and _QUERY.match(sql := next(texts, None) or ""):
                yield Case(file.stem, sql.strip())


def query_suites(checkout: Path) -> Iterator[Case]:
    return _queries((checkout / "testing/trino-testing/src/main/java/io/trino/testing").glob("AbstractTest*.java"))


def language_tests(checkout: Path) -> Iterator[Case]:
    return _queries((checkout / _MAIN_TESTS / "sql/query").glob("Test*.java"))


def function_tests(checkout: Path) -> Iterator[Case]:
    tests = checkout / _MAIN_TESTS
    by_function = defaultdict(dict)
    for file in sorted([*tests.glob("operator/scalar/**/*Test*.java"), *tests.glob("type/Test*.java")]):
        for function, sql in _expressions(file):
            by_function[function][sql] = None
    for function, found in by_function.items():
        texts, count = list(found), min(len(found), CASES_PER_FUNCTION)
        yield from (Case(function, texts[n * len(texts) // count]) for n in range(count))


def _expressions(file: Path) -> Iterator[tuple[str, str]]:
    """Each with the function or operator that it tests."""
    calls = list(java.calls(file.read_text()))
    for position, call in enumerate(calls):
        first, *rest = call.arguments or [None]
        if first is None or any(type(text) is not str for text in rest):
            continue
        if call.name == "operator" and first in _OPERATORS:
            yield f"{first.lower()} in {file.stem}", "SELECT " + _OPERATORS[first].format(*rest)
        elif call.name == "function" and type(first) is str:
            yield first.lower(), f'SELECT "{first}"({", ".join(rest)})'
        elif call.name == "expression" and type(first) is str:
            bindings = []
            while calls[position + len(bindings) + 1].name == "binding":
                bindings.append(calls[position + len(bindings) + 1].arguments)
            if all(type(text) is str for binding in bindings for text in binding):
                names, values = (", ".join(binding[n] for binding in bindings) for n in (0, 1))
                source = f" FROM (VALUES ROW({values})) t({names})" if bindings else ""
                yield _subject(first, file), f"SELECT {first}{source}"


def _subject(expression: str, file: Path) -> str:
    called = re.match(r"(\w+) ?\(", expression.lower())
    if called and called[1] not in ("cast", "try_cast"):
        return called[1]
    return f"{'cast' if called else 'expression'} in {file.stem}"


def benchmark_queries(checkout: Path) -> Iterator[Case]:
    for dataset in ("tpch", "tpcds"):
        folder = checkout / "testing/trino-benchmark-queries/src/main/resources/sql/trino" / dataset
        for file in sorted(folder.glob("*.sql")):
            sql = re.sub(
                r'"\$\{database}"\."\$\{schema}"\.|\$\{database}\.\$\{schema}\.|\$\{prefix}', "", file.read_text()
            )
            yield Case(f"{dataset} {file.stem}", sql.replace("${scale}", "1").strip().removesuffix(";"), dataset)


SOURCES: dict[str, tuple[str, Callable[[Path], Iterator[Case]]]] = {
    "docs": ("Examples in its documentation", documentation),
    "suites": ("`AbstractTest…` query suites", query_suites),
    "language": ("Language tests", language_tests),
    "functions": (f"Function tests, at most {CASES_PER_FUNCTION} a function", function_tests),
    "tpc": ("Its TPC-H and TPC-DS texts", benchmark_queries),
}


def cases(checkout: Path, source: str) -> list[Case]:
    found = {case.sql: case for case in SOURCES[source][1](checkout)}
    return [case for case in found.values() if not _ABOUT_THE_ENGINE.search(case.sql)]
