"""Folders and Hive tables with too many files for a coordinator to read their footers."""

import io
import os
from concurrent.futures import ThreadPoolExecutor

import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from harness import QueryFailed
from tests.catalogs import test_two_slashes
from tests.test_large_scans import plan

lake, pytestmark = test_two_slashes.lake, pytest.mark.xdist_group("large-listings")


def test_a_large_folder_has_the_columns_of_all_its_files(new_cluster, tables):
    parts, files_in_part = 101, 1000
    for part in range(parts):
        (folder := tables / f"t/part={'NULL' if part == 7 else part}").mkdir(parents=True)
        pq.write_table(pa.table({"id": [part]} | ({"late": ["x"]} if part == 50 else {})), folder / "0.parquet")
        for file in range(1, files_in_part):
            os.link(f"{folder}/0.parquet", f"{folder}/{file}.parquet")
    pq.write_table(pa.table({"id": [0.5], "odd": ["y"]}), tables / "t/part=0/1-odd.parquet")
    client = new_cluster(tables).start(workers=1).client()

    sql = "SELECT part, late, count(*), sum(id) FROM t WHERE part IN ('50', 'NULL') GROUP BY 1, 2 ORDER BY 1"
    assert client.query(sql).rows == [("50", "x", 1000, 50_000), ("NULL", None, 1000, 7000)]
    assert client.query("SELECT sum(id), max(odd) FROM t WHERE part = '0'").rows == [(0.5, "y")]


def test_workers_check_the_files_of_a_hive_table_against_its_columns(new_cluster, lake):
    for id in range(100):
        lake.put(f"many/{id:03}.parquet", id)
    lake.create_hive_table("many", "many")
    cluster = new_cluster(None, env=lake.env, coordinator={"catalog": lake.catalog, "listed_files": 50})
    client, sql = cluster.start(workers=1).client(), "SELECT count(*), sum(id) FROM glue.db.many"
    assert "manifests=1, files<=100" in plan(client, sql)
    assert client.query(sql).rows == [(100, 4950)]

    pq.write_table(pa.table({"id": ["7"]}), file := io.BytesIO())
    lake.s3.put_object(Bucket="lake", Key="many/000b.parquet", Body=file.getvalue())
    assert "files<=101" in plan(client, sql)
    with pytest.raises(QueryFailed, match=r"NOT_SUPPORTED.*000b\.parquet.*in the metastore"):
        client.query(sql)


def test_the_folders_of_a_table_of_several_pages_are_listed_side_by_side(new_cluster, s3, proxy):
    pq.write_table(pa.table({"id": [1]}), file := io.BytesIO())
    url, names = s3.new_url(), ["top", *(f"k={n % 4}/deep/{n}" for n in range(1100))]
    bucket, prefix = url.removeprefix("s3://").split("/")
    with ThreadPoolExecutor(8) as pool:
        keys = (f"{prefix}/t/{name}.parquet" for name in names)
        list(pool.map(lambda key: s3.client.put_object(Bucket=bucket, Key=key, Body=file.getvalue()), keys))
    client = new_cluster(url, env=proxy.env).start(workers=1).client()
    assert "files=1101," in plan(client, "SELECT * FROM t")
    assert proxy.count("LIST") >= 6
