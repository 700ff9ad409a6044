-- NaN equals nothing, but is not distinct from itself. The zeros are equal.
WITH f(x) AS (VALUES 1e0, nan(), 0e0 / 0, infinity(), 0e0, -1e0 * 0, NULL)
SELECT count_if(a.x = b.x), count_if(a.x <> b.x), count_if(a.x < b.x), count_if(a.x >= b.x), count_if(NOT a.x > b.x), count_if(a.x IS DISTINCT FROM b.x)
FROM f a, f b;
--> bigint, bigint, bigint, bigint, bigint, bigint | [[6, 30, 5, 11, 31, 38]]
WITH f(x) AS (VALUES 1e0, nan(), 0e0 / 0, 0e0, -1e0 * 0, NULL) SELECT count(*), count(b.x) FROM f a LEFT JOIN f b ON a.x = b.x;
--> bigint, bigint | [[8, 5]]
WITH f(x) AS (VALUES 1e0, nan(), 0e0 / 0, 2e0) SELECT count(*) FROM f a JOIN f b ON a.x <= b.x; --> bigint | [[3]]
WITH f(x) AS (VALUES 1e0, nan(), 0e0 / 0, 2e0) SELECT count(*) FROM f a JOIN f b ON a.x BETWEEN b.x - 1 AND b.x + 1;
--> bigint | [[4]]
SELECT count(*) FROM (VALUES nan(), 0e0 / 0, 0e0, -1e0 * 0, 0e0, 1e0) t(x) GROUP BY x; --> bigint | [[3], [1], [2]]
SELECT x FROM (VALUES 0e0 / 0, infinity(), NULL, -infinity(), nan(), 1e0) t(x) ORDER BY x;
--> double | [["-Infinity"], [1.0], ["Infinity"], ["NaN"], ["NaN"], [null]]
SELECT x = x, x > 0, x < 0, x = 0, x <> 0, x IN (0, nan()), x NOT IN (1, 2, 3, 4, nan()), x BETWEEN -1 AND infinity(), nullif(x, x) IS NULL,
  CASE x WHEN nan() THEN 1 WHEN 0 THEN 2 END
FROM (VALUES nan(), 0e0 / 0, -1e0 * 0, 1e0, NULL) t(x);
--> boolean, boolean, boolean, boolean, boolean, boolean, boolean, boolean, boolean, integer | [[false, false, false, false, true, false, true, false, false, null], [false, false, false, false, true, false, true, false, false, null], [true, false, false, true, false, true, true, true, true, 2], [true, true, false, false, true, false, false, true, true, null], [null, null, null, null, null, null, null, null, true, null]]
SELECT greatest(1e0, nan()), least(nan(), 1e0), greatest(1, NULL), greatest('a', 'bb'), least(1, 0.5, 2), greatest(ARRAY[1], ARRAY[1, 0]);
--> double, double, integer, varchar(2), decimal(11, 1), array(integer) | [[1.0, 1.0, null, "bb", "0.5", [1, 0]]]

-- A literal of a finer type is brought to the column's.
SELECT n < 2.5, n <= -2.5, n > 2.4, n >= 2.6, n = 2.0, n <> 2.5, 2.5 > n, n < 3000000000, n IN (2.0, 2.5, NULL) FROM (VALUES 2, 3, -2, -3, NULL) t(n);
--> boolean, boolean, boolean, boolean, boolean, boolean, boolean, boolean, boolean | [[true, false, false, false, true, true, true, true, true], [false, false, true, true, false, true, false, true, null], [true, false, false, false, false, true, true, true, null], [true, true, false, false, false, true, true, true, null], [null, null, null, null, null, null, null, null, null]]
SELECT n > 0.5 FROM (VALUES 99999999999999999999999999999999999999.) t(n); --> boolean | [[true]]
SELECT d < TIMESTAMP '2024-01-02 00:00:01', d >= TIMESTAMP '2024-01-02 00:00:00', d = TIMESTAMP '2024-01-02 01:00', d > TIMESTAMP '2024-01-02 01:00 +05:00'
FROM (VALUES DATE '2024-01-01', DATE '2024-01-02', DATE '2024-01-03') t(d);
--> boolean, boolean, boolean, boolean | [[true, false, false, false], [true, true, false, true], [false, true, false, true]]
SELECT t = TIMESTAMP '2024-01-01 12:00 UTC', t < TIMESTAMP '2024-01-01 12:00:00.5', t IN (TIMESTAMP '2024-01-01 21:00 Asia/Tokyo')
FROM (VALUES TIMESTAMP '2024-01-01 13:00 Europe/Berlin', TIMESTAMP '2024-01-01 12:00 America/New_York') t(t);
--> boolean, boolean, boolean | [[true, true, true], [false, false, false]]
SELECT 1 = DATE '2024-01-01'; --> fails INVALID_QUERY: cannot compare integer with date
SELECT MAP() < MAP(); --> fails INVALID_QUERY: have no order

