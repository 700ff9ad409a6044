"""DuckDB's answers to TPC-H and `wide`, at a scale that no one machine could answer. They need no store.

Each machine generates one range of keys, so lines lie with their orders. It gets from the others the few rows that a
query needs besides, and runs the query's own text on its share. The first machine then merges the partial answers.
"""

import re
import shutil
import subprocess

from harness import Oracle
from harness.answers.compare import Expected
from harness.paths import tool

from . import largest, queries
from .exchange import Exchange
from .tables import SUITES

# `wide` shuffles every line, so it is answered a few of its rows at a time.
WIDE_ROUNDS = 8


def answers(exchange: Exchange, oracle: Oracle, scale: float) -> dict[str, Expected]:
    """All machines call this at once. Only the first gets anything back."""
    machine = _Machine(exchange, oracle, scale)
    _generate(machine)
    _answer_tpch(machine)
    _answer_wide(machine)
    if exchange.index != 0:
        return {}

    def merged(name: str, sql: str) -> Expected:
        oracle.db.execute(f"CREATE OR REPLACE VIEW t AS {machine.collect(name)}")
        # The oracle remembers answers by their text.
        return oracle.expected(f"{sql.format(fraction=0.0001 / scale)} -- {name}")

    wide = Expected([run for n in range(WIDE_ROUNDS) for run in merged(f"wide{n}", _MERGE_WIDE).runs])
    return {name: merged(name, sql) for name, sql in _MERGE.items()} | {"wide": wide}


class _Machine:
    """Its own rows of a table are the view `my_TABLE`. `usual` says what a query sees under each table's name."""

    def __init__(self, exchange: Exchange, oracle: Oracle, scale: float):
        self.exchange, self.db, self.scale = exchange, oracle.db, scale
        self.usual = {table: f"FROM my_{table}" for table in SUITES["tpch"]}

    def text(self, name: str) -> str:
        """With a limit that leaves room for ties."""
        return re.sub(r"LIMIT \d+", "LIMIT 1000", " ".join(queries.text(name, self.scale).split()))

    def use(self, **tables: str) -> None:
        for table, rows in (self.usual | tables).items():
            self.db.execute(f"CREATE OR REPLACE VIEW {table} AS {rows}")

    def answer(self, name: str, sql: str | None = None, **tables: str) -> None:
        self.use(**tables)
        self._publish(name, sql or self.text(name))
        print(name, end=" ", flush=True)

    def share(self, name: str, sql: str, key: str | None = None) -> str:
        """Returns a FROM clause of all machines' rows, or with a key, of this machine's part of them."""
        self._publish(name, sql, key)
        return self.collect(name)

    def collect(self, name: str) -> str:
        return f"FROM read_parquet('{self.exchange.collect(name)}/**/*.parquet', hive_partitioning = false)"

    def _publish(self, name: str, sql: str, key: str | None = None) -> None:
        out, format = self.exchange.outgoing(name), "FORMAT parquet, PARQUET_VERSION v2"
        # With a key, this gives the columns to a machine that gets no row.
        self.db.execute(f"COPY (FROM ({sql}) {'LIMIT 0' if key else ''}) TO '{out}/all.parquet' ({format})")
        if key:
            rows = f"SELECT *, hash({key}::BIGINT) // 1024 % {self.exchange.count} AS bucket FROM ({sql})"
            self.db.execute(f"COPY ({rows}) TO '{out}/by' ({format}, PARTITION_BY bucket)")
        self.exchange.publish(name)


def _swap(sql: str, pattern: str, new: str) -> str:
    sql, found = re.subn(pattern, new, sql, count=1)
    assert found, pattern
    return sql


def _generate(machine: _Machine) -> None:
    db, exchange, made = machine.db, machine.exchange, machine.exchange.folder / "made"
    for table in SUITES["tpch"]:
        parts = [] if table in ("nation", "region") else [f"--parts={exchange.count}", f"--part={exchange.index + 1}"]
        options = [f"-s{machine.scale:g}", f"-T{table}", *parts, f"-o{made}/{table}", "-q"]
        subprocess.run([tool("tpcgen-cli"), "tpch", "parquet", *options], check=True)
        db.execute(f"CREATE VIEW my_{table} AS FROM '{made}/{table}/**/*.parquet'")
    # The generator may cut two tables at slightly different keys.
    for child, key, parent, own in (
        ("lineitem", "l_orderkey", "orders", "o_orderkey"),
        ("partsupp", "ps_partkey", "part", "p_partkey"),
    ):
        first, last = db.sql(f"SELECT min({own}), max({own}) FROM my_{parent}").fetchall()[0]
        rows, mine = f"FROM '{made}/{child}/**/*.parquet'", f"{key} BETWEEN {first} AND {last}"
        strays = machine.share(f"stray-{child}", f"{rows} WHERE {key} < {first} UNION ALL {rows} WHERE {key} > {last}")
        if db.sql(f"SELECT count(*) {strays}").fetchall()[0][0]:
            db.execute(f"CREATE OR REPLACE VIEW my_{child} AS {rows} WHERE {mine} UNION ALL {strays} WHERE {mine}")


