WITH a(k, x) AS (VALUES (1, 'a'), (2, 'b'), (NULL, 'c')), b(y, k) AS (VALUES ('p', 2), ('q', 3), ('r', NULL))
SELECT * FROM a JOIN b USING (k); --> named k integer, x varchar(1), y varchar(1) | [[2, "b", "p"]]
WITH a(k, x) AS (VALUES (1, 'a'), (2, 'b'), (NULL, 'c')), b(y, k) AS (VALUES ('p', 2), ('q', 3), ('r', NULL))
SELECT * FROM a LEFT JOIN b USING (k);
--> integer, varchar(1), varchar(1) | [[1, "a", null], [2, "b", "p"], [null, "c", null]]
WITH a(k, x) AS (VALUES (1, 'a'), (2, 'b'), (NULL, 'c')), b(y, k) AS (VALUES ('p', 2), ('q', 3), ('r', NULL))
SELECT * FROM a RIGHT JOIN b USING (k);
--> integer, varchar(1), varchar(1) | [[2, "b", "p"], [3, null, "q"], [null, null, "r"]]
WITH a(k, x) AS (VALUES (1, 'a'), (2, 'b'), (NULL, 'c')), b(y, k) AS (VALUES ('p', 2.0), ('q', 3.5), ('r', NULL))
SELECT * FROM a FULL JOIN b USING (k);
--> decimal(11, 1), varchar(1), varchar(1) | [["1.0", "a", null], ["2.0", "b", "p"], [null, "c", null], ["3.5", null, "q"], [null, null, "r"]]
SELECT k, count(*) FROM (VALUES 1, 2) a(k) FULL JOIN (VALUES 2, 3) b(k) USING (k) FULL JOIN (VALUES 3, 4) c(k) USING (k) GROUP BY k;
--> integer, bigint | [[2, 1], [4, 1], [1, 1], [3, 1]]
SELECT a.*, b.* FROM (VALUES (1, 2)) a(k, x) JOIN (VALUES (1, 3)) b(k, y) USING (k); --> named x integer, y integer | [[2, 3]]
SELECT k, a.k, b.k FROM (VALUES 1) a(k) FULL JOIN (VALUES 2) b(k) USING (k); --> extension integer, integer, integer | [[1, 1, null], [2, null, 2]]
SELECT * FROM (VALUES (5, 1)) a(x, k) NATURAL JOIN (VALUES (1, 6)) b(k, y); --> extension named k integer, x integer, y integer | [[1, 5, 6]]
SELECT * FROM (VALUES 1) a(k) JOIN (VALUES 1) b(j) USING (k); --> fails COLUMN_NOT_FOUND: right side
SELECT j.*, j.k FROM ((VALUES (1, 2)) a(k, x) JOIN (VALUES (1, 3)) b(k, y) USING (k)) j; --> named k integer, x integer, y integer, k integer | [[1, 2, 3, 1]]
SELECT q FROM ((VALUES 1) a(x) CROSS JOIN (VALUES 2) b(x)) j(p, q); --> integer | [[2]]
SELECT * FROM (VALUES 1, 2) a(x) LEFT JOIN (VALUES 1, 2) b(y) JOIN (VALUES 1) c(z) ON y = z ON x = y;
--> integer, integer, integer | [[1, 1, 1], [2, null, null]]
SELECT * FROM (VALUES 1) a(x), (VALUES 1) b(y) RIGHT JOIN (VALUES 1, 2) c(z) ON y = z;
--> integer, integer, integer | [[1, 1, 1], [1, null, 2]]
SELECT * FROM (VALUES 1, 2) a(x) FULL JOIN (VALUES 2, 3) b(y) ON x < y AND y < 3;
--> integer, integer | [[1, 2], [2, null], [null, 3]]
SELECT * FROM (VALUES 1, 2) a(x) LEFT JOIN (SELECT 7 AS seven, 1 AS y) b ON x = y;
--> integer, integer, integer | [[1, 7, 1], [2, null, null]]
SELECT * FROM (VALUES 1) a(x) FULL JOIN (VALUES 2) b(y) ON false; --> integer, integer | [[1, null], [null, 2]]
SELECT count(*) FROM (VALUES 0e0, nan()) a(x) JOIN (VALUES -0e0, nan()) b(x) USING (x); --> bigint | [[1]]
SELECT * FROM (VALUES 1, NULL) a(x) JOIN (VALUES 1, NULL) b(y) ON x IS NOT DISTINCT FROM y;
--> integer, integer | [[1, 1], [null, null]]
SELECT * FROM (VALUES 1, 2) a(x) LEFT SEMI JOIN (VALUES 2, 2) b(y) ON x = y; --> extension integer | [[2]]
SELECT * FROM (VALUES 1, 2) a(x) LEFT ANTI JOIN (VALUES 2, 2) b(x) USING (x); --> extension integer | [[1]]
SELECT * FROM (VALUES 1, 5) a(t) ASOF JOIN (VALUES 2, 4, 6) b(u) MATCH_CONDITION (t >= u) ON true; --> extension integer, integer | [[1, null], [5, 4]]

