"""The tables and queries of a race, and their right answers."""

import hashlib
import pickle
import re
from dataclasses import dataclass, field
from pathlib import Path

from harness import Oracle, tpc
from harness.answers.compare import Expected
from harness.paths import DATA, build_once

from ..cold.queries import UNJUDGED
from ..cold.tables import Tables
from ..freight import tables as freight
from ..options import Options
from . import encodings, text, web_log

WORKLOADS = [
    "web-log",
    "cliffs",
    "functions",
    "operators",
    "shapes",
    "analysts",
    "unseen",
    "encodings",
    "text",
    "freight",
    *tpc.QUERY_NAMES,
]
FREIGHT_SCALE, FREIGHT_SEED = 2, 4


@dataclass
class Query:
    sql: str
    # For the peers whose dialects differ, by their names.
    wordings: dict[str, str] = field(default_factory=dict)

    def worded_for(self, engine: str) -> str:
        return self.wordings.get(engine, self.sql)


def tables(options: Options) -> Path:
    if options.workload in tpc.QUERY_NAMES:
        return Tables(options.scale, options.layout, options.workload).on_this_machine()
    if options.workload == "freight":
        return freight.tables(FREIGHT_SCALE, FREIGHT_SEED, "lake")
    if options.workload == "text":
        return text.tables()
    return encodings.tables(options.rows) if options.workload == "encodings" else web_log.tables(options.rows)


def queries(options: Options) -> dict[str, Query]:
    if options.workload in tpc.QUERY_NAMES and not options.file:
        texts, unjudged = tpc.queries(options.workload), UNJUDGED[options.workload]
        found = {name: Query(sql) for name, sql in texts.items() if name not in unjudged}
    elif options.workload == "encodings" and not options.file:
        found = {name: Query(sql) for name, sql in encodings.QUERIES.items()}
    elif options.workload == "text" and not options.file:
        found = {name: Query(sql, {"duckdb": theirs}) for name, (sql, theirs) in text.queries().items()}
    else:
        found = _read_queries(options.file or Path(__file__).with_name(f"{options.workload}.sql"))
    return {name: query for name, query in found.items() if re.search(options.match, name)}


def expected(folder: Path, query: Query, threads: int) -> Expected:
    """DuckDB's answer over the tables in `folder`. It is kept on disk, since it costs as much as a run."""
    sql = query.worded_for("duckdb")

    def build(kept: Path) -> None:
        (kept / "answer").write_bytes(pickle.dumps(Oracle(folder, threads=threads).expected(sql)))

    kept = build_once(DATA / "answers" / folder.name / hashlib.sha256(sql.encode()).hexdigest(), build)
    return pickle.loads((kept / "answer").read_bytes())


def _read_queries(file: Path) -> dict[str, Query]:
    """`-- name` starts a query, and a later `-- name @peer` starts its wording for that peer."""
    found: dict[str, Query] = {}
    for name, peer, sql in re.findall(r"^-- (\w+)(?: @(\w+))?\n(.*?);$", file.read_text(), re.MULTILINE | re.DOTALL):
        if peer:
            found[name].wordings[peer] = sql
        else:
            found[name] = Query(sql)
    return found
