-- A condition that fails for some values never meets a row that a join or another condition drops.
SELECT v FROM (VALUES (1, '7'), (2, 'x'), (3, '2')) a(k, v) JOIN (VALUES 1, 3) b(k) ON a.k = b.k WHERE CAST(v AS integer) > 5;
--> varchar(1) | [["7"]]
SELECT v FROM (VALUES (1, '7'), (2, 'x'), (3, '2')) a(k, v) JOIN (VALUES 1, 3) b(k) ON a.k = b.k AND CAST(v AS integer) > 5;
--> varchar(1) | [["7"]]
SELECT v FROM (VALUES (1, '7'), (2, 'x'), (3, '2')) a(k, v), (VALUES 1, 2, 3) b(k), (VALUES 1, 3) c(k)
WHERE a.k = b.k AND b.k = c.k AND CAST(v AS integer) BETWEEN 5 AND 9;
--> varchar(1) | [["7"]]
SELECT n FROM (SELECT CAST(v AS integer) n FROM (VALUES (1, '7'), (2, 'x')) a(k, v) JOIN (VALUES 1, 3) b(k) USING (k)) WHERE n > 5;
--> integer | [[7]]
SELECT v FROM (VALUES (1, '7'), (2, 'x')) a(k, v) LEFT JOIN (VALUES (1, 1), (3, 1)) b(k, w) ON a.k = b.k WHERE w = 1 AND CAST(v AS integer) > 5;
--> varchar(1) | [["7"]]
SELECT a.k FROM (VALUES 0, 2, 5) a(k) JOIN (VALUES 2, 5) b(k) ON a.k = b.k WHERE 10 / b.k > 2; --> integer | [[2]]

-- A row that the join keeps still fails.
SELECT v FROM (VALUES (1, '7'), (2, 'x')) a(k, v) JOIN (VALUES 1, 2) b(k) ON a.k = b.k WHERE CAST(v AS integer) > 5; --> fails INVALID_VALUE: 'x'
SELECT count(*) FROM (VALUES (1, 1), (2, 0)) a(k, n) JOIN (VALUES 1, 2) b(k) ON a.k = b.k AND 10 / n > 5; --> fails DIVISION_BY_ZERO

-- AND and OR, wherever they stand. DataFusion tries an operand again on the rows that are still open.
SELECT n FROM (VALUES 0, 1, 2, 20, NULL) t(n) WHERE n <> 0 AND 10 / n > 1; --> integer | [[1], [2]]
SELECT n FROM (VALUES 0, 1, 2, 20, NULL) t(n) WHERE n = 0 OR 10 / n > 1; --> integer | [[0], [1], [2]]
SELECT n, n <> 0 AND 10 / n > 1, n = 0 OR 10 / n > 1, NOT (n <> 0 AND (n = 1 OR 10 / (n - 1) / n > 1)) FROM (VALUES 0, 1, 2, 20, NULL) t(n);
--> integer, boolean, boolean, boolean | [[0, false, true, true], [1, true, true, false], [2, true, true, false], [20, false, false, true], [null, null, null, null]]
SELECT count_if(n <> 0 AND 10 / n > 1), count(*) FILTER (WHERE n = 0 OR 10 / n > 1) FROM (VALUES 0, 1, 2, 20, NULL) t(n);
--> bigint, bigint | [[2, 3]]
SELECT filter(a, n -> n <> 0 AND 10 / n > 1) FROM (VALUES ARRAY[0, 1, 2, 20, NULL]) t(a);
--> array(integer) | [[[1, 2]]]
SELECT a FROM (VALUES ARRAY[1, 2], ARRAY[1, 3], ARRAY[1]) t(a) WHERE cardinality(a) > 1 AND a[2] = 2;
--> array(integer) | [[[1, 2]]]
SELECT v FROM (VALUES '7', '8', '1', 'x') t(v) WHERE regexp_like(v, '^\d+$') AND CAST(v AS integer) > 5;
--> varchar(1) | [["7"], ["8"]]
SELECT n FROM (SELECT CAST(v AS integer) n FROM (VALUES (1, '7'), (1, '2'), (2, 'x')) t(k, v) WHERE k = 1) WHERE n > 5;
--> integer | [[7]]
SELECT k FROM (VALUES (1, 1), (2, 0), (3, 5)) t(k, n) GROUP BY k HAVING sum(n) > 0 AND 10 / sum(n) > 2;
--> integer | [[1]]
SELECT a.n, b.n FROM (VALUES 1, 2, 3) a(n) LEFT JOIN (VALUES 1, 2, 3) b(n) ON a.n <> b.n AND 6 / (a.n - b.n) = 3;
--> extension integer, integer | [[1, null], [2, null], [3, 1]]
SELECT n FROM (VALUES 0, 1, 2, 20) t(n) WHERE n <> 0 AND (SELECT max(m) FROM (VALUES 3, 10) u(m)) / n > 1;
--> integer | [[1], [2]]
SELECT n, try(n = 0 OR 10 / n > 1) FROM (VALUES 0, 1, 20) t(n);
--> integer, boolean | [[0, true], [1, true], [20, false]]
SELECT n = 1 OR 10 / n > 1 FROM (VALUES 0, 1) t(n); --> fails DIVISION_BY_ZERO
-- To a filter, a NULL decides as false does.
SELECT n FROM (VALUES (1, 2), (NULL, 0), (1, 20)) t(k, n) WHERE k = 1 AND 10 / n > 1; --> extension integer | [[2]]

