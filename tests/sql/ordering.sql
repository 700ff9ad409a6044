SELECT x FROM (VALUES 1, NULL, 2) t(x) ORDER BY x DESC; --> integer | [[2], [1], [null]]
SELECT x FROM (VALUES 1, NULL, 2) t(x) ORDER BY x NULLS FIRST; --> integer | [[null], [1], [2]]
SELECT x FROM (VALUES 1e0, nan(), -infinity(), NULL) t(x) ORDER BY x;
--> double | [["-Infinity"], [1.0], ["NaN"], [null]]
SELECT -x AS x FROM (VALUES 1, 2) t(x) ORDER BY x + 0; --> integer | [[-2], [-1]]
SELECT -x AS x FROM (VALUES 1, 2) t(x) ORDER BY t.x; --> integer | [[-1], [-2]]
SELECT -x AS x FROM (VALUES 1, 2) t(x) ORDER BY -x; --> integer | [[-1], [-2]]
SELECT -x AS x FROM (VALUES 1, 2) t(x) ORDER BY rank() OVER (ORDER BY x); --> integer | [[-2], [-1]]
SELECT k, -sum(x) AS x FROM (VALUES (1, 5), (2, 3)) t(k, x) GROUP BY k ORDER BY sum(x); --> extension integer, bigint | [[2, -3], [1, -5]]
SELECT y FROM (VALUES (2, 'a'), (1, 'b')) t(x, y) ORDER BY x, x; --> varchar(1) | [["b"], ["a"]]
SELECT x, x FROM (VALUES 2, 1) t(x) ORDER BY x; --> extension integer, integer | [[1, 1], [2, 2]]
SELECT x AS a, -x AS a FROM (VALUES 2, 1) t(x) ORDER BY a; --> fails INVALID_QUERY: ambiguous
SELECT x FROM (VALUES 1, 2) t(x) ORDER BY (SELECT -max(y) FROM (VALUES 1, 2) u(y) WHERE y <= x);
--> integer | [[2], [1]]
SELECT 7 AS a, x FROM (VALUES 2, 1) t(x) ORDER BY a, 'b', NULL, 2; --> integer, integer | [[7, 1], [7, 2]]
SELECT x FROM (VALUES MAP()) t(x) ORDER BY x; --> fails INVALID_QUERY: no order
SELECT x FROM (VALUES 1) t(x) ORDER BY 2; --> fails INVALID_QUERY
VALUES 3, 1, 2 ORDER BY 1 OFFSET 1 LIMIT 1; --> integer | [[2]]
SELECT 1 AS a UNION SELECT 2 ORDER BY -a; --> integer | [[2], [1]]
SELECT sum(x) FROM (SELECT x FROM (VALUES 3, 1, 2) t(x) ORDER BY x OFFSET 1); --> bigint | [[5]]
SELECT x FROM (VALUES 3, 1, 2) t(x) ORDER BY x LIMIT ALL; --> integer | [[1], [2], [3]]
SELECT x FROM (VALUES 3, 1, 2) t(x) LIMIT 0; --> integer | []
(SELECT x FROM (VALUES 3, 1, 2) t(x) ORDER BY x LIMIT 2) ORDER BY x DESC; --> integer | [[2], [1]]
SELECT x FROM (VALUES 3, 2, 1, 2) t(x) ORDER BY x FETCH FIRST 2 ROWS WITH TIES; --> integer | [[1], [2], [2]]
SELECT x FROM (VALUES 3, 2, 1, 2, 3, 4) t(x) ORDER BY x OFFSET 2 FETCH FIRST 2 ROWS WITH TIES;
--> integer | [[2], [3], [3]]
SELECT x FROM (VALUES 1) t(x) FETCH FIRST ROW WITH TIES; --> fails SYNTAX_ERROR
SELECT x FROM (VALUES 1, 2, 3) t(x) ORDER BY x LIMIT 1 + 1; --> extension integer | [[1], [2]]

