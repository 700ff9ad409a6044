"""No change of names widens what `bob` may see or write, and everyday rebuilds keep working."""

import functools
import shutil
from collections.abc import Iterator

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import Cluster, QueryFailed, wait_until
from harness.cluster.security import Security
from harness.known_issues import outcome

pytestmark = pytest.mark.xdist_group("renames_and_rules")

DENIED = "PERMISSION_DENIED"
RULES = """rule = [
    { schema = "published", allow = ["read"], renamed_from = ["staging.*"] },
    { users = ["b*"], schema = "marts", allow = ["read"] },
    { schema = "staging", allow = [] },
    { table = "model__dbt_*", allow = [] },
    { users = ["ann"], table = "masked_model", allow = ["read"] },
    { catalog = "w", table = "masked*", allow = ["read"], masks = { ssn = "'***'" } },
    { catalog = "holdfast", table = "masked*", allow = ["read"], masks = { ssn = "'***'" } },
    { table = "denied*", allow = [] },
    { table = "fixed*", allow = ["read"] },
    { users = ["ann"], table = "filtered*", allow = ["read"], filter = "held IS NULL", reused_names = ["was_held"] },
    { table = "filtered*", allow = ["read"], filter = "held IS NULL" },
    { table = "hidden*", allow = ["read", "update"], hidden_columns = ["ssn"], read_only_columns = ["id"] },
    { table = "listed*", allow = ["read"], only_columns = ["id", "note", "vacant", "public_*"] },
    { table = "nested", allow = ["read"], masks = { address = "ROW(address[1], NULL)" } },
    { table = "by_star", allow = ["read"], filter = "id NOT IN (TABLE w.s.bans)" },
    { table = "holds", allow = ["read"], filter = "lawyer = current_user" },
    { table = "cases", allow = ["read"], filter = "id NOT IN (SELECT id FROM w.s.open_holds)" },
    { allow = ["read", "write"] },
]"""
PERSON, MASKED, BARE = "SELECT 1 id, 'secret' ssn", [(1, "***")], [(1, "secret")]
CASES = "SELECT * FROM (VALUES (1, NULL), (2, 'court')) t(id, held)"
SHIFTED = "SELECT * FROM (VALUES (1, NULL, NULL), (2, 'court', CAST(NULL AS varchar))) t(id, was_held, held)"


@pytest.fixture(scope="module")
def security(tmp_path_factory) -> Security:
    return Security(tmp_path_factory.mktemp("security"))


@pytest.fixture(scope="module")
def folders(tmp_path_factory):
    return tmp_path_factory.mktemp("tables")


@pytest.fixture(scope="module")
def cluster(tmp_path_factory, security, folders) -> Iterator[Cluster]:
    folder = tmp_path_factory.mktemp("cluster")
    (folder / "access.toml").write_text(RULES)
    catalogs = [f"{name}=warehouse:{folder}/warehouse" for name in ("w", "twin")]
    with Cluster(folder, folders, **security.cluster_options(access=folder / "access.toml", catalog=catalogs)) as it:
        root = it.start(2, 1, **security.client_options()).client(**security.client_options())
        for schema in ("s", "marts", "staging", "published"):
            root.query(f"CREATE SCHEMA w.{schema}")
        yield it


@pytest.fixture
def run(cluster, security):
    """Runs statements as an admin."""
    root = cluster.client(**security.client_options())
    return lambda *statements, schema="s": [root.query(sql, catalog="w", schema=schema) for sql in statements]


def outcomes_for(name: str):
    def fixture(cluster, security):
        client = cluster.client(**security.client_options(name))
        return lambda sql, schema="s": outcome(client, sql, catalog="w", schema=schema)

    return pytest.fixture(fixture, name=name)


_ann, _bob = map(outcomes_for, ("ann", "bob"))


def rebuild(run, name: str, select: str) -> None:
    """As dbt does."""
    run(f"CREATE TABLE {name}__dbt_tmp AS {select}", f"ALTER TABLE {name} RENAME TO {name}__dbt_backup")
    run(f"ALTER TABLE {name}__dbt_tmp RENAME TO {name}", f"DROP TABLE {name}__dbt_backup")


