"""Spark and Trino read what Holdfast writes, with their own pruning, and Holdfast adds to what they made."""

import pytest

from harness import wait_until
from harness.cluster import DISTRIBUTE
from harness.services.s3 import S3
from harness.services.store_proxy import StoreProxy
from harness.tables.iceberg import rest_catalog
from harness.workloads.writes import EVERY_TYPE

pytestmark = pytest.mark.xdist_group("lakehouse")
NUMBERS = "UNNEST(sequence(-20, 20)) AS t(n)"
# Each with a condition that selects some rows, in the SQL of all three.
PARTITIONS = {
    "bucket(n, 7)": "n = -13",
    "truncate(text, 3)": "text = 'é-13'",
    "bucket(amount, 4)": "amount = -3.25",
    "ratio": "ratio <= 0e0",
    "bytes": "bytes = X'2D33'",
    "month(day)": "day < DATE '1969-12-03'",
    "hour(moment)": "moment < TIMESTAMP '1970-01-01 00:00:00'",
    '"two words"': "n = 3",
}


def test_they_read_every_type(lakehouse):
    lakehouse.holdfast(f"CREATE TABLE lake.db.all_types AS {EVERY_TYPE}")
    lakehouse.agree(
        lakehouse.trino,
        "SELECT CAST(twice AS varchar), nested.b[1].c FROM lake.db.all_types",
        "SELECT id, truth, tiny, big, single, small, huge, short, long, bytes, day, clock, moment, instant, list, "
        "lookup FROM lake.db.all_types",
        "SELECT id FROM lake.db.all_types WHERE is_nan(twice) AND long > 'zézé' AND huge < 0 AND nested.a = 1",
        "SELECT id FROM lake.db.all_types WHERE single = 0 AND twice < 0 AND small < 0",
    )
    # Spark has no type for a time of day.
    columns = "id, truth, tiny, big, single, small, huge, short, long, bytes, moment, list, lookup, nested"
    lakehouse.holdfast(f"CREATE TABLE lake.db.most_types AS SELECT {columns} FROM lake.db.all_types")
    lakehouse.agree(
        lakehouse.spark,
        f"SELECT {columns.removesuffix('nested')} nested.a FROM lake.db.most_types",
        "SELECT id FROM lake.db.most_types WHERE long > 'zézé' AND huge < 0 AND nested.a = 1",
    )


@pytest.mark.parametrize("partitioning", PARTITIONS)
def test_they_find_each_row_in_its_partition(partitioning, lakehouse):
    table = f"lake.db.by_{list(PARTITIONS).index(partitioning)}"
    lakehouse.holdfast(f"""
        CREATE TABLE {table} WITH (partitioning = ARRAY['{partitioning}']) AS
        SELECT n, 'é' || CAST(n AS varchar) AS text, CAST(n * 0.25 AS decimal(22, 2)) AS amount, n % 3 / 2e0 AS ratio,
            to_utf8(CAST(n AS varchar)) AS bytes, date_add('day', n * 30, DATE '1970-01-01') AS day,
            date_add('minute', n * 25, TIMESTAMP '1970-01-01 00:00:00') AS moment, n % 2 AS "two words"
        FROM {NUMBERS}""")
    for engine in (lakehouse.trino, lakehouse.spark):
        lakehouse.agree(engine, f"SELECT n FROM {table} WHERE {PARTITIONS[partitioning]}", f"SELECT n FROM {table}")


def test_a_uuid_is_written_and_partitioned_as_trino_does_it(lakehouse):
    lakehouse.trino("CREATE TABLE lake.db.ids (id uuid, n int) WITH (partitioning = ARRAY['bucket(id, 16)'])")
    lakehouse.holdfast("INSERT INTO lake.db.ids VALUES (UUID 'f79c3e09-677c-4bbd-a479-3f349cb785e7', 1)")
    lakehouse.holdfast("INSERT INTO lake.db.ids SELECT id, 2 FROM lake.db.ids")
    assert lakehouse.trino("SELECT n FROM lake.db.ids WHERE id = UUID 'f79c3e09-677c-4bbd-a479-3f349cb785e7'") == [
        [1],
        [2],
    ]