-- A random value is drawn once, however often an operator looks at it.
SELECT count(*) FROM TABLE(sequence(stop => 999)) WHERE random(2) * 10 BETWEEN 1 AND 9; --> extension bigint | [[0]]
SELECT count(*) FROM TABLE(sequence(stop => 999)) WHERE random(2) IN (0, 1); --> extension bigint | [[1000]]
SELECT count(CASE random(2) WHEN 0 THEN 1 WHEN 1 THEN 1 END) FROM TABLE(sequence(stop => 999)); --> extension bigint | [[1000]]
SELECT count(coalesce(nullif(random(2), 0), 5)), min(nullif(random(2), 0)) FROM TABLE(sequence(stop => 999)); --> extension bigint, integer | [[1000, 1]]

-- With NULLS FIRST, NaN is the least number.
SELECT x FROM (VALUES 1e0, nan(), NULL, 2e0) t(x) ORDER BY x NULLS FIRST; --> double | [[null], ["NaN"], [1.0], [2.0]]
SELECT x FROM (VALUES REAL '1', REAL 'NaN', NULL, REAL '2') t(x) ORDER BY x DESC NULLS FIRST LIMIT 2;
--> real | [[null], [2.0]]
SELECT x FROM (VALUES ARRAY[1e0], ARRAY[nan()], NULL) t(x) ORDER BY x NULLS FIRST;
--> array(double) | [[null], [["NaN"]], [[1.0]]]
SELECT array_agg(x ORDER BY x NULLS FIRST) FROM (VALUES 1e0, nan(), NULL) t(x);
--> array(double) | [[[null, "NaN", 1.0]]]
-- Here Trino takes NaN to lie within 1 of every number.
SELECT x, count(*) OVER (ORDER BY x NULLS FIRST RANGE 1 PRECEDING), count(*) OVER (ORDER BY x NULLS FIRST RANGE BETWEEN CURRENT ROW AND y FOLLOWING) FROM (VALUES (1e0, 1), (nan(), 1), (NULL, 1), (2e0, 0)) t(x, y);
--> extension double, bigint, bigint | [[null, 1, 1], ["NaN", 1, 1], [1.0, 1, 2], [2.0, 2, 1]]

-- What tools write for an offset without a limit.
SELECT x FROM (VALUES 1, 3, 2) t(x) ORDER BY x OFFSET 1 LIMIT 9223372036854775807; --> integer | [[2], [3]]
SELECT x FROM (VALUES 1) t(x) OFFSET 5000000000; --> refused: an OFFSET of over
SELECT * FROM generate_series('a', 10); --> fails INVALID_QUERY: not (varchar(1), integer)

-- A count of rows is a whole number.
SELECT id FROM (VALUES 1, 2, 3) t(id) LIMIT 'ten'; --> fails INVALID_QUERY: LIMIT takes a whole number
SELECT id FROM (VALUES 1, 2, 3) t(id) OFFSET '1.6'; --> fails INVALID_QUERY: OFFSET takes a whole number

-- A parameter is a constant: neither a position nor a name.
EXECUTE IMMEDIATE 'SELECT id, -id FROM (VALUES 1, 2, 3) t(id) ORDER BY ?, id LIMIT 1' USING 2;
--> integer, integer | [[1, -1]]
EXECUTE IMMEDIATE 'SELECT id, -id FROM (VALUES 1, 2, 3) t(id) ORDER BY -?, (?), id LIMIT ?' USING 2, -2, 1;
--> integer, integer | [[1, -1]]
EXECUTE IMMEDIATE 'SELECT count(*) FROM (VALUES 1, 2, 3) t(id) GROUP BY ?' USING 7; --> bigint | [[3]]
EXECUTE IMMEDIATE 'SELECT id FROM (VALUES 1, 2, 3) t(id) GROUP BY ?' USING 1; --> fails INVALID_QUERY: must be in GROUP BY
EXECUTE IMMEDIATE 'SELECT id FROM (VALUES 1, 2, 3) t(id) WHERE id = ?' USING id; --> fails INVALID_QUERY: must be a constant
EXECUTE IMMEDIATE 'SELECT ? FROM (VALUES 1, 2, 3) t(id) ' USING count(*); --> fails INVALID_QUERY: must be a constant
EXECUTE IMMEDIATE 'SELECT ?' USING (SELECT 1); --> fails INVALID_QUERY: must be a constant