-- Text is read as the other side's type, but never rounded to it.
SELECT d = '2024-01-02', d < '2024-01-02 00:00:01', n = '2', n < '2.4', s = 2, s > 1.5 FROM (VALUES (DATE '2024-01-02', 2, '02')) t(d, n, s);
--> extension boolean, boolean, boolean, boolean, boolean, boolean | [[true, true, true, true, true, true]]

-- char is compared as if it were padded.
SELECT c = v, c < v, c = 'a ', c IN ('a', 'b'), c IS DISTINCT FROM v, nullif(c, v), c LIKE 'a', c LIKE 'a__'
FROM (VALUES (CAST('a' AS char(3)), CAST('a' AS varchar)), ('a', 'a     '), ('a', U&'a\0001'), ('b', 'c')) t(c, v);
--> boolean, boolean, boolean, boolean, boolean, char(3), boolean, boolean | [[true, false, true, true, false, null, false, true], [true, false, true, true, false, null, false, true], [false, false, true, true, true, "a  ", false, true], [false, true, false, true, true, "b  ", false, false]]

-- NULL
SELECT NULL = NULL, NULL IS DISTINCT FROM NULL, NULL IN (1), 1 IN (NULL, 1), 2 NOT IN (NULL, 1), NULL BETWEEN 1 AND 2, 3 BETWEEN NULL AND 2, NOT NULL, NULL AND false;
--> boolean, boolean, boolean, boolean, boolean, boolean, boolean, boolean, boolean | [[null, false, null, true, null, null, false, null, false]]
SELECT coalesce(NULL, NULL), coalesce(NULL, 1, 1.5), nullif(1, 1.0), nullif(1, NULL), if(NULL, 1), CASE NULL WHEN NULL THEN 1 ELSE 2 END;
--> unknown, decimal(11, 1), integer, integer, integer, integer | [[null, "1.0", null, 1, null, 2]]
SELECT coalesce(a + 1, b, 0), coalesce(a, b + 1, a), coalesce(a + 1, 10 / (b - 2)) FROM (VALUES (1, 2), (NULL, 3), (NULL, NULL)) t(a, b);
--> integer, integer, integer | [[2, 1, 2], [3, 4, 10], [0, null, null]]
SELECT x IN (1, 2) AND x IN (3, 4), x NOT IN (1, 2, 3, 4) OR x NOT IN (5, 6, 7, 8), x = 1 AND x = 2, x * 0
FROM (VALUES 1, 3, 4, NULL) t(x);
--> boolean, boolean, boolean, integer | [[false, true, false, 0], [false, true, false, 0], [false, true, false, 0], [null, null, null, null]]
-- Trino's optimizer makes the NULL false.
SELECT x IN (1, 2, 3, NULL) AND x IN (3, 4, 5, 6) FROM (VALUES 1, 3, 4) t(x); --> extension boolean | [[false], [true], [null]]
SELECT CASE WHEN true THEN 1 ELSE DATE '2024-01-01' END; --> fails INVALID_QUERY: must have one type
SELECT (a, b) = (1, 2), (a, b) <> (1, 2), (a, b) IN ((1, 2), (3, 4)), ARRAY[a, b] = ARRAY[1, 2] FROM (VALUES (1, 2), (1, NULL), (2, NULL)) t(a, b);
--> boolean, boolean, boolean, boolean | [[true, false, true, true], [null, null, null, null], [false, true, false, false]]