-- A select list is computed only for the rows that are kept.
SELECT sum(n), (sum(id) + sum(g)) / sum(n) FROM (VALUES (0, 0, 0, '0'), (1, 1, 1, '1'), (2, 2, 2, '2'), (3, 0, 0, 'n/a')) t(id, n, g, s) GROUP BY n HAVING sum(n) <> 0;
--> bigint, bigint | [[1, 2], [2, 2]]
SELECT c, (id + g) / (c - 1) FROM (SELECT id, g, count(*) OVER (ORDER BY id) AS c FROM (VALUES (0, 0, 0, '0'), (1, 1, 1, '1'), (2, 2, 2, '2'), (3, 0, 0, 'n/a')) t(id, n, g, s)) WHERE c > 1;
--> bigint, bigint | [[2, 2], [3, 2], [4, 1]]
SELECT e, (id + g) / e FROM (VALUES (0, 0, 0, '0'), (1, 1, 1, '1'), (2, 2, 2, '2'), (3, 0, 0, 'n/a')) t(id, n, g, s) CROSS JOIN UNNEST(ARRAY[0, 1]) u(e) WHERE e <> 0;
--> integer, integer | [[1, 0], [1, 2], [1, 4], [1, 3]]
SELECT id, CAST(s AS integer) + g FROM (VALUES (0, 0, 0, '0'), (1, 1, 1, '1'), (2, 2, 2, '2'), (3, 0, 0, 'n/a')) t(id, n, g, s) WHERE id < (SELECT max(m) FROM (VALUES 1, 2) u(m));
--> integer, integer | [[0, 0], [1, 2]]
SELECT id, CAST(s AS integer) + g FROM (SELECT * FROM (VALUES (0, 0, 0, '0'), (1, 1, 1, '1'), (2, 2, 2, '2'), (3, 0, 0, 'n/a')) t(id, n, g, s) ORDER BY id LIMIT 2);
--> integer, integer | [[0, 0], [1, 2]]

-- A join without keys keeps the guards of its condition.
SELECT count(*) FROM (VALUES 1, 40) a(id) LEFT JOIN (VALUES 0, 1, 2) b(n) ON CASE WHEN b.n = 0 THEN false ELSE a.id < 60 / b.n END;
--> bigint | [[3]]
SELECT count(*) FROM (VALUES 1, 4) b(k) JOIN (VALUES '7', '3', 'x') a(v) ON a.v = 'x' OR CAST(a.v AS integer) > b.k;
--> bigint | [[5]]
SELECT count(*) FROM (VALUES 1, 4) b(k), (VALUES 0, 2, 5) a(d) WHERE a.d = 0 OR 10 / a.d > b.k;
--> bigint | [[5]]
SELECT v FROM (VALUES '7', '1', 'x') a(v) WHERE EXISTS (SELECT 1 FROM (VALUES 1, 4) b(k) WHERE a.v = 'x' OR CAST(a.v AS integer) > b.k);
--> varchar(1) | [["7"], ["x"]]
SELECT v, k FROM (VALUES '3', 'x') a(v) LEFT JOIN (VALUES 1, 4) b(k) ON a.v <> 'x' AND CAST(a.v AS integer) > b.k;
--> extension varchar(1), integer | [["3", 1], ["x", null]]
SELECT count(*) FROM (VALUES '1', 'red') a(s) JOIN (VALUES 1, 2) b(x) ON length(s) + x < 4 AND IF(CAST(s AS integer) > 5, 1, 0) < x;
--> extension bigint | [[2]]
SELECT count(*) FROM (VALUES '1', 'red') a(s) JOIN (VALUES 1, 2) b(x) ON length(s) + x < 5 AND IF(CAST(s AS integer) > 5, 1, 0) < x;
--> fails INVALID_VALUE: red

-- However long an argument of coalesce is, those after it are computed only where it is NULL.
SELECT n, coalesce(CASE WHEN n = 0 THEN 0 WHEN n = 10 THEN 0 WHEN n = 11 THEN 1 WHEN n = 12 THEN 2 WHEN n = 13 THEN 3 WHEN n = 14 THEN 4 WHEN n = 15 THEN 5 WHEN n = 16 THEN 6 WHEN n = 17 THEN 7 WHEN n = 18 THEN 8 WHEN n = 19 THEN 9 WHEN n = 20 THEN 10 WHEN n = 21 THEN 11 WHEN n = 22 THEN 12 WHEN n = 23 THEN 13 WHEN n = 24 THEN 14 WHEN n = 25 THEN 15 WHEN n = 26 THEN 16 WHEN n = 27 THEN 17 WHEN n = 28 THEN 18 WHEN n = 29 THEN 19 END, 10 / n) FROM (VALUES 0, 2, 11) t(n);
--> integer, integer | [[0, 0], [2, 5], [11, 1]]
SELECT n, try(coalesce(CASE WHEN n = 0 THEN 0 WHEN n = 10 THEN 0 WHEN n = 11 THEN 1 WHEN n = 12 THEN 2 WHEN n = 13 THEN 3 WHEN n = 14 THEN 4 WHEN n = 15 THEN 5 WHEN n = 16 THEN 6 WHEN n = 17 THEN 7 WHEN n = 18 THEN 8 WHEN n = 19 THEN 9 WHEN n = 20 THEN 10 WHEN n = 21 THEN 11 WHEN n = 22 THEN 12 WHEN n = 23 THEN 13 WHEN n = 24 THEN 14 WHEN n = 25 THEN 15 WHEN n = 26 THEN 16 WHEN n = 27 THEN 17 WHEN n = 28 THEN 18 WHEN n = 29 THEN 19 END, 10 / n, 1 / (n - 2))) FROM (VALUES 0, 2, NULL) t(n);
--> integer, integer | [[0, 0], [2, 5], [null, null]]

-- An overflow is a failure like any other.
SELECT b.k FROM (VALUES 1, 2) b(k) JOIN (VALUES (1, 1), (2, 2), (3, 4611686018427387904)) a(k, n) ON a.k = b.k WHERE a.n * 4 > 5;
--> extension integer | [[2]]
SELECT b.k FROM (VALUES 1, 3) b(k) JOIN (VALUES (1, 1), (2, 2), (3, 4611686018427387904)) a(k, n) ON a.k = b.k WHERE a.n * 4 > 5;
--> fails NUMERIC_OVERFLOW

