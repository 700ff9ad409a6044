-- Where we are not DuckDB.
SELECT substr('abc', -2), 2 ^ 3, 'abc' SIMILAR TO 'a%'; -- gives abc, 1, True
SELECT CAST(1.23456 AS DECIMAL); -- gives 1.2345600000
SELECT x FROM (VALUES (1), (NULL), (2)) t(x) ORDER BY x DESC; -- gives 2; 1; None

-- DataFusion would parse these and ignore them, or we could not send them to a worker.
SELECT * FROM small TABLESAMPLE SYSTEM (10); -- fails NOT_SUPPORTED
SELECT * FROM small ORDER BY k FETCH FIRST 1 ROW WITH TIES; -- fails NOT_SUPPORTED
SELECT * FROM small FOR UPDATE; -- fails NOT_SUPPORTED
SELECT count(*) FROM small GROUP BY GROUPING SETS (()); -- fails NOT_SUPPORTED
CREATE TABLE t AS SELECT 1; -- fails NOT_SUPPORTED

-- Plans without columns or rows.
SELECT count(*) FROM generate_series(1, 10);
SELECT count(*) FROM (SELECT 'a' AS x, id FROM big UNION ALL SELECT 'b', id FROM small) t WHERE x = 'b';

-- A condition without columns stays above totals.
SELECT * FROM (SELECT 'a' AS x, count(*) FROM big UNION ALL SELECT 'b', count(*) FROM small) t WHERE x = 'b';
SELECT * FROM (SELECT 'a' AS x, count(*) FROM big GROUP BY ROLLUP (k) UNION ALL SELECT 'b', 1) t WHERE x = 'b';
SELECT count(*) FROM big HAVING (SELECT count(*) FROM small) > 100;
SELECT * FROM (SELECT max(i) FROM big) t JOIN small ON small.id = NULL;
SELECT count(*) FROM (SELECT count(*) AS n FROM big GROUP BY id % 50 HAVING random() < 0.5) t WHERE n <> 10; -- gives 0

-- DataFusion would drop a part of each.
SELECT k, count(*) FROM big GROUP BY k WITH ROLLUP; -- fails NOT_SUPPORTED
SELECT * ILIKE 'i%' FROM small; -- fails NOT_SUPPORTED
SELECT id * 1_000 FROM small; -- fails NOT_SUPPORTED
SELECT round(sum(d)) OVER () FROM small; -- fails INVALID_QUERY
SELECT coalesce(sum(d), 0) FILTER (WHERE b) FROM small; -- fails INVALID_QUERY

-- A backslash in a regular expression, and a NULL in a list.
SELECT s ~ 'x\\y', regexp_like(s, '^x\\'), s !~ '\\', s ~ '^\w' FROM (VALUES ('x\y')) t(s); -- gives True, True, False, True
SELECT id, i = ANY ([1, NULL]), i = ANY (list) FROM (SELECT *, [k, 1] AS list FROM medium) t;
SELECT id, i > ANY ([1, k]), i <> ANY ([1, k]), i <= ANY ([1, NULL]) FROM medium;

-- Rows are compared up to their first difference or NULL.
SELECT id FROM medium WHERE (k, id) < (7, 60);
SELECT (1, NULL) < (1, 2), (0, NULL) < (1, 2), (1, 2, 3) >= (1, 2, 3), (1, 2, 3) > (1, 2, 3), (NULL, 1) > (1, 0); -- gives None, True, True, False, None
SELECT id FROM medium WHERE (k, id + 1) < (7, 60); -- fails NOT_SUPPORTED

-- Where DataFusion fails on a valid query, the error says what to write instead.
SELECT sum((i + 1) * 2), sum(i + 1 * 2) FROM small; -- fails compute one in a subquery
SELECT sum((i + 1) * 2) OVER () a, sum(i + 1 * 2) OVER () b FROM small; -- fails compute one in a subquery
SELECT sum(i) AS i FROM small GROUP BY k ORDER BY sum(i); -- fails if an alias hides a column
SELECT INTERVAL '1' DAY * i FROM small; -- fails an interval cannot be multiplied
