-- A subquery tells 0.0 from -0.0 wherever an expression does, however it is grouped and joined to be computed.

SELECT s, EXISTS (SELECT 1 FROM (VALUES 0e0, -0e0) r(f) WHERE CAST(f AS varchar) = s) FROM (VALUES '0E0', '-0E0', '1') l(s);
--> varchar(4), boolean | [["0E0", true], ["-0E0", true], ["1", false]]
SELECT id, EXISTS (SELECT 1 FROM (VALUES REAL '0', REAL '-0', NULL) r(f) WHERE 1 / f = x) FROM (VALUES (1, infinity()), (2, -infinity())) l(id, x);
--> integer, boolean | [[1, true], [2, true]]
SELECT id, x > ALL (SELECT y FROM (VALUES (0e0, 1), (-0e0, 5)) r(f, y) WHERE 1 / f = z) FROM (VALUES (1, 3, infinity()), (2, 3, -infinity())) l(id, x, z);
--> integer, boolean | [[1, true], [2, false]]
SELECT id, x NOT IN (SELECT y FROM (VALUES (0e0, NULL), (-0e0, NULL), (1e0, 1)) r(f, y) WHERE 1 / f = z) FROM (VALUES (1, 3, infinity()), (2, 3, -infinity())) l(id, x, z);
--> integer, boolean | [[1, null], [2, null]]
SELECT id, (SELECT count(*) FROM (VALUES 1, 2) r(x) WHERE 1 / f > x OR f IS NULL AND x = 1) FROM (VALUES (1, 0e0), (2, -0e0), (3, NULL), (4, nan()), (5, -0e0)) l(id, f);
--> integer, bigint | [[1, 2], [2, 0], [3, 1], [4, 0], [5, 0]]
SELECT id, (SELECT count(*) FROM (VALUES 1, 2) r(x) WHERE 1 / f[1] > x) FROM (VALUES (1, ARRAY[0e0]), (2, ARRAY[-0e0]), (3, NULL), (4, ARRAY[NULL])) l(id, f);
--> integer, bigint | [[1, 2], [2, 0], [3, 0], [4, 0]]
SELECT id, (SELECT count(*) FROM (VALUES 1, 2) r(x) WHERE 1 / f['a'] > x) FROM (VALUES (1, MAP(ARRAY['a'], ARRAY[0e0])), (2, MAP(ARRAY['a'], ARRAY[-0e0])), (3, NULL)) l(id, f);
--> integer, bigint | [[1, 2], [2, 0], [3, 0]]
SELECT id, (SELECT count(*) FROM (VALUES 1, 2) r(x) WHERE 1 / f[2] > x) FROM (VALUES (1, ROW('a', 0e0)), (2, ROW('a', -0e0)), (3, NULL)) l(id, f);
--> extension integer, bigint | [[1, 2], [2, 0], [3, 0]]

-- What equals zero is not constant.
SELECT CAST(1 / f AS varchar) FROM (SELECT * FROM (VALUES (1, 0e0), (2, -0e0), (3, 1e0)) t(id, f) ORDER BY id LIMIT 9) WHERE f = 0 ORDER BY 1 / f LIMIT 1;
--> varchar | [["-Infinity"]]

-- A group shows a value that one of its rows has.
SELECT CAST(x AS varchar) FROM (SELECT DISTINCT x FROM (SELECT round(x) x FROM (VALUES -0.2e0, -0.3e0) v(x))); --> varchar | [["-0E0"]]
SELECT CAST(x AS varchar), count(*) FROM (SELECT round(x) x FROM (VALUES -0.2e0, -0.3e0) v(x)) GROUP BY ROLLUP (x); --> varchar, bigint | [["-0E0", 2], [null, 2]]
SELECT CAST(x AS varchar) FROM (SELECT REAL '-0' x UNION SELECT REAL '1'); --> varchar | [["-0E0"], ["1.0E0"]]
SELECT CAST(x AS varchar) FROM (SELECT x FROM (SELECT round(x) x FROM (VALUES -0.2e0, -0.3e0) v(x)) INTERSECT SELECT -0e0); --> varchar | [["-0E0"]]
SELECT CAST(a[1] AS varchar) FROM (SELECT DISTINCT ARRAY[x] a FROM (SELECT round(x) x FROM (VALUES -0.2e0, -0.3e0) v(x))); --> varchar | [["-0E0"]]
SELECT CAST(array_agg(DISTINCT x)[1] AS varchar), CAST(max(DISTINCT x) AS varchar) FROM (SELECT round(x) x FROM (VALUES -0.2e0, -0.3e0) v(x)); --> varchar, varchar | [["-0E0", "-0E0"]]
SELECT cardinality(array_agg(DISTINCT x)) FROM (VALUES 0e0, -0e0, nan(), -nan()) v(x); --> bigint | [[2]]
-- Of both zeros it shows 0.0, in any order of the rows. Trino shows the first that it meets.
SELECT CAST(x AS varchar), CAST(a[1] AS varchar) FROM (SELECT DISTINCT x, ARRAY[x] a FROM (VALUES -0e0, 0e0, -0e0) v(x));
--> extension varchar, varchar | [["0E0", "0E0"]]

-- A comparison of a key still keeps the other groups from being computed.
SELECT f, sum(6 / k) FROM (VALUES (0e0, 0), (2e0, 2)) t(f, k) GROUP BY f HAVING f > 0; --> extension double, bigint | [[2.0, 3]]
SELECT s FROM (SELECT f, sum(6 / k) s FROM (VALUES (0e0, 0), (2e0, 2)) t(f, k) GROUP BY f) WHERE f = 2; --> extension bigint | [[3]]
-- Trino gives no row, as if `f` were the 0 that it equals.
SELECT CAST(f AS varchar) FROM (VALUES -0e0, 1e0) t(f) GROUP BY f HAVING f = 0 AND 1 / f < 0; --> extension varchar | [["-0E0"]]
SELECT sum(6 / k) FROM (VALUES (0e0, 0), (2e0, 2)) t(f, k) GROUP BY f HAVING f = 1 OR f = 2; --> extension bigint | [[3]]
SELECT sum(6 / k) FROM (VALUES (REAL '0', 0), (REAL '2', 2)) t(r, k) GROUP BY r HAVING r > 0e0; --> extension bigint | [[3]]