@pytest.mark.parametrize("version", [2, 3])
def test_rows_are_added_beside_sparks_deletes_and_survive_its_maintenance(version, lakehouse):
    table = f"lake.db.shared_v{version}"
    properties = f"'format-version' = '{version}', 'write.delete.mode' = 'merge-on-read'"
    lakehouse.spark(
        f"CREATE TABLE {table} TBLPROPERTIES ({properties}) AS SELECT id FROM range(10)",
        f"DELETE FROM {table} WHERE id = 3",
    )
    assert lakehouse.holdfast(f"INSERT INTO {table} VALUES 3, 20, 21") == [[3]]
    lakehouse.spark(f"DELETE FROM {table} WHERE id = 20")
    lakehouse.holdfast(f"INSERT INTO {table} VALUES 22")
    expected = sorted([[id] for id in [*range(10), 21, 22]], key=repr)
    assert lakehouse.spark(f"SELECT id FROM {table}") == lakehouse.holdfast(f"SELECT id FROM {table}") == expected
    if version == 3:
        assert lakehouse.spark(f"SELECT count(DISTINCT _row_id) FROM {table}") == [[12]]
    lakehouse.spark(
        f"CALL lake.system.rewrite_data_files(table => '{table}', options => map('rewrite-all', 'true'))",
        f"CALL lake.system.expire_snapshots(table => '{table}', older_than => TIMESTAMP '2100-01-01 00:00:00')",
    )
    lakehouse.holdfast(
        f"CREATE OR REPLACE TABLE {table} WITH (partitioning = ARRAY['odd']) AS SELECT id, id % 2 AS odd FROM {table}"
    )
    assert lakehouse.spark(f"SELECT id FROM {table}") == expected


def test_trino_and_holdfast_read_each_others_views(lakehouse):
    lakehouse.holdfast(f"CREATE TABLE lake.db.viewed AS SELECT n FROM {NUMBERS}")
    query = """SELECT n % 3 "Rest", 'abc' AS s, CAST(sum(n) AS integer) AS total, array_agg(n ORDER BY n) AS each,
        TIMESTAMP '2024-01-01 00:00:00.123456' AS at FROM lake.db.viewed WHERE n BETWEEN -5 AND 9 GROUP BY 1"""
    lakehouse.trino(f"CREATE VIEW lake.db.trinos COMMENT 'theirs' AS {query}")
    lakehouse.holdfast(f"CREATE VIEW lake.db.holdfasts AS {query}")
    lakehouse.holdfast("CREATE VIEW lake.db.nested SECURITY INVOKER AS SELECT * FROM lake.db.trinos")
    lakehouse.agree(lakehouse.trino, *(f"SELECT * FROM lake.db.{view}" for view in ("trinos", "holdfasts", "nested")))
    lakehouse.agree(lakehouse.trino, "DESCRIBE lake.db.trinos", "DESCRIBE lake.db.holdfasts")
    assert "SECURITY INVOKER" in lakehouse.trino("SHOW CREATE VIEW lake.db.nested")[0][0]
    assert "COMMENT 'theirs' SECURITY DEFINER" in lakehouse.holdfast("SHOW CREATE VIEW lake.db.trinos")[0][0]
    casts = "n::text AS s, (n + 1)::numeric(30, 2)::float8 AS f, CAST(n AS int8) AS i"
    lakehouse.holdfast(f"CREATE VIEW lake.db.casts AS SELECT {casts} FROM lake.db.viewed WHERE n BETWEEN -5 AND 9")
    lakehouse.agree(lakehouse.trino, "SELECT * FROM lake.db.casts")
    lakehouse.spark("CREATE VIEW lake.db.sparks AS SELECT 7 / 2 AS half")
    assert "written for spark" in lakehouse.failure("SELECT * FROM lake.db.sparks").message


def test_a_write_needs_nothing_but_vended_credentials_through_a_takeover(new_cluster, tmp_path):
    no_keys = {"AWS_ACCESS_KEY_ID": "nobody", "AWS_SECRET_ACCESS_KEY": "nothing"}
    with S3(tmp_path / "s3") as s3, StoreProxy(tmp_path, s3.endpoint) as proxy:
        catalog, url, env = rest_catalog(s3)
        s3.vend_credentials(proxy.endpoint)
        settings = DISTRIBUTE | {"catalog": f"lake={url}&vended-credentials=true"}
        cluster = new_cluster(None, env=proxy.env | no_keys | env, worker_env=no_keys, coordinator=settings).start(2, 1)
        client = cluster.client()
        client.query("CREATE SCHEMA lake.made")
        proxy.hold("/data/")
        status = client.submit(
            f"CREATE TABLE lake.made.t WITH (partitioning = ARRAY['bucket(n, 2)']) AS SELECT n FROM {NUMBERS}"
        )
        wait_until(lambda: proxy.count("held"), "a file to be on its way")
        cluster.node(status["owner"]).kill()
        cluster.workers[0].kill()
        cluster.add_worker()
        proxy.release()
        assert client.result(status["id"]).rows == [(41,)]
        assert client.query("INSERT INTO lake.made.t SELECT n + 100 FROM lake.made.t").rows == [(41,)]
        assert client.query("SELECT sum(n) FROM lake.made.t").rows == [(4100,)]
        assert catalog.load_table("made.t").scan(row_filter="n = 99").to_arrow().num_rows == 1
        client.query("DROP TABLE lake.made.t")
        client.query("DROP SCHEMA lake.made")
