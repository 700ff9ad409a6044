-- Intervals are compared by their length.
SELECT count(*) FROM big WHERE CAST(t AS TIMESTAMP) - TIMESTAMP '2024-01-01 00:00:00' > INTERVAL '3' DAY;
SELECT count(*) FROM big WHERE t - TIMESTAMP '2024-02-01 01:00:00' BETWEEN INTERVAL '-3' DAY AND INTERVAL '30' DAY;
SELECT count(*) FROM big a JOIN small b ON CAST(a.t AS TIMESTAMP) - CAST(b.t AS TIMESTAMP) = INTERVAL '3' DAY;
SELECT INTERVAL '1' DAY = INTERVAL '24' HOUR, INTERVAL '1' YEAR > INTERVAL '11' MONTH;
SELECT least(t - TIMESTAMP '2024-01-01 01:00:00', INTERVAL '3' DAY) = INTERVAL '3' DAY FROM small;
SELECT extract(day FROM x), extract(hour FROM x), extract(minute FROM x), extract(epoch FROM x)
FROM (SELECT t - TIMESTAMP '2024-02-01 03:07:00' AS x FROM small) spans;

-- A date keeps the hours that are added to it, and is still a date after whole days.
SELECT t - INTERVAL '90' MINUTE, INTERVAL '1' HOUR + t FROM small;
SELECT DATE '2024-01-31' + INTERVAL '1' MONTH; -- gives 2024-02-29

SELECT CAST(TIMESTAMP '2024-01-02 03:04:05' AS VARCHAR);

-- Intervals sort by their length.
SELECT n FROM (VALUES (1, INTERVAL '25' HOUR), (2, INTERVAL '1' DAY), (3, INTERVAL '40' DAY), (4, INTERVAL '720' HOUR)) t(n, span)
ORDER BY span; -- gives 2; 1; 4; 3
SELECT rank() OVER (ORDER BY span) FROM (VALUES (1, INTERVAL '25' HOUR), (2, INTERVAL '1' DAY)) t(n, span) ORDER BY n; -- gives 2; 1
SELECT max(span) FROM (VALUES (INTERVAL '25' HOUR), (INTERVAL '1' DAY)) t(span);

-- Intervals of one length are equal wherever they meet.
SELECT DATE '2024-02-01' + greatest(span, INTERVAL '40' DAY), DATE '2024-02-01' + least(span, INTERVAL '40' DAY)
FROM (VALUES (INTERVAL '720' HOUR)) t(span);
SELECT id, nullif(span, INTERVAL '30' DAY) IS NULL,
  CASE span WHEN INTERVAL '720' HOUR THEN 1 END, span IN (INTERVAL '30' DAY, INTERVAL '1' DAY), span < INTERVAL '35' DAY,
  count(*) OVER (PARTITION BY span)
FROM (SELECT *, CASE id % 4 WHEN 0 THEN INTERVAL '720' HOUR WHEN 1 THEN INTERVAL '30' DAY WHEN 2 THEN INTERVAL '40' DAY END AS span FROM small) s;
WITH s(n, span) AS (VALUES (1, INTERVAL '43200' MINUTE), (2, INTERVAL '30' DAY), (3, INTERVAL '720' HOUR), (4, INTERVAL '40' DAY), (5, NULL))
SELECT (SELECT count(DISTINCT span) FROM s), (SELECT count(*) FROM (SELECT DISTINCT span FROM s) d), (SELECT count(*) FROM s a JOIN s b USING (span)),
  (SELECT count(*) FROM s WHERE span IN (SELECT span FROM s WHERE n = 1)), (SELECT array_agg(n ORDER BY span DESC, n) FROM s),
  (SELECT count(*) FROM (SELECT span FROM s EXCEPT SELECT INTERVAL '30' DAY) e);
SELECT count(*), CASE WHEN span > INTERVAL '30' DAY THEN DATE '2024-02-01' + span END
FROM (SELECT CASE id % 3 WHEN 0 THEN INTERVAL '720' HOUR WHEN 1 THEN INTERVAL '30' DAY ELSE INTERVAL '40' DAY END AS span FROM big) s GROUP BY span;
SELECT count(*) FROM (VALUES (INTERVAL '1' DAY)) t(span) GROUP BY ROLLUP (span);
SELECT sum(DISTINCT span) FROM (VALUES (INTERVAL '1' DAY)) t(span);

-- Only where they are compared with days do months have a length.
SELECT INTERVAL '1' MONTH > INTERVAL '40' DAY;
SELECT [INTERVAL '1' MONTH] = [INTERVAL '30' DAY]; -- fails cannot compare

-- Intervals have milliseconds.
SELECT DATE '2024-01-01' + INTERVAL '36' HOUR, date_add('day', 1, DATE '2024-01-01'); -- gives 2024-01-02 12:00:00, 2024-01-02
SELECT extract(day FROM coalesce(t - TIMESTAMP '2023-01-01 03:07:00', INTERVAL '0' DAY)) FROM small;

-- None of these is taken for something else.
SELECT count(*) OVER (ORDER BY t RANGE 6 PRECEDING) FROM small; -- fails INVALID_QUERY
SELECT count(*) OVER (ORDER BY t RANGE INTERVAL '36' HOUR PRECEDING) FROM small; -- fails INVALID_QUERY
SELECT id, count(*) OVER (ORDER BY t RANGE INTERVAL '6' DAY PRECEDING) FROM medium;
SELECT id FROM small WHERE t > 2024-01-01; -- fails INVALID_QUERY
SELECT to_char(t, 'YYYY-MM') FROM small; -- fails NOT_SUPPORTED
SELECT to_timestamp('2024-02-01 10', '%Y-%m-%d %H'); -- gives 2024-02-01 10:00:00
SELECT to_timestamp('2024-02-01 10:30', '%Y-%m-%d %I:%M'); -- fails INVALID_VALUE
SELECT extract(millisecond FROM to_timestamp('2024-02-01 10:30:01.5', '%Y-%m-%d %H:%M:%S.%f')); -- gives 1500

-- An interval times a whole number.
SELECT CAST(t + i * INTERVAL '1' DAY AS DATE), CAST(t - INTERVAL '1 year 2 months' * i AS DATE), CAST(t + INTERVAL '1' WEEK * 2 AS DATE) FROM small;
SELECT t - INTERVAL '1 month 2 hours' FROM small;
SELECT INTERVAL '1' MONTH * (id + 3000000000) FROM small; -- fails NUMERIC_OVERFLOW

-- Text that stands in for a missing date is a date.
SELECT coalesce(t, '9999-12-31'), ifnull(t, '2000-1-1'), coalesce(CAST(t AS TIMESTAMP(6)), '9999-12-31 10:00:00') FROM medium;
