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
}


def test_a_statement_is_valid_if_it_is_taken(new_cluster, tables, write_table):
    def is_taken(sql: str) -> bool:
        try:
            cursor.execute(sql).fetchall()
        except trino.exceptions.TrinoUserError:
            return False
        return True

    write_table("t", "SELECT '1' AS name")
    cursor = trino.dbapi.connect(new_cluster(tables).start(1, 1).urls()[0], user="ann").cursor()
    assert {sql: is_taken(f"EXPLAIN (TYPE VALIDATE) {sql}") for sql in IS_TAKEN} == IS_TAKEN
    assert cursor.execute("SHOW SESSION LIKE 'query_max_run_time'").fetchall()[0][1] == ""
    assert {sql: is_taken(sql) for sql in IS_TAKEN} == IS_TAKEN
