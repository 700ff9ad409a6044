-- What is left of DataFusion's dialect. Its own corpus has many more cases: see tests/test_sqllogic.py.

-- A text literal stands for the value that it spells, but only where no overload takes text.
SELECT date_bin('15 minutes', TIMESTAMP '2024-01-01 10:20:00'), year('2024-03-01'), substr('12345', '2'), length('12');
--> extension timestamp(0), bigint, varchar(5), bigint | [["2024-01-01 10:15:00", 2024, "2345", 2]]
SELECT year(t) FROM (VALUES '2024-03-01') v(t); --> fails INVALID_QUERY: year does not take

SELECT DATE '2024-01-31' + INTERVAL '1 month 1 day', TIMESTAMP '2024-03-31 12:00:00' - INTERVAL '1 month 2 hours', INTERVAL '1' MONTH > INTERVAL '29' DAY, INTERVAL '1' MONTH = '30 days'::interval;
--> extension date, timestamp(3), boolean, boolean | [["2024-03-01", "2024-02-29 10:00:00.000", true, true]]
SELECT range(DATE '2024-01-01', DATE '2024-03-02', INTERVAL '1' MONTH), generate_series(DATE '2024-01-02', DATE '2024-01-01', INTERVAL '1' DAY), DATE '2024-01-01' + TIME '03:00:00';
--> extension array(date), array(date), timestamp(0) | [[["2024-01-01", "2024-02-01", "2024-03-01"], [], "2024-01-01 03:00:00"]]
SELECT to_date('01/02/2024', '%Y-%m-%d', NULL, '%d/%m/%Y'), CAST(to_time('02:30 PM', '%I:%M %p') AS time(0));
--> extension date, time(0) | [["2024-02-01", "14:30:00"]]

SELECT a[2:3], a[:-2], a[3:], a[-1:1:-2], array_remove_n(a, 2, 1), array_replace_all(a, 2, 0), array_positions(a, 2), array_position(a, 1, 2), a @> [2, 1] FROM (VALUES ARRAY[1, 2, 2, 4]) t(a);
--> extension array(integer), array(integer), array(integer), array(integer), array(integer), array(integer), array(bigint), bigint, boolean | [[[2, 2], [1, 2, 2], [2, 4], [4, 2], [1, 2, 4], [1, 0, 0, 4], [2, 3], null, true]]
SELECT {a: 1, 'b': 'x'}.b, struct(1 AS a, 2).c1, make_map('k', 1)['k'], cardinality(arrays_zip([1], NULL, ['a', 'b']));
--> extension varchar(1), integer, integer, bigint | [["x", 2, 1, 2]]
SELECT regexp_instr('äbcäbc', 'B(c)', 3, 1, 'i', 1), regexp_count('abab', 'A', 2, 'i'), 'abc' ~~ 'a%', 'abc' !~~* 'A%';
--> extension bigint, bigint, boolean, boolean | [[6, 1, true, false]]

SELECT count(a, b), count(DISTINCT a, b), first_value(a ORDER BY a DESC), nth_value(a, -1 ORDER BY a), quantile_cont(a, 0.25 ORDER BY a DESC) FROM VALUES (1, 1), (1, 1), (2, 1), (3, 1), (4, NULL) t(a, b);
--> extension bigint, bigint, integer, integer, double | [[4, 3, 4, 4, 3.0]]
FROM (VALUES (1, 5), (1, 6), (2, 7), (3, 0)) t(k, n) |> WHERE n > 0 |> AGGREGATE sum(n) AS total GROUP BY k |> EXTEND total * 2 AS twice |> ORDER BY total DESC |> LIMIT 1;
--> extension integer, bigint, bigint | [[1, 11, 22]]
FROM (VALUES 3, 1, 4, 2) t(x) |> ORDER BY x DESC |> SELECT x + 1 AS y |> LIMIT 2;
--> extension fails NOT_SUPPORTED: between ORDER BY and its LIMIT
SELECT ARRAY[1, 2, 3, 4][:2:-1];
--> extension fails NOT_SUPPORTED: leaves out an end