-- The ON of an outer join meets only the rows whose keys match.
SELECT b.k, v FROM (VALUES 1, 2) b(k) LEFT JOIN (VALUES (1, '7'), (2, '3'), (3, 'x')) a(k, v) ON a.k = b.k AND CAST(v AS integer) > 5;
--> extension integer, varchar(1) | [[1, "7"], [2, null]]
SELECT b.k, v FROM (VALUES 1, 3) b(k) LEFT JOIN (VALUES (1, '7'), (2, '3'), (3, 'x')) a(k, v) ON a.k = b.k AND CAST(v AS integer) > 5;
--> fails INVALID_VALUE: 'x'
WITH a(k) AS (VALUES 0, 1, 2), b(k) AS (VALUES 0, 1, 2) SELECT a.k, b.k FROM (SELECT * FROM a WHERE k <> 0) a LEFT JOIN b ON a.k = b.k AND 10 / a.k > 5;
--> integer, integer | [[1, 1], [2, null]]

-- A correlated subquery computes nothing for keys that no outer row has.
WITH a(k) AS (VALUES 0, 1, 2), b(k) AS (VALUES 0, 1, 2) SELECT k, (SELECT max(10 / b.k) FROM b WHERE b.k = a.k) FROM a WHERE k > 0;
--> integer, integer | [[1, 10], [2, 5]]
WITH a(k) AS (VALUES 0, 1, 2), b(k) AS (VALUES 0, 1, 2) SELECT k, (SELECT 10 / b.k FROM b WHERE b.k = a.k) FROM a WHERE k > 0;
--> extension integer, integer | [[1, 10], [2, 5]]
WITH a(k) AS (VALUES 0, 1, 2), b(k) AS (VALUES BIGINT '0', 1, 2) SELECT k FROM a WHERE k > 0 AND k IN (SELECT 4 / b.k FROM b WHERE b.k = a.k);
--> extension integer | [[2]]
WITH a(k) AS (VALUES 0, 1, 2), b(k) AS (VALUES 0, 1, 2)
SELECT (SELECT 10 / b.k FROM b WHERE b.k = a.k), (SELECT max(20 / b.k) FROM b WHERE b.k = a.k) FROM a WHERE k > 1;
--> extension integer, integer | [[5, 10]]

-- Nor does it fail for an outer row that is dropped later.
WITH o(kind, v) AS (VALUES ('num', '1'), ('text', 'x')), t(id, price) AS (VALUES (1, 5), (2, 6))
SELECT z FROM (SELECT kind, (SELECT sum(price * 2) FROM t WHERE id = CAST(v AS integer)) z FROM o) WHERE kind = 'num';
--> bigint | [[10]]
WITH o(kind, v) AS (VALUES ('num', '1'), ('text', 'x')), t(id, price) AS (VALUES (1, 5), (2, 6))
SELECT z FROM o, LATERAL (SELECT price + 1 z FROM t WHERE id = CAST(v AS integer)) WHERE kind = 'num';
--> integer | [[6]]
WITH o(kind, v) AS (VALUES ('num', '1'), ('text', 'x')), t(id, price) AS (VALUES (1, 5), (2, 6))
SELECT z FROM (SELECT kind, CAST(v AS integer) k FROM o), LATERAL (SELECT price + 1 z FROM t WHERE id = k) WHERE kind = 'num';
--> integer | [[6]]

-- A condition to the left guards, whatever it holds.
WITH t(id, v) AS (VALUES (1, '7'), (2, 'x'), (3, '3')), numbers(id) AS (VALUES 1, 3)
SELECT id FROM t WHERE (SELECT count(*) FROM numbers n WHERE n.id = t.id) > 0 AND CAST(v AS integer) > 5;
--> extension integer | [[1]]
WITH t(id, v) AS (VALUES (1, '7'), (2, 'x'), (3, '3')), numbers(id) AS (VALUES 1, 3)
SELECT id FROM t WHERE CAST(v AS integer) > (SELECT max(id) FROM numbers) AND EXISTS (SELECT 1 FROM numbers n WHERE n.id = t.id);
--> extension integer | [[1]]
WITH t(id, v) AS (VALUES (1, '7'), (2, 'x'), (3, '3')), numbers(id) AS (VALUES 1, 3)
SELECT id FROM (SELECT id, v, rank() OVER (PARTITION BY v ORDER BY id) AS r FROM t) WHERE 12 / id <> 6 AND CAST(v AS integer) > 5 AND r / r = 1;
--> extension integer | [[1]]
WITH t(id, v) AS (VALUES (1, '7'), (2, 'x'), (3, '3')), numbers(id) AS (VALUES 1, 3)
SELECT id, r FROM (SELECT id, v, rank() OVER (PARTITION BY v ORDER BY id) AS r FROM t) WHERE 12 / id <> 6 AND CAST(v AS integer) > 5;
--> extension integer, bigint | [[1, 1]]