-- Subqueries in the condition of an outer join: about the left side, the right one, or both.
WITH t(k) AS (VALUES 1, 2, 3), v(k, id) AS (VALUES (1, 10), (1, 11), (2, 20))
SELECT * FROM t LEFT JOIN v ON v.k = t.k AND v.id = (SELECT max(id) FROM v w WHERE w.k = t.k);
--> extension integer, integer, integer | [[1, 1, 11], [2, 2, 20], [3, null, null]]
WITH t(k) AS (VALUES 1, 2, 3), v(k, id) AS (VALUES (1, 10), (1, 11), (2, 20))
SELECT * FROM t FULL JOIN v ON v.k = t.k AND v.id = (SELECT max(id) FROM v w WHERE w.k = v.k);
--> extension integer, integer, integer | [[1, 1, 11], [2, 2, 20], [3, null, null], [null, 1, 10]]
SELECT * FROM (VALUES 1, 2) a(x) LEFT JOIN (VALUES 5) b(y) ON x IN (SELECT 2);
--> integer, integer | [[1, null], [2, 5]]
SELECT * FROM (VALUES 1, 2, 3) a(x) LEFT JOIN (VALUES 5, 6) b(y) ON x + y IN (SELECT 7);
--> extension integer, integer | [[1, 6], [2, 5], [3, null]]
SELECT * FROM (VALUES 5, 6) b(y) RIGHT JOIN (VALUES 1, 2, 3) a(x) ON EXISTS (SELECT 1 FROM (VALUES 7) c(z) WHERE z = x + y);
--> extension integer, integer | [[6, 1], [5, 2], [null, 3]]
SELECT * FROM (VALUES 1) a(x) FULL JOIN (VALUES 5) b(y) ON x + y IN (SELECT 7); --> extension fails NOT_SUPPORTED

-- LATERAL.
SELECT * FROM (VALUES 1, 2) a(x), LATERAL (SELECT x + 1 AS y) b, LATERAL (SELECT x + y) c;
--> integer, integer, integer | [[1, 2, 3], [2, 3, 5]]
SELECT * FROM (VALUES 1, 2) a(x) LEFT JOIN LATERAL (SELECT y FROM (VALUES 2, 3) b(y) WHERE y <= x) ON true;
--> integer, integer | [[1, null], [2, 2]]
SELECT * FROM (VALUES 1) a(x) RIGHT JOIN LATERAL (SELECT x) ON true; --> fails INVALID_QUERY

