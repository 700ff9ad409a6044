-- Each random value is drawn where it is written, once for each row there. All bounds are over ten standard deviations wide.

-- A half of a half.
SELECT count(*) BETWEEN 9000 AND 11000
FROM (SELECT * FROM (SELECT n + 1 FROM TABLE(sequence(1, 40000)) t(n)) TABLESAMPLE BERNOULLI (50)) TABLESAMPLE BERNOULLI (50);
--> boolean | [[true]]
WITH t AS (SELECT * FROM TABLE(sequence(1, 40000)))
SELECT count(*) BETWEEN 9000 AND 11000 FROM (SELECT * FROM t WHERE random(2) = 0) WHERE random(2) = 0;
--> boolean | [[true]]
SELECT count(*) BETWEEN 9000 AND 11000
FROM (SELECT * FROM (SELECT * FROM TABLE(sequence(1, 20000)) UNION ALL SELECT * FROM TABLE(sequence(1, 20000))) WHERE random() < 0.5)
WHERE random() < 0.5;
--> boolean | [[true]]

-- A pair is drawn for once, before it meets a third table.
SELECT count(DISTINCT (a, b)) BETWEEN 4400 AND 5600, count(*) = 4 * count(DISTINCT (a, b))
FROM TABLE(sequence(1, 100)) x(a) JOIN TABLE(sequence(1, 100)) y(b) ON a + b + random(2) = a + b
CROSS JOIN (VALUES 1, 2, 3, 4) z(c); --> extension boolean, boolean | [[true, true]]
-- In WHERE it is drawn for each pair, so a row may have two partners, or none.
SELECT count(DISTINCT b) BETWEEN 600 AND 890
FROM TABLE(sequence(1, 1001)) x(a), TABLE(sequence(1, 1000)) y(b) WHERE a = b + random(2);
--> boolean | [[true]]

-- Calls that read alike draw for themselves, but an alias and a named window are one.
SELECT count(*) BETWEEN 9000 AND 11000 FROM TABLE(sequence(1, 40000)) WHERE random(2) = 0 AND random(2) <> 1;
--> boolean | [[true]]
SELECT sum(random()) = sum(random()), max(random()) OVER () = max(random()) OVER () FROM (VALUES 1, 2);
--> boolean, boolean | [[false, false]]
SELECT bool_and(a = b), bool_and(c = d)
FROM (SELECT row_number() OVER (ORDER BY random()) a, rank() OVER (ORDER BY random()) b, row_number() OVER w c, rank() OVER w d
      FROM TABLE(sequence(1, 100)) WINDOW w AS (ORDER BY random())); --> extension boolean, boolean | [[false, true]]
SELECT min(s) > 0.5 FROM (SELECT sum(random()) s FROM TABLE(sequence(1, 1000)) t(n) GROUP BY n HAVING s > 0.5);
--> extension boolean | [[true]]

-- An aggregate draws its argument once for each row, and only for those that its `FILTER` keeps.
SELECT max(ROW(random(), n))[1] > 0.99, min(ARRAY[random()])[1] < 0.01, max(uuid()) > UUID 'fc000000-0000-0000-0000-000000000000' FROM UNNEST(sequence(1, 5000)) t(n);
--> boolean, boolean, boolean | [[true, true, true]]
SELECT DISTINCT max(ARRAY[random()]) OVER ()[1] > 0.99 FROM UNNEST(sequence(1, 5000)) t(n); --> boolean | [[true]]
SELECT reduce_agg(if(random() < 0.5, 1), 0, (a, b) -> a + b, (a, b) -> a + b) > 0 FROM UNNEST(sequence(1, 5000)) t(n); --> boolean | [[true]]
SELECT contains(array_agg(if(random() < 0.5, 1)) IGNORE NULLS, 2) FROM UNNEST(sequence(1, 5000)) t(n); --> extension boolean | [[false]]
SELECT count(random(10 / (n - 1) + 1)) FILTER (WHERE n > 1) FROM UNNEST(sequence(1, 5000)) t(n); --> extension bigint | [[4999]]

-- A group shows the draw that it was made by.
SELECT count(*), count(DISTINCT a) FROM (SELECT ARRAY[floor(random() * 3)] a FROM UNNEST(sequence(1, 900)) t(n) GROUP BY 1);
--> bigint, bigint | [[3, 3]]