@pytest.mark.parametrize(
    ("kind", "names"),
    [
        ("TABLE", ["s.masked_1", "marts.masked_1"]),
        ("TABLE", ["twin.s.masked_2", "twin.marts.masked_2"]),
        ("TABLE", ["s.masked_3", "staging.bare_3", "published.bare_3"]),
        ("VIEW", ["s.masked_4", "staging.bare_4", "published.bare_4"]),
    ],
)
def test_a_mask_follows_its_table(run, bob, kind, names):
    run(f"CREATE {kind} {names[0]} AS {PERSON}")
    run(*(f"ALTER {kind} {names[n]} RENAME TO {new}" for n, new in enumerate(names[1:])))
    assert bob(f"TABLE {names[-1]}") == MASKED
    assert bob(f"DROP {kind} {names[-1]}") == DENIED


def test_a_renamed_table_keeps_its_files_closed_and_its_mask_through_a_rebuild(run, bob):
    run(f"CREATE TABLE masked_5 AS {PERSON}")
    for catalog in ("w", "twin"):
        with pytest.raises(QueryFailed, match=DENIED):
            run(f"ALTER TABLE {catalog}.s.masked_5 RENAME TO bare_5")
    run("ALTER TABLE masked_5 RENAME TO staging.bare_5", "ALTER TABLE staging.bare_5 RENAME TO published.bare_5")
    run, bob = (functools.partial(it, schema="published") for it in (run, bob))
    for sql in ('TABLE "bare_5$files"', 'SELECT "$path" FROM bare_5', "SELECT * FROM bare_5 FOR VERSION AS OF 'main'"):
        assert bob(sql) == DENIED, sql
    for _ in range(2):
        rebuild(run, "bare_5", PERSON)
        assert bob("TABLE bare_5") == MASKED


def test_a_denial_follows_its_table_unless_the_new_rule_accepts_the_old_name(run, bob):
    for old, new in [("denied", "shown"), ("fixed", "loose"), ("staging.a", "s.a"), ("staging.b", "published.b")]:
        run(f"CREATE TABLE {old} AS {PERSON}", f"ALTER TABLE {old} RENAME TO {new}")
    assert [bob(f"TABLE {name}") for name in ("shown", "loose", "a", "published.b")] == [DENIED, BARE, DENIED, BARE]
    assert bob("INSERT INTO loose VALUES (2, '')") == bob("TRUNCATE TABLE loose") == DENIED


def test_a_rebuild_changes_nothing_for_any_reader(run, ann, bob):
    run(f"CREATE TABLE masked_model AS {PERSON}", f"CREATE TABLE model AS {PERSON}")
    for select in (PERSON, PERSON, f"{PERSON}, 'new' note"):
        for name in ("masked_model", "model"):
            rebuild(run, name, select)
        assert bob("SELECT id, ssn FROM masked_model") == MASKED
        assert ann("SELECT id, ssn FROM masked_model") == bob("SELECT id, ssn FROM model") == BARE
    for name, expected in (("masked_model", MASKED), ("model", DENIED)):
        run(f"DROP TABLE {name}", f"CREATE TABLE staging.{name} AS {PERSON}")
        run(f"ALTER TABLE staging.{name} RENAME TO s.{name}")
        assert bob(f"TABLE {name}") == expected


def test_a_change_to_the_column_before_a_masked_one_raises_no_doubt(run, bob):
    run(f"CREATE TABLE masked_6 AS {PERSON}", "CREATE OR REPLACE TABLE masked_6 AS SELECT '1' id, 'secret' ssn")
    assert bob("TABLE masked_6") == [("1", "***")]
    rebuild(run, "masked_6", "SELECT id AS number, ssn FROM masked_6")
    assert bob("TABLE masked_6") == [("1", "***")]


def test_a_renamed_column_stays_hidden_with_another_type_or_after_an_absence(run, bob):
    run("CREATE TABLE hidden_7 AS SELECT 1 id, 7 ssn", "ALTER TABLE hidden_7 RENAME COLUMN ssn TO tax")
    for columns in ("1 id, '7' tax", "1 id", "1 id, 7 tax"):
        run(f"CREATE OR REPLACE TABLE hidden_7 AS SELECT {columns}")
        assert bob("TABLE hidden_7") == [(1,)]
    for columns in ("1 id", "1 id", "1 id, 7 tax"):
        rebuild(run, "hidden_7", f"SELECT {columns}")
        assert bob("TABLE hidden_7") == [(1,)]
    run(f"CREATE TABLE listed_7 AS {PERSON}")
    rebuild(run, "listed_7", "SELECT id, ssn vacant FROM listed_7")
    assert bob("TABLE listed_7") == [(1,)]