-- UNNEST.
SELECT * FROM UNNEST(ARRAY[1, NULL, 3]); --> named _col0 integer | [[1], [null], [3]]
SELECT * FROM UNNEST(ARRAY[1, 2, 3], ARRAY['a'], MAP(ARRAY[7, 8], ARRAY[true, false])) WITH ORDINALITY;
--> integer, varchar(1), integer, boolean, bigint | [[1, "a", 7, true, 1], [2, null, 8, false, 2], [3, null, null, null, 3]]
SELECT * FROM UNNEST(ARRAY[CAST(ROW(1, 'a') AS ROW(n int, s varchar)), NULL]); --> named n integer, s varchar | [[1, "a"], [null, null]]
SELECT k, x, n FROM (VALUES (1, ARRAY[5, 6]), (2, ARRAY[]), (3, NULL)) t(k, xs) CROSS JOIN UNNEST(xs) WITH ORDINALITY u(x, n);
--> integer, integer, bigint | [[1, 5, 1], [1, 6, 2]]
SELECT k, x, n FROM (VALUES (1, ARRAY[5, 6]), (2, ARRAY[]), (3, NULL)) t(k, xs) LEFT JOIN UNNEST(xs) WITH ORDINALITY u(x, n) ON true;
--> integer, integer, bigint | [[1, 5, 1], [1, 6, 2], [2, null, null], [3, null, null]]
SELECT k, x FROM (VALUES (1, ARRAY[5, 6]), (2, ARRAY[1]), (3, NULL)) t(k, xs) LEFT JOIN UNNEST(xs) u(x) ON x > 5;
--> extension integer, integer | [[1, 6], [2, null], [3, null]]
SELECT xs, x FROM (VALUES ARRAY[5, 6]) t(xs), UNNEST(xs) u(x) WHERE x > 5; --> array(integer), integer | [[[5, 6], 6]]
SELECT y FROM (VALUES ARRAY[ARRAY[1, 2], ARRAY[3]]) t(xs), UNNEST(xs) u(x), UNNEST(x) v(y);
--> integer | [[1], [2], [3]]
SELECT count(*) FROM (VALUES ARRAY[5, 6], ARRAY[7]) t(xs), UNNEST(xs); --> bigint | [[3]]
SELECT k, v FROM (VALUES MAP(ARRAY['a'], ARRAY[ROW(1, 2)]), NULL, MAP()) t(m), UNNEST(m) u(k, v);
--> varchar(1), row(integer, integer) | [["a", [1, 2]]]
SELECT (SELECT sum(x) FROM UNNEST(xs) u(x)) FROM (VALUES ARRAY[1, 2], ARRAY[], NULL) t(xs);
--> bigint | [[3], [null], [null]]
SELECT x FROM UNNEST((SELECT array_agg(y) FROM (VALUES 1, 2) t(y))) u(x); --> integer | [[1], [2]]
SELECT x FROM (VALUES ARRAY[1, 2]) a(xs), (VALUES 0) b(y) CROSS JOIN UNNEST(xs) u(x); --> extension integer | [[1], [2]]
SELECT * FROM UNNEST(ARRAY[]); --> unknown | []
SELECT k, unnest(xs) + 1, unnest(ARRAY['a']) FROM (VALUES (1, ARRAY[5, 6])) t(k, xs); --> extension integer, integer, varchar(1) | [[1, 6, "a"], [1, 7, null]]
SELECT unnest(unnest(ARRAY[ARRAY[1, 2], ARRAY[3]])); --> extension integer | [[1], [2], [3]]
SELECT 1 WHERE unnest(ARRAY[true]); --> fails INVALID_QUERY: belongs in FROM
SELECT * FROM UNNEST(1); --> fails INVALID_QUERY: an array or a map

