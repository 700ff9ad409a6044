-- Values that Trino 476 gets wrong, and that later releases of Trino have mended.

SELECT date_diff('month', TIMESTAMP '2025-03-01 08:00:00.000000 Asia/Tokyo', TIMESTAMP '2025-03-29 08:30:00.000000 Asia/Tokyo');
--> bigint | [[0]]
-- Trino: bigint | [[1]]
SELECT date_diff('day', a, b)
FROM (VALUES (TIMESTAMP '2025-03-09 00:00:00.000000 America/Chicago', TIMESTAMP '2025-03-10 00:00:00.000000 America/Chicago')) t(a, b);
--> bigint | [[1]]
-- Trino: bigint | [[0]]

-- A local time that occurs twice is the first, as in a literal.
SELECT with_timezone(TIMESTAMP '2024-10-27 02:30', 'Europe/Berlin') AT TIME ZONE 'UTC';
--> timestamp(0) with time zone | [["2024-10-27 00:30:00 UTC"]]
-- Trino: timestamp(0) with time zone | [["2024-10-27 01:30:00 UTC"]]

-- A day has one start, though its midnight occurs twice, and an hour starts on the hour.
SELECT date_trunc('day', TIMESTAMP '2024-11-03 12:00 America/Havana') AT TIME ZONE 'UTC';
--> timestamp(0) with time zone | [["2024-11-03 04:00:00 UTC"]]
-- Trino: timestamp(0) with time zone | [["2024-11-03 05:00:00 UTC"]]
SELECT date_trunc('hour', TIMESTAMP '2024-04-06 15:10 UTC' AT TIME ZONE 'Australia/Lord_Howe');
--> timestamp(0) with time zone | [["2024-04-07 01:00:00 Australia/Lord_Howe"]]
-- Trino: timestamp(0) with time zone | [["2024-04-07 01:30:00 Australia/Lord_Howe"]]

-- Each of these rounds once.
SELECT CAST(x AS double) = 7696768654624165.50e0 FROM (VALUES 7696768654624165.50) t(x);
--> boolean | [[true]]
-- Trino: boolean | [[false]]
SELECT CAST(x AS real) = REAL '167772.17' FROM (VALUES 167772.17) t(x);
--> boolean | [[true]]
-- Trino: boolean | [[false]]
SELECT to_unixtime(TIMESTAMP '2020-05-10 12:34:56.12345 UTC') = 1589114096.12345e0;
--> boolean | [[true]]
-- Trino: boolean | [[false]]
SELECT from_unixtime(0.5005e0), from_unixtime(-0.0005e0);
--> timestamp(3) with time zone, timestamp(3) with time zone | [["1970-01-01 00:00:00.501 UTC", "1969-12-31 23:59:59.999 UTC"]]
-- Trino: timestamp(3) with time zone, timestamp(3) with time zone | [["1970-01-01 00:00:00.500 UTC", "1970-01-01 00:00:00.000 UTC"]]

SELECT round(1.5e0, -400), round(REAL '1.5', -400);
--> double, real | [[0.0, 0.0]]
-- Trino: double, real | [["NaN", "NaN"]]
SELECT format_number(-12345), format_number(1e20), format_number(nan()), format_number(-infinity()), format_number(-0.5e0);
--> varchar, varchar, varchar, varchar, varchar | [["-12.3K", "100000Q", "NaN", "-Infinity", "0"]]
-- Trino: varchar, varchar, varchar, varchar, varchar | [["-12.35K", "9223Q", "0", "-9223.37Q", "0"]]
SELECT human_readable_seconds(1e19);
--> fails INVALID_VALUE
-- Trino: varchar | [["15250284452471 weeks, 3 days, 15 hours, 30 minutes, 7 seconds"]]
SELECT rtrim(CAST('abc def' AS char(9)), 'def');
--> varchar(9) | [["abc "]]
-- Trino: varchar(9) | [["abc"]]

-- A number in JSON keeps the digits that a double would lose.
SELECT json_format(json_parse('[0.12345678901234567890, 1.50000000000000000000, 0.30000000000000004]'));
--> varchar | [["[0.12345678901234567890,1.5,0.30000000000000004]"]]
-- Trino: varchar | [["[0.12345678901234568,1.5,0.30000000000000004]"]]
SELECT CAST(json_extract('{"a": 12345678901234567890.25}', '$.a') AS decimal(22, 2));
--> decimal(22, 2) | [["12345678901234567890.25"]]
-- Trino: decimal(22, 2) | [["12345678901234567000.00"]]

-- The clocks go forward between local midnight and UTC's.
-- zone: Australia/Sydney
SELECT CAST(d AS timestamp(0) with time zone) FROM (VALUES DATE '2024-10-06') t(d);
--> timestamp(0) with time zone | [["2024-10-06 00:00:00 Australia/Sydney"]]
-- Trino: timestamp(0) with time zone | [["2024-10-05 23:00:00 Australia/Sydney"]]
SELECT at >= d FROM (VALUES (TIMESTAMP '2024-10-05 23:30 Australia/Sydney', DATE '2024-10-06')) t(at, d);
--> boolean | [[false]]
-- Trino: boolean | [[true]]
SELECT CAST(t AS timestamp(0) with time zone) AT TIME ZONE 'UTC' FROM (VALUES TIMESTAMP '2024-04-07 02:30') t(t);
--> timestamp(0) with time zone | [["2024-04-06 15:30:00 UTC"]]
-- Trino: timestamp(0) with time zone | [["2024-04-06 16:30:00 UTC"]]