def test_hidden_and_read_only_columns_stay_so_under_new_names(run, bob):
    run("CREATE TABLE hidden AS SELECT 1 id, 'secret' ssn, 2 free")
    run(*(f"ALTER TABLE hidden RENAME COLUMN {old} TO new_{old}" for old in ("id", "ssn", "free")))
    assert bob("UPDATE hidden SET new_free = 3") == [(1,)]
    for _ in range(2):
        assert bob("UPDATE hidden SET new_id = 9") == bob("SELECT new_ssn FROM hidden") == DENIED
        assert bob("TABLE hidden") == [(1, 3)]
        assert bob("SELECT count(*) FROM information_schema.columns WHERE table_name = 'hidden'") == [(2,)]
        rebuild(run, "hidden", "TABLE hidden")
    run("CREATE OR REPLACE TABLE hidden AS SELECT new_id, new_ssn tax, new_free FROM hidden")
    assert bob("TABLE hidden") == [(1, 3)]


@pytest.mark.parametrize("name", ["note", "vacant", "public_ssn"])
def test_no_column_is_renamed_into_the_list_of_those_shown(run, bob, name):
    run(f"CREATE TABLE listed_{name} AS {PERSON}, '' note", f"ALTER TABLE listed_{name} DROP COLUMN note")
    run(f"ALTER TABLE listed_{name} RENAME COLUMN ssn TO {name}")
    assert bob(f"TABLE listed_{name}") == [(1,)]


def test_a_listed_column_is_shown_again_once_it_has_its_name_back(run, bob):
    run(f"CREATE TABLE listed AS {PERSON}")
    run("ALTER TABLE listed RENAME COLUMN id TO number", "ALTER TABLE listed RENAME COLUMN number TO id")
    assert bob("TABLE listed") == [(1,)]


def test_a_table_beneath_a_view_is_bound_before_anybody_reads_the_view(cluster, run, bob):
    run(f"CREATE TABLE unread AS {CASES}", "CREATE VIEW filtered_unread AS SELECT id, held FROM unread")
    bindings = cluster.folder / "ledger/binding"
    wait_until(lambda: any('"unread"' in it.read_text() for it in bindings.glob("[0-9a-f]*")), "the binding")
    run("DROP TABLE unread", f"CREATE TABLE unread AS {SHIFTED}")
    assert bob("TABLE filtered_unread") == DENIED


def test_a_rule_on_a_view_is_held_against_the_tables_beneath(run, bob):
    run("CREATE TABLE beneath AS SELECT '' spare, 'secret' ssn, 'court' held")
    run(*(f"CREATE VIEW {it}_view AS SELECT spare, ssn, held FROM beneath" for it in ("masked", "hidden", "filtered")))
    run("ALTER TABLE beneath DROP COLUMN spare", "ALTER TABLE beneath ADD COLUMN spare varchar")
    assert (bob("TABLE masked_view"), bob("TABLE hidden_view")) == ([(None, "***", "court")], [(None, "court")])
    for change in ("DROP COLUMN spare", "RENAME COLUMN ssn TO spare", "ADD COLUMN ssn varchar"):
        run(f"ALTER TABLE beneath {change}")
    assert [bob(f"TABLE {it}_view") for it in ("masked", "hidden", "filtered")] == [DENIED, DENIED, []]
    run("ALTER TABLE beneath DROP COLUMN held", "ALTER TABLE beneath ADD COLUMN held varchar")
    assert bob("TABLE filtered_view") == DENIED


@pytest.mark.parametrize("way", ["anew", "replaced"])
def test_a_filter_is_in_doubt_once_a_new_column_stands_in_the_place_of_its_own(cluster, run, ann, bob, way):
    table = f"filtered_{way}"
    run(f"CREATE TABLE {table} AS {CASES}", *[f"DROP TABLE {table}"] * (way == "anew"))
    run(f"CREATE OR REPLACE TABLE {table} AS {SHIFTED}")
    assert (bob(f"TABLE {table}"), ann(f"SELECT count(*) FROM {table}")) == (DENIED, [(2,)])
    lines = [line for node in cluster.coordinators for line in node.process.log.read_text().splitlines()]
    assert any(table in line and "reused_names" in line for line in lines)