def _answer_tpch(machine: _Machine) -> None:
    share, answer, text = machine.share, machine.answer, machine.text
    machine.usual["supplier"] = share("supplier", "FROM my_supplier")
    machine.usual["customer"] = share("customer", "SELECT c_custkey, c_nationkey, c_mktsegment FROM my_customer")
    customers = share("customers", "FROM my_customer", "c_custkey")
    for name in ("q01", "q02", "q03", "q04", "q05", "q06", "q07", "q12"):
        answer(name)
    steel = share("steel", "SELECT p_partkey, p_type FROM my_part WHERE p_type = 'ECONOMY ANODIZED STEEL'")
    answer("q08", _swap(text("q08"), r"/ sum\(volume\) AS mkt_share", "AS a, sum(volume) AS b"), part=steel)
    green = "FROM my_part WHERE p_name LIKE '%green%'"
    costs = f"""SELECT ps_partkey, ps_suppkey, ps_supplycost FROM my_partsupp
        WHERE ps_partkey IN (SELECT p_partkey {green})"""
    answer("q09", part=share("green", f"SELECT p_partkey, 'green' AS p_name {green}"), partsupp=share("costs", costs))
    lines = "FROM my_lineitem JOIN my_orders ON l_orderkey = o_orderkey"
    returned = f"""SELECT o_custkey, o_orderkey, o_orderdate, l_orderkey, l_returnflag,
        l_extendedprice, l_discount {lines}
        WHERE l_returnflag = 'R' AND o_orderdate BETWEEN '1993-10-01' AND '1994-01-01'"""
    rows = share("returned", returned, "o_custkey")
    apart = {"orders": f"SELECT DISTINCT COLUMNS('^o_') {rows}", "lineitem": f"SELECT COLUMNS('^l_') {rows}"}
    answer("q10", customer=customers, **apart)
    answer("q11", _swap(text("q11"), "HAVING.*", ""))
    comment = "if(o_comment LIKE '%special%requests%', 'special requests', '') AS o_comment"
    orders = share("orders", f"SELECT o_custkey, 1 AS o_orderkey, {comment} FROM my_orders", "o_custkey")
    answer("q13", customer=customers, orders=orders)
    kinds = share("kinds", "SELECT p_partkey, p_type FROM my_part", "p_partkey")
    sold = (
        "SELECT l_partkey, l_suppkey, l_shipdate, l_extendedprice, l_discount FROM my_lineitem WHERE l_shipdate BETWEEN"
    )
    rows = share("month", f"{sold} '1995-09-01' AND '1995-10-01'", "l_partkey")
    answer("q14", _swap(text("q14"), r"/ sum\(", "AS a, sum("), part=kinds, lineitem=rows)
    answer("q15", lineitem=share("quarter", f"{sold} '1996-01-01' AND '1996-04-01'", "l_suppkey"))
    machine.use()
    pairs = _swap(_swap(text("q16"), r"count\(DISTINCT ps_suppkey\) AS supplier_cnt", "ps_suppkey"), "GROUP BY.*", "")
    rows = share("pairs", pairs, "ps_suppkey")
    answer("q16", f"SELECT p_brand, p_type, p_size, count(DISTINCT ps_suppkey) AS n {rows} GROUP BY ALL")
    boxes = share(
        "boxes",
        "SELECT p_partkey, p_brand, p_container FROM my_part WHERE p_brand = 'Brand#23' AND p_container = 'MED BOX'",
    )
    rows = f"""SELECT l_partkey, l_quantity, l_extendedprice FROM my_lineitem
        WHERE l_partkey IN (SELECT p_partkey {boxes})"""
    answer("q17", part=boxes, lineitem=share("boxed", rows, "l_partkey"))
    large = f"""SELECT o_custkey, o_orderkey, o_orderdate, o_totalprice, l_orderkey, l_quantity {lines}
        WHERE o_orderkey IN (SELECT l_orderkey FROM my_lineitem GROUP BY 1 HAVING sum(l_quantity) > 290)"""
    rows = share("large", large, "o_custkey")
    apart = {"orders": f"SELECT DISTINCT COLUMNS('^o_') {rows}", "lineitem": f"SELECT COLUMNS('^l_') {rows}"}
    answer("q18", customer=customers, **apart)
    brands = "FROM my_part WHERE p_brand IN ('Brand#12', 'Brand#23', 'Brand#34') AND p_size <= 15"
    answer("q19", part=share("brands", f"SELECT p_partkey, p_brand, p_container, p_size {brands}"))
    forest = share("forest", "SELECT p_partkey, 'forest' AS p_name FROM my_part WHERE p_name LIKE 'forest%'")
    stock = f"""SELECT ps_partkey, ps_suppkey, ps_availqty FROM my_partsupp
        WHERE ps_partkey IN (SELECT p_partkey {forest})"""
    rows = f"""SELECT l_partkey, l_suppkey, l_quantity, l_shipdate FROM my_lineitem
        WHERE l_partkey IN (SELECT p_partkey {forest})"""
    answer(
        "q20", part=forest, partsupp=share("stock", stock, "ps_suppkey"), lineitem=share("wooded", rows, "l_suppkey")
    )
    answer("q21", _swap(text("q21"), "ORDER BY.*", ""))
    mean = re.search(r"SELECT avg\(.*?(FROM customer WHERE c_acctbal > 0.00 .*?'17'\))", text("q22"))
    assert mean
    sums = share("balances", f"SELECT sum(c_acctbal) AS a, count(*) AS b {mean[1].replace('customer', 'my_customer')}")
    answer(
        "q22", text("q22").replace(mean[0], f"SELECT sum(a)::DOUBLE / sum(b) {sums}"), customer=customers, orders=orders
    )


