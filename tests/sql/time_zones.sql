-- The session's zone, each value's zone, and the hours that daylight saving skips or repeats.
-- zone: America/Los_Angeles

SELECT current_timezone(), timezone(now()), current_date = CAST(now() AS date), localtimestamp = CAST(current_timestamp AS timestamp), typeof(current_time(1)), typeof(localtime);
--> varchar, varchar, boolean, boolean, varchar, varchar | [["America/Los_Angeles", "America/Los_Angeles", true, true, "time(1) with time zone", "time(3)"]]
SELECT TIMESTAMP '2020-07-01 00:00' AT TIME ZONE 'Asia/Tokyo', TIMESTAMP '2020-07-01 00:00 UTC' AT TIME ZONE INTERVAL '-90' MINUTE, TIME '10:00+01:00' AT TIME ZONE '+02:00';
--> timestamp(0) with time zone, timestamp(0) with time zone, time(0) with time zone | [["2020-07-01 16:00:00 Asia/Tokyo", "2020-06-30 22:30:00 -01:30", "11:00:00+02:00"]]
SELECT now() AT TIME ZONE 'Mars/Olympus';
--> fails INVALID_VALUE: is not a time zone
SELECT CAST(DATE '2024-07-01' AS timestamp with time zone), CAST('2024-07-01 10:00' AS timestamp(0) with time zone), CAST(TIMESTAMP '2024-07-01 23:00 Asia/Tokyo' AS date), CAST(TIMESTAMP '2024-07-01 23:00 Asia/Tokyo' AS time with time zone);
--> timestamp(3) with time zone, timestamp(0) with time zone, date, time(3) with time zone | [["2024-07-01 00:00:00.000 America/Los_Angeles", "2024-07-01 10:00:00 America/Los_Angeles", "2024-07-01", "23:00:00.000+09:00"]]
SELECT to_unixtime(TIMESTAMP '2020-01-02 03:04:05'), from_unixtime(1.5), from_unixtime(0, 'Asia/Kathmandu'), from_unixtime(0, -3, -30), from_unixtime_nanos(-1), from_unixtime_nanos(DECIMAL '1234.5');
--> double, timestamp(3) with time zone, timestamp(3) with time zone, timestamp(3) with time zone, timestamp(9) with time zone, timestamp(9) with time zone | [[1577963045.0, "1969-12-31 16:00:01.500 America/Los_Angeles", "1970-01-01 05:30:00.000 Asia/Kathmandu", "1969-12-31 20:30:00.000 -03:30", "1969-12-31 15:59:59.999999999 America/Los_Angeles", "1969-12-31 16:00:00.000001235 America/Los_Angeles"]]
SELECT timezone(t), timezone_hour(t), timezone_minute(t) FROM (VALUES TIMESTAMP '2020-01-01 00:00 America/St_Johns', TIMESTAMP '2020-07-01 00:00 +05:45', TIMESTAMP '2020-07-01 00:00') v(t);
--> varchar, bigint, bigint | [["America/St_Johns", -3, -30], ["+05:45", 5, 45], ["America/Los_Angeles", -7, 0]]

-- A report by local day.
SELECT date(t AT TIME ZONE 'America/Los_Angeles'), count(*) FROM (VALUES TIMESTAMP '2024-03-10 07:59 UTC', TIMESTAMP '2024-03-10 08:00 UTC', TIMESTAMP '2024-03-11 06:59 UTC', TIMESTAMP '2024-03-11 07:00 UTC') v(t) GROUP BY 1;
--> date, bigint | [["2024-03-09", 1], ["2024-03-10", 2], ["2024-03-11", 1]]
SELECT count_if(date(t AT TIME ZONE 'America/Los_Angeles') = DATE '2024-03-10'), count_if(t >= DATE '2024-03-11'), count_if(t < TIMESTAMP '2024-03-10 00:00')
FROM (VALUES TIMESTAMP '2024-03-10 07:59 UTC', TIMESTAMP '2024-03-10 08:00 UTC', TIMESTAMP '2024-03-11 06:59 UTC', TIMESTAMP '2024-03-11 07:00 UTC') v(t);
--> bigint, bigint, bigint | [[2, 1, 1]]

