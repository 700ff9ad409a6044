"""A table that has two names at once was not renamed."""

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness.known_issues import outcome
from harness.services import emulators
from harness.system.files import matches

PARQUET = {
    "InputFormat": "org.apache.hadoop.hive.ql.io.parquet.MapredParquetInputFormat",
    "SerdeInfo": {"SerializationLibrary": "org.apache.hadoop.hive.ql.io.parquet.serde.ParquetHiveSerDe"},
}


@pytest.fixture
def start(cluster_with_users, security, tmp_path):
    def start(rules: str, catalog: str | None = None):
        (tmp_path / "access.toml").write_text(f"rule = [{rules}]")
        cluster = cluster_with_users(coordinator={"access": tmp_path / "access.toml", "catalog": catalog})
        return (cluster.client(token=security.tokens[name], patience=20) for name in ("root", "bob"))

    return start


@pytest.mark.parametrize(
    ("columns", "limit"),
    [
        ("id email name", "masks = { email = \"'***'\" }"),
        ("id email name", "hidden_columns = ['email']"),
        ("id email", "masks = { email = \"'***'\" }"),
    ],
    ids=["another order, masked", "another order, hidden", "fewer columns, masked"],
)
def test_a_folder_that_glue_has_too_is_read_under_both_names(start, tables, tmp_path, columns, limit):
    """Nothing is ever renamed or changed."""
    (tables / "people").mkdir()
    pq.write_table(pa.table({"id": [1], "name": ["Zoe"], "email": ["zoe@x"]}), tables / "people/0.parquet")
    with emulators.moto(tmp_path) as endpoint:
        glue = boto3.client("glue", endpoint_url=endpoint, region_name="eu-west-1")
        glue.create_database(DatabaseInput={"Name": "db"})
        typed = [{"Name": name, "Type": "bigint" if name == "id" else "string"} for name in columns.split()]
        folder = PARQUET | {"Location": f"file://{tables}/people", "Columns": typed}
        glue.create_table(DatabaseName="db", TableInput={"Name": "people", "StorageDescriptor": folder})
        rules = f'{{ table = "people", allow = ["read"], {limit} }}'
        _, bob = start(rules, f"glue=glue://eu-west-1?endpoint={endpoint}")
        for _ in range(2):
            reads = outcome(bob, "SELECT id FROM glue.db.people"), outcome(bob, "SELECT name FROM people")
            assert reads == ([(1,)], [("Zoe",)])
        assert outcome(bob, "SELECT email FROM glue.db.people") in ("PERMISSION_DENIED", [("***",)])


def test_a_rule_that_fits_both_names_has_had_its_turn(start, tables, tmp_path):
    """Only "a rule that fits one of the other names, and not the one that is used" takes anything away."""
    rules = '{ users = ["bob"], catalog = "w", allow = ["read"] }, { table = "people", allow = [] }'
    root, bob = start(rules, f"w=warehouse:{tmp_path}/w")
    root.query("CREATE TABLE w.default.people AS SELECT 1 id")
    (tables / "people").symlink_to(matches(tmp_path / "w", "**/*.metadata.json")[0].parents[1])
    root.query("TABLE holdfast.default.people")
    assert outcome(bob, "TABLE w.default.people") == [(1,)]
