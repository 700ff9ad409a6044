"""Under a sealed rule, a query does the same work whether or not a hidden row meets its conditions."""

import pytest

RULES = """rule = [
    { table = "filtered", allow = ["read"], filter = "region = 'eu'", sealed = true },
    { table = "pruned", allow = ["read"], filter = "region = 'eu'" },
    { table = "denied", allow = [], sealed = true },
    { table = "of_closed", allow = ["read"], sealed = true },
    { catalog = "w", allow = ["read"] },
]"""
QUERIES = [
    "SELECT salary FROM {table} WHERE salary > {salary}",
    "SELECT salary FROM {table} WHERE salary = {salary} + 1",
    "SELECT salary FROM {table} JOIN (VALUES {salary} + 1, {salary} + 2) v(wanted) ON salary = wanted",
]


@pytest.mark.parametrize("query", QUERIES, ids=["range", "value", "join"])
def test_no_work_depends_on_a_hidden_row(cluster_with_users, security, write_table, tmp_path, query):
    for name in ("filtered", "pruned", "denied", "closed"):
        write_table(name, "SELECT IF(range = 9999, 'us', 'eu') region, range salary FROM range(10000)")
    (access := tmp_path / "access.toml").write_text(RULES)
    settings = {"access": access, "catalog": f"w=warehouse:{tmp_path}/warehouse", "single_task_bytes": 1000}
    cluster = cluster_with_users(coordinator=settings)
    root, bob = (cluster.client(token=security.tokens[name]) for name in ("root", "bob"))
    for name in ("denied", "closed"):
        root.query(f"CREATE VIEW w.default.of_{name} AS SELECT region, salary FROM {name} WHERE region = 'eu'")
    root.query("CREATE VIEW w.default.around AS TABLE w.default.of_denied")

    def work(table: str, salary: int) -> tuple:
        """An admin sees what was scanned, on which the time depends."""
        result = bob.query(query.format(table=table, salary=salary) + " UNION ALL SELECT 1 UNION ALL SELECT 2")
        assert sorted(result.rows) == [(1,), (2,)]
        stats = root.wait_ended(result.id)["stats"]
        return result.pages, stats["tasks"], stats["scanned_bytes"]

    for table in ("filtered", "w.default.of_denied", "w.default.of_closed", "w.default.around"):
        assert work(table, 9999) == work(table, 9998), table
    assert work("pruned", 9999) != work("pruned", 9998)


@pytest.mark.parametrize("visible", ["region = 'eu'", "salary < 10000"])
def test_the_order_of_a_joins_rows_does_not_depend_on_a_hidden_value(
    cluster_with_users, security, write_table, tmp_path, visible
):
    """By the bounds of `high`, hardly a row is under 10,000, so a join would hold it and stream the other table."""
    for name, hidden in ("low", 10_000), ("high", 10**12):
        columns = f"range id, IF(id = 9999, 'us', 'eu') region, IF(id = 9999, {hidden}, id) salary"
        write_table(name, f"SELECT {columns} FROM range(10000)")
    write_table("other", "SELECT 2000 - range id FROM range(2000)")
    rule = f'{{ allow = ["read"], filter = "{visible}", sealed = true }}'
    (access := tmp_path / "access.toml").write_text(f"rule = [{{ table = 'other', allow = ['read'] }}, {rule}]")
    bob = cluster_with_users(coordinator={"access": access}).client(token=security.tokens["bob"])
    for condition in ("true", "salary < 10000", "salary = 7 OR salary = 8"):
        sql = "SELECT id FROM {} JOIN other USING (id) WHERE " + condition
        low, high = (bob.query(sql.format(name)).rows for name in ("low", "high"))
        assert low and low == high, condition