-- Each value may have its own zone. Equal instants are equal whatever their zones.
SELECT at_timezone(t, z), hour(at_timezone(t, z)), with_timezone(TIMESTAMP '2024-01-01 00:00', z) FROM (VALUES TIMESTAMP '2024-01-01 00:00 UTC') a(t), (VALUES 'Europe/Paris', '-03:00', NULL) b(z);
--> timestamp(0) with time zone, bigint, timestamp(0) with time zone | [["2024-01-01 01:00:00 Europe/Paris", 1, "2024-01-01 00:00:00 Europe/Paris"], ["2023-12-31 21:00:00 -03:00", 21, "2024-01-01 00:00:00 -03:00"], [null, null, null]]
SELECT count(DISTINCT t), min(t), max(t) FROM (VALUES TIMESTAMP '2024-01-01 01:00 Europe/Paris', TIMESTAMP '2024-01-01 00:00 UTC', TIMESTAMP '2024-01-01 08:00 Asia/Tokyo', TIMESTAMP '2023-12-31 23:00 -05:00') v(t);
--> bigint, timestamp(0) with time zone, timestamp(0) with time zone | [[3, "2024-01-01 08:00:00 Asia/Tokyo", "2023-12-31 23:00:00 -05:00"]]
SELECT t FROM (VALUES TIMESTAMP '2024-01-01 00:00 UTC', TIMESTAMP '2024-01-01 08:00 Asia/Tokyo', NULL, TIMESTAMP '2023-12-31 23:00 -05:00') v(t) ORDER BY t;
--> timestamp(0) with time zone | [["2024-01-01 08:00:00 Asia/Tokyo"], ["2024-01-01 00:00:00 UTC"], ["2023-12-31 23:00:00 -05:00"], [null]]
SELECT TIME '01:00+02:00' = TIME '23:00+00:00', TIME '01:00+02:00' > TIME '12:00+00:00';
--> boolean, boolean | [[true, true]]

-- A skipped time is no literal, and moves forward in a cast.
SELECT TIMESTAMP '2024-03-10 02:30 America/Los_Angeles';
--> fails INVALID_QUERY: does not exist: the clocks were put forward
SELECT CAST(TIMESTAMP '2024-03-10 02:30' AS timestamp(0) with time zone), with_timezone(TIMESTAMP '2024-03-31 02:30', 'Europe/Paris'), CAST('2024-03-31 02:30 Europe/Paris' AS timestamp);
--> timestamp(0) with time zone, timestamp(0) with time zone, timestamp(3) | [["2024-03-10 03:30:00 America/Los_Angeles", "2024-03-31 03:30:00 Europe/Paris", "2024-03-31 03:30:00.000"]]
SELECT parse_datetime('2024-03-10 02:30', 'yyyy-MM-dd HH:mm');
--> fails INVALID_VALUE: is no date or time of the format 'yyyy-MM-dd HH:mm'
-- A repeated time is the first.
SELECT to_iso8601(TIMESTAMP '2024-10-27 02:30 Europe/Paris'), to_iso8601(with_timezone(TIMESTAMP '2024-10-27 02:30', 'Europe/Paris')), to_iso8601(with_timezone(TIMESTAMP '2024-11-03 01:30', 'America/New_York'));
--> varchar(28), varchar(28), varchar(28) | [["2024-10-27T02:30:00+02:00", "2024-10-27T02:30:00+02:00", "2024-11-03T01:30:00-04:00"]]
-- Trino: varchar(28), varchar(28), varchar(28) | [["2024-10-27T02:30:00+02:00", "2024-10-27T02:30:00+01:00", "2024-11-03T01:30:00-04:00"]]
SELECT count_if(CAST(t AT TIME ZONE 'America/New_York' AS timestamp) < TIMESTAMP '2024-11-03 01:30') FROM (VALUES TIMESTAMP '2024-11-03 05:15 UTC', TIMESTAMP '2024-11-03 05:45 UTC', TIMESTAMP '2024-11-03 06:15 UTC', TIMESTAMP '2024-11-03 06:45 UTC') v(t);
--> bigint | [[2]]
-- An interval of a day is 24 hours. The unit 'day' follows the clocks.
SELECT t + INTERVAL '1' DAY, date_add('day', 1, t), date_add('hour', 24, t), t + INTERVAL '1' MONTH, date_diff('day', t, date_add('hour', 23, t)) FROM (VALUES TIMESTAMP '2024-03-09 12:00 America/New_York') v(t);
--> timestamp(3) with time zone, timestamp(0) with time zone, timestamp(0) with time zone, timestamp(0) with time zone, bigint | [["2024-03-10 13:00:00.000 America/New_York", "2024-03-10 12:00:00 America/New_York", "2024-03-10 13:00:00 America/New_York", "2024-04-09 12:00:00 America/New_York", 1]]
SELECT date_trunc('day', TIMESTAMP '2018-11-04 12:00 America/Sao_Paulo'), to_iso8601(date_trunc('hour', TIMESTAMP '2024-11-03 06:45 UTC' AT TIME ZONE 'America/New_York')), date_trunc('hour', TIMESTAMP '2024-01-01 10:50 Asia/Kathmandu');
--> timestamp(0) with time zone, varchar(28), timestamp(0) with time zone | [["2018-11-04 01:00:00 America/Sao_Paulo", "2024-11-03T01:00:00-05:00", "2024-01-01 10:00:00 Asia/Kathmandu"]]
SELECT date_add('day', 1, TIMESTAMP '2011-12-29 12:00 Pacific/Apia');
--> timestamp(0) with time zone | [["2011-12-31 12:00:00 Pacific/Apia"]]