def test_a_folder_keeps_its_rules_when_it_is_rewritten_or_moved(bob, folders):
    def read(name: str, **columns: object) -> object:
        (folders / name).mkdir(exist_ok=True)
        pq.write_table(pa.table({column: [value] for column, value in columns.items()}), folders / name / "0.parquet")
        return bob(f"TABLE holdfast.default.{name}")

    assert read("masked", id=1, ssn="secret") == MASKED
    assert read("masked", id=1, ssn="secret", note="new") == [(1, "***", "new")]
    (folders / "masked").rename(folders / "moved")
    assert bob("TABLE holdfast.default.moved") == [(1, "***", "new")]
    (folders / "moved/0.parquet").unlink()
    bob("SELECT count(*) FROM holdfast.default.moved")
    assert read("moved", id=1, tax="secret", note="", ssn="") == DENIED
    shutil.rmtree(folders / "moved")
    assert read("unrelated", id=1, ssn="secret") == BARE


def test_a_rule_that_goes_by_positions_is_refused_once_they_change(run, bob):
    run("CREATE TABLE nested AS SELECT CAST(ROW('Oslo', 'secret') AS ROW(city varchar, street varchar)) address")
    run("CREATE TABLE bans AS SELECT 1 banned", "CREATE TABLE by_star AS SELECT 1 id")
    assert (bob("TABLE nested"), bob("TABLE by_star")) == ([({"city": "Oslo", "street": None},)], [])
    run("ALTER TABLE nested ADD COLUMN address.town varchar", "ALTER TABLE nested DROP COLUMN address.city")
    run("ALTER TABLE bans ADD COLUMN days int", "UPDATE bans SET days = 7", "ALTER TABLE bans DROP COLUMN banned")
    assert bob("TABLE nested") == bob("TABLE by_star") == DENIED


def test_a_filter_reads_all_of_an_invokers_view(run, bob):
    run("CREATE TABLE holds (id, lawyer) AS VALUES (1, 'bob'), (2, 'ann')", "CREATE TABLE cases (id) AS VALUES 1, 2, 3")
    run("CREATE VIEW open_holds SECURITY INVOKER AS SELECT id FROM holds")
    assert (bob("TABLE cases"), bob("TABLE open_holds")) == ([(3,)], [(1,)])


def test_paths_stay_closed_once_the_hidden_column_is_dropped(run, bob):
    run(f"CREATE TABLE hidden_once AS {PERSON}", "ALTER TABLE hidden_once DROP COLUMN ssn")
    assert (bob("TABLE hidden_once"), bob('SELECT "$path" FROM hidden_once')) == ([(1,)], DENIED)


def test_another_engine_renames_a_table_that_no_statement_has_met(cluster_with_users, security, iceberg_rest, tmp_path):
    other, rows = iceberg_rest.pyiceberg(), pa.table({"id": [1], "ssn": ["secret"], "pay": [9]})
    other.create_namespace("unmet")
    other.create_table("unmet.people", rows.schema).append(rows)
    rule = """schema = "unmet", table = "people", hidden_columns = ["pay"], masks = { ssn = "'***'" }"""
    (tmp_path / "access.toml").write_text(f"rule = [{{ {rule}, allow = ['read'] }}, {{ allow = ['read'] }}]")
    cluster = cluster_with_users(
        coordinator={"access": tmp_path / "access.toml", "catalog": f"lake={iceberg_rest.url}"}
    )
    wait_until(lambda: any(cluster.folder.glob("ledger/bound-name/[0-9a-f]*")), "the binding")
    with other.rename_table("unmet.people", "unmet.staff").update_schema() as schema:
        schema.rename_column("pay", "wage")
    root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
    assert bob.query("TABLE lake.unmet.staff").rows == MASKED

    root.query(f"CREATE TABLE lake.unmet.people AS {PERSON}")
    wait_until(lambda: len(list(cluster.folder.glob("ledger/binding/[0-9a-f]*"))) == 3, "the new table's binding")
    other.rename_table("unmet.people", "unmet.crew")
    assert bob.query("TABLE lake.unmet.crew").rows == MASKED


def test_a_broken_table_can_be_dropped(cluster, run, bob):
    run(f"CREATE TABLE broken AS {PERSON}")
    [manifest_list] = cluster.folder.glob("warehouse/s/broken-*/metadata/snap-*")
    manifest_list.unlink()
    run("DROP TABLE broken")
    assert bob("TABLE broken") == "TABLE_NOT_FOUND"


