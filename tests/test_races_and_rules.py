"""The rule for a former name goes by the table that a statement meets, whatever has its name a moment later."""

import itertools
import json
from pathlib import Path

import pytest

from harness.known_issues import outcome
from harness.services.gateway import Answer, Gateway
from harness.services.s3 import s3_env
from harness.workloads.lake import ALWAYS

RULES = 'rule = [{ table = "salaries", allow = [] }, { allow = ["read", "write"] }]'
DENIED, SECRET = "PERMISSION_DENIED", [("secret",)]


def on_disk(url: str) -> Path:
    return Path(url.removeprefix("file:").removeprefix("//"))


@pytest.fixture
def start(cluster_with_users, security, tmp_path):
    def start(catalog: str):
        (tmp_path / "access.toml").write_text(RULES)
        cluster = cluster_with_users(coordinator={"access": tmp_path / "access.toml", "catalog": f"w={catalog}"})
        root, bob = (cluster.client(token=security.tokens[name], patience=20) for name in ("root", "bob"))
        root.query("CREATE SCHEMA w.s")
        root.query("CREATE TABLE w.s.salaries AS SELECT 'secret' s")
        return (lambda sql, client=client: outcome(client, sql, catalog="w", schema="s") for client in (root, bob))

    return start


@pytest.fixture
def gateway(iceberg_rest):
    iceberg_rest.clear()
    with Gateway(iceberg_rest.url) as gateway:
        yield gateway


def after_next_load(gateway, table: str, action) -> None:
    """The catalog's next answer about the table is true, and takes as long as `action`."""

    def slowly(request):
        answer = request.forward()
        action()
        return answer

    gateway.on(rf"^GET \S*/tables/{table}\b", slowly)


@pytest.mark.parametrize(
    "sql",
    [
        "INSERT INTO pay VALUES 'bob'",
        "TRUNCATE TABLE pay",
        "CREATE OR REPLACE TABLE pay AS SELECT 1 n",
        "DROP TABLE IF EXISTS pay",
    ],
)
def test_a_write_that_meets_one_rename_is_checked_against_the_table_that_it_changes(start, gateway, iceberg_rest, sql):
    root, bob = start(gateway.url)
    other = iceberg_rest.pyiceberg()
    # The rename comes after each of the statement's first requests in turn.
    for moment in range(1, 13):
        assert bob("TABLE salaries") == DENIED
        numbers = itertools.count(1)

        def relay(request, moment=moment, numbers=numbers):
            answer = request.forward()
            if next(numbers) == moment and not other.table_exists("s.pay"):
                other.rename_table("s.salaries", "s.pay")
            return answer

        gateway.on("^(GET|HEAD)", relay, 100)
        answer = bob(sql)
        gateway.clear()
        if other.table_exists("s.salaries"):
            assert moment > 1
            break
        assert root("TABLE pay") == SECRET, (moment, answer)
        other.rename_table("s.pay", "s.salaries")


def test_time_travel_that_meets_one_rename_is_checked_against_the_table_that_it_reads(start, gateway, iceberg_rest):
    root, bob = start(gateway.url)
    root("ALTER TABLE salaries RENAME TO pay")
    assert bob("TABLE pay") == DENIED
    after_next_load(gateway, "pay", lambda: iceberg_rest.pyiceberg().rename_table("s.pay", "s.pay__dbt_backup"))
    assert bob("SELECT * FROM pay FOR VERSION AS OF 'main'") == DENIED


def test_a_renamed_table_whose_latest_snapshot_is_damaged_stays_denied(start, gateway, iceberg_rest):
    root, bob = start(gateway.url)
    root("INSERT INTO salaries VALUES 'more'")
    (first, _), (_, latest) = root('SELECT snapshot_id, manifest_list FROM "salaries$snapshots" ORDER BY committed_at')
    iceberg_rest.pyiceberg().rename_table("s.salaries", "s.pay")
    on_disk(latest).unlink()
    reading = bob(f"SELECT * FROM pay FOR VERSION AS OF {first}")
    assert (reading, bob(f"ALTER TABLE pay EXECUTE rollback_to_snapshot({first})")) == (DENIED, DENIED)
    assert bob("TABLE pay") == DENIED


def test_a_second_name_stays_under_the_rule_when_the_first_changes(start, tmp_path, tables):
    root, bob = start(f"warehouse:{tmp_path}/w")
    (tables / "raw").symlink_to(on_disk(root('SELECT "$path" FROM salaries')[0][0]).parent)
    root("ALTER TABLE salaries RENAME TO salaries_2026")
    assert bob("TABLE holdfast.default.raw") == DENIED


@pytest.mark.parametrize(("status", "code"), [(403, "AccessDenied"), (404, "NoSuchBucket")])
def test_an_admin_drops_a_table_whose_bucket_is_gone_or_closed(
    cluster_with_users, security, tmp_path, iceberg_rest, status, code
):
    iceberg_rest.clear()
    (tmp_path / "access.toml").write_text(RULES)
    with Gateway("http://127.0.0.1:9") as bucket:
        bucket.on(
            ".", lambda _: Answer(status, f"<Error><Code>{code}</Code><Message>no</Message></Error>".encode()), ALWAYS
        )
        settings = {"access": tmp_path / "access.toml", "catalog": f"w={iceberg_rest.url}"}
        root = cluster_with_users(env=s3_env(bucket.url), coordinator=settings).client(
            token=security.tokens["root"], patience=15
        )
        root.query("CREATE SCHEMA w.s")
        root.query("CREATE TABLE w.s.model AS SELECT 1 a")
        # The test's catalog has no S3, so only the table's manifest list is said to be in the bucket.
        other = iceberg_rest.pyiceberg()
        file = on_disk(other.load_table("s.model").metadata_location)
        metadata = json.loads(file.read_text())
        for snapshot in metadata["snapshots"]:
            snapshot["manifest-list"] = "s3://gone/snap.avro"
        (file := file.with_name("00009-x.metadata.json")).write_text(json.dumps(metadata))
        other.register_table("s.old", f"file://{file}")
        other.drop_table("s.model")
        assert outcome(root, "DROP TABLE w.s.old") == [(0,)]