-- A guard still guards if it may fail itself, as by an overflow.
WITH a(k, n) AS (VALUES (1, 0), (1, 2), (1, 5)), b(k, v) AS (VALUES (1, 4), (2, 0))
SELECT n, v FROM a LEFT JOIN b ON a.k = b.k AND abs(n) > 0 AND 10 / n < v;
--> extension integer, integer | [[0, null], [2, null], [5, 4]]
WITH a(k, n) AS (VALUES (1, 4), (1, 2), (1, 9)), b(k, v) AS (VALUES (1, 4), (2, 0))
SELECT n FROM a JOIN b ON a.k = b.k WHERE abs(n - v) > 0 AND 10 / (n - v) > a.k;
--> extension integer | [[9]]
WITH a(n) AS (VALUES 1, 2, 3), b(v) AS (VALUES 2, 5) SELECT n FROM a WHERE n - 1 <> 0 AND n IN (SELECT v / (n - 1) FROM b);
--> extension integer | [[2]]
WITH a(n) AS (VALUES 0, 1, 2), b(v) AS (VALUES 0, 4) SELECT n FROM a WHERE n + 0 > (SELECT min(v) FROM b) AND n IN (SELECT v / n FROM b);
--> extension integer | [[2]]
WITH a(k) AS (VALUES 0, 1), b(n) AS (VALUES 0, 1, 2), c(v) AS (VALUES 0, 4)
SELECT n FROM a, b WHERE k + 1 = n AND n IN (SELECT v / n FROM c);
--> extension integer | [[2]]
WITH a(k) AS (VALUES 0, 1, 2), b(n) AS (VALUES 0, 1, 2), c(v) AS (VALUES 0, 4)
SELECT k FROM a WHERE EXISTS (SELECT 1 FROM b WHERE n + 0 > k AND n IN (SELECT v / n FROM c));
--> extension integer | [[0], [1]]
SELECT n, sum(10 / n + random(1)) FILTER (WHERE n <> 0) OVER (ORDER BY n) FROM (VALUES 0, 1, 2) t(n);
--> extension integer, bigint | [[0, null], [1, 10], [2, 15]]

-- A subquery that may fail can stand within another that depends on the rows of a recursion.
WITH RECURSIVE b(k) AS (VALUES 1, 2), c(k, v) AS (VALUES (1, 1), (2, 1)), r(x) AS (
    SELECT 1 UNION ALL SELECT x + 1 FROM r
    WHERE EXISTS (SELECT 1 FROM b WHERE b.k = r.x AND b.k <= (SELECT sum(v * 2) FROM c WHERE c.k = b.k))
) SELECT x FROM r;
--> extension integer | [[1], [2], [3]]

-- A comparison of two tables waits for a join that drops its row, in whatever order they are joined.
WITH a(k, n) AS (VALUES (1, 0), (2, 5), (2, 1)), b(k, v) AS (VALUES (1, 4), (2, 4)), c(n) AS (VALUES 1, 5, 6, 7, 8, 9)
SELECT a.n FROM a JOIN b ON a.k = b.k JOIN c ON a.n * 1 = c.n WHERE 10 / a.n < v;
--> extension integer | [[5]]
WITH a(n) AS (VALUES 0, 1, 2), b(k) AS (VALUES 0, 1, 5)
SELECT n FROM a WHERE EXISTS (SELECT 1 FROM b WHERE n > k AND 2 / n < k + 2);
--> extension integer | [[2]]
WITH a(n) AS (VALUES 0, 1, 2), b(k) AS (VALUES 0, 1, 5) SELECT n, k FROM a LEFT JOIN b ON n > k AND 2 / n < k + 2;
--> extension integer, integer | [[0, null], [1, null], [2, 0], [2, 1]]

-- Any condition on a key keeps the other groups from being computed, also where the key has floats, maps or zones.
SELECT f, sum(6 / k) FROM (VALUES (0e0, 0), (2e0, 2)) t(f, k) GROUP BY f HAVING abs(f) > 0;
--> double, bigint | [[2.0, 3]]
SELECT f, sum(6 / k) FROM (VALUES (REAL '0', 0), (REAL '2', 2)) t(f, k) GROUP BY f HAVING CAST(f AS varchar) <> '0E0';
--> real, bigint | [[2.0, 3]]
SELECT * FROM (SELECT f, g, sum(q) FROM (SELECT f, g, 6 / k q FROM UNNEST(ARRAY[(1e0, 1, 0), (2e0, 1, 2)]) t(f, g, k)) GROUP BY f, g) WHERE f - g > 0;
--> double, integer, bigint | [[2.0, 1, 3]]
SELECT m, sum(6 / k) FROM (VALUES (MAP(ARRAY['a'], ARRAY[1]), 0), (MAP(ARRAY['b'], ARRAY[1]), 2), (NULL, 0)) t(m, k) GROUP BY m HAVING contains(map_keys(m), 'b');
--> map(varchar(1), integer), bigint | [[{"b": 1}, 3]]
SELECT a, sum(6 / k) FROM (VALUES (ARRAY[0e0], 0), (ARRAY[2e0], 2)) t(a, k) GROUP BY a HAVING a[1] > 0;
--> array(double), bigint | [[[2.0], 3]]
SELECT ts, sum(6 / k) FROM (VALUES (TIMESTAMP '2024-01-01 00:00 UTC', 0), (TIMESTAMP '2024-01-02 00:00 +01:00', 2)) t(ts, k) GROUP BY ts HAVING day(ts) = 2;
--> timestamp(0) with time zone, bigint | [["2024-01-02 00:00:00 +01:00", 3]]
SELECT a FROM (VALUES (ARRAY[0e0], 0), (ARRAY[1e0, 2e0], 2)) t(a, k) GROUP BY a HAVING sum(k) > 0 AND a[2] > 0; --> extension array(double) | [[[1.0, 2.0]]]
SELECT a FROM (VALUES (ARRAY[0e0], 1), (ARRAY[1e0, 2e0], 2)) t(a, k) GROUP BY a HAVING sum(k) > 0 AND a[2] > 0; --> fails INVALID_VALUE
SELECT f, count(*) FROM (VALUES 0e0, -0e0, 1e0) t(f) GROUP BY f HAVING abs(f) < 1 OR min(f) > 1;
--> double, bigint | [[0.0, 2]]
SELECT a, count(*) FROM (VALUES ARRAY[1e0], NULL) t(a) GROUP BY ROLLUP (a) HAVING a IS NULL;
--> array(double), bigint | [[null, 2], [null, 1]]
-- It meets each row's own value.
SELECT f, count(*) FROM (VALUES 0e0, -0e0) t(f) GROUP BY f HAVING 1 / f > 0; --> double, bigint | [[0.0, 1]]

