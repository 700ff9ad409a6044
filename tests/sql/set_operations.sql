VALUES 1, 2.5, NULL; --> decimal(11, 1) | [["1.0"], ["2.5"], [null]]
VALUES (1, 'a'), (2e0, 'bcd'); --> double, varchar(3) | [[1.0, "a"], [2.0, "bcd"]]
VALUES ROW(1, 2), CAST(ROW(3, 4) AS ROW(int, bigint)); --> integer, bigint | [[1, 2], [3, 4]]
VALUES (1, 2), (3); --> fails INVALID_QUERY
VALUES 1, DATE '2024-01-01'; --> fails INVALID_QUERY
VALUES (SELECT 1), 2; --> extension integer | [[1], [2]]
SELECT (SELECT sum(y) FROM (VALUES x, x + 1) u(y)) FROM (VALUES 1, 5) t(x); --> extension bigint | [[3], [11]]
VALUES NULL; --> unknown | [[null]]

SELECT 1 UNION ALL SELECT 1 UNION SELECT 2 UNION ALL SELECT 2; --> integer | [[2], [2], [1]]
SELECT 1, 'a' UNION ALL SELECT 2.5, 'bcd' UNION ALL SELECT NULL, NULL;
--> decimal(11, 1), varchar(3) | [["2.5", "bcd"], ["1.0", "a"], [null, null]]
SELECT x, x FROM (VALUES 1) t(x) UNION SELECT 1, 2; --> integer, integer | [[1, 2], [1, 1]]
SELECT NULL UNION SELECT NULL; --> unknown | [[null]]
SELECT count(*) FROM (SELECT 0e0 UNION SELECT -0e0 UNION SELECT nan() UNION SELECT nan()); --> bigint | [[2]]
SELECT 1 UNION SELECT 1, 2; --> fails INVALID_QUERY: has 1 columns
SELECT 1 UNION SELECT true; --> fails INVALID_QUERY: both integer and boolean
VALUES 1, 1, 2, NULL, NULL INTERSECT VALUES 1, 1, NULL; --> integer | [[1], [null]]
VALUES 1, 1, 1, 2, NULL, NULL INTERSECT ALL VALUES 1, 1, NULL; --> integer | [[1], [1], [null]]
VALUES 1, 1, 2, 2, NULL EXCEPT VALUES 1.0, NULL; --> decimal(11, 1) | [["2.0"]]
VALUES 1, 1, 1, 2, NULL, NULL EXCEPT ALL VALUES 1, NULL; --> integer | [[1], [1], [2], [null]]
VALUES 1 UNION VALUES 2 INTERSECT VALUES 3; --> integer | [[1]]
SELECT count(*) FROM (VALUES nan(), 0e0 INTERSECT VALUES nan(), -0e0); --> bigint | [[2]]
SELECT NULL INTERSECT SELECT NULL; --> unknown | [[null]]
VALUES ARRAY[1, NULL], ARRAY[2] INTERSECT VALUES ARRAY[1, NULL]; --> array(integer) | [[[1, null]]]
SELECT 1 a, 2 b, 3 c UNION ALL CORRESPONDING SELECT 4 c, 5 a; --> named a integer, c integer | [[1, 3], [5, 4]]
SELECT 1 a, 2 b EXCEPT CORRESPONDING SELECT 2 b, 1 a; --> integer, integer | []
SELECT 1 a UNION CORRESPONDING SELECT 1 b; --> fails INVALID_QUERY