-- Table functions and samples.
SELECT * FROM TABLE(sequence(start => 1, stop => 5, step => 2)); --> named sequential_number bigint | [[1], [3], [5]]
SELECT count(*) FROM TABLE(sequence(stop => 99)); --> bigint | [[100]]
SELECT * FROM TABLE(sequence(start => 5, stop => 1)); --> fails INVALID_QUERY
SELECT * FROM generate_series(1, 3) t(n), range(1); --> extension named n bigint, value bigint | [[1, 0], [2, 0], [3, 0]]
SELECT n, value FROM (VALUES 0, 2) t(n), generate_series(1, n); --> extension integer, bigint | [[2, 1], [2, 2]]
SELECT count(*) FROM generate_series(DATE '2024-01-01', DATE '2024-03-01', INTERVAL '1' MONTH); --> extension bigint | [[3]]
SELECT * FROM generate_serie(1); --> fails FUNCTION_NOT_FOUND: did you mean 'generate_series'?
SELECT count(*) BETWEEN 2000 AND 3000 FROM TABLE(sequence(stop => 9999)) TABLESAMPLE BERNOULLI (25);
--> boolean | [[true]]
SELECT count(*) FROM (VALUES 1, 2) TABLESAMPLE SYSTEM (100) CROSS JOIN (VALUES 1) TABLESAMPLE SYSTEM (0);
--> bigint | [[0]]
SELECT count(DISTINCT a.sequential_number) > 90 FROM (TABLE(sequence(stop => 99)) a CROSS JOIN TABLE(sequence(stop => 99)) b) TABLESAMPLE BERNOULLI (20);
--> boolean | [[true]]
SELECT * FROM (VALUES 1) TABLESAMPLE SYSTEM (101); --> fails INVALID_QUERY

-- A right or full join keeps its right rows. For a lateral relation Trino does so only with some plans.
SELECT n FROM (SELECT 1 FROM (VALUES 1) WHERE rand() = 5) t(a) RIGHT JOIN LATERAL (SELECT * FROM (VALUES 'x', 'y')) r(n) ON true;
--> varchar(1) | [["x"], ["y"]]
SELECT * FROM (SELECT 1 WHERE false) t(a) RIGHT JOIN LATERAL (VALUES 2) u(b) ON true;
--> extension integer, integer | [[null, 2]]
SELECT * FROM (SELECT 1 WHERE false) t(a) FULL JOIN UNNEST(ARRAY[5]) u(b) ON true;
--> extension integer, integer | [[null, 5]]
SELECT * FROM (VALUES 1) t(a) FULL JOIN LATERAL (SELECT 2 WHERE false) u(b) ON true; --> integer, integer | [[1, null]]
SELECT * FROM (VALUES 1, NULL) t(a) RIGHT JOIN LATERAL (VALUES 2) u(b) ON a < b; --> refused: RIGHT JOIN LATERAL

-- The optimizer runs such a condition on a NULL that has no type.
SELECT a, b FROM (VALUES 1, 2, 4) t(a) LEFT JOIN (VALUES 2, 3) u(b) ON a = b WHERE a % 2 = 0 AND (b % 2 = 0 OR b IS NULL);
--> integer, integer | [[2, 2], [4, null]]
SELECT a FROM (VALUES 1, 2, 4 INTERSECT VALUES 2, 1) t(a) WHERE a % 2 = 0; --> integer | [[2]]

-- Nested values are hashed, but a NULL or a NaN within them still matches nothing.
SELECT count(*), count(x.v), count(y.v)
FROM (VALUES ROW(ROW(1,'a')), ROW(ROW(1,'a')), ROW(ROW(1,NULL)), ROW(NULL), ROW(ROW(2,'b'))) x(v)
LEFT JOIN (VALUES ROW(ROW(1,'a')), ROW(ROW(1,'a')), ROW(ROW(1,NULL)), ROW(NULL), ROW(ROW(2,'b'))) y(v) ON x.v = y.v;
--> bigint, bigint, bigint | [[7, 6, 5]]
SELECT count(*), count(x.v), count(y.v)
FROM (VALUES ARRAY[1], ARRAY[1], ARRAY[1,NULL], ARRAY[], NULL, ARRAY[2,3]) x(v)
LEFT JOIN (VALUES ARRAY[1], ARRAY[1], ARRAY[1,NULL], ARRAY[], NULL, ARRAY[2,3]) y(v) ON x.v = y.v;
--> bigint, bigint, bigint | [[8, 7, 6]]
SELECT count(*), count(x.v), count(y.v)
FROM (VALUES ARRAY[0e0], ARRAY[-0e0], ARRAY[nan()], ARRAY[NULL], ARRAY[1e0]) x(v)
LEFT JOIN (VALUES ARRAY[0e0], ARRAY[-0e0], ARRAY[nan()], ARRAY[NULL], ARRAY[1e0]) y(v) ON x.v = y.v;
--> bigint, bigint, bigint | [[7, 7, 5]]
SELECT count(*), count(x.v), count(y.v)
FROM (VALUES MAP(ARRAY[1,2],ARRAY['a','b']), MAP(ARRAY[2,1],ARRAY['b','a']), MAP(ARRAY[1],ARRAY[NULL]), MAP(ARRAY[3],ARRAY['c'])) x(v)
LEFT JOIN (VALUES MAP(ARRAY[1,2],ARRAY['a','b']), MAP(ARRAY[2,1],ARRAY['b','a']), MAP(ARRAY[1],ARRAY[NULL]), MAP(ARRAY[3],ARRAY['c'])) y(v) ON x.v = y.v;
--> bigint, bigint, bigint | [[6, 6, 5]]

