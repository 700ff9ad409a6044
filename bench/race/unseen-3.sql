/* Workload: tpch (bench race tpch --file THIS). A wholesaler's analysts' questions, to which nothing has been tuned. */

-- revenue_by_segment_and_month
SELECT c_mktsegment, extract(year FROM o_orderdate) AS yr, extract(month FROM o_orderdate) AS mon, count(*) AS n, sum(o_totalprice) AS total
FROM orders JOIN customer ON o_custkey = c_custkey WHERE o_orderstatus <> 'P' GROUP BY 1, 2, 3;
-- carrier_scorecard
SELECT l_shipmode, l_shipinstruct, count(*) AS n, sum(CASE WHEN l_receiptdate > l_commitdate THEN 1 ELSE 0 END) AS late,
    sum(CASE WHEN l_returnflag = 'R' THEN l_extendedprice ELSE 0 END) AS returned, max(l_receiptdate) AS latest
FROM lineitem WHERE l_shipdate >= DATE '1994-01-01' GROUP BY l_shipmode, l_shipinstruct;
-- brand_sales_by_region
SELECT r_name, p_brand, sum(l_extendedprice * (1 - l_discount)) AS revenue, sum(l_quantity) AS units
FROM lineitem JOIN part ON l_partkey = p_partkey JOIN supplier ON l_suppkey = s_suppkey JOIN nation ON s_nationkey = n_nationkey JOIN region ON n_regionkey = r_regionkey
WHERE p_size <= 25 GROUP BY r_name, p_brand;
-- suppliers_per_order
SELECT suppliers, modes, count(*) AS n, sum(worth) AS total FROM (
    SELECT l_orderkey, count(DISTINCT l_suppkey) AS suppliers, count(DISTINCT l_shipmode) AS modes, sum(l_extendedprice) AS worth FROM lineitem
    WHERE l_shipdate >= DATE '1997-01-01' GROUP BY l_orderkey
) AS o GROUP BY suppliers, modes;
-- best_clerks
SELECT yr, o_clerk, total FROM (
    SELECT yr, o_clerk, total, rank() OVER (PARTITION BY yr ORDER BY total DESC) AS place FROM (
        SELECT extract(year FROM o_orderdate) AS yr, o_clerk, sum(o_totalprice) AS total FROM orders GROUP BY 1, 2) AS t
) AS r WHERE place <= 10;
-- yearly_cohorts
SELECT first_year, extract(year FROM o_orderdate) AS yr, count(DISTINCT o_custkey) AS buyers, sum(o_totalprice) AS total
FROM orders JOIN (SELECT o_custkey AS buyer, min(extract(year FROM o_orderdate)) AS first_year FROM orders GROUP BY o_custkey) AS f ON o_custkey = buyer GROUP BY 1, 2;
-- growing_orders
SELECT o_orderpriority, count(*) AS n, sum(CASE WHEN o_totalprice > previous THEN 1 ELSE 0 END) AS grew FROM (
    SELECT o_orderpriority, o_totalprice, lag(o_totalprice) OVER (PARTITION BY o_custkey ORDER BY o_orderdate, o_orderkey) AS previous FROM orders
) AS o WHERE previous IS NOT NULL GROUP BY o_orderpriority;
-- stock_by_container
SELECT n_name, p_container, count(*) AS offers, sum(ps_availqty * ps_supplycost) AS stock, min(ps_supplycost) AS cheapest
FROM partsupp JOIN part ON ps_partkey = p_partkey JOIN supplier ON ps_suppkey = s_suppkey JOIN nation ON s_nationkey = n_nationkey GROUP BY n_name, p_container;
-- margin_by_maker
SELECT p_mfgr, l_returnflag, count(*) AS n, sum(l_extendedprice - l_quantity * ps_supplycost) AS margin
FROM lineitem JOIN partsupp ON l_partkey = ps_partkey AND l_suppkey = ps_suppkey JOIN part ON l_partkey = p_partkey
WHERE l_shipdate BETWEEN DATE '1995-01-01' AND DATE '1995-06-30' GROUP BY p_mfgr, l_returnflag;
-- unsold_parts
SELECT p_type, count(*) AS n, sum(p_retailprice) AS listed FROM part
WHERE NOT EXISTS (SELECT 1 FROM lineitem WHERE l_partkey = p_partkey AND l_shipdate >= DATE '1998-03-01') GROUP BY p_type;
-- call_list
SELECT c_custkey, c_name, c_phone, c_address, n_name, count(*) AS open_orders, sum(o_totalprice) AS owed
FROM customer JOIN orders ON o_custkey = c_custkey JOIN nation ON c_nationkey = n_nationkey WHERE o_orderstatus = 'O' AND c_acctbal < 2000
GROUP BY c_custkey, c_name, c_phone, c_address, n_name ORDER BY owed DESC, c_custkey LIMIT 300;
-- remarks_on_orders
SELECT o_orderpriority, sum(CASE WHEN o_comment LIKE '%express%' THEN 1 ELSE 0 END) AS express,
    sum(CASE WHEN upper(o_comment) LIKE '%PENDING%DEPOSITS%' THEN 1 ELSE 0 END) AS pending, max(length(o_comment)) AS longest
