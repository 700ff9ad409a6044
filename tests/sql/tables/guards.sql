-- A condition that may fail is applied at its scan, but fails only for a row that the joins and other conditions keep.
-- Every file has the key 7, so none is pruned.
SELECT b.id FROM big b JOIN (SELECT DISTINCT k FROM medium WHERE k <> 7) m ON b.k = m.k WHERE 100 / (b.k - 7) > 10;
SELECT count(*) FROM big b JOIN (SELECT DISTINCT k FROM medium WHERE k <> 7) m ON b.k = m.k AND CAST(IF(b.k = 7, 'x', '1') AS integer) > 0;
SELECT count(*) FROM big b JOIN medium m ON b.id = m.id JOIN (SELECT k FROM small WHERE k <> 7) s ON b.k = s.k WHERE m.id / (b.k - 7) <= 3;
SELECT count(*) FROM big a JOIN (SELECT * FROM medium WHERE k <> 7) m ON a.k = m.k
WHERE (100 / (a.k - 7) < -10 AND m.b) OR (100 / (a.k - 7) > 10 AND NOT m.b);
SELECT count(*) FROM big b WHERE EXISTS (SELECT 1 FROM medium m WHERE m.k = b.k AND m.k <> 7) AND 100 / (b.k - 7) < 0;
SELECT b.b, sum(b.i) FROM (SELECT k FROM medium WHERE k <> 7) m LEFT JOIN big b ON b.k = m.k WHERE 100 / (b.k - 7) < 0 GROUP BY 1;
SELECT count(*) FROM big b JOIN medium m ON b.k = m.k WHERE 100 / (b.k - 7) < 1; -- fails DIVISION_BY_ZERO
SELECT count(*) FROM big b WHERE k IN (SELECT k FROM medium) AND 100 / (k - 7) < 1; -- fails DIVISION_BY_ZERO
SELECT id FROM big WHERE k = 7 OR 100 / (k - 7) > 10;
SELECT id FROM big WHERE (k <> 7 AND 100 / (k - 7) < 1) OR id = 400;
SELECT id FROM (SELECT id, 100 / (k - 7) AS share FROM big WHERE abs(k - 7) > 0) WHERE share > 10;
SELECT id FROM big WHERE k <> 7 AND (SELECT max(id) FROM small) / (k - 7) > 1;
SELECT id, try(100 / (k - 7) > 10 OR k = 7) FROM big;

-- An item fails only for a row that is kept, also where its failure passes from task to task.
SELECT count(share) FROM (SELECT 100 / (k - 7) AS share FROM big WHERE k IS NOT NULL ORDER BY k = 7, id LIMIT 50); -- gives 50
SELECT id, 100 / (k - 7) FROM big WHERE k IS NOT NULL ORDER BY k <> 7, id LIMIT 5; -- fails DIVISION_BY_ZERO
SELECT id, 100 % (k - 7) FROM big WHERE k IS NOT NULL QUALIFY row_number() OVER (PARTITION BY b ORDER BY k = 7, id) <= 3;
SELECT id, 100 % (k - 7) FROM big WHERE k IS NOT NULL QUALIFY row_number() OVER (ORDER BY k = 7, id) BETWEEN 5 AND 9;
SELECT DISTINCT sum(share) FILTER (WHERE k <> 7) = sum(tried), count(DISTINCT share) FILTER (WHERE k <> 7) = count(DISTINCT tried)
FROM (SELECT b, k, 100 % (k - 7) AS share, try(100 % (k - 7)) AS tried FROM big) GROUP BY b; -- gives True, True