-- zone: UTC
-- In an interval without words, what stands between the numbers says which fields they are.
SELECT INTERVAL '1 02:03:04', INTERVAL '-1-2', INTERVAL '02:03', INTERVAL '1.5';
--> extension INTERVAL DAY TO SECOND, INTERVAL YEAR TO MONTH, INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND | [["1 02:03:04.000", "-1-2", "0 02:03:00.000", "0 00:00:01.500"]]
SELECT INTERVAL '1 day 1'; --> extension INTERVAL DAY TO SECOND | [["1 00:00:01.000"]]
SELECT TIMESTAMP '2024-01-01 00:00:00' + '1 02:03:04'; --> extension timestamp(3) | [["2024-01-02 02:03:04.000"]]
SELECT INTERVAL '1 2 hours'; --> fails INVALID_QUERY: not a valid interval
SELECT INTERVAL '2024-01-01'; --> fails INVALID_QUERY: not a valid interval

-- A recursion's types widen until its values fit.
WITH RECURSIVE r(a, previous, n) AS (SELECT 1, 1, 0 UNION ALL SELECT a * 1.5e0, a, n + 1 FROM r WHERE n < 3)
SELECT previous FROM r WHERE n = 3; --> extension double | [[2.25]]
WITH RECURSIVE r(a, previous, n) AS (SELECT 'a', 'a', 0 UNION ALL SELECT a || 'x', a, n + 1 FROM r WHERE n < 3)
SELECT previous FROM r WHERE n = 3; --> extension varchar | [["axx"]]
WITH RECURSIVE r(a, previous, n) AS (SELECT DATE '2024-01-01', DATE '2024-01-01', 0 UNION ALL SELECT a + INTERVAL '6' HOUR, a, n + 1 FROM r WHERE n < 3)
SELECT hour(previous) FROM r WHERE n = 3; --> extension bigint | [[12]]
WITH RECURSIVE r(a, previous, n) AS (SELECT TIMESTAMP '2024-01-01 00:00:00.000 UTC', TIMESTAMP '2024-01-01 00:00:00.000 UTC', 0 UNION ALL SELECT at_timezone(a, 'Asia/Kolkata'), a, n + 1 FROM r WHERE n < 3)
SELECT hour(previous) FROM r WHERE n = 3;
--> bigint | [[5]]
WITH RECURSIVE r(a, previous, n) AS (SELECT 1, 1, 0 UNION ALL SELECT a * 1.5, a, n + 1 FROM r WHERE n < 3)
SELECT a FROM r WHERE n = 3; --> fails INVALID_QUERY: column 'a' needs a wider type in every round

-- A window sees the rows from before unnest, unless it uses an element.
SELECT k, unnest(ARRAY[7, 8]) FROM (VALUES 1, 2) t(k) QUALIFY row_number() OVER (ORDER BY k) = 1;
--> extension integer, integer | [[1, 7], [1, 8]]
SELECT -k AS m, unnest(ARRAY[7, 8]) AS u FROM (VALUES 1, 2) t(k) QUALIFY row_number() OVER (ORDER BY m) = 1 AND u > 7;
--> extension integer, integer | [[-2, 8]]
SELECT unnest(ARRAY[7, 8]) AS u QUALIFY row_number() OVER (ORDER BY u) = 1; --> extension integer | [[7]]
SELECT unnest(ARRAY[3, 1, 2]) e QUALIFY row_number() OVER (ORDER BY e) = 1; --> extension integer | [[1]]
SELECT k, -unnest(ARRAY[7, 8]) AS u FROM (VALUES 1, 2, 3) t(k)
QUALIFY row_number() OVER (ORDER BY -k) = 2 AND row_number() OVER (PARTITION BY k ORDER BY u + 1) = 1 AND sum(u) OVER (ORDER BY -k) = -30;
--> extension integer, integer | [[2, -8]]
SELECT unnest(ARRAY[1, 2, 3]) IN (SELECT 1) AS one QUALIFY count(*) OVER (PARTITION BY one) = 2; --> extension boolean | [[false], [false]]
SELECT unnest(ARRAY[1, 2, 3]) AS u QUALIFY count(*) OVER (PARTITION BY u IN (SELECT 1)) = 1; --> extension integer | [[1]]
SELECT unnest(ARRAY[1, 3, 2]) AS u ORDER BY rank() OVER (ORDER BY u DESC) LIMIT 1; --> extension integer | [[3]]
SELECT count(*) FROM (SELECT unnest(sequence(1, 100)) AS u QUALIFY count(u) OVER (PARTITION BY random()) = 1); --> extension bigint | [[100]]
SELECT unnest(ARRAY[unnest(ARRAY[1]) IN (SELECT 1)]); --> extension fails NOT_SUPPORTED: unnest
SELECT unnest((SELECT ARRAY[1, 2])) IN (SELECT 1); --> extension boolean | [[true], [false]]