FROM orders GROUP BY o_orderpriority;
-- dialling_codes
SELECT substr(c_phone, 1, 2) AS code, lower(c_mktsegment) AS segment, count(*) AS n, count(o_orderkey) AS urgent, sum(coalesce(o_totalprice, 0)) AS total
FROM customer LEFT JOIN (SELECT o_orderkey, o_custkey, o_totalprice FROM orders WHERE o_orderpriority = '1-URGENT') AS u ON o_custkey = c_custkey GROUP BY 1, 2;
-- trade_between_regions
SELECT b.n_regionkey AS bought_in, s.n_regionkey AS sold_from, count(*) AS n, sum(l_extendedprice * l_tax) AS tax
FROM lineitem JOIN orders ON l_orderkey = o_orderkey JOIN customer ON o_custkey = c_custkey JOIN supplier ON l_suppkey = s_suppkey
    JOIN nation AS b ON c_nationkey = b.n_nationkey JOIN nation AS s ON s_nationkey = s.n_nationkey
WHERE o_orderdate >= DATE '1997-01-01' AND l_shipmode IN ('SHIP', 'AIR', 'RAIL') GROUP BY b.n_regionkey, s.n_regionkey;
-- discount_by_volume
SELECT CASE WHEN l_quantity < 10 THEN 'small' WHEN l_quantity < 30 THEN 'medium' ELSE 'bulk' END AS volume, l_discount, count(*) AS n,
    sum(l_extendedprice * l_discount) AS given, min(l_extendedprice) AS least_price FROM lineitem GROUP BY 1, 2;
-- running_revenue
SELECT l_shipmode, l_shipdate, sum(revenue) OVER (PARTITION BY l_shipmode ORDER BY l_shipdate ROWS BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW) AS so_far
FROM (SELECT l_shipmode, l_shipdate, sum(l_extendedprice) AS revenue FROM lineitem GROUP BY l_shipmode, l_shipdate) AS d;
-- largest_returns
SELECT l_orderkey, l_linenumber, l_extendedprice, l_receiptdate, l_comment, p_name, s_name, s_phone
FROM lineitem JOIN part ON l_partkey = p_partkey JOIN supplier ON l_suppkey = s_suppkey
WHERE l_returnflag = 'R' ORDER BY l_extendedprice DESC, l_orderkey, l_linenumber LIMIT 250;
-- worst_suppliers
SELECT s_name, n_name, count(*) AS n, sum(CASE WHEN l_shipdate > l_commitdate THEN 1 ELSE 0 END) AS late
FROM lineitem JOIN supplier ON l_suppkey = s_suppkey JOIN nation ON s_nationkey = n_nationkey
GROUP BY s_name, n_name HAVING count(*) > 100 ORDER BY late DESC, s_name LIMIT 100;
-- dearer_than_cheapest
SELECT s_nationkey, count(*) AS n, sum(ps_supplycost - cheapest) AS excess FROM partsupp
    JOIN (SELECT ps_partkey AS part_key, min(ps_supplycost) AS cheapest FROM partsupp GROUP BY ps_partkey) AS m ON ps_partkey = part_key
    JOIN supplier ON ps_suppkey = s_suppkey
WHERE ps_supplycost > 2 * cheapest GROUP BY s_nationkey;
-- sales_rollup
SELECT r_name, n_name, o_orderstatus, count(*) AS n, sum(o_totalprice) AS total
FROM orders JOIN customer ON o_custkey = c_custkey JOIN nation ON c_nationkey = n_nationkey JOIN region ON n_regionkey = r_regionkey
GROUP BY ROLLUP (r_name, n_name, o_orderstatus);
-- orders_that_do_not_add_up
SELECT o_orderstatus, count(*) AS n, sum(CASE WHEN abs(o_totalprice - billed) > 0.05 THEN 1 ELSE 0 END) AS differing FROM orders
    JOIN (SELECT l_orderkey, sum(l_extendedprice * (1 - l_discount) * (1 + l_tax)) AS billed FROM lineitem GROUP BY l_orderkey) AS b ON o_orderkey = l_orderkey
WHERE o_orderdate >= DATE '1996-01-01' GROUP BY o_orderstatus;
-- lost_buyers
SELECT c_mktsegment, count(*) AS n, sum(c_acctbal) AS balance FROM customer JOIN (
    SELECT o_custkey FROM orders WHERE o_orderdate BETWEEN DATE '1996-01-01' AND DATE '1996-12-31'
    EXCEPT SELECT o_custkey FROM orders WHERE o_orderdate >= DATE '1997-07-01'
) AS gone ON c_custkey = o_custkey GROUP BY c_mktsegment;
-- range_by_quarter
SELECT extract(quarter FROM l_shipdate) AS qtr, l_shipmode, count(DISTINCT l_partkey) AS parts, count(DISTINCT l_suppkey) AS suppliers
FROM lineitem WHERE l_shipdate BETWEEN DATE '1996-01-01' AND DATE '1996-12-31' GROUP BY 1, 2;
-- warehouse_events
SELECT event, extract(year FROM happened) AS yr, extract(month FROM happened) AS mon, count(*) AS n, sum(worth) AS total FROM (
    SELECT 'ordered' AS event, o_orderdate AS happened, o_totalprice AS worth FROM orders
    UNION ALL SELECT 'shipped' AS event, l_shipdate AS happened, l_extendedprice AS worth FROM lineitem WHERE l_linestatus = 'F'
    UNION ALL SELECT 'returned' AS event, l_receiptdate AS happened, l_extendedprice AS worth FROM lineitem WHERE l_returnflag = 'R'
) AS e GROUP BY 1, 2, 3;
-- metals_by_priority
SELECT CASE WHEN p_type LIKE '%STEEL' THEN 'steel' WHEN p_type LIKE '%COPPER' THEN 'copper' ELSE 'other' END AS metal, o_orderpriority, count(*) AS n, sum(l_quantity) AS units
FROM lineitem JOIN part ON l_partkey = p_partkey JOIN orders ON l_orderkey = o_orderkey
WHERE (p_name LIKE '%blue%' OR p_name LIKE '%red%') AND l_discount >= 0.04 GROUP BY 1, 2;
