"""A table's columns may have the names that planning gives to columns of its own."""

NUMBERED = ["phone#1", "phone#2", "phone#3", "phone#4", "phone#5"]
INTERNAL = ["__partial_0", "__common_expr_1", "__grouping_id", "__distinct", "__distinct_0", "__json_paths_1"]
INTERNAL += ["bound 1.0", "__bound_0_0", "__bound_1_0"]
QUERIES = [
    "SELECT {c}, sum(n), count(*) FROM t JOIN u USING (k) GROUP BY 1",
    "SELECT sum((k + 1) * {c}), sum((k + 1) * n) FROM t",
    "SELECT {c}, count(*) FROM t GROUP BY ROLLUP ({c})",
    "SELECT {c}, count(DISTINCT k) FROM t GROUP BY 1",
    "SELECT {c}, json_extract_scalar(j, '$.a'), json_extract_scalar(j, '$.b') FROM t WHERE n < 3",
    "SELECT sum({c}) FROM t JOIN u ON t.n + 1 < u.k + 1",
    'SELECT -k AS "phone#1", {c} FROM t WHERE n < 3',
]


def test_a_columns_name_does_not_change_an_answer(new_cluster, tables, write_table):
    names = [*NUMBERED, *INTERNAL, "plain"]
    columns = ", ".join(f'i % 7 AS "{name}"' for name in names)
    write_table("t", f"""SELECT i AS n, i % 100 AS k, '{{"a": 1, "b": 2}}' AS j, {columns} FROM range(100000) r(i)""")
    write_table("u", "SELECT i AS k FROM range(100) r(i)")
    client = new_cluster(tables).start(1, 1).client()

    def answer(sql: str, name: str) -> list:
        return sorted(client.query(sql.format(c=f't."{name}"')).rows, key=repr)

    for sql in QUERIES:
        expected = answer(sql, "plain")
        assert expected
        assert {name: answer(sql, name) for name in names} == dict.fromkeys(names, expected), sql