@pytest.mark.parametrize("limit", ["""masks = { ssn = "'***'" }""", 'hidden_columns = ["ssn"]'], ids=["mask", "hide"])
def test_an_appended_file_may_lack_a_column(cluster_with_users, security, tables, tmp_path, limit):
    (access := tmp_path / "access.toml").write_text(f'rule = [{{ table = "people", allow = ["read"], {limit} }}]')
    (folder := tables / "people").mkdir()
    pq.write_table(pa.table({"id": [1], "name": ["Ann"], "ssn": ["secret"]}), folder / "part-7c.parquet")
    bob = cluster_with_users(coordinator={"access": access}).client(token=security.tokens["bob"])
    sql, file = "SELECT name FROM people ORDER BY id", folder / "part-0a.parquet"
    assert outcome(bob, sql) == [("Ann",)]
    pq.write_table(pa.table({"id": [2], "ssn": ["secret"]}), file)
    with_it = outcome(bob, sql)
    file.unlink()
    assert (with_it, outcome(bob, sql)) == ([("Ann",), (None,)], [("Ann",)])


def test_a_rule_that_a_rebuild_has_inherited_follows_the_next_rename(run, bob):
    run(f"CREATE TABLE hidden_8 AS {PERSON}", "ALTER TABLE hidden_8 RENAME TO staff_8")
    rebuild(run, "staff_8", PERSON)
    run("ALTER TABLE staff_8 RENAME TO crew_8")
    assert bob("TABLE crew_8") == [(1,)]


def test_a_rebuild_may_rename_all_columns_and_add_one(run, bob):
    run(f"CREATE TABLE hidden_9 AS {PERSON}")
    rebuild(run, "hidden_9", "SELECT 1 person_id, 'secret' person_ssn, true is_new")
    assert bob("TABLE hidden_9") == [(1, True)]


def test_a_table_that_gets_an_earlier_name_back_keeps_what_was_learnt_since(run, bob):
    run(f"CREATE TABLE hidden_blue AS {PERSON}", "CREATE TABLE hidden_green AS SELECT 1 id, 'secret' tax")
    run("ALTER TABLE hidden_blue RENAME TO hidden_old", "ALTER TABLE hidden_green RENAME TO hidden_blue")
    run("ALTER TABLE hidden_blue RENAME TO hidden_green")
    assert bob("TABLE hidden_green") == [(1,)]


def test_a_table_that_another_engine_has_made_anew_is_bound_again(cluster_with_users, security, iceberg_rest, tmp_path):
    def make() -> str:
        (table := other.create_table("anew.people", rows.schema)).append(rows)
        return str(table.metadata.table_uuid)

    def wait_until_bound(uuid: str) -> None:
        wait_until(lambda: any(uuid in it.read_text() for it in cluster.folder.glob("ledger/binding/[0-9a-f]*")))

    other, rows = iceberg_rest.pyiceberg(), pa.table({"ssn": ["secret"]})
    for schema in ("anew", "anew_open"):
        other.create_namespace(schema)
    first = make()
    (access := tmp_path / "access.toml").write_text("rule = [{ schema = 'anew', allow = [] }, { allow = ['read'] }]")
    cluster = cluster_with_users(coordinator={"access": access, "catalog": f"lake={iceberg_rest.url}"})
    wait_until_bound(first)
    other.drop_table("anew.people")
    second = make()
    cluster.add_coordinator()
    wait_until_bound(second)
    other.rename_table("anew.people", "anew_open.people")
    assert outcome(cluster.client(token=security.tokens["bob"]), "TABLE lake.anew_open.people") == DENIED


def test_a_rule_follows_its_table_after_the_catalog_is_renamed(cluster_with_users, security, tmp_path):
    def settings(catalog: str) -> dict:
        rules = f"rule = [{{ catalog = '{catalog}', table = 'pay', allow = [] }}, {{ allow = ['read'] }}]"
        (access := tmp_path / f"{catalog}.toml").write_text(rules)
        return {"access": access, "catalog": f"{catalog}=warehouse:{tmp_path}/warehouse"}

    cluster = cluster_with_users(coordinator=settings("old"))
    root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
    for sql in (f"CREATE TABLE open AS {PERSON}", f"CREATE TABLE pay AS {PERSON}", "ALTER TABLE pay RENAME TO wages"):
        root.query(sql, catalog="old", schema="default")
    [first] = cluster.coordinators
    first.kill()
    cluster.add_coordinator(port=int(first.url.rpartition(":")[2]), **settings("new"))
    assert (outcome(bob, "TABLE new.default.open"), outcome(bob, "TABLE new.default.wages")) == (BARE, DENIED)
