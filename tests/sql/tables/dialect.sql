-- Where we are not DuckDB.
SELECT substr('abc', -2), 2 ^ 3, 'abc' SIMILAR TO 'a%'; -- gives bc, 1, True
SELECT CAST(1.23456 AS DECIMAL);
SELECT x FROM (VALUES (1), (NULL), (2)) t(x) ORDER BY x DESC; -- gives 2; 1; None

-- No clause is parsed and then ignored.
SELECT count(*) BETWEEN 150 AND 350 FROM big TABLESAMPLE BERNOULLI (50);
SELECT * FROM small ORDER BY k FETCH FIRST 1 ROW WITH TIES;
SELECT * FROM small FOR UPDATE; -- fails NOT_SUPPORTED
SELECT count(*) FROM small GROUP BY GROUPING SETS ((), ());
CREATE TABLE t AS SELECT 1 AS n; -- fails NOT_SUPPORTED

-- Plans without columns or rows.
SELECT count(*) FROM generate_series(1, 10);
SELECT count(*) FROM (SELECT 'a' AS x, id FROM big UNION ALL SELECT 'b', id FROM small) t WHERE x = 'b';

-- A condition without columns stays above totals.
SELECT * FROM (SELECT 'a' AS x, count(*) FROM big UNION ALL SELECT 'b', count(*) FROM small) t WHERE x = 'b';
SELECT * FROM (SELECT 'a' AS x, count(*) FROM big GROUP BY ROLLUP (k) UNION ALL SELECT 'b', 1) t WHERE x = 'b';
SELECT count(*) FROM big HAVING (SELECT count(*) FROM small) > 100;
SELECT * FROM (SELECT max(i) FROM big) t JOIN small ON small.id = NULL;
SELECT count(*) FROM (SELECT count(*) AS n FROM big GROUP BY id % 50 HAVING random() < 0.5) t WHERE n <> 10; -- gives 0

-- No part of these is dropped.
SELECT k, count(*) FROM big GROUP BY k WITH ROLLUP; -- fails NOT_SUPPORTED
SELECT * ILIKE 'i%' FROM small; -- fails NOT_SUPPORTED
SELECT id * 1_000 FROM small;
SELECT round(sum(d)) OVER () FROM small; -- fails INVALID_QUERY
SELECT coalesce(sum(d), 0) FILTER (WHERE b) FROM small; -- fails INVALID_QUERY

-- A backslash in a regular expression, and a NULL in a list.
SELECT s ~ 'x\\y', regexp_like(s, '^x\\'), s !~ '\\', s ~ '^\w' FROM (VALUES ('x\y')) t(s); -- gives True, True, False, True
SELECT id, i = ANY ([1, NULL]), i = ANY (list) FROM (SELECT *, [k, 1] AS list FROM medium) t;
SELECT id, i > ANY ([1, k]), i <> ANY ([1, k]), i <= ANY ([1, NULL]) FROM medium;

-- Rows are compared up to their first difference or NULL.
SELECT id FROM medium WHERE (k, id) < (7, 60);
SELECT (1, NULL) < (1, 2), (0, NULL) < (1, 2), (1, 2, 3) >= (1, 2, 3), (1, 2, 3) > (1, 2, 3), (NULL, 1) > (1, 0); -- gives None, True, True, False, None
SELECT id FROM medium WHERE (k, id + 1) < (7, 60);

-- Keys that differ only in a cast, and a factor that is not whole.
SELECT sum(i) OVER v, sum(i) OVER w FROM small WINDOW v AS (PARTITION BY d), w AS (PARTITION BY CAST(d AS INT));
SELECT INTERVAL '1' DAY * f FROM small;

-- A number stands for a column of the result in grouping sets, in DISTINCT ON and in parentheses too.
SELECT b, k % 3, count(*) FROM medium GROUP BY ROLLUP (1, 2);
SELECT b, k % 3 AS k, count(*) FROM medium GROUP BY GROUPING SETS ((1), (2), (2, 1));
SELECT 5 AS five, count(*) FROM medium GROUP BY CUBE (1);
SELECT count(*) FROM (SELECT DISTINCT ON (1) k, id FROM medium) firsts;
SELECT DISTINCT ON (1) k % 3 AS k, id FROM medium ORDER BY 1, 2;
SELECT id FROM small ORDER BY (1) DESC LIMIT 2; -- gives 15; 14
SELECT DISTINCT ON (2) * FROM small ORDER BY k, id;
SELECT k FROM small GROUP BY ROLLUP (2); -- fails no column number 2

-- The empty set of keys makes one group, even of no rows.
SELECT count(*), sum(i) FROM vacant GROUP BY GROUPING SETS (());
SELECT 1 FROM small GROUP BY ();
SELECT max(i) FROM small GROUP BY () HAVING count(*) < 2;

-- Extensions mean what they mean in PostgreSQL or DuckDB, or are refused.
SELECT array_agg(x ORDER BY n) IGNORE NULLS, first(x ORDER BY n) IGNORE NULLS FROM (VALUES (1, NULL), (2, 7)) t(n, x); -- gives [7], 7
SELECT array_append(ARRAY[1], NULL), array_prepend(1, CAST(NULL AS array(int))), array_concat(ARRAY[1], NULL, ARRAY[2]); -- gives [1, None], [1], [1, 2]
SELECT regexp_replace('bar', 'b(..)', '\\1\1', 'g'); -- gives \1ar
SELECT INTERVAL '5' nanosecond; -- fails not a valid interval
SELECT to_timestamp('2020-09-08 13:42:29 America/Toronto', '%Y-%m-%d %H:%M:%S %Z'); -- fails NOT_SUPPORTED
SELECT unnest([1, 2, 3]), unnest(unnest([[1, 2, 3]])); -- fails NOT_SUPPORTED