-- Two NULLs are not equal, even beside keys for which they are.
WITH a(id, k, v) AS (VALUES (1, 1, 10), (2, 2, NULL), (3, NULL, NULL)), b AS (TABLE a)
SELECT a.id FROM a LEFT JOIN b ON a.k IS NOT DISTINCT FROM b.k WHERE a.v = b.v;
--> integer | [[1]]
WITH a(id, k, v) AS (VALUES (1, 1, 10), (2, 2, NULL), (3, NULL, NULL)), b AS (TABLE a)
SELECT a.id FROM a FULL JOIN b ON a.k IS NOT DISTINCT FROM b.k WHERE a.k = b.k;
--> integer | [[1], [2]]
WITH a(id, k, v) AS (VALUES (1, 1, 10), (2, 2, NULL), (3, NULL, NULL)), b AS (TABLE a)
SELECT id FROM (SELECT a.id, a.v x, b.v y FROM a JOIN b ON a.k IS NOT DISTINCT FROM b.k) WHERE x = y;
--> integer | [[1]]
WITH a(id, k, v) AS (VALUES (1, 1, 10), (2, 2, NULL), (3, NULL, NULL)), b AS (TABLE a)
SELECT a.id, b.id FROM a FULL JOIN b ON a.k IS NOT DISTINCT FROM b.k AND a.v BETWEEN b.v AND b.v;
--> integer, integer | [[1, 1], [2, null], [3, null], [null, 2], [null, 3]]
WITH a(id, k, v) AS (VALUES (1, 1, 10), (2, 2, NULL), (3, NULL, NULL)), b AS (TABLE a)
SELECT id FROM a WHERE v = (SELECT max(v) FROM b WHERE b.k >= a.k);
--> integer | [[1]]
WITH a(id, k, v) AS (VALUES (1, 1, 10), (2, 2, NULL), (3, NULL, NULL)), b AS (TABLE a)
SELECT id FROM a WHERE EXISTS (SELECT 1 FROM b WHERE a.k IS NOT DISTINCT FROM b.k AND a.v BETWEEN b.v AND b.v);
--> integer | [[1]]
WITH a(id, k, v) AS (VALUES (1, 1, 10), (2, 2, NULL), (3, NULL, NULL)), b AS (TABLE a)
SELECT id FROM a WHERE NOT EXISTS (SELECT 1 FROM b WHERE a.k IS NOT DISTINCT FROM b.k AND a.v BETWEEN b.v AND b.v);
--> integer | [[2], [3]]
WITH a(id, k, v) AS (VALUES (1, 1, 10), (2, 2, NULL), (3, NULL, NULL)), b AS (TABLE a)
SELECT id, EXISTS (SELECT 1 FROM b WHERE a.k IS NOT DISTINCT FROM b.k AND a.v BETWEEN b.v AND b.v) FROM a;
--> integer, boolean | [[1, true], [2, false], [3, false]]
WITH a(id, k, v) AS (VALUES (1, 1, 10), (2, 2, NULL), (3, NULL, NULL)), b AS (TABLE a)
SELECT a.id FROM a, LATERAL (SELECT v FROM b WHERE b.k = a.k ORDER BY id DESC LIMIT 1) latest WHERE a.v = latest.v;
--> integer | [[1]]
WITH a(id, k, v) AS (VALUES (1, 1, 10), (2, 2, NULL), (3, NULL, NULL)), b AS (TABLE a)
SELECT a.id FROM a JOIN LATERAL (SELECT v FROM b WHERE b.k >= a.k ORDER BY id LIMIT 1) n ON true WHERE a.v = n.v; --> extension integer | [[1]]

