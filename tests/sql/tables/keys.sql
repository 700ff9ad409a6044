-- The key of a grouped subquery is no key of the groups that are made after a join has repeated it.
SELECT k, count(DISTINCT i) FROM (SELECT k FROM small GROUP BY k) g JOIN big USING (k) GROUP BY k, s;
SELECT c, sum(DISTINCT f) FROM (SELECT id AS c FROM nulls INTERSECT SELECT k FROM small) g RIGHT JOIN small ON c = id GROUP BY c, id;
SELECT k, s, count(*) FROM (SELECT DISTINCT k FROM small) g JOIN big USING (k) GROUP BY k, s ORDER BY k, s DESC LIMIT 9;
SELECT DISTINCT k, s FROM (SELECT DISTINCT k FROM small) g JOIN big USING (k) ORDER BY k, s DESC;
SELECT DISTINCT k FROM (SELECT k, s FROM (SELECT DISTINCT k FROM small) g JOIN big USING (k) GROUP BY k, s) t;
SELECT DISTINCT k FROM (SELECT DISTINCT k, s FROM (SELECT DISTINCT k FROM small) g JOIN big USING (k)) t;
SELECT k, count(*) FROM (SELECT k, s, i FROM (SELECT DISTINCT k FROM small) g JOIN big USING (k) GROUP BY k, s, i) t GROUP BY k, s;
SELECT k, count(*) FROM (SELECT k, s, i FROM (SELECT DISTINCT k FROM small) g JOIN big USING (k) GROUP BY k, s, i) t GROUP BY k;
SELECT k, s, sum(count(*)) OVER (ORDER BY k) FROM (SELECT k FROM small GROUP BY k) g JOIN big USING (k) GROUP BY k, s;
WITH g AS (SELECT k, count(*) AS n FROM small GROUP BY k), t AS (SELECT k, s FROM g JOIN big USING (k) GROUP BY k, s)
SELECT k, max(s), (SELECT count(*) FROM medium LEFT JOIN t USING (k)) FROM t GROUP BY k;
SELECT a.id, b.id FROM medium a JOIN small b ON (a.k, a.i) = (b.k, b.i);