-- A series takes its direction from each row.
SELECT v FROM (VALUES (5, 1, -2), (1, 5, -2), (7, 8, 1)) t(a, b, c), generate_series(a, b, c) g(v);
--> extension bigint | [[5], [3], [1], [7], [8]]
SELECT v FROM (VALUES DATE '2024-01-02') t(a), generate_series(a, DATE '2024-01-01', -INTERVAL '1' DAY) g(v);
--> extension date | [["2024-01-02"], ["2024-01-01"]]
SELECT count(*) FROM (VALUES 20000) t(n), generate_series(1, n); --> extension bigint | [[20000]]

-- zone: America/New_York
SELECT count(*) FROM generate_series(TIMESTAMP '2024-03-09 12:00 America/New_York', TIMESTAMP '2024-03-09 14:00', INTERVAL '1' HOUR);
--> extension bigint | [[3]]
SELECT count(*) FROM generate_series(TIMESTAMP '2024-03-09 12:00', TIMESTAMP '2024-03-09 19:00 UTC', INTERVAL '1' HOUR);
--> extension bigint | [[3]]
SELECT date_bin(INTERVAL '1' MONTH, ts, TIMESTAMP '2024-01-01 00:00:00 America/New_York')
FROM (VALUES TIMESTAMP '2024-04-01 00:30:00 America/New_York', TIMESTAMP '2024-03-31 23:30:00 America/New_York') t(ts);
--> extension timestamp(0) with time zone | [["2024-04-01 00:00:00 America/New_York"], ["2024-03-01 00:00:00 America/New_York"]]

-- Trino has this function in a plugin that the tests' Trino lacks. The first two distances are a quarter and a half of a circle.
SELECT round(great_circle_distance(a, b, c, d), 6)
FROM (VALUES (0, 0, 90, 0), (10, -180, -10, 0), (36.12, -86.67, 33.94, -118.4), (5, 5, 5, 5), (1, NULL, 2, 3)) t(a, b, c, d);
--> extension double | [[10007.559106], [20015.118212], [2886.448973], [0.0], [null]]
SELECT great_circle_distance(0, 0, 91, 0); --> extension fails INVALID_VALUE: latitude
SELECT great_circle_distance(0, nan(), 0, 0); --> extension fails INVALID_VALUE: longitude

-- Each of these would silently mean something else than its writer is likely to expect.
SELECT 12.35::numeric; --> fails NOT_SUPPORTED: numeric without a precision
SELECT CAST(ARRAY[12.35] AS array(numeric)); --> fails NOT_SUPPORTED: numeric without a precision
SELECT 12.35::numeric(6, 2); --> extension decimal(6, 2) | [["12.35"]]
SELECT * FROM (VALUES 1) t(k) JOIN (VALUES 2) u(j); --> fails SYNTAX_ERROR: ON or USING

-- Without keys there is one group even of no rows. A constant is a key, as for Trino's AUTO.
SELECT count(*) FROM (VALUES 1) t(k) WHERE k > 1 GROUP BY ALL; --> extension bigint | [[0]]
SELECT 1, count(*) FROM (VALUES 1) t(k) WHERE k > 1 GROUP BY ALL; --> extension integer, bigint | []
