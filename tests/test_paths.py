"""The hidden column `"$path"`, which gives the file of each row."""

import pyarrow as pa
import pyarrow.parquet as pq

from harness.known_issues import outcome


def test_a_table_has_its_paths_by_name_alone(new_cluster, tmp_path):
    tables = tmp_path / "tables"
    files = [tables / "t" / f"part={part}" / "0.parquet" for part in "ab"]
    for file, ids in zip(files, ([1, 2], [3]), strict=True):
        file.parent.mkdir(parents=True)
        pq.write_table(pa.table({"id": ids}), file)
    (tables / "own").mkdir()
    pq.write_table(pa.table({"$path": ["stored"]}), tables / "own" / "0.parquet")
    first, second = (f"file://{file}" for file in files)
    client = new_cluster(tables, coordinator={"catalog": f"local=warehouse:{tmp_path}/warehouse"}).start(1, 1).client()

    for sql, expected in {
        'SELECT "$path", count(*) FROM t GROUP BY 1 ORDER BY 1': [(first, 2), (second, 1)],
        f"SELECT * FROM t WHERE \"$path\" = '{second}'": [(3, "b")],
        f"SELECT x.* FROM t x WHERE x.\"$path\" <> '{first}' OR id = 1 ORDER BY 1": [(1, "a"), (3, "b")],
        "SELECT id FROM t WHERE \"$path\" = 'none'": [],
        'SELECT *, a."$path" FROM t a NATURAL JOIN t b WHERE id = 3': [(3, "b", second)],
        'SELECT count(*) FROM t a JOIN t b USING ("$path")': [(5,)],
        'SELECT try(1 / 0), (SELECT min("$path") FROM t)': [(None, first)],
        'SELECT "$path", * FROM own': [("stored", "stored")],
        'SELECT "$path" FROM t x(a, b)': "COLUMN_NOT_FOUND",
        'SELECT "$path" FROM (TABLE t)': "COLUMN_NOT_FOUND",
    }.items():
        assert outcome(client, sql) == expected, sql

    client.query("CREATE TABLE local.default.copy WITH (partitioning = ARRAY['part']) AS TABLE t")
    listed = outcome(client, 'SELECT file_path, record_count FROM local.default."copy$files" ORDER BY 1')
    assert len(listed) == 2
    assert outcome(client, 'SELECT "$path", count(*) FROM local.default.copy GROUP BY 1 ORDER BY 1') == listed
    one = f"SELECT count(*) FROM local.default.copy WHERE \"$path\" = '{listed[0][0]}' AND part < 'c'"
    assert outcome(client, one) == [(listed[0][1],)]