def _answer_wide(machine: _Machine) -> None:
    folder = machine.exchange.folder
    for spent in set(folder.glob("in/*")) - set(folder.glob("in/stray-*")):
        shutil.rmtree(spent)
    machine.usual = {}
    columns = ", ".join(sorted(set(re.findall(r"\b[lo]_\w+", largest.WIDE)) - {"o_orderkey"}))
    lines = f"SELECT {columns} FROM my_lineitem JOIN my_orders ON l_orderkey = o_orderkey"
    round_of_line = f"o_custkey % {largest.WIDE_ROWS} // {largest.WIDE_ROWS // WIDE_ROUNDS}"
    for n in range(WIDE_ROUNDS):
        rows = machine.share(f"lines{n}", f"{lines} WHERE {round_of_line} = {n}", "o_custkey")
        # Every machine has published this round, so none still wants the last.
        shutil.rmtree(machine.exchange.outgoing(f"lines{n - 1}"))
        sql = _swap(machine.text("wide"), "FROM lineitem JOIN orders ON l_orderkey = o_orderkey", rows)
        machine.answer(f"wide{n}", sql)
        shutil.rmtree(folder / "in" / f"lines{n}")


def _mean_of(name: str) -> str:
    return f"sum({name} * count_order) / sum(count_order)"


# `t` has all machines' partial answers.
_MERGE = {
    "q01": f"""SELECT l_returnflag, l_linestatus, sum(sum_qty), sum(sum_base_price),
        sum(sum_disc_price), sum(sum_charge),
        {_mean_of("avg_qty")}, {_mean_of("avg_price")}, {_mean_of("avg_disc")}, sum(count_order)
        FROM t GROUP BY 1, 2 ORDER BY 1, 2""",
    "q02": "SELECT * FROM t ORDER BY s_acctbal DESC, n_name, s_name, p_partkey LIMIT 100",
    "q03": "SELECT * FROM t ORDER BY revenue DESC, o_orderdate LIMIT 10",
    "q04": "SELECT o_orderpriority, sum(order_count) FROM t GROUP BY 1 ORDER BY 1",
    "q05": "SELECT n_name, sum(revenue) FROM t GROUP BY 1 ORDER BY 2 DESC",
    "q06": "SELECT sum(revenue) FROM t",
    "q07": "SELECT supp_nation, cust_nation, l_year, sum(revenue) FROM t GROUP BY 1, 2, 3 ORDER BY 1, 2, 3",
    "q08": "SELECT o_year, sum(a)::DOUBLE / sum(b) FROM t GROUP BY 1 ORDER BY 1",
    "q09": "SELECT nation, o_year, sum(sum_profit) FROM t GROUP BY 1, 2 ORDER BY 1, 2 DESC",
    "q10": "SELECT * FROM t ORDER BY revenue DESC LIMIT 20",
    "q11": "SELECT * FROM t WHERE value > (SELECT sum(value) * {fraction:.10f} FROM t) ORDER BY 2 DESC",
    "q12": "SELECT l_shipmode, sum(high_line_count::BIGINT), sum(low_line_count::BIGINT) FROM t GROUP BY 1 ORDER BY 1",
    "q13": "SELECT c_count, sum(custdist) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 DESC",
    "q14": "SELECT sum(a)::DOUBLE / sum(promo_revenue) FROM t",
    "q15": "SELECT * FROM t WHERE total_revenue = (SELECT max(total_revenue) FROM t) ORDER BY 1",
    "q16": "SELECT p_brand, p_type, p_size, sum(n) FROM t GROUP BY 1, 2, 3 ORDER BY 4 DESC, 1, 2, 3",
    "q17": "SELECT sum(avg_yearly) FROM t",
    "q18": "SELECT * FROM t ORDER BY o_totalprice DESC, o_orderdate LIMIT 100",
    "q19": "SELECT sum(revenue) FROM t",
    "q20": "SELECT * FROM t ORDER BY 1",
    "q21": "SELECT s_name, sum(numwait) FROM t GROUP BY 1 ORDER BY 2 DESC, 1 LIMIT 100",
    "q22": "SELECT cntrycode, sum(numcust), sum(totacctbal) FROM t GROUP BY 1 ORDER BY 1",
}
_MERGE_WIDE = """SELECT bucket, sum(lines), sum(places::BIGINT), sum(weighted), sum(rises::BIGINT), sum(mixed::BIGINT),
    sum(other::BIGINT), sum(keys::BIGINT) FROM t GROUP BY 1 ORDER BY 1"""
