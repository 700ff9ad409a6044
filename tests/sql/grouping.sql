SELECT k, count(*), sum(x) FROM (VALUES (1, 1), (1, 2), (NULL, 3)) t(k, x) GROUP BY k;
--> integer, bigint, bigint | [[null, 1, 3], [1, 2, 3]]
SELECT t.k + 1, (K + 1) * 2, count(*) FROM (VALUES 1, 1, 2) t(k) GROUP BY k + 1;
--> integer, integer, bigint | [[2, 4, 2], [3, 6, 1]]
SELECT k, x FROM (VALUES (1, 1)) t(k, x) GROUP BY k; --> fails INVALID_QUERY: column 'x' must be in GROUP BY
SELECT k FROM (VALUES 1) t(k) GROUP BY k + 1; --> fails INVALID_QUERY
SELECT k, count(*) FROM (VALUES 1) t(k); --> fails INVALID_QUERY
SELECT * FROM (VALUES (1, 2), (1, 2)) t(k, x) GROUP BY 1, 2; --> integer, integer | [[1, 2]]
SELECT 5, 'a', count(*) FROM (VALUES 1) t(k) WHERE k > 1 GROUP BY 1, 2; --> integer, varchar(1), bigint | []
SELECT 1 FROM (VALUES 1, 2) t(k) HAVING true; --> integer | [[1]]
SELECT 1 FROM (VALUES 1, 2) t(k) ORDER BY count(*); --> integer | [[1]]
SELECT count(*) FROM (VALUES 1) t(k) WHERE k > 1 GROUP BY (); --> bigint | [[0]]
SELECT r.a.b, count(*) FROM (SELECT CAST(ROW(ROW(1), 2) AS ROW(a ROW(b int), c int)) r) GROUP BY r.a;
--> integer, bigint | [[1, 1]]
SELECT transform(xs, x -> x + 1) FROM (VALUES ARRAY[1], ARRAY[1]) t(xs) GROUP BY transform(xs, x -> x + 1);
--> array(integer) | [[[2]]]
SELECT transform(array_agg(x), v -> v + k) FROM (VALUES (10, 1)) t(k, x) GROUP BY k; --> array(integer) | [[[11]]]
SELECT count(*) FROM (VALUES 0e0, -0e0, nan(), -nan()) t(x) GROUP BY x; --> bigint | [[2], [2]]
SELECT count(*), to_unixtime(x) FROM (VALUES TIMESTAMP '2024-01-01 12:00 UTC', TIMESTAMP '2024-01-01 13:00 +01:00') t(x) GROUP BY x;
--> bigint, double | [[2, 1704110400.0]]
SELECT x, count(*) FROM (VALUES TIMESTAMP '2024-01-01 12:00 UTC', TIMESTAMP '2024-01-01 12:00 +01:00') t(x) GROUP BY ROLLUP (x);
--> timestamp(0) with time zone, bigint | [[null, 2], ["2024-01-01 12:00:00 UTC", 1], ["2024-01-01 12:00:00 +01:00", 1]]
SELECT NULL, count(*) FROM (VALUES 1, 2) GROUP BY 1; --> unknown, bigint | [[null, 2]]
SELECT k % 2, count(*), sum(k) + 1 FROM (VALUES 1, 2, 3) t(k) GROUP BY AUTO; --> extension integer, bigint, bigint | [[1, 2, 5], [0, 1, 3]]
SELECT k % 2 AS odd, count(*) AS n FROM (VALUES 1, 2, 3) t(k) GROUP BY odd HAVING n > 1; --> extension integer, bigint | [[1, 2]]
SELECT sum(k) AS k FROM (VALUES 1, 2) t(k) HAVING k > 2; --> extension bigint | [[3]]
SELECT -k AS k FROM (VALUES 1, 2) t(k) GROUP BY k HAVING k > 1; --> integer | [[-2]]
SELECT k FROM (VALUES 1) t(k) WHERE sum(k) > 1; --> fails INVALID_QUERY: use HAVING
SELECT sum(max(k)) FROM (VALUES 1) t(k); --> fails INVALID_QUERY: cannot be used in an aggregate
SELECT sum(k) FROM (VALUES 1) t(k) GROUP BY 1; --> fails INVALID_QUERY: GROUP BY
SELECT k FROM (VALUES 1) t(k) GROUP BY 2; --> fails INVALID_QUERY: no column number 2

