-- The table `odd` has both zeros, and NaNs of both signs, as doubles (x) and as reals (r).
SELECT id, x > 1, x <= 1, r >= 1, r < x, x BETWEEN -9 AND 9, x = CAST('NaN' AS DOUBLE), x IS DISTINCT FROM -x FROM odd;
SELECT id FROM odd WHERE x > 1;
SELECT id FROM odd WHERE r < 1 OR x <> -x;
SELECT id FROM odd WHERE x IN (0, CAST('NaN' AS DOUBLE), 7, 8, 9);
SELECT id, CASE x WHEN 0 THEN 'zero' WHEN CAST('NaN' AS DOUBLE) THEN 'NaN' END, nullif(x, 0), greatest(x, 1), least(r, 1) FROM odd;
SELECT x > 1, x < 1 FROM (SELECT y * 0 AS x FROM (SELECT CAST('Infinity' AS DOUBLE) AS y) a) b;
SELECT x > 1 FROM (SELECT sum(x) AS x FROM odd WHERE abs(x) = CAST('Infinity' AS DOUBLE)) t;
SELECT min(x), max(x), min(r), max(r), count(DISTINCT x), count(DISTINCT r) FROM odd;
SELECT id % 5, min(x), max(x), min(r), max(r) FROM odd GROUP BY 1;
SELECT id, min(x) OVER w, max(r) OVER w FROM odd WINDOW w AS (ORDER BY id ROWS 2 PRECEDING);
SELECT array_agg(id ORDER BY x, id), array_agg(id ORDER BY r DESC, id) FROM odd;
SELECT x, count(*) FROM odd GROUP BY x;
SELECT x, r, count(*), grouping(x) FROM odd GROUP BY CUBE (x, r);
SELECT DISTINCT r FROM odd;
SELECT x FROM odd INTERSECT SELECT -x FROM odd;
SELECT x FROM odd EXCEPT ALL SELECT -x FROM odd WHERE id < 20;
SELECT a.id, b.id FROM odd a JOIN odd b ON a.x = b.x;
SELECT a.id, b.id FROM odd a LEFT JOIN odd b ON a.id = b.id + 1 AND a.x > b.r;
SELECT id FROM odd WHERE x IN (SELECT x FROM odd WHERE id < 3);
-- Here Trino is at odds with its own `=` and `>=`: its set finds a NaN, and its ALL goes by `max`, which passes over one.
SELECT count(*) FROM odd WHERE x NOT IN (SELECT x FROM odd WHERE id < 3); -- unlike Trino gives 20
SELECT count(*) FROM odd WHERE x >= ALL (SELECT x FROM odd WHERE x IS NOT NULL); -- unlike Trino gives 0
SELECT id, (SELECT count(*) FROM odd b WHERE b.x = a.x) FROM odd a;
SELECT id, [x] > [1e0], [x] = [-x] FROM odd WHERE x IS NOT NULL;
SELECT array_max([-nan(), 1e0]), array_has([-0e0], 0e0); -- gives 1.0, True
SELECT count(*) FROM odd a ASOF JOIN (SELECT 1e0 AS x) b MATCH_CONDITION (a.x >= b.x) WHERE b.x = 1; -- gives 8
WITH RECURSIVE r(x) AS (SELECT x FROM odd UNION SELECT -x FROM r) SELECT count(*) FROM r;
SELECT count(*) FROM (SELECT named_struct('x', x) AS s FROM odd LIMIT 99) a JOIN (SELECT named_struct('x', x) AS s FROM odd LIMIT 99) b
ON a.s['x'] = b.s['x']; -- gives 128
