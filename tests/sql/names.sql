-- What the result's columns are called.
SELECT 1, 2 AS Two, x, X, t.X, "x", x + 1, (x), CAST(x AS bigint) FROM (VALUES 1) t(x); --> named _col0 integer, Two integer, x integer, X integer, X integer, x integer, _col6 integer, x integer, _col8 bigint | [[1, 2, 1, 1, 1, 1, 2, 1, 1]]
SELECT 1 AS a, 2 AS a, 3 AS "A b"; --> named a integer, a integer, A b integer | [[1, 2, 3]]
SELECT * FROM (SELECT 1 AS Abc, 2, 3 AS Abc); --> named Abc integer, _col1 integer, Abc integer | [[1, 2, 3]]
SELECT * FROM (VALUES (1, 'a')); --> named _col0 integer, _col1 varchar(1) | [[1, "a"]]
SELECT r.Y, (r).x, r.* FROM (SELECT CAST(ROW(1, 2) AS ROW(x int, y int)) AS r); --> extension named Y integer, x integer, x integer, y integer | [[2, 1, 1, 2]]
SELECT ROW(1, 'a').*, ROW(2, 3).* AS (p, q), t.* AS (z) FROM (VALUES 7) t(x); --> named _col0 integer, _col1 varchar(1), P integer, Q integer, Z integer | [[1, "a", 2, 3, 7]]
SELECT 1 AS a UNION ALL SELECT 2 AS b; --> named a integer | [[1], [2]]

-- Capitals never tell names apart, and the nearest query that has a name decides.
WITH c(customerid) AS (VALUES 1, 2, 3), o("CustomerId") AS (VALUES 1, 2)
SELECT count(*) FROM c WHERE EXISTS (SELECT 1 FROM o WHERE CustomerId = c.customerid);
--> bigint | [[2]]
WITH c(customerid) AS (VALUES 1, 2, 3), o("CustomerId") AS (VALUES 1, 2) SELECT * FROM c NATURAL JOIN o; --> extension integer | [[1], [2]]
SELECT -Amount AS "amount" FROM (VALUES 5, 9) t("Amount") ORDER BY amount LIMIT 1; --> integer | [[-9]]
SELECT "T".x FROM (VALUES 1) t(x); --> integer | [[1]]
SELECT id, id, k AS id_1 FROM (VALUES (1, 9), (2, 8)) t(id, k) ORDER BY id_1;
--> integer, integer, integer | [[2, 2, 8], [1, 1, 9]]
SELECT t.k, (SELECT max(t + t.k) FROM (VALUES 10) u(t)) FROM (VALUES 1) t(k); --> extension integer, integer | [[1, 11]]
SELECT t.x FROM (SELECT CAST(ROW(1) AS ROW(x int)) AS t, 2 AS x) t; --> integer | [[2]]
SELECT t.t.x FROM (SELECT CAST(ROW(1) AS ROW(x int)) AS t, 2 AS x) t; --> integer | [[1]]
SELECT (SELECT r.x FROM (SELECT CAST(ROW(1) AS ROW(x int)) AS r)) FROM (VALUES 2) r(x); --> integer | [[1]]
SELECT transform(ARRAY[1, 2], x -> x + t.x + y) FROM (VALUES (10, 100)) t(x, y); --> array(integer) | [[[111, 112]]]
SELECT transform(ARRAY[CAST(ROW(1) AS ROW(x int))], t -> t.x) FROM (VALUES 10) t(x); --> array(integer) | [[[1]]]