-- Sets.
SELECT a, b, grouping(a, b), grouping(b), count(*) FROM (VALUES (1, 2), (1, NULL)) t(a, b) GROUP BY CUBE (a, b);
--> integer, integer, integer, integer, bigint | [[1, null, 1, 1, 2], [1, 2, 0, 0, 1], [1, null, 0, 0, 1], [null, null, 3, 1, 2], [null, 2, 2, 0, 1], [null, null, 2, 0, 1]]
SELECT a, b, c, grouping(c, a) FROM (VALUES (1, 2, 3)) t(a, b, c) GROUP BY ROLLUP ((a, b), c);
--> integer, integer, integer, integer | [[null, null, null, 3], [1, 2, null, 2], [1, 2, 3, 0]]
SELECT k, g FROM (VALUES (1, 2)) t(k, g) GROUP BY ROLLUP (k, g), (k, g); --> integer, integer | [[1, 2], [1, 2], [1, 2]]
SELECT k, g FROM (VALUES (1, 2)) t(k, g) GROUP BY DISTINCT ROLLUP (k, g), ROLLUP (g, k);
--> integer, integer | [[null, null], [null, 2], [1, 2], [1, null]]
SELECT k, g, grouping(k, g) FROM (VALUES (1, 2)) t(k, g) GROUP BY GROUPING SETS ((g), (), (k), (g));
--> integer, integer, integer | [[null, null, 3], [null, 2, 2], [1, null, 1], [null, 2, 2]]
SELECT k, g FROM (VALUES (1, 2), (1, 2)) t(k, g) GROUP BY (k, g); --> integer, integer | [[1, 2]]
SELECT count(*) FROM (VALUES 1, 2) GROUP BY GROUPING SETS ((), ()); --> bigint | [[2], [2]]
SELECT k, count(*) FROM (VALUES 1) t(k) WHERE k > 1 GROUP BY ROLLUP (k); --> integer, bigint | [[null, 0]]
SELECT k, sum(k), grouping(k) FROM (VALUES 1, 2) t(k) GROUP BY ROLLUP (k) HAVING k IS NULL OR k > 1 ORDER BY grouping(k) DESC; --> extension integer, bigint, integer | [[null, 3, 1], [2, 2, 0]]
SELECT k, count(DISTINCT x) FROM (VALUES (1, 1), (2, 1), (2, 2)) t(k, x) GROUP BY ROLLUP (k);
--> integer, bigint | [[1, 1], [null, 2], [2, 2]]
SELECT grouping(k) FROM (VALUES 1) t(k) GROUP BY k; --> integer | [[0]]
SELECT k + 1, grouping(k + 1) FROM (VALUES 1) t(k) GROUP BY ROLLUP (1); --> extension integer, integer | [[2, 0], [null, 1]]
SELECT grouping(x) FROM (VALUES (1, 2)) t(k, x) GROUP BY k; --> fails INVALID_QUERY

-- The clauses of an aggregate.
SELECT count(DISTINCT x), sum(DISTINCT x), count(*) FILTER (WHERE x > 1), count_if(x < 3) FILTER (WHERE x > 1) FROM (VALUES 1, 1, 2, 3) t(x);
--> bigint, bigint, bigint, bigint | [[3, 6, 2, 1]]
SELECT count(DISTINCT x) FROM (VALUES 0e0, -0e0, nan(), nan()) t(x); --> bigint | [[2]]
SELECT array_agg(a ORDER BY a), array_agg(a ORDER BY b), array_agg(DISTINCT a ORDER BY a DESC) FROM (VALUES (1, 9), (2, 8), (2, 7)) t(a, b);
--> array(integer), array(integer), array(integer) | [[[1, 2, 2], [2, 2, 1], [2, 1]]]
SELECT sum(a ORDER BY b) FROM (VALUES (1, 9), (2, 8)) t(a, b); --> bigint | [[3]]
SELECT array_agg(DISTINCT a ORDER BY b) FROM (VALUES (1, 9)) t(a, b); --> fails INVALID_QUERY
SELECT round(sum(x)) FILTER (WHERE x > 0) FROM (VALUES 1) t(x); --> fails INVALID_QUERY: takes no FILTER

-- Subqueries before and after the groups.
SELECT sum(CASE WHEN k IN (SELECT 2) THEN 10 END), count(*) FILTER (WHERE EXISTS (SELECT 1 WHERE k > 1)) FROM (VALUES 1, 2, 3) t(k);
--> bigint, bigint | [[10, 2]]
SELECT k IN (SELECT 2), count(*) FROM (VALUES 1, 2, 3) t(k) GROUP BY k IN (SELECT 2);
--> boolean, bigint | [[false, 2], [true, 1]]
SELECT k, (SELECT max(y) FROM (VALUES 1, 2) u(y) WHERE y <= k) FROM (VALUES 1, 1, 5) t(k) GROUP BY k;
--> integer, integer | [[1, 1], [5, 2]]
SELECT k FROM (VALUES 1, 1, 5) t(k) GROUP BY k HAVING count(*) IN (SELECT 2); --> integer | [[1]]
SELECT (SELECT x) FROM (VALUES (1, 2)) t(k, x) GROUP BY k; --> fails INVALID_QUERY: must be in GROUP BY