-- A condition on the key of a join does not fail for a key that only the other side has.
SELECT s.n, i.n FROM (VALUES 2, 3) s(n) LEFT JOIN (VALUES 0, 2) i(n) ON s.n = i.n WHERE 12 / s.n > 1;
--> integer, integer | [[2, 2], [3, null]]
SELECT c.v FROM (VALUES '2', 'n/a') e(v) FULL JOIN (VALUES '1', '2') c(v) ON c.v = e.v WHERE CAST(c.v AS integer) > 1;
--> varchar(1) | [["2"]]
SELECT c.v FROM (VALUES '2', 'n/a') e(v) LEFT JOIN (VALUES '1', '2') c(v) ON c.v = e.v WHERE coalesce(CAST(c.v AS integer), 0) > 1;
--> varchar(1) | [["2"]]
SELECT c.v, e.n FROM (VALUES '1', '2') c(v) LEFT JOIN (VALUES ('2', 1), ('n/a', 1)) e(v, n) ON c.v = e.v AND CAST(c.v AS integer) > e.n;
--> varchar(1), integer | [["1", null], ["2", 1]]
SELECT c.v FROM (VALUES '1', '2') c(v) JOIN (VALUES ('2', 2), ('n/a', 1)) e(v, n) ON c.v = e.v WHERE CAST(c.v AS integer) = e.n;
--> varchar(1) | [["2"]]
SELECT s.n, i.t FROM (VALUES (2, 5)) s(n, t) ASOF JOIN (VALUES (0, 1), (2, 1)) i(n, t) MATCH_CONDITION (s.t >= i.t) ON s.n = i.n WHERE 12 / s.n > 1;
--> extension integer, integer | [[2, 1]]
SELECT s.n FROM (VALUES 0, 2) s(n) LEFT JOIN (VALUES 2) i(n) ON s.n = i.n WHERE 12 / s.n > 1; --> fails DIVISION_BY_ZERO

-- Nor does a limit of ours fail a row that a join drops.
SELECT count(*) FROM (VALUES ('a', DATE '2020-01-01'), ('b', DATE '9999-12-31')) d(k, day) JOIN (VALUES 'a') kept(k) ON lower(d.k) = kept.k
WHERE TRY_CAST(day AS timestamp(9)) IS NOT NULL;
--> bigint | [[1]]
SELECT count(*) FROM (VALUES ('a', DATE '2020-01-01'), ('b', DATE '9999-12-31')) d(k, day) JOIN (VALUES 'b') kept(k) ON lower(d.k) = kept.k
WHERE TRY_CAST(day AS timestamp(9)) IS NOT NULL; --> refused: outside the years

-- A condition on a key that all grouping sets have guards the aggregates. One on another key sees its NULLs.
SELECT k, f, sum(6 / k) FROM (VALUES (0e0, 0), (2e0, 2)) t(f, k) GROUP BY GROUPING SETS ((f, k), (k)) HAVING k > 0;
--> integer, double, bigint | [[2, null, 3], [2, 2.0, 3]]
SELECT k, f, sum(6 / k) FROM (VALUES (0e0, 0), (2e0, 2)) t(f, k) GROUP BY f, ROLLUP (k) HAVING abs(f) > 0 AND grouping(k) = 1;
--> integer, double, bigint | [[null, 2.0, 3]]
SELECT k, f, count(*) FROM (VALUES (0e0, 0), (2e0, 2)) t(f, k) GROUP BY k, ROLLUP (f) HAVING coalesce(abs(f), 9) > k;
--> integer, double, bigint | [[0, null, 1], [2, null, 1]]
SELECT k, f, count(*) FROM (VALUES (0e0, 0), (2e0, 2)) t(f, k) GROUP BY f, ROLLUP (k) HAVING k IS NULL;
--> integer, double, bigint | [[null, 0.0, 1], [null, 2.0, 1]]
SELECT k, count(*) FROM (VALUES (0e0, 0), (2e0, 2)) t(f, k) GROUP BY k, ROLLUP (f) HAVING sum(k) > 0 AND 6 / k > 1; --> extension integer, bigint | [[2, 1], [2, 1]]

-- A key that is the result of an inner grouping stays one.
WITH t(k, x) AS (VALUES (1, 9e0), (1, -1e0), (2, 3e0), (2, 2e0), (3, 1e0))
SELECT * FROM (SELECT DISTINCT k, sum(x) s FROM t GROUP BY k) WHERE s * 2 > 8;
--> integer, double | [[2, 5.0], [1, 8.0]]
WITH t(k, x) AS (VALUES (1, 9e0), (1, -1e0), (2, 3e0), (2, 2e0), (3, 1e0))
SELECT * FROM (SELECT k, avg(k) s FROM t GROUP BY k UNION SELECT 0, 7e0) WHERE round(s) > 2;
--> integer, double | [[0, 7.0], [3, 3.0]]
WITH t(k, x) AS (VALUES (1, 9e0), (1, -1e0), (2, 3e0), (2, 2e0), (3, 1e0))
SELECT s, count(*) FROM (SELECT min(x) s FROM t GROUP BY k) GROUP BY s HAVING s / 2 > 0;
--> double, bigint | [[2.0, 1], [1.0, 1]]
WITH t(k, x) AS (VALUES (1, 9e0), (1, -1e0), (2, 3e0), (2, 2e0), (3, 1e0))
SELECT h, count(*) FROM (SELECT histogram(x) h FROM t GROUP BY k) GROUP BY h HAVING cardinality(h) = 1;
--> map(double, bigint), bigint | [[{"1.0": 1}, 1]]
WITH t(k, x) AS (VALUES (1, 9e0), (1, -1e0), (2, 3e0), (2, 2e0), (3, 1e0))
SELECT x, count(*) FROM (SELECT x, sum(6 / (k - 3)) FROM t GROUP BY x, k) GROUP BY x HAVING abs(x) > 2;
--> double, bigint | [[3.0, 1], [9.0, 1]]

