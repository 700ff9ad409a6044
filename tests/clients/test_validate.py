"""`EXPLAIN (TYPE VALIDATE)` passes the statements that are taken, and no others."""

import trino

IS_TAKEN = {
    "TABLE t": True,
    "EXECUTE IMMEDIATE 'SELECT ?' USING 1": True,
    "EXECUTE IMMEDIATE 'SELECT nothing, ?' USING 1": False,
    "SET SESSION query_max_run_time = '1h'": True,
    "SET SESSION query_max_run_time = 'soon'": False,
    "SHOW SESSION": True,
    "DESCRIBE t": True,
    "DESCRIBE nothing": False,
    "SHOW CREATE TABLE t": True,
    "SELECT word_stem(name, 'en'), CAST(name AS integer) FROM t": True,
    "SELECT word_stem(name, 'eu') FROM t": False,
    r"SELECT regexp_like(name, '\p{InGreek}') FROM t": False,
    r"SELECT transform(ARRAY[name], x -> try(regexp_like(x, '\p{InGreek}'))) FROM t": False,
    r"SELECT transform(ARRAY[name], x -> regexp_like(x, '\d') AND CAST(x AS integer) > 0) FROM t": True,
    "SHOW CREATE VIEW t": False,
    "EXPLAIN ANALYZE TABLE t": True,
    "EXPLAIN ANALYZE CREATE TABLE w.default.u AS TABLE t": False,
    "EXPLAIN CREATE TABLE w.default.u AS TABLE t": True,
    "USE nothing": False,
    "USE nothing.default": False,
    "USE information_schema": True,
    "USE w.default": True,
}


def test_a_statement_is_valid_if_it_is_taken(new_cluster, tables, write_table, tmp_path):
    def is_taken(sql: str) -> bool:
        try:
            cursor.execute(sql).fetchall()
        except trino.exceptions.TrinoUserError:
            return False
        return True

    write_table("t", "SELECT '1' AS name")
    cluster = new_cluster(tables, coordinator={"catalog": f"w=warehouse:{tmp_path}/w"}).start(1, 1)
    cursor = trino.dbapi.connect(cluster.urls()[0], user="ann").cursor()
    assert {sql: is_taken(f"EXPLAIN (TYPE VALIDATE) {sql}") for sql in IS_TAKEN} == IS_TAKEN
    assert cursor.execute("SHOW SESSION LIKE 'query_max_run_time'").fetchall()[0][1] == ""
    assert {sql: is_taken(sql) for sql in IS_TAKEN} == IS_TAKEN
