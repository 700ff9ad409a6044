-- A condition that may fail is applied at its scan, but fails only for a row that the joins and other conditions keep.
SELECT b.id FROM big b JOIN (SELECT DISTINCT k FROM medium WHERE k <> 7) m ON b.k = m.k WHERE 100 / (b.k - 7) > 10;
SELECT b.id FROM big b JOIN medium m ON b.id = m.id JOIN small s ON m.id = s.id + 20 WHERE 100 / (b.id - 300) < 1;
SELECT count(*) FROM big b JOIN medium m ON b.id = m.id AND CAST(IF(b.id < 200, '1', b.s) AS integer) > 0;
SELECT count(*) FROM big b JOIN medium m ON b.id = m.id WHERE 100 / (b.id - 30) < 1; -- fails DIVISION_BY_ZERO
SELECT id FROM big WHERE k = 7 OR 100 / (k - 7) > 10;
SELECT id FROM big WHERE (id < 9 AND 100 / (id - 300) < 1) OR id = 400;
SELECT id FROM (SELECT id, 100 / (k - 7) AS share FROM big WHERE abs(k - 7) > 0) WHERE share > 10;
SELECT id FROM big WHERE k <> 7 AND (SELECT max(id) FROM small) / (k - 7) > 1;
SELECT id, try(100 / (k - 7) > 10 OR k = 7) FROM big;