-- DISTINCT.
SELECT DISTINCT x, x, 1 FROM (VALUES 1, 1, NULL, NULL) t(x);
--> integer, integer, integer | [[1, 1, 1], [null, null, 1]]
SELECT DISTINCT abs(x) FROM (SELECT DISTINCT x FROM (VALUES 0e0, -0e0, 1e0) t(x)) ORDER BY 1 DESC;
--> double | [[1.0], [0.0]]
SELECT DISTINCT t.x + 1 FROM (VALUES 1, 1, 2) t(x) ORDER BY x + 1 DESC; --> integer | [[3], [2]]
SELECT DISTINCT count(*) FROM (VALUES 1, 1, 2, 3) t(x) GROUP BY x ORDER BY count(*); --> bigint | [[1], [2]]
SELECT DISTINCT x FROM (VALUES (1, 2)) t(x, y) ORDER BY y; --> fails INVALID_QUERY: SELECT DISTINCT
SELECT DISTINCT ON (k) k, x FROM (VALUES (1, 1), (1, 2), (2, 3)) t(k, x) ORDER BY k, x DESC; --> extension integer, integer | [[1, 2], [2, 3]]

-- Two names for one column are two keys.
SELECT a, b, count(*) FROM (SELECT k a, k b FROM (VALUES 1) v(k)) GROUP BY GROUPING SETS ((a, b), (a), (b));
--> integer, integer, bigint | [[1, 1, 1], [null, 1, 1], [1, null, 1]]
SELECT k, j, count(*) FROM (SELECT CAST(k AS varchar) j, k FROM (VALUES 'a') v(k)) GROUP BY GROUPING SETS ((k), (j));
--> varchar(1), varchar, bigint | [["a", null, 1], [null, "a", 1]]
SELECT a, b, count(*) FROM (SELECT sum(k) a, sum(k) b FROM (VALUES 1) v(k)) GROUP BY ROLLUP (a, b);
--> bigint, bigint, bigint | [[null, null, 1], [1, 1, 1], [1, null, 1]]

-- A part that CUBE repeats counts once, but not one of ROLLUP.
SELECT count(*) FROM (VALUES (1, 2)) t(a, b) GROUP BY CUBE (a, t.a); --> bigint | [[1], [1]]
SELECT count(*) FROM (VALUES (1, 2)) t(a, b) GROUP BY CUBE ((a, b), (b, a), a); --> bigint | [[1], [1], [1], [1]]
SELECT count(*) FROM (VALUES (1, 2)) t(a, b) GROUP BY ROLLUP (a, a); --> bigint | [[1], [1], [1]]

-- Buckets: the first condition that holds wins, NULL holds none, and a later condition does not fail on an earlier one's rows.
SELECT CASE WHEN x < 2 THEN 'low' WHEN x < 5 THEN t WHEN x = 7 THEN NULL ELSE 'beyond all the others' END, count(*)
FROM (VALUES (1, 'a'), (0, 'b'), (3, 'somewhere in between'), (4, NULL), (7, 'c'), (9, 'd'), (NULL, 'e')) v(x, t) GROUP BY 1;
--> varchar(21), bigint | [["low", 2], ["somewhere in between", 1], [null, 2], ["beyond all the others", 2]]
SELECT CASE WHEN x = 0 THEN 0 WHEN 6 / x > 2 THEN 1 ELSE 2 END, count(*) FROM (VALUES 0, 1, 2, 3) v(x) GROUP BY 1;
--> integer, bigint | [[0, 1], [1, 2], [2, 1]]

-- A constant unit of time gives the same buckets as one that is read from each row.
SELECT count(*), count_if(date_trunc(u, t) = CASE u WHEN 'millisecond' THEN date_trunc('millisecond', t)
    WHEN 'hour' THEN date_trunc('hour', t) WHEN 'week' THEN date_trunc('week', t) ELSE date_trunc('quarter', t) END)
FROM (SELECT date_add('second', n * 987653, TIMESTAMP '1969-12-31 23:59:59.999999') t FROM UNNEST(sequence(-500, 499)) s(n)),
    (VALUES 'millisecond', 'hour', 'week', 'quarter') v(u);
--> bigint, bigint | [[4000, 4000]]

-- A key and an argument from one document.
SELECT CAST(json_extract_scalar(d, '$.k') AS integer), sum(CAST(json_extract_scalar(d, '$.n') AS bigint))
FROM (VALUES '{"k":1,"n":2}', '{"n":5,"k":1}', '{"k":2}', 'broken') v(d) GROUP BY 1;
--> integer, bigint | [[1, 7], [2, null], [null, null]]
