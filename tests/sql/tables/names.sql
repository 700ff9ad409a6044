-- The columns of a subquery without an alias are not taken for the aliases of its reader.
SELECT x AS old, -x AS x FROM (SELECT id AS x FROM small) ORDER BY x LIMIT 2;
SELECT x AS y, count(*) AS x FROM (SELECT k AS x FROM medium) GROUP BY 1 ORDER BY 2 DESC LIMIT 1;
SELECT -x AS x FROM (SELECT id AS x FROM small) QUALIFY rank() OVER (ORDER BY x) = 1;
SELECT -x AS x, count(*) FROM (SELECT k AS x FROM medium) GROUP BY x HAVING x > 3;
SELECT x, count(*) FROM (SELECT d AS x FROM small) GROUP BY CAST(x AS INT); -- fails INVALID_QUERY
SELECT * FROM (SELECT count(*) FROM small), (SELECT count(*) FROM medium);

-- Nor does it show the names of the tables inside it.
SELECT id FROM medium WHERE EXISTS (SELECT 1 FROM (SELECT id FROM medium WHERE b) WHERE id = medium.id);
SELECT id, (SELECT count(*) FROM (SELECT * FROM medium WHERE b) WHERE k = medium.k) FROM medium;
SELECT small.id FROM (SELECT id FROM small); -- fails COLUMN_NOT_FOUND

-- Keys, aggregates and windows that differ only in parentheses, a cast or a subquery are not the same.
SELECT CAST(k AS VARCHAR) AS label, count(*) FROM medium GROUP BY k, CAST(k AS VARCHAR) ORDER BY k LIMIT 5;
SELECT CAST(k AS VARCHAR) AS label, count(*) FROM medium GROUP BY 1, k ORDER BY -k LIMIT 5;
SELECT CAST(d AS INT), CAST(d AS VARCHAR), d, count(*) FROM medium GROUP BY ALL;
SELECT i - k - 1, i - (k - 1), count(*) FROM medium GROUP BY 1, 2;
SELECT CAST(2 AS INT), b, count(*) FROM medium GROUP BY 1, 2 ORDER BY 2;
SELECT sum((i + 1) * 2), sum(i + 1 * 2), sum((small.i + 1) * 2) FROM small;
SELECT b, sum(i - k - id) FROM medium GROUP BY b HAVING sum(i - (k - id)) > 0;
SELECT count(*) FILTER (WHERE (b OR i > 3) AND id < 50), count(*) FILTER (WHERE b OR i > 3 AND id < 50) FROM medium;
SELECT sum((i + 1) * 2) OVER () a, sum(i + 1 * 2) OVER () b FROM small;
SELECT count(*) OVER (PARTITION BY d), count(*) OVER (PARTITION BY CAST(d AS INT)) FROM medium;
SELECT count(CASE WHEN t > (SELECT min(t) FROM small) THEN 1 END), count(CASE WHEN t > (SELECT min(t) FROM single) THEN 1 END) FROM medium;
SELECT CAST(k AS VARCHAR), grouping(CAST(k AS VARCHAR)), count(*) FROM medium GROUP BY ROLLUP (CAST(k AS VARCHAR));

-- An aggregate, a window or a qualified name in ORDER BY means the table's column, though an alias hides it.
SELECT k, sum(i) AS i FROM medium GROUP BY k ORDER BY sum(i), k;
SELECT k, sum(i) AS i FROM medium GROUP BY k ORDER BY max(i) - min(i) DESC, i, k LIMIT 5;
SELECT DISTINCT sum(i) AS i FROM medium GROUP BY k ORDER BY sum(i) LIMIT 3;
SELECT coalesce(s, 'all') AS s, count(*) FROM medium GROUP BY ROLLUP (medium.s) ORDER BY grouping(s) DESC, medium.s;
SELECT CAST(id AS VARCHAR) AS id FROM small ORDER BY small.id DESC LIMIT 2; -- gives 15; 14
SELECT -id AS id FROM small ORDER BY rank() OVER (ORDER BY id) LIMIT 2;
SELECT * FROM (SELECT k, sum(i) AS i FROM medium GROUP BY k ORDER BY count(i) DESC, k LIMIT 3) most JOIN small USING (k);
SELECT max(id) AS "min(small.id)" FROM small GROUP BY k ORDER BY min(id) LIMIT 2;
SELECT count(*) OVER (PARTITION BY CAST(moment AS DATE)), count(*) OVER (PARTITION BY CAST(moment AT TIME ZONE 'Asia/Tokyo' AS DATE))
FROM (SELECT TIMESTAMPTZ '2024-01-01 00:00:00+00' + id * INTERVAL '5' HOUR AS moment FROM small) moments;
