-- A subquery tells 0.0 from -0.0 wherever an expression does, however it is grouped and joined to be computed.

SELECT s, EXISTS (SELECT 1 FROM (VALUES 0e0, -0e0) r(f) WHERE CAST(f AS varchar) = s) FROM (VALUES '0E0', '-0E0', '1') l(s);
--> varchar(4), boolean | [["0E0", true], ["-0E0", true], ["1", false]]
SELECT id, EXISTS (SELECT 1 FROM (VALUES REAL '0', REAL '-0', NULL) r(f) WHERE 1 / f = x) FROM (VALUES (1, infinity()), (2, -infinity())) l(id, x);
--> integer, boolean | [[1, true], [2, true]]
SELECT id, x > ALL (SELECT y FROM (VALUES (0e0, 1), (-0e0, 5)) r(f, y) WHERE 1 / f = z) FROM (VALUES (1, 3, infinity()), (2, 3, -infinity())) l(id, x, z);
--> integer, boolean | [[1, true], [2, false]]
SELECT id, x NOT IN (SELECT y FROM (VALUES (0e0, NULL), (-0e0, NULL), (1e0, 1)) r(f, y) WHERE 1 / f = z) FROM (VALUES (1, 3, infinity()), (2, 3, -infinity())) l(id, x, z);
--> integer, boolean | [[1, null], [2, null]]
SELECT id, (SELECT count(*) FROM (VALUES 1, 2) r(x) WHERE 1 / f > x OR f IS NULL AND x = 1) FROM (VALUES (1, 0e0), (2, -0e0), (3, NULL), (4, nan()), (5, -0e0)) l(id, f);
--> integer, bigint | [[1, 2], [2, 0], [3, 1], [4, 0], [5, 0]]
SELECT id, (SELECT count(*) FROM (VALUES 1, 2) r(x) WHERE 1 / f[1] > x) FROM (VALUES (1, ARRAY[0e0]), (2, ARRAY[-0e0]), (3, NULL), (4, ARRAY[NULL])) l(id, f);
--> integer, bigint | [[1, 2], [2, 0], [3, 0], [4, 0]]
SELECT id, (SELECT count(*) FROM (VALUES 1, 2) r(x) WHERE 1 / f['a'] > x) FROM (VALUES (1, MAP(ARRAY['a'], ARRAY[0e0])), (2, MAP(ARRAY['a'], ARRAY[-0e0])), (3, NULL)) l(id, f);
--> integer, bigint | [[1, 2], [2, 0], [3, 0]]
SELECT id, (SELECT count(*) FROM (VALUES 1, 2) r(x) WHERE 1 / f[2] > x) FROM (VALUES (1, ROW('a', 0e0)), (2, ROW('a', -0e0)), (3, NULL)) l(id, f);
--> extension integer, bigint | [[1, 2], [2, 0], [3, 0]]

-- What equals zero is not constant.
SELECT CAST(1 / f AS varchar) FROM (SELECT * FROM (VALUES (1, 0e0), (2, -0e0), (3, 1e0)) t(id, f) ORDER BY id LIMIT 9) WHERE f = 0 ORDER BY 1 / f LIMIT 1;
--> varchar | [["-Infinity"]]