-- A function that is computed once for each distinct value sees only the values of the rows that reach it.
SELECT sum(CASE WHEN t <> 'x' THEN CAST(t AS bigint) END), count(try(chr(CAST(t AS bigint)))), count_if(upper(t) = 'X')
FROM (SELECT ARRAY['1', 'x', NULL, '20'][1 + (a + b) % 4] t FROM UNNEST(sequence(1, 4000)) p(a), UNNEST(sequence(1, 12)) q(b));
--> bigint, bigint, bigint | [[252000, 24000, 12000]]

-- A subquery's own condition fails only for a row that some outer row matches.
WITH a(id) AS (VALUES 1, 2), v(k, s) AS (VALUES (1, '7'), (2, '3'), (3, 'red'))
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM v WHERE v.k = a.id AND CAST(v.s AS integer) > 5);
--> extension integer | [[1]]
WITH a(id) AS (VALUES 1, 2, 4), v(k, s, n) AS (VALUES (1, '7', 1), (2, '9', NULL), (3, 'red', NULL))
SELECT id, id IN (SELECT n FROM v WHERE v.k = a.id AND CAST(v.s AS integer) > 5),
    id > ALL (SELECT n FROM v WHERE v.k = a.id AND CAST(v.s AS integer) > 5) FROM a;
--> extension integer, boolean, boolean | [[1, true, false], [2, null, null], [4, false, true]]
WITH a(id) AS (VALUES 1, 2), v(k, s) AS (VALUES (1, '7'), (1, '8'), (2, '3'), (3, 'red'))
SELECT id, (SELECT count(*) FROM v WHERE v.k = a.id AND CAST(v.s AS integer) > 5),
    (SELECT s FROM v WHERE v.k = a.id AND CAST(v.s AS integer) < 5) FROM a;
--> extension integer, bigint, varchar(3) | [[1, 2, null], [2, 0, "3"]]
WITH a(id) AS (VALUES 1, 2), v(k, n) AS (VALUES (1, 1), (2, 10), (3, NULL))
SELECT id, n FROM a LEFT JOIN LATERAL (SELECT n FROM v WHERE v.k = a.id AND 10 / coalesce(n, 0) > 5) ON true;
--> extension integer, integer | [[1, 1], [2, null]]
WITH a(id) AS (VALUES 1, 3), v(k, s) AS (VALUES (1, '7'), (3, 'red'))
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM v WHERE v.k = a.id AND CAST(v.s AS integer) > 5);
--> fails INVALID_VALUE: red
WITH a(id) AS (VALUES 1, 3), v(k, s) AS (VALUES (1, '7'), (3, '9'), (3, 'red'))
SELECT (SELECT count(*) FROM v WHERE v.k = a.id AND CAST(v.s AS integer) > 5) FROM a;
--> fails INVALID_VALUE: red
WITH a(id) AS (VALUES 3), v(k, s) AS (VALUES (3, '8'), (3, '9'), (3, 'red'))
SELECT id FROM a WHERE (SELECT count(*) FROM v WHERE v.k = a.id AND CAST(v.s AS integer) > 5) = 2;
--> fails INVALID_VALUE: red

-- A scalar subquery fails only for a row that an outer row asks for, whatever its correlation.
SELECT (SELECT max(10 / k) FROM (VALUES 0, 1, 2) b(k) WHERE k = 3 - id) FROM (VALUES 1, 2) a(id) ORDER BY id;
--> extension integer | [[5], [10]]
SELECT (SELECT max(10 / k) FROM (VALUES 0, 1, 2) b(k) WHERE k = 3 - id) FROM (VALUES 1, 3) a(id);
--> fails DIVISION_BY_ZERO
SELECT (SELECT 10 / k FROM (VALUES 0, 1, 2) b(k) WHERE k = 3 - id) FROM (VALUES 1, 2, 7) a(id) ORDER BY id;
--> extension integer | [[5], [10], [null]]
SELECT IF(id < 3, (SELECT sum(10 / k) FROM (VALUES 0, 1, 2) b(k) WHERE k = 3 - id)) FROM (VALUES 1, 3) a(id) ORDER BY id;
--> extension bigint | [[5], [null]]
SELECT (SELECT sum(10 / k) FILTER (WHERE k > 0) FROM (VALUES (0, 0), (2, 0)) b(k, g) WHERE g = 3 - id) FROM (VALUES 3) a(id);
--> bigint | [[5]]
WITH a(id, g) AS (VALUES (1, 1), (2, 1)), v(k, g, s) AS (VALUES (1, 1, '7'), (1, 1, '2'), (1, 2, 'red'), (3, 1, 'blue'))
SELECT (SELECT count(*) FROM v WHERE v.k = a.id AND v.g = a.g AND CAST(v.s AS integer) > 5) FROM a ORDER BY id;
--> bigint | [[1], [0]]
WITH a(id, g) AS (VALUES (1, 1), (1, 2)), v(k, g, s) AS (VALUES (1, 1, '7'), (1, 1, '2'), (1, 2, 'red'), (3, 1, 'blue'))
SELECT id FROM a WHERE (SELECT count(*) FROM v WHERE v.k = a.id AND v.g = a.g AND CAST(v.s AS integer) > 5) > 7;
--> fails INVALID_VALUE: red
WITH a(id) AS (VALUES 1, 3), v(k, s) AS (VALUES (1, '7'), (3, 'red'))
SELECT id FROM a JOIN (VALUES 1) c(id) USING (id) WHERE (SELECT sum(CAST(s AS integer)) FROM v WHERE k = id) > 5;
--> integer | [[1]]