-- What Trino takes for an alias is one.
SELECT count(*) FROM (VALUES 1, 2) semi JOIN (VALUES 1, 2, 3) b(k) ON k > 1; --> bigint | [[4]]
SELECT count(*) FROM (VALUES 1, 2) asof JOIN (VALUES 1, 2, 3) b(k) ON k > 1; --> bigint | [[4]]
WITH a(k) AS (VALUES 1, 2) SELECT count(*) FROM a anti JOIN a ON anti.k <= a.k; --> bigint | [[3]]
WITH a(k) AS (VALUES 1, 2), b(k) AS (VALUES 2, 2) SELECT a.k FROM a SEMI JOIN b ON a.k = b.k; --> extension integer | [[2]]
WITH a(k) AS (VALUES 1, 2), b(k) AS (VALUES 2, 2) SELECT * FROM a ANTI JOIN b ON a.k = b.k; --> extension integer | [[1]]
SELECT * FROM (VALUES 1, 2) a(x) ANTI JOIN (VALUES 2, 2) b(x) USING (x); --> extension integer | [[1]]
WITH a(r) AS (SELECT CAST(ROW(n) AS row(f integer)) FROM (VALUES 1, 2) v(n)) SELECT r.f FROM a ANTI JOIN (VALUES 2) b(k) ON a.r.f = b.k;
--> extension integer | [[1]]
SELECT * FROM generate_series(1, 2) ANTI JOIN (VALUES 2) b(k) ON value = k; --> extension bigint | [[1]]

-- In a statement that Trino rejects, the words are joins.
WITH t(k) AS (VALUES 1, 2), u(j) AS (VALUES 2) SELECT t.k FROM t ANTI JOIN u ON k = j; --> extension integer | [[1]]
WITH t(k) AS (VALUES 1, 2), u(j) AS (VALUES 2) SELECT t.* FROM t ANTI JOIN u ON k = j; --> extension integer | [[1]]
WITH t(k) AS (VALUES 1, 2), u(j, k) AS (VALUES (2, 0)) SELECT k FROM t ANTI JOIN u ON j = 3; --> extension integer | [[1], [2]]
WITH s(n) AS (VALUES 7), t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2, 2) SELECT * FROM s CROSS JOIN t SEMI JOIN u ON t.k = u.k;
--> extension integer, integer | [[7, 2]]
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT (SELECT max(t.k) FROM t ANTI JOIN u USING (k)); --> extension integer | [[1]]
WITH t(k) AS (VALUES 1, 2), u(j) AS (VALUES 2) SELECT j FROM t ANTI JOIN u ON t.k = j; --> fails COLUMN_NOT_FOUND
WITH t(k) AS (VALUES 1, 2), u(j) AS (VALUES 2) SELECT k FROM t ANTI JOIN u ON k = j; --> integer | [[2]]

-- UNNEST over a column that was only renamed.
SELECT k, e, m
FROM (SELECT k, a, (SELECT max(x) FROM (VALUES 1, 2) v(x) WHERE x <= k) m FROM (VALUES (1, ARRAY[1, 2]), (2, ARRAY[3])) t(k, a)), UNNEST(a) u(e);
--> integer, integer, integer | [[1, 1, 1], [1, 2, 1], [2, 3, 2]]