-- Errors point at their place, and suggest.
SELECT totl FROM (VALUES 1) t(total); --> fails COLUMN_NOT_FOUND: line 1:8: column 'totl' does not exist; did you mean 'total'?
SELECT u.x FROM (VALUES 1) t(x); --> fails COLUMN_NOT_FOUND: did you mean 't.x'?
SELECT x FROM (VALUES 1) a(x), (VALUES 2) b(x); --> fails INVALID_QUERY: column 'x' is ambiguous; write a.x or b.x
SELECT x FROM (SELECT 1 AS x, 2 AS x); --> fails INVALID_QUERY: ambiguous
SELECT t.x FROM (SELECT x FROM (VALUES 1) t(x)); --> fails COLUMN_NOT_FOUND
SELECT r.z FROM (SELECT CAST(ROW(1) AS ROW(x int)) AS r); --> fails COLUMN_NOT_FOUND: field 'z' does not exist
SELECT u.* FROM (VALUES 1) t(x); --> fails TABLE_NOT_FOUND
SELECT *; --> fails INVALID_QUERY
SELECT * FROM (VALUES (1, 2)) t(x); --> fails INVALID_QUERY: 2 columns
SELECT x + 1 AS y FROM (VALUES 1) t(x) WHERE y > 0; --> fails COLUMN_NOT_FOUND
SELECT 1 WHERE 1; --> fails INVALID_QUERY: WHERE takes a condition, not integer
SELECT rank(); --> fails INVALID_QUERY: needs OVER
SELECT transform(ARRAY[1], x -> y); --> fails COLUMN_NOT_FOUND: line 1:33
SELECT * FROM (VALUES 1) a(x), (SELECT a.x); --> fails COLUMN_NOT_FOUND

-- Wildcards.
SELECT * EXCLUDE (b) REPLACE (a + 1 AS a) FROM (VALUES (1, 2, 3)) t(a, b, c); --> extension named a integer, c integer | [[2, 3]]
SELECT (SELECT t.* FROM (VALUES 0)) FROM (VALUES 1, 2) t(x); --> integer | [[1], [2]]
SELECT max(r).* FROM (VALUES ROW(ROW(1, 2)), ROW(ROW(3, 4))) t(r); --> integer, integer | [[3, 4]]
SELECT a = b FROM (SELECT transform(ARRAY[random()], x -> ROW(x, x))[1].* AS (a, b) FROM (VALUES 1, 2)); --> extension boolean | [[true], [true]]
SELECT count(b.*) FROM (VALUES 1, 2) a(id) LEFT JOIN (VALUES 1) b(id) ON a.id = b.id; --> fails NOT_SUPPORTED
SELECT column2, t.column1 FROM (VALUES (1, 'a'), (2, 'b')) t WHERE column1 > 1; --> extension named column2 varchar(1), column1 integer | [["b", 2]]
WITH t AS (SELECT * FROM (VALUES 1, 1 UNION ALL VALUES 2)) SELECT column1, count(*) FROM t GROUP BY column1; --> extension integer, bigint | [[1, 2], [2, 1]]
SELECT column1 FROM (VALUES 1) t(a); --> fails COLUMN_NOT_FOUND
SELECT column1 FROM (VALUES 1) a, (VALUES 2) b; --> fails INVALID_QUERY: ambiguous
SELECT * FROM (VALUES (1, 2)); --> named _col0 integer, _col1 integer | [[1, 2]]
SELECT column1 FROM (VALUES 1) a, (VALUES 2) b(column1); --> integer | [[2]]
SELECT (SELECT column1 FROM (VALUES 1)) FROM (VALUES 2) t(column1); --> integer | [[2]]
SELECT count(*) column1 FROM (VALUES 7, 8) ORDER BY column1; --> bigint | [[2]]

-- A name means what it does where it is written.
SELECT -id AS id, (SELECT id) FROM (VALUES 1, 2, 3) t(id) ORDER BY (SELECT id) LIMIT 1; --> integer, integer | [[-3, 3]]
SELECT -id AS id, json_array(id) FROM (VALUES 1, 2, 3) t(id) ORDER BY json_array(id) DESC LIMIT 1;
--> integer, varchar | [[-3, "[3]"]]
SELECT -id AS id FROM (VALUES 1, 2, 3) t(id) WINDOW w AS (ORDER BY id) ORDER BY row_number() OVER w LIMIT 1;
--> integer | [[-1]]
SELECT -id AS id FROM (VALUES 1, 2, 3) t(id) WINDOW w AS (PARTITION BY id > 0) ORDER BY row_number() OVER (w ORDER BY id) LIMIT 1;
--> integer | [[-3]]
SELECT json_value(t.js, 'lax $.a'), count(*) FROM (VALUES '{"a":1}') t(js) GROUP BY json_value(js, 'lax $.a');
--> varchar, bigint | [["1", 1]]
SELECT id + 1 AS k FROM (VALUES 1, 2, 3) t(id) GROUP BY id HAVING any_match(ARRAY[100], id -> k > 3); --> extension integer | [[4]]
