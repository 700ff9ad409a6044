"""Text that is not UTF-8 fails no reader from whom a filter or a mask hides it, and is exact for the others."""

from collections.abc import Callable

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Client
from harness.known_issues import outcome

TOWNS = [b"Paris", b"caf\xe8", b"caf\xe9", "Köln \ufffd".encode()]
CAFE = "caf\ufffd"
VISIBLE = 'filter = "id = 0 OR id IN (SELECT id FROM holdfast.default.{})"'.format
RULES = {
    "sound": VISIBLE("last"),
    "invalid": VISIBLE("middle"),
    "initials": """masks = { town = "substr(town, 1, 1) || '***'" }""",
    "endings": 'masks = { town = "substr(town, 4)" }',
    "hashes": VISIBLE("last") + ', masks = { town = "to_hex(md5(to_utf8(town)))" }',
    "invalid_hashes": 'masks = { town = "to_hex(md5(to_utf8(town)))" }',
}


@pytest.fixture
def ask(cluster_with_users, security, tables, tmp_path) -> Callable:
    contents = {key: {"id": range(4), "town": pa.array(TOWNS).view(pa.string())} for key in [*RULES, "open"]}
    for name, columns in (contents | {"last": {"id": [3]}, "middle": {"id": [1, 2]}}).items():
        (tables / name).mkdir()
        pq.write_table(pa.table(columns), tables / name / "0.parquet")
    rules = [f'{{ table = "{table}", allow = ["read"], {rule} }}' for table, rule in RULES.items()]
    (tmp_path / "access.toml").write_text(f'rule = [{", ".join(rules)}, {{ allow = ["read", "write"] }}]')
    settings = {"access": tmp_path / "access.toml", "catalog": f"w=warehouse:{tmp_path}/w"}
    bob: Client = cluster_with_users(coordinator=settings).client(token=security.tokens["bob"])
    return lambda sql: outcome(bob, sql)


def test_what_is_hidden_fails_no_query(ask):
    assert ask("SELECT DISTINCT lower(town) FROM sound ORDER BY 1") == [("köln \ufffd",), ("paris",)]
    assert ask("SELECT cardinality(array_agg(DISTINCT town)), count(to_utf8(town)) FROM sound") == [(2, 2)]
    assert ask("SELECT array_agg(DISTINCT town) FROM sound WHERE id = 1") == [(None,)]
    assert ask("CREATE TABLE w.default.copy AS TABLE sound") == [(2,)]
    assert ask("SELECT DISTINCT lower(town) FROM initials ORDER BY 1") == [("c***",), ("k***",), ("p***",)]
    assert ask("SELECT count(DISTINCT town) FROM hashes") == [(2,)]


def test_what_is_visible_is_exact(ask):
    assert ask("SELECT town, length(town) FROM invalid GROUP BY 1 ORDER BY 1") == [("Paris", 5), (CAFE, 4), (CAFE, 4)]
    assert ask("SELECT a.id, b.id FROM invalid a JOIN open b USING (town) ORDER BY 1") == [(0, 0), (1, 1), (2, 2)]
    assert ask("SELECT upper(town) FROM invalid WHERE id = 1") == [("CAF\ufffd",)]
    assert ask("SELECT town FROM endings WHERE id = 1") == [("\ufffd",)]
    for sql in [
        "SELECT count(DISTINCT lower(town)) FROM invalid",
        "SELECT count(*) + 1 FROM invalid a JOIN open b ON a.town = lower(b.town)",
        "CREATE TABLE w.default.copy AS TABLE invalid",
        "SELECT count(DISTINCT town) FROM w.default.copy",
        "SELECT count(DISTINCT town) FROM endings WHERE id < 3",
        "SELECT count(DISTINCT upper(town)) FROM endings WHERE id < 3",
        "SELECT count(DISTINCT town) FROM invalid_hashes WHERE id < 3",
    ]:
        assert ask(sql) == [(3,)], sql