-- So too if what fails is never NULL.
WITH a(id, g) AS (VALUES (1, 7)), v(k, g, s) AS (VALUES (1, 7, '1'), (1, 7, 'red'))
SELECT (SELECT count(*) FROM v WHERE v.k = a.id AND v.g = a.g AND CAST(v.s AS integer) IS NULL) FROM a;
--> fails INVALID_VALUE: red
WITH a(id, g) AS (VALUES (1, 7)), v(k, g, s) AS (VALUES (1, 7, '1'), (1, 7, 'red'))
SELECT (SELECT count(*) FROM v WHERE v.k = a.id AND v.g = a.g AND IF(CAST(v.s AS integer) > 5, true, false)) FROM a;
--> fails INVALID_VALUE: red
SELECT (SELECT sum(IF(10 / k > 5, 1, 0)) FROM (VALUES 0, 1, 2) b(k) WHERE k = 3 - id) FROM (VALUES 1, 2) a(id) ORDER BY id;
--> extension bigint | [[0], [1]]
SELECT (SELECT max(k) FROM (SELECT k, 10 / k AS ratio FROM (VALUES (1, 7, 0), (1, 7, 5)) b(g, day, k) WHERE g = id AND b.day = a.day))
FROM (VALUES (1, 7)) a(id, day);
--> integer | [[5]]
SELECT (SELECT max(ratio) FROM (SELECT k, 10 / k AS ratio FROM (VALUES (1, 7, 0), (2, 7, 5)) b(g, day, k) WHERE g = 3 - id AND b.day = a.day))
FROM (VALUES (1, 7)) a(id, day);
--> extension integer | [[2]]

-- A window fails for no partition of floats or maps that a condition drops. One that tells the zeros apart waits.
SELECT x FROM (SELECT f, sum(6 / k) OVER (PARTITION BY f) x FROM (VALUES (0e0, 0), (2e0, 2)) t(f, k)) WHERE f > 1;
--> bigint | [[3]]
SELECT x FROM (SELECT f, sum(6 / k) OVER (PARTITION BY f) x FROM (VALUES (0e0, 0), (-2e0, 2)) t(f, k)) WHERE abs(f) + 1 > 2;
--> bigint | [[3]]
SELECT x FROM (SELECT m, sum(6 / k) OVER (PARTITION BY m) x FROM (SELECT map(ARRAY['a'], ARRAY[k]) m, k FROM (VALUES 0, 2) t(k)))
WHERE m['a'] > 1;
--> bigint | [[3]]
SELECT x FROM (SELECT f, count(*) OVER (PARTITION BY f) x FROM (VALUES 0e0, -0e0) t(f)) WHERE 1 / f > 0;
--> extension bigint | [[2]]

-- A list may have a subquery beside NULL.
WITH t(g) AS (VALUES 1, 4, 5), u(id) AS (VALUES BIGINT '3', BIGINT '4')
SELECT count(*) FROM t WHERE g IN ((SELECT max(id) FROM u), NULL) OR g > (SELECT max(id) FROM u);
--> bigint | [[2]]

-- An aggregate of a correlated subquery fails only a query that reads it.
WITH a(id, day) AS (VALUES (1, 7)), b(g, day, s) AS (VALUES (1, 7, '5'), (1, 7, 'n/a'))
SELECT n, longest FROM a, LATERAL (
  SELECT count(*) n, max(10 / length(s)) longest, sum(CAST(s AS integer)) total, min(x) lowest
  FROM (SELECT s, CAST(s AS bigint) x FROM b WHERE g = a.id AND b.day = a.day));
--> extension bigint, bigint | [[2, 10]]
WITH a(id, day) AS (VALUES (1, 7)), b(g, day, s) AS (VALUES (1, 7, '5'), (1, 7, 'n/a'))
SELECT lowest FROM a, LATERAL (
  SELECT count(*) n, min(y) lowest FROM (SELECT x + 1 y FROM (SELECT CAST(s AS bigint) x FROM b WHERE g = a.id AND b.day = a.day)));
--> fails INVALID_VALUE: n/a
WITH a(id, day) AS (VALUES (1, 7)), b(g, day, s) AS (VALUES (1, 7, '5'), (1, 7, 'n/a'))
SELECT n FROM a, LATERAL (SELECT count(*) n, sum(10 / g) total FROM b WHERE g = a.id AND b.day = a.day AND CAST(s AS integer) > 0);
--> fails INVALID_VALUE: n/a

-- An EXISTS that only tests its outer row fails only if one passes.
SELECT count(*) FROM (VALUES 1, 2) a(id) WHERE EXISTS (SELECT 1 FROM (VALUES '1', 'red') v(s) WHERE id > 2 AND CAST(s AS integer) > 5);
--> extension bigint | [[0]]
SELECT count(*) FROM (VALUES 1, 2) a(id) WHERE EXISTS (SELECT 1 FROM (VALUES '1', 'red') v(s) WHERE id > 1 AND CAST(s AS integer) > 5);
--> fails INVALID_VALUE: red
SELECT id FROM (VALUES 1, 2) a(id) WHERE EXISTS (SELECT 1 FROM (VALUES '1', '7', '8') v(s) WHERE id > 1 AND CAST(s AS integer) > 5);
--> integer | [[2]]

-- An item that nothing reads lifts no cast out of another's guard.
WITH a(id, day) AS (VALUES (1, 7)), b(g, day, s) AS (VALUES (1, 7, '5'), (2, 7, 'n/a'))
SELECT (SELECT min(x) FROM (SELECT IF(s = 'n/a', 0, CAST(s AS integer)) x, CAST(s AS integer) y FROM b WHERE g = a.id AND b.day = a.day)) FROM a;
--> extension integer | [[5]]