-- A random value is drawn once, however often it is compared.
SELECT count_if(random(3) BETWEEN 1 AND 1) BETWEEN 2900 AND 3750, count_if(random(2) IN (0, 1)), count(coalesce(nullif(random(2), 0), 7)),
  count_if(nullif(random(2), 0) = 0), count(CASE random(2) WHEN 0 THEN 1 WHEN 1 THEN 1 END)
FROM UNNEST(sequence(1, 10000));
--> boolean, bigint, bigint, bigint, bigint | [[true, 10000, 10000, 0, 10000]]

-- LIKE has no escape character unless it names one.
SELECT s LIKE 'a\%', s LIKE 'a\', s LIKE 'a#%' ESCAPE '#', s LIKE 'a##%' ESCAPE '#', s LIKE 'a%%' ESCAPE '%', s LIKE '__', s LIKE s, s NOT LIKE '%', s LIKE 'a\\' ESCAPE '\'
FROM (VALUES 'a\', 'a%', 'a\b', 'a#', U&'é\000A', NULL) t(s);
--> boolean, boolean, boolean, boolean, boolean, boolean, boolean, boolean, boolean | [[true, true, false, false, false, true, true, false, true], [false, false, true, false, true, true, true, false, false], [true, false, false, false, false, false, true, false, false], [false, false, false, true, false, true, true, false, false], [false, false, false, false, false, true, true, false, false], [null, null, null, null, null, null, null, null, null]]
SELECT s LIKE 'a\%%' ESCAPE '\', s LIKE 'a\_' ESCAPE '\', s LIKE '%\%' ESCAPE '\', s LIKE '%\%', s LIKE 'a' ESCAPE NULL FROM (VALUES 'a%b', 'a_', 'ab', 'a%', 'a\b') t(s);
--> boolean, boolean, boolean, boolean, boolean | [[true, false, false, false, null], [false, true, false, false, null], [false, false, false, false, null], [true, false, true, false, null], [false, false, false, true, null]]
SELECT 'a' LIKE '#a' ESCAPE '#'; --> fails INVALID_VALUE: must be followed by
SELECT 'École' ILIKE 'éC%'; --> extension boolean | [[true]]

SELECT n IN ((SELECT 2), NULL), n NOT IN (NULL, (SELECT max(m) FROM (VALUES 1) u(m))), n IN ((SELECT 2), 3) FROM (VALUES 1, 2, NULL) t(n);
--> boolean, boolean, boolean | [[null, false, false], [true, null, true], [null, null, null]]
SELECT n FROM (VALUES 1, 2, 3, 4, NULL) t(n) WHERE n IN ((SELECT max(m) FROM (VALUES 1, 2) u(m)), NULL, 4, 5, 6);
--> integer | [[2], [4]]

-- zone: UTC
-- BETWEEN brings all three to one type.
SELECT r BETWEEN 0e0 AND 0.1, r BETWEEN 0 AND 0.1 FROM (VALUES REAL '0.1', NULL) t(r) WHERE r IS NOT NULL;
--> boolean, boolean | [[false, true]]
SELECT n BETWEEN 1e0 AND REAL '16777216' FROM (VALUES BIGINT '16777217') t(n); --> boolean | [[false]]
SELECT v BETWEEN 'ab ' AND CAST('b' AS char(1)) FROM (VALUES 'ab') t(v); --> boolean | [[true]]
SELECT n BETWEEN 0.5 AND 99999999999999999999999999999999999999. FROM (VALUES 3) t(n); --> boolean | [[true]]

-- A column of text is not rounded to be compared.
SELECT d = s, d < s FROM (VALUES (DATE '2024-03-10', '2024-03-10 02:30:00'), (DATE '2024-03-10', '2024-03-10')) t(d, s);
--> extension boolean, boolean | [[false, true], [true, false]]
SELECT n = s, n < s FROM (VALUES (CAST(9007199254740992 AS decimal(20, 0)), '9007199254740993')) t(n, s);
--> extension boolean, boolean | [[false, true]]
SELECT n = s FROM (VALUES (1.5, ' 1.50 '), (1.5, '1.500000000000000001'), (1.5, '15e-1')) t(n, s);
--> extension boolean | [[true], [false], [true]]
SELECT array_agg(CASE WHEN s < 1.5 THEN '<' WHEN s = 1.5 THEN '=' ELSE '>' END ORDER BY at) FROM UNNEST(ARRAY[
    '1.5000000000000000000000000001', '1.4999999999999999999999999999', '1500e-3', '1.2345678901234567E-5', '1.0E20', '-1e300',
    '0e99', '10', 'Infinity', '-Infinity'
]) WITH ORDINALITY t(s, at);
--> extension array(varchar(1)) | [[[">", "<", "=", "<", ">", "<", "<", ">", ">", "<"]]]
SELECT s < 0.0, s > -0.1, try(big > 9.9) FROM (VALUES ('-1e-40', '1e30')) t(s, big);
--> extension boolean, boolean, boolean | [[true, true, true]]
SELECT n = '1.234567890123456789e18', n < '1.234567890123456789e18' FROM (VALUES 1234567890123456788) t(n);
--> extension boolean, boolean | [[false, true]]
SELECT a IN (b, 1.5) FROM (VALUES ('0.11', '0.12')) t(a, b); --> extension boolean | [[false]]
SELECT n = s FROM (VALUES (CAST(1 AS decimal(38, 0)), '1.5')) t(n, s); --> extension fails NOT_SUPPORTED: cast
-- It is read in the type of all the others.
SELECT s BETWEEN DATE '2024-01-01' AND TIMESTAMP '2024-01-02 00:00 UTC', s IN (DATE '2024-01-01', TIMESTAMP '2024-01-02 04:00 UTC')
FROM (VALUES '2024-01-01 23:00 -05:00') t(s);
--> extension boolean, boolean | [[false, true]]
SELECT s BETWEEN 1 AND 2.5 FROM (VALUES '1.5') t(s); --> extension boolean | [[true]]
SELECT TIMESTAMP '2024-03-10 00:00:00' = '2024-03-10 00:00:00.0000001'; --> extension boolean | [[false]]
SELECT ts = s FROM (VALUES (TIMESTAMP '2024-03-10 00:00:00', '2024-03-10 00:00:00.0000001')) t(ts, s);
--> extension fails NOT_SUPPORTED: cast

-- zone: America/New_York
SELECT ts BETWEEN TIMESTAMP '2024-03-10 02:30:00' AND TIMESTAMP '2024-11-03 00:00:00 UTC'
FROM (VALUES TIMESTAMP '2024-03-10 03:00:00') t(ts);
--> boolean | [[false]]

-- A long list of rows or arrays is hashed, but for values with a NULL or a NaN.
SELECT n, (a, b) IN ((1, 1e0), (2, 0e0), (3, nan()), (4, NULL), (5, 5e0), (6, 6e0), (7, 7e0), (8, 8e0), (9, 9e0))
FROM (VALUES (1, 1, 1e0), (2, 2, -0e0), (3, 3, nan()), (4, 4, 4e0), (5, 5, NULL), (6, 0, NULL), (7, 7, 8e0), (8, NULL, nan())) t(n, a, b);
--> extension integer, boolean | [[1, true], [2, true], [3, false], [4, null], [5, null], [6, false], [7, false], [8, null]]
SELECT n, a IN (ARRAY['a'], ARRAY['a', 'b'], ARRAY['c', NULL], ARRAY['d'], ARRAY['e'], ARRAY['f'], ARRAY['g'], ARRAY['h'])
FROM (VALUES (1, ARRAY['a', 'b']), (2, ARRAY['ab']), (3, ARRAY['c', 'd']), (4, NULL), (5, ARRAY[])) t(n, a);
--> integer, boolean | [[1, true], [2, false], [3, null], [4, null], [5, false]]