-- WITH.
WITH a AS (SELECT 1 AS x), b(y) AS (SELECT x + 1 FROM a) SELECT * FROM a, b, a AS c;
--> integer, integer, integer | [[1, 2, 1]]
WITH a AS (SELECT 1 AS x) SELECT * FROM (WITH a AS (SELECT x + 1 AS x FROM a) SELECT * FROM a), a;
--> integer, integer | [[2, 1]]
WITH a AS (SELECT 1), a AS (SELECT 2) SELECT 1; --> fails INVALID_QUERY: twice
WITH a AS MATERIALIZED (SELECT random() AS r FROM (VALUES 1, 2)) SELECT count(DISTINCT r) FROM (TABLE a UNION ALL TABLE a); --> extension bigint | [[2]]
SELECT (WITH a AS (SELECT x + 1 AS y) SELECT a.y + b.y FROM a, a b) FROM (VALUES 1, 2) t(x); --> extension integer | [[4], [6]]
WITH RECURSIVE t(n) AS (VALUES 1 UNION ALL SELECT n + 1 FROM t WHERE n < 4) SELECT * FROM t;
--> integer | [[1], [4], [3], [2]]
WITH RECURSIVE t(n) AS (VALUES 1 UNION ALL SELECT n + 1 FROM t WHERE n < 3) SELECT * FROM t a JOIN t b USING (n);
--> integer | [[2], [1], [3]]
WITH RECURSIVE t(n, m) AS (SELECT 1, 1 UNION ALL SELECT n + 1, m * 2 FROM t WHERE n < 4) SELECT max(m) FROM t;
--> integer | [[8]]
WITH RECURSIVE e(a, b) AS (VALUES (1, 2), (2, 3), (7, 8)), r(n) AS (VALUES 1 UNION SELECT b FROM r JOIN e ON a = n) TABLE r;
--> integer | [[2], [1], [3]]
WITH RECURSIVE t(n) AS (VALUES 0 UNION SELECT (n + 1) % 3 FROM t) SELECT * FROM t; --> extension integer | [[0], [1], [2]]
WITH RECURSIVE t(s) AS (VALUES 'a' UNION ALL SELECT s || 'b' FROM t WHERE length(s) < 3) TABLE t; --> extension varchar | [["a"], ["ab"], ["abb"]]
WITH RECURSIVE t(d) AS (VALUES 8.0 UNION ALL SELECT d / 2 FROM t WHERE d > 2) SELECT CAST(sum(d) AS int) FROM t; --> extension integer | [[14]]
WITH RECURSIVE t(n) AS (SELECT n FROM t) TABLE t; --> fails INVALID_QUERY
WITH RECURSIVE t(n) AS (VALUES 1 UNION ALL SELECT a.n FROM t a, t b WHERE false) TABLE t; --> fails INVALID_QUERY: only once
SELECT 1 a, 'x' b UNION ALL BY NAME SELECT 'y' b, 2 a; --> extension named a integer, b varchar(1) | [[1, "x"], [2, "y"]]
SELECT 1 b, 2 a UNION ALL BY NAME SELECT 3 c, 4.5 a; --> extension named b integer, a decimal(11, 1), c integer | [[1, "2.0", null], [null, "4.5", 3]]
SELECT 1 a UNION BY NAME SELECT NULL b, 1 a; --> extension integer, unknown | [[1, null]]
SELECT x a, x b FROM (VALUES 1) t(x) UNION ALL BY NAME SELECT 2 b UNION ALL SELECT 3, 4 ORDER BY b DESC; --> extension integer, integer | [[3, 4], [null, 2], [1, 1]]
SELECT 1 a, 2 a UNION BY NAME SELECT 1 a; --> fails INVALID_QUERY: a name of its own
SELECT 1 a INTERSECT BY NAME SELECT 1 a; --> fails NOT_SUPPORTED: BY NAME

-- An operand goes through the common type of each union that it is in.
SELECT count(*) FROM (SELECT 16777217 UNION SELECT 16777216 UNION SELECT REAL '1' UNION SELECT 1e0); --> bigint | [[2]]
SELECT 19.99 UNION ALL SELECT REAL '1' UNION ALL SELECT 1e0; --> double | [[19.989999771118164], [1.0], [1.0]]

-- A recursion's column may be never NULL in both terms.
WITH RECURSIVE t(n, v) AS (SELECT 1, 'root' UNION ALL SELECT n + 1, CASE WHEN n > 1 THEN 'leaf' ELSE 'node' END FROM t WHERE n < 3)
SELECT v, count(*) FROM t GROUP BY v;
--> varchar(4), bigint | [["root", 1], ["node", 1], ["leaf", 1]]
WITH RECURSIVE t(n, v) AS (SELECT 1, 0 UNION ALL SELECT n + 1, coalesce(n, 0) FROM t WHERE n < 3) SELECT v FROM t UNION ALL SELECT 7;
--> integer | [[0], [1], [2], [7]]

-- Rows that differ only by which column is NULL, or is true, have one hash in DataFusion.
WITH RECURSIVE r(a, b, c) AS (VALUES (1, NULL, 2), (1, 2, NULL), (3, 4, 5), (1, 2, NULL), (6, 7, 8) UNION SELECT a, b, c FROM r WHERE a < 0)
SELECT count(*) FROM r; --> bigint | [[4]]
WITH RECURSIVE r(a, b, c) AS (VALUES (1e0, NULL, 'x'), (1e0, 'x', NULL), (3e0, 'y', 'z'), (6e0, 'y', 'z') UNION SELECT a, c, b FROM r)
SELECT count(*) FROM r; --> extension bigint | [[6]]
WITH RECURSIVE legs(origin, depot, cold, risky) AS (
    VALUES (1, 2, true, false), (1, 2, false, true), (1, 3, true, true), (3, 4, true, true), (4, 5, false, false)),
reached(depot, cold, risky) AS (
    SELECT depot, cold, risky FROM legs WHERE origin = 1
    UNION SELECT l.depot, r.cold AND l.cold, r.risky AND l.risky FROM reached r JOIN legs l ON l.origin = r.depot)
SELECT DISTINCT depot FROM reached; --> integer | [[2], [3], [4], [5]]
WITH RECURSIVE r(n) AS (VALUES 0 UNION SELECT n + m FROM r, (
    WITH RECURSIVE s(m) AS (VALUES 0 UNION SELECT 1 - m FROM s) TABLE s) WHERE n < 3)
SELECT count(*) FROM r; --> extension bigint | [[4]]
WITH RECURSIVE r(a) AS (VALUES ARRAY[1, NULL], ARRAY[NULL, 1], ARRAY[2, 3] UNION SELECT reverse(a) FROM r)
SELECT count(*) FROM r; --> extension bigint | [[4]]