-- An item fails only for a row that a sorted LIMIT keeps, unless the sort reads it.
SELECT revenue / orders, orders FROM (VALUES (100, 5), (0, 0), (20, 2)) t(revenue, orders) ORDER BY orders DESC LIMIT 2;
--> extension integer, integer | [[20, 5], [10, 2]]
SELECT sum(revenue) / sum(orders) FROM (VALUES (1, 100, 5), (2, 0, 0), (3, 20, 2)) t(id, revenue, orders) GROUP BY id ORDER BY sum(orders) OFFSET 1 LIMIT 2;
--> extension bigint | [[10], [20]]
SELECT revenue / orders FROM (VALUES (100, 5), (0, 0), (20, 2)) t(revenue, orders) ORDER BY orders OFFSET 1;
--> extension integer | [[10], [20]]
SELECT revenue / orders FROM (VALUES (100, 5), (0, 0), (100, 5)) t(revenue, orders) ORDER BY orders DESC FETCH FIRST 1 ROW WITH TIES;
--> extension integer | [[20], [20]]
SELECT revenue / orders FROM (VALUES (100, 5), (0, 0), (20, 2)) t(revenue, orders) ORDER BY orders LIMIT 2;
--> fails DIVISION_BY_ZERO
SELECT revenue / orders AS r FROM (VALUES (100, 5), (0, 0), (20, 2)) t(revenue, orders) ORDER BY orders DESC, r LIMIT 2;
--> fails DIVISION_BY_ZERO
SELECT revenue / orders AS r, revenue + 1 FROM (VALUES (100, 5), (90, 1), (20, 2)) t(revenue, orders) ORDER BY -r LIMIT 2;
--> integer, integer | [[90, 91], [20, 101]]
SELECT 100 / k, 100 / k + 1, 100 / k IS NULL FROM (VALUES 0, 5, NULL) t(k) ORDER BY k DESC NULLS FIRST LIMIT 2;
--> extension integer, integer, boolean | [[null, null, true], [20, 21, false]]
SELECT CAST(s AS timestamp(0) with time zone), ARRAY[1 / k], ROW(CAST(s AS timestamp(0)), k)
FROM (VALUES (0, 'n/a'), (1, '2024-01-01 10:00 Asia/Tokyo')) t(k, s) ORDER BY k DESC LIMIT 1;
--> extension timestamp(0) with time zone, array(integer), row(timestamp(0), integer) | [["2024-01-01 10:00:00 Asia/Tokyo", [1], ["2024-01-01 10:00:00", 1]]]
SELECT if(1 / k > 0, TIMESTAMP '2024-01-01 10:00 Asia/Tokyo', CAST(s AS timestamp(0) with time zone))
FROM (VALUES (0, '2024-01-01 UTC'), (1, '2024-01-01 UTC')) t(k, s) ORDER BY k DESC LIMIT 1;
--> extension timestamp(0) with time zone | [["2024-01-01 10:00:00 Asia/Tokyo"]]
SELECT CAST(s AS integer) FROM (VALUES (0, 'dropped'), (1, 'kept')) t(k, s) ORDER BY k DESC LIMIT 1;
--> fails INVALID_VALUE: kept
SELECT r + 1 FROM (SELECT k, 10 / (k * (k - 3)) r FROM (VALUES 0, 1, 2, 3) t(k) ORDER BY k DESC LIMIT 3) ORDER BY k LIMIT 2;
--> extension integer | [[-4], [-4]]
SELECT sum(r) FROM (SELECT 10 / k r FROM (VALUES 0, 1, 2) t(k) ORDER BY k DESC LIMIT 2);
--> extension bigint | [[15]]
SELECT id, (SELECT 10 / k FROM (VALUES 0, 1, 2) b(k) WHERE k <= id ORDER BY k DESC LIMIT 1) FROM (VALUES 1, 2) a(id);
--> extension integer, integer | [[1, 10], [2, 5]]

-- The same for QUALIFY, DISTINCT ON, a filter on a window's result, and an aggregate's FILTER.
SELECT g, 10 / k FROM (VALUES (1, 0), (1, 2), (2, 5)) t(g, k) QUALIFY row_number() OVER (PARTITION BY g ORDER BY k DESC) = 1;
--> extension integer, integer | [[1, 5], [2, 2]]
SELECT g, 10 / k FROM (VALUES (1, 0), (1, 2), (2, 5)) t(g, k) QUALIFY row_number() OVER (PARTITION BY g ORDER BY k) = 1;
--> extension fails DIVISION_BY_ZERO
SELECT DISTINCT ON (g) g, 10 / k FROM (VALUES (1, 0), (1, 2), (2, 5)) t(g, k) ORDER BY g, k DESC;
--> extension integer, integer | [[1, 5], [2, 2]]
SELECT r FROM (SELECT r, rank() OVER (ORDER BY k DESC) n FROM (SELECT k, 10 / k r FROM (VALUES 0, 1, 2) t(k))) WHERE n < 3;
--> extension integer | [[5], [10]]
SELECT max(r) FILTER (WHERE k <> 0), sum(r + 1) FILTER (WHERE k > 1), count(*) FROM (SELECT k, 10 / k r FROM (VALUES 0, 1, 2) t(k));
--> extension integer, bigint, bigint | [[10, 6, 3]]
SELECT k % 2, array_agg(r ORDER BY r) FILTER (WHERE k <> 0), count(DISTINCT r) FILTER (WHERE k > 0)
FROM (SELECT k, 10 / k r FROM (VALUES 0, 1, 2) t(k)) GROUP BY 1;
--> extension integer, array(integer), bigint | [[0, [5], 1], [1, [10], 1]]
SELECT sum(10 / coalesce(r, 0)) FILTER (WHERE k <> 0) FROM (SELECT k, 10 / k r FROM (VALUES 0, 1, 2) t(k));
--> extension bigint | [[3]]
SELECT max(r) FILTER (WHERE k < 2) FROM (SELECT k, 10 / k r FROM (VALUES 0, 1, 2) t(k));
--> fails DIVISION_BY_ZERO
SELECT max(r) FILTER (WHERE k <> 0), min(r) FROM (SELECT k, 10 / k r FROM (VALUES 0, 1, 2) t(k));
--> fails DIVISION_BY_ZERO