-- Trino rejects a statement with any extension, so there the word is a join, unless something uses the alias.
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT * EXCLUDE (s, d) FROM t ANTI JOIN u USING (k); --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
FROM t ANTI JOIN u USING (k) SELECT k; --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT k::integer FROM t ANTI JOIN u USING (k); --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT k FROM t ANTI JOIN u USING (k) WHERE s ILIKE '_'; --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT k FROM t ANTI JOIN u USING (k) QUALIFY row_number() OVER () = 1; --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT k FROM t ANTI JOIN u USING (k) GROUP BY ALL; --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT k AS n FROM t ANTI JOIN u USING (k) GROUP BY n; --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT k FROM t ANTI JOIN u USING (k) WHERE d > '2024-01-01'; --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT mode(k) FROM t ANTI JOIN u USING (k); --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT nvl(k, 0) FROM t ANTI JOIN u USING (k); --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT [k][1] FROM t ANTI JOIN u USING (k); --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT k FROM t ANTI JOIN u USING (k) WHERE k > 0 IS TRUE; --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT CAST(k AS int4) FROM t ANTI JOIN u USING (k); --> extension integer | [[1]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT anti.k::integer FROM t anti JOIN u ON anti.k = u.k; --> extension integer | [[2], [2]]
WITH t(k, s, d) AS (VALUES (1, 'a', DATE '2024-01-02'), (2, 'b', DATE '2024-01-02')), u(k) AS (VALUES 2, 2)
SELECT ROW(any_value(k))[1] FROM t ANTI JOIN u USING (k) WHERE d > DATE '2024-01-01' AND extract(dow FROM d) < pow(2, 3) LIMIT 1; --> integer | [[2]]

-- A literal or a cast that Trino rejects makes the words joins too.
SELECT k FROM (VALUES 1, 2) t(k), (SELECT TIMESTAMP '2024-01-01T00:00' AS at) ANTI JOIN (VALUES 1) u(n) ON n = 1 WHERE k = 1; --> extension integer | []
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT k FROM t ANTI JOIN u USING (k) WHERE TIME '10:00 +01' IS NOT NULL; --> extension integer | [[1]]
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT k FROM t ANTI JOIN u USING (k) WHERE DATE '2025-01-01' > TIMESTAMP WITH TIME ZONE '2024-01-01 00:00 UTC';
--> extension integer | [[1]]
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT k FROM t ANTI JOIN u USING (k) WHERE CAST(k AS char(2)) <> 'x'; --> extension integer | [[1]]
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT k FROM t ANTI JOIN u USING (k) WHERE DATE '2025-01-01' > TIMESTAMP '2024-01-01 00:00 UTC' + INTERVAL '1' DAY;
--> integer | [[2]]
-- With the alias, a value on which Trino fails is an error.
WITH t(k, s) AS (VALUES (1, '2024-01-01T00:00'), (2, '2024-01-01T00:00')), u(k) AS (VALUES 2) SELECT CAST(s AS timestamp) FROM t ANTI JOIN u USING (k);
--> fails INVALID_VALUE: write LEFT before it
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT date_add('days', k, DATE '2024-01-01') FROM t ANTI JOIN u USING (k);
--> fails INVALID_VALUE: write LEFT before it
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT date_add('days', k, DATE '2024-01-01') FROM t AS anti JOIN u USING (k); --> extension date | [["2024-01-03"]]
-- Where it is not certain that Trino takes the statement, it is refused, unless only one reading makes sense.
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT k, lag(k) OVER () FROM t ANTI JOIN u USING (k); --> fails NOT_SUPPORTED: write LEFT or AS
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT k, current_date() FROM t ANTI JOIN u USING (k); --> fails NOT_SUPPORTED: write LEFT or AS
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT k, INTERVAL '1.5' DAY FROM t ANTI JOIN u USING (k); --> fails NOT_SUPPORTED: write LEFT or AS
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT +k FROM t ANTI JOIN u USING (k); --> refused: write LEFT or AS
WITH t(k) AS (VALUES 1, 2), u(k) AS (VALUES 2) SELECT +anti.k FROM t anti JOIN u ON anti.k = u.k; --> integer | [[2]]

SELECT * FROM (VALUES (1e0, 5)) a(f, t) ASOF JOIN (VALUES (1e0, 1)) b(f, t) MATCH_CONDITION (a.t >= b.t) USING (f);
--> fails NOT_SUPPORTED: as the key of an ASOF join
