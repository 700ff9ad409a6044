-- Intervals are compared by their length.
SELECT count(*) FROM big WHERE CAST(t AS TIMESTAMP) - TIMESTAMP '2024-01-01 00:00:00' > INTERVAL '3' DAY;
SELECT count(*) FROM big WHERE t - TIMESTAMP '2024-02-01 01:00:00' BETWEEN INTERVAL '-3' DAY AND INTERVAL '1' MONTH;
SELECT count(*) FROM big a JOIN small b ON CAST(a.t AS TIMESTAMP) - CAST(b.t AS TIMESTAMP) = INTERVAL '3' DAY;
SELECT INTERVAL '1' DAY = INTERVAL '24' HOUR, INTERVAL '1' MONTH > INTERVAL '40' DAY;
SELECT least(t - TIMESTAMP '2024-01-01 01:00:00', INTERVAL '3' DAY) = INTERVAL '3' DAY FROM small;
SELECT extract(day FROM x), extract(hour FROM x), extract(minute FROM x), extract(epoch FROM x)
FROM (SELECT t - TIMESTAMP '2024-02-01 03:07:00' AS x FROM small) spans;

-- A date keeps the hours that are added to it, and is still a date after whole days.
SELECT t - INTERVAL '90' MINUTE, INTERVAL '1' HOUR + t FROM small;
SELECT DATE '2024-01-31' + INTERVAL '1' MONTH; -- gives 2024-02-29

SELECT CAST(TIMESTAMP '2024-01-02 03:04:05' AS VARCHAR); -- gives 2024-01-02T03:04:05

-- Intervals sort by their length.
SELECT n FROM (VALUES (1, INTERVAL '25' HOUR), (2, INTERVAL '1' DAY), (3, INTERVAL '40' DAY), (4, INTERVAL '1' MONTH)) t(n, span)
ORDER BY span; -- gives 2; 1; 4; 3
SELECT rank() OVER (ORDER BY span) FROM (VALUES (1, INTERVAL '25' HOUR), (2, INTERVAL '1' DAY)) t(n, span) ORDER BY n; -- gives 2; 1
SELECT max(span) FROM (VALUES (INTERVAL '25' HOUR), (INTERVAL '1' DAY)) t(span); -- fails NOT_SUPPORTED
