-- Totals have a row even where nothing matches.
SELECT id FROM medium m WHERE i > ALL (SELECT max(i) FROM small s WHERE s.k = m.k);
SELECT id FROM medium m WHERE i NOT IN (SELECT max(i) FROM small s WHERE s.k = m.k);
SELECT id FROM medium m WHERE 0 IN (SELECT count(*) FROM small s WHERE s.k = m.k);
SELECT id FROM medium m WHERE EXISTS (SELECT count(*) FROM small s WHERE s.k = m.k HAVING count(*) = 0);
SELECT id, (SELECT coalesce(sum(i), 0) FROM small s WHERE s.k = m.k) FROM medium m;

-- What cannot be made a join is refused.
SELECT (SELECT max(id) FROM small s WHERE s.k < m.k) FROM medium m; -- fails NOT_SUPPORTED
SELECT (SELECT id FROM small s WHERE s.k = m.k ORDER BY id LIMIT 1) FROM medium m; -- fails NOT_SUPPORTED
SELECT (SELECT i FROM small s WHERE s.id = m.id) FROM medium m; -- fails INVALID_QUERY
SELECT 1 FROM medium m
WHERE EXISTS (SELECT 1 FROM (SELECT max(i) x FROM small s WHERE s.k = m.k) y WHERE x IS NULL OR x > m.i); -- fails NOT_SUPPORTED

-- Copies are paired off.
SELECT k FROM big INTERSECT ALL SELECT k FROM medium;
SELECT k FROM big EXCEPT ALL SELECT k FROM medium;
