-- Totals have a row even where nothing matches.
SELECT id FROM medium m WHERE i > ALL (SELECT max(i) FROM small s WHERE s.k = m.k);
SELECT id FROM medium m WHERE i NOT IN (SELECT max(i) FROM small s WHERE s.k = m.k);
SELECT id FROM medium m WHERE 0 IN (SELECT count(*) FROM small s WHERE s.k = m.k);
SELECT id FROM medium m WHERE EXISTS (SELECT count(*) FROM small s WHERE s.k = m.k HAVING count(*) = 0);
SELECT id, (SELECT coalesce(sum(i), 0) FROM small s WHERE s.k = m.k) FROM medium m;

-- Any correlation becomes a join.
SELECT (SELECT max(id) FROM small s WHERE s.k < m.k) FROM medium m;
SELECT (SELECT id FROM small s WHERE s.k = m.k ORDER BY id LIMIT 1) FROM medium m;
SELECT (SELECT i FROM small s WHERE s.id = m.id) FROM medium m;
SELECT 1 FROM medium m
WHERE EXISTS (SELECT 1 FROM (SELECT max(i) x FROM small s WHERE s.k = m.k) y WHERE x IS NULL OR x > m.i);

-- Copies are paired off.
SELECT k FROM big INTERSECT ALL SELECT k FROM medium;
SELECT k FROM big EXCEPT ALL SELECT k FROM medium;

-- The subquery's side of a correlation may be computed, and its columns may share a name.
SELECT id, (SELECT count(*) FROM (SELECT CAST(t AS TIMESTAMP) + IF(b, INTERVAL '1' HOUR, INTERVAL '2' HOUR) AS moment FROM big) e
  WHERE CAST(e.moment AS DATE) = a.t) FROM medium a;
SELECT id, (SELECT max(id) FROM big e WHERE CAST(e.k AS BOOLEAN) = a.b AND e.i > 0) FROM small a;
SELECT id, (SELECT count(*) FROM medium m WHERE m.k % 3 = a.i) FROM small a;
SELECT id FROM small a WHERE EXISTS (SELECT 1 FROM big e WHERE CAST(e.d AS INT) = a.i GROUP BY e.b HAVING count(*) > 9);
SELECT id, (SELECT count(*) FROM medium m JOIN big n ON m.id = n.id WHERE m.k = a.k AND n.k = a.id) FROM small a;
SELECT id FROM small a WHERE EXISTS (SELECT 1 FROM medium m JOIN big n ON m.id = n.id WHERE m.k = a.k AND n.k > a.id * 3);
SELECT id, (SELECT max(k) FROM (SELECT i AS k FROM medium m WHERE m.k = a.k) x) FROM small a;
SELECT a.id, x.* FROM small a, LATERAL (SELECT m.i AS k FROM medium m WHERE m.k = a.k) x;
SELECT a.id, x.* FROM small a, LATERAL (SELECT DISTINCT b FROM medium m WHERE m.k = a.k) x;
SELECT a.id, x.* FROM small a, LATERAL (SELECT DISTINCT b FROM medium m WHERE m.k > a.k) x;

-- A correlated subquery may turn out to be empty.
SELECT id FROM medium m WHERE i NOT IN (SELECT i FROM small s WHERE s.k = m.k LIMIT 0);
SELECT id FROM medium m WHERE t NOT IN (SELECT DATE '2024-01-02' FROM (SELECT count(*) AS n
  FROM (SELECT max(i) AS top FROM big) x JOIN small ON top = id AND CAST(NULL AS BOOLEAN) GROUP BY s) y WHERE m.i = n AND m.k < n);
SELECT id FROM medium a WHERE EXISTS (SELECT x.k FROM (SELECT id, k FROM small s WHERE s.k = a.k) x JOIN big y ON x.id = y.id);

-- A HAVING decides on the row of totals, whether or not anything matches.
SELECT id, (SELECT max(i) FROM small s WHERE s.k = m.k HAVING count(*) < 2) FROM medium m;
SELECT id, (SELECT count(*) FROM small s WHERE s.k = m.k HAVING true) FROM medium m;
SELECT id, (SELECT count(*) FROM small s WHERE s.k = m.k HAVING count(*) < (SELECT count(*) FROM nulls))
FROM medium m;
SELECT id, (SELECT 10 / count(*) FROM small s WHERE s.k = m.k HAVING count(*) > 0) FROM medium m;
SELECT id, (SELECT coalesce(n, 5) + 1 FROM (SELECT count(*) n FROM small s WHERE s.k = m.k) x WHERE n < 2) FROM medium m;
SELECT id, NOT EXISTS (SELECT count(*) FROM small s WHERE s.k = m.k HAVING true) FROM medium m;
SELECT id FROM medium m
WHERE EXISTS (SELECT 1 FROM small s WHERE s.k = m.k HAVING count(*) < (SELECT count(*) FROM nulls));
SELECT id, n FROM medium m, LATERAL (SELECT count(*) n FROM small s WHERE s.k = m.k) x WHERE n > 1;
SELECT a.id, y.n FROM small a,
  LATERAL (SELECT x.n FROM medium m, LATERAL (SELECT count(*) n FROM big e WHERE e.k = m.id) x WHERE m.k = a.k) y;
SELECT id, n FROM medium m, LATERAL (SELECT count(*) n FROM small s WHERE s.k = m.k HAVING count(*) > 1) x;
SELECT id, n FROM medium m
LEFT JOIN LATERAL (SELECT count(*) n FROM small s WHERE s.k = m.k HAVING count(*) = m.i) x ON true;
SELECT id FROM medium m WHERE EXISTS (SELECT unnest([count(*), 5]) FROM small s WHERE s.k = m.k);

-- A correlation may lie beneath a set operation, but not in a column that is missing.
SELECT (SELECT count(*) FROM (SELECT * FROM small x WHERE x.k = m.k INTERSECT SELECT * FROM small) y) FROM medium m;
SELECT id FROM small a WHERE EXISTS (SELECT 1 FROM big x WHERE x.missing = a.k); -- fails COLUMN_NOT_FOUND
