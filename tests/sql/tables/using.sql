-- The merged column is the key of whichever side has a row.
SELECT * FROM small z LEFT JOIN single a USING (id);
SELECT * FROM small a RIGHT JOIN medium b USING (id);
SELECT id, a.id, b.id FROM small a FULL JOIN medium b USING (id);
SELECT * FROM small NATURAL FULL JOIN nulls;
SELECT * FROM (SELECT id, i FROM small) z NATURAL LEFT JOIN (SELECT id, k FROM single) a;
SELECT * FROM (SELECT id, k FROM small) FULL JOIN (SELECT id, i FROM nulls) USING (id);
SELECT * EXCLUDE (id) FROM small a FULL JOIN medium b USING (id, k);
SELECT b.* FROM small a LEFT JOIN nulls b USING (id);
FROM nulls RIGHT JOIN small USING (id);

-- In every clause.
SELECT id FROM small a FULL JOIN medium b USING (id) WHERE id > 12 ORDER BY id DESC LIMIT 2;
SELECT a.i FROM small a RIGHT JOIN medium b USING (id) ORDER BY id LIMIT 20;
SELECT id, count(*) FROM nulls FULL JOIN small USING (id) GROUP BY ROLLUP (id) HAVING id > 3;
SELECT sum(id) OVER (ORDER BY id) FROM nulls FULL JOIN small USING (id);
SELECT id FROM nulls RIGHT JOIN small USING (id) WHERE id IN (SELECT k FROM big);

-- Through more joins, and CTEs.
SELECT k, count(*) FROM nulls a FULL JOIN small b USING (k) FULL JOIN medium c USING (k) GROUP BY k;
SELECT * FROM medium LEFT JOIN (nulls RIGHT JOIN small USING (id)) USING (id);
WITH small AS (SELECT id, small.k FROM small RIGHT JOIN medium USING (id)) SELECT * FROM nulls RIGHT JOIN small USING (id);
WITH RECURSIVE r(id) AS (SELECT 0::BIGINT UNION ALL SELECT id + 1 FROM r JOIN small USING (id)) SELECT * FROM r;
SELECT * FROM range(3) a(id) RIGHT JOIN small USING (id);

SELECT * FROM nulls JOIN small USING (missing); -- fails COLUMN_NOT_FOUND
SELECT * REPLACE (1 AS id) FROM nulls JOIN small USING (id);
SELECT 1 FROM (small a JOIN single b USING (id)) x LEFT JOIN nulls USING (id);