-- Before railway time, after the last listed transition, and after the year 9999.
SELECT t AT TIME ZONE 'UTC' FROM (VALUES TIMESTAMP '1850-01-01 00:00 America/New_York', TIMESTAMP '2038-07-01 00:00 America/New_York', TIMESTAMP '2500-07-01 00:00 Australia/Sydney', TIMESTAMP '12020-07-01 00:00 America/New_York') v(t);
--> timestamp(0) with time zone | [["1850-01-01 04:56:02 UTC"], ["2038-07-01 04:00:00 UTC"], ["2500-06-30 14:00:00 UTC"], ["+12020-07-01 04:00:00 UTC"]]
SELECT format_datetime(TIMESTAMP '2020-05-10 23:59:59.9995 Asia/Kathmandu', 'yyyy-MM-dd HH:mm:ss.SSS'), date_format(TIMESTAMP '2020-05-10 12:34:56.55555 UTC', '%f');
--> varchar, varchar | [["2020-05-11 00:00:00.000", "556000"]]

-- DISTINCT goes by the instant in any aggregate.
SELECT cardinality(array_agg(DISTINCT x)), max(DISTINCT x), cardinality(array_agg(DISTINCT ARRAY[x]))
FROM (VALUES TIMESTAMP '2024-01-01 00:00 UTC', TIMESTAMP '2024-01-01 01:00 +01:00', TIMESTAMP '2024-01-01 03:00 +02:00') t(x);
--> bigint, timestamp(0) with time zone, bigint | [[2, "2024-01-01 03:00:00 +02:00", 2]]
SELECT cardinality(array_agg(DISTINCT x ORDER BY x)) FROM (VALUES TIME '00:00+00:00', TIME '01:00+01:00') t(x);
--> bigint | [[1]]
SELECT cardinality(array_agg(DISTINCT x)) FROM (VALUES TIME '00:00+00:00', TIME '01:00+01:00') t(x); --> bigint | [[1]]

-- One instant in two zones is two values.
SELECT max(TIMESTAMP '2024-01-02 05:00 Asia/Tokyo'), max(TIMESTAMP '2024-01-01 20:00 UTC'), count(DISTINCT x) FROM (VALUES 1, 2) t(x);
--> timestamp(0) with time zone, timestamp(0) with time zone, bigint | [["2024-01-02 05:00:00 Asia/Tokyo", "2024-01-01 20:00:00 UTC", 2]]
SELECT max(DISTINCT TIMESTAMP '2024-01-02 05:00 Asia/Tokyo'), arbitrary(DISTINCT TIMESTAMP '2024-01-01 20:00 UTC') FROM (VALUES 1, 2) t(x);
--> timestamp(0) with time zone, timestamp(0) with time zone | [["2024-01-02 05:00:00 Asia/Tokyo", "2024-01-01 20:00:00 UTC"]]
SELECT first_value(TIMESTAMP '2024-01-02 05:00 Asia/Tokyo') OVER (), first_value(TIMESTAMP '2024-01-01 20:00 UTC') OVER () FROM (VALUES 1) t(x);
--> timestamp(0) with time zone, timestamp(0) with time zone | [["2024-01-02 05:00:00 Asia/Tokyo", "2024-01-01 20:00:00 UTC"]]
SELECT if(b, c AT TIME ZONE 'Asia/Tokyo'), if(b, c) FROM (SELECT b, TIMESTAMP '2024-01-01 20:00 UTC' c FROM (VALUES true, false) t(b));
--> timestamp(0) with time zone, timestamp(0) with time zone | [["2024-01-02 05:00:00 Asia/Tokyo", "2024-01-01 20:00:00 UTC"], [null, null]]
