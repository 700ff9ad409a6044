-- The session's zone, each value's zone, and the hours that daylight saving skips or repeats.
-- zone: America/Los_Angeles

SELECT current_timezone(), timezone(now()), current_date = CAST(now() AS date), localtimestamp = CAST(current_timestamp AS timestamp), typeof(current_time(1)), typeof(localtime);
SELECT TIMESTAMP '2020-07-01 00:00' AT TIME ZONE 'Asia/Tokyo', TIMESTAMP '2020-07-01 00:00 UTC' AT TIME ZONE INTERVAL '-90' MINUTE, TIME '10:00+01:00' AT TIME ZONE '+02:00';
SELECT now() AT TIME ZONE 'Mars/Olympus';
SELECT CAST(DATE '2024-07-01' AS timestamp with time zone), CAST('2024-07-01 10:00' AS timestamp(0) with time zone), CAST(TIMESTAMP '2024-07-01 23:00 Asia/Tokyo' AS date), CAST(TIMESTAMP '2024-07-01 23:00 Asia/Tokyo' AS time with time zone);
SELECT to_unixtime(TIMESTAMP '2020-01-02 03:04:05'), from_unixtime(1.5), from_unixtime(0, 'Asia/Kathmandu'), from_unixtime(0, -3, -30), from_unixtime_nanos(-1), from_unixtime_nanos(DECIMAL '1234.5');
SELECT timezone(t), timezone_hour(t), timezone_minute(t) FROM (VALUES TIMESTAMP '2020-01-01 00:00 America/St_Johns', TIMESTAMP '2020-07-01 00:00 +05:45', TIMESTAMP '2020-07-01 00:00') v(t);

-- A report by local day.
SELECT date(t AT TIME ZONE 'America/Los_Angeles'), count(*) FROM (VALUES TIMESTAMP '2024-03-10 07:59 UTC', TIMESTAMP '2024-03-10 08:00 UTC', TIMESTAMP '2024-03-11 06:59 UTC', TIMESTAMP '2024-03-11 07:00 UTC') v(t) GROUP BY 1;
SELECT count_if(date(t AT TIME ZONE 'America/Los_Angeles') = DATE '2024-03-10'), count_if(t >= DATE '2024-03-11'), count_if(t < TIMESTAMP '2024-03-10 00:00')
FROM (VALUES TIMESTAMP '2024-03-10 07:59 UTC', TIMESTAMP '2024-03-10 08:00 UTC', TIMESTAMP '2024-03-11 06:59 UTC', TIMESTAMP '2024-03-11 07:00 UTC') v(t);

-- Each value may have its own zone. Equal instants are equal whatever their zones.
SELECT t AT TIME ZONE z, hour(t AT TIME ZONE z), with_timezone(TIMESTAMP '2024-01-01 00:00', z) FROM (VALUES TIMESTAMP '2024-01-01 00:00 UTC') a(t), (VALUES 'Europe/Paris', '-03:00', NULL) b(z);
SELECT count(DISTINCT t), min(t), max(t) FROM (VALUES TIMESTAMP '2024-01-01 01:00 Europe/Paris', TIMESTAMP '2024-01-01 00:00 UTC', TIMESTAMP '2024-01-01 08:00 Asia/Tokyo', TIMESTAMP '2023-12-31 23:00 -05:00') v(t);
SELECT t FROM (VALUES TIMESTAMP '2024-01-01 00:00 UTC', TIMESTAMP '2024-01-01 08:00 Asia/Tokyo', NULL, TIMESTAMP '2023-12-31 23:00 -05:00') v(t) ORDER BY t;
SELECT TIME '01:00+02:00' = TIME '23:00+00:00', TIME '01:00+02:00' > TIME '12:00+00:00';

-- A skipped time is no literal, and moves forward in a cast.
SELECT TIMESTAMP '2024-03-10 02:30 America/Los_Angeles';
SELECT CAST(TIMESTAMP '2024-03-10 02:30' AS timestamp(0) with time zone), with_timezone(TIMESTAMP '2024-03-31 02:30', 'Europe/Paris'), CAST('2024-03-31 02:30 Europe/Paris' AS timestamp);
SELECT parse_datetime('2024-03-10 02:30', 'yyyy-MM-dd HH:mm');
-- A repeated time is the first in a literal. In a cast it is the first to the west of Greenwich, and the second to the east.
SELECT to_iso8601(TIMESTAMP '2024-10-27 02:30 Europe/Paris'), to_iso8601(with_timezone(TIMESTAMP '2024-10-27 02:30', 'Europe/Paris')), to_iso8601(with_timezone(TIMESTAMP '2024-11-03 01:30', 'America/New_York'));
SELECT count_if(CAST(t AT TIME ZONE 'America/New_York' AS timestamp) < TIMESTAMP '2024-11-03 01:30') FROM (VALUES TIMESTAMP '2024-11-03 05:15 UTC', TIMESTAMP '2024-11-03 05:45 UTC', TIMESTAMP '2024-11-03 06:15 UTC', TIMESTAMP '2024-11-03 06:45 UTC') v(t);
-- An interval of a day is 24 hours. The unit 'day' follows the clocks.
SELECT t + INTERVAL '1' DAY, date_add('day', 1, t), date_add('hour', 24, t), t + INTERVAL '1' MONTH, date_diff('day', t, date_add('hour', 23, t)) FROM (VALUES TIMESTAMP '2024-03-09 12:00 America/New_York') v(t);
SELECT date_trunc('day', TIMESTAMP '2018-11-04 12:00 America/Sao_Paulo'), to_iso8601(date_trunc('hour', TIMESTAMP '2024-11-03 06:45 UTC' AT TIME ZONE 'America/New_York')), date_trunc('hour', TIMESTAMP '2024-01-01 10:50 Asia/Kathmandu');
SELECT date_add('day', 1, TIMESTAMP '2011-12-29 12:00 Pacific/Apia');

-- Before railway time, after the last listed transition, and after the year 9999.
SELECT t AT TIME ZONE 'UTC' FROM (VALUES TIMESTAMP '1850-01-01 00:00 America/New_York', TIMESTAMP '2038-07-01 00:00 America/New_York', TIMESTAMP '2500-07-01 00:00 Australia/Sydney', TIMESTAMP '12020-07-01 00:00 America/New_York') v(t);
