-- Literals of dates, times and intervals, and casts among them and text.

SELECT DATE '2024-02-29', DATE ' 20-7-1 ', DATE '-0020-07-01', DATE '12020-07-01', CAST(DATE '12020-07-01' AS varchar);
--> date, date, date, date, varchar | [["2024-02-29", "0020-07-01", "-0020-07-01", "+12020-07-01", "12020-07-01"]]
SELECT DATE '2023-02-29';
--> fails INVALID_QUERY: is not a valid date
SELECT TIME '1:2', TIME '10:30:15.5', TIME '23:59:59.123456789', TIME '10:30 +05:30', TIME '10:30:00.00-00:00';
--> time(0), time(1), time(9), time(0) with time zone, time(2) with time zone | [["01:02:00", "10:30:15.5", "23:59:59.123456789", "10:30:00+05:30", "10:30:00.00+00:00"]]
SELECT TIME '24:00';
--> fails INVALID_QUERY: is not a valid time
SELECT TIMESTAMP '2020-07-01', TIMESTAMP '2020-07-01 1:02', TIMESTAMP '1969-12-31 23:59:59.1234', TIMESTAMP '12020-07-01 00:00';
--> timestamp(0), timestamp(0), timestamp(4), timestamp(0) | [["2020-07-01 00:00:00", "2020-07-01 01:02:00", "1969-12-31 23:59:59.1234", "+12020-07-01 00:00:00"]]
SELECT TIMESTAMP '2020-07-01 10:00 +00:00', TIMESTAMP '2020-07-01 10:00Z', TIMESTAMP '2020-07-01 10:00 Etc/GMT+5', TIMESTAMP '2020-07-01 10:00:00.5 US/Pacific';
--> timestamp(0) with time zone, timestamp(0) with time zone, timestamp(0) with time zone, timestamp(1) with time zone | [["2020-07-01 10:00:00 UTC", "2020-07-01 10:00:00 UTC", "2020-07-01 10:00:00 -05:00", "2020-07-01 10:00:00.5 US/Pacific"]]
SELECT TIMESTAMP '2020-07-01 10:00 Mars/Olympus';
--> fails INVALID_QUERY: is not a valid timestamp
SELECT TIMESTAMP '2020-07-01 10:00:00.1234567891';
--> refused: nine digits
SELECT TIMESTAMP '2020-07-01T10:00:00', CAST('2020-07-01T10:00:00' AS timestamp(0)), CAST('2020-07-01 10:00' AS date);
--> extension timestamp(0), timestamp(0), date | [["2020-07-01 10:00:00", "2020-07-01 10:00:00", "2020-07-01"]]

SELECT INTERVAL '1.5678' SECOND, INTERVAL '-1 2' DAY TO HOUR, INTERVAL - '-1' DAY, INTERVAL '1 30:70' DAY TO SECOND, INTERVAL '90:05' MINUTE TO SECOND;
--> INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND | [["0 00:00:01.567", "-1 02:00:00.000", "1 00:00:00.000", "2 07:10:00.000", "0 01:30:05.000"]]
SELECT INTERVAL '1-14' YEAR TO MONTH, INTERVAL '-1' MONTH, CAST(INTERVAL '3' YEAR AS varchar), CAST(INTERVAL '-1.5' SECOND AS varchar);
--> INTERVAL YEAR TO MONTH, INTERVAL YEAR TO MONTH, varchar, varchar | [["2-2", "-0-1", "3-0", "-0 00:00:01.500"]]
SELECT INTERVAL 'x' DAY;
--> fails INVALID_QUERY: is not a valid interval day
SELECT INTERVAL '3 days', INTERVAL '1 day 2 hours', INTERVAL '1 day 02:30', INTERVAL '1.5' DAY, INTERVAL '2' WEEK, INTERVAL '1 year 2 months';
--> extension INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND, INTERVAL YEAR TO MONTH | [["3 00:00:00.000", "1 02:00:00.000", "1 02:30:00.000", "1 12:00:00.000", "14 00:00:00.000", "1-2"]]
SELECT INTERVAL '1 month 2 hours';
--> extension fails NOT_SUPPORTED: both months and days

-- Fewer digits round, and a half goes to the later time, also before 1970.
SELECT CAST(t AS timestamp(0)), CAST(t AS timestamp(3)), CAST(t AS date)
FROM (VALUES TIMESTAMP '1969-12-31 23:59:59.500000', TIMESTAMP '1969-12-31 23:59:59.499500', TIMESTAMP '2024-12-31 23:59:59.999999', NULL) v(t);
--> timestamp(0), timestamp(3), date | [["1970-01-01 00:00:00", "1969-12-31 23:59:59.500", "1969-12-31"], ["1969-12-31 23:59:59", "1969-12-31 23:59:59.500", "1969-12-31"], ["2025-01-01 00:00:00", "2025-01-01 00:00:00.000", "2024-12-31"], [null, null, null]]
SELECT count(*) FILTER (WHERE CAST(t AS timestamp(0)) = TIMESTAMP '1969-12-31 23:59:59'), count(*) FILTER (WHERE CAST(t AS timestamp(0)) = TIMESTAMP '1970-01-01 00:00:00')
FROM (VALUES TIMESTAMP '1969-12-31 23:59:59.500000', TIMESTAMP '1970-01-01 00:00:00.499999', TIMESTAMP '1970-01-01 00:00:00.500000') v(t);
--> bigint, bigint | [[0, 2]]
SELECT CAST(TIME '23:59:59.9' AS time(0)), CAST(TIMESTAMP '2020-01-01 23:59:59.9996' AS time), CAST('10:00:00.12345' AS time(4));
--> time(0), time(3), time(4) | [["00:00:00", "00:00:00.000", "10:00:00.1235"]]
SELECT CAST('2020-01-01 10:00:00.9999999999999' AS timestamp), CAST(' 2020-01-01 23:00 -05:00 ' AS timestamp), CAST('2020-1-2' AS date);
--> timestamp(3), timestamp(3), date | [["2020-01-01 10:00:01.000", "2020-01-01 23:00:00.000", "2020-01-02"]]
SELECT TRY_CAST(s AS date), TRY_CAST(s AS timestamp(0)), TRY_CAST(s AS time(0))
FROM (VALUES '2020-01-02', '2020-01-02 03:04', '2020-01-02T03:04', '03:04', '03:04+01:00', '20-01-02', '', NULL) v(s);
--> date, timestamp(0), time(0) | [["2020-01-02", "2020-01-02 00:00:00", null], [null, "2020-01-02 03:04:00", null], [null, null, null], [null, null, "03:04:00"], [null, null, null], ["0020-01-02", null, null], [null, null, null], [null, null, null]]
SELECT CAST('yesterday' AS date);
--> fails INVALID_VALUE: cannot be cast to date
SELECT CAST(DATE '2020-01-01' AS varchar(5));
--> fails INVALID_VALUE: is too long for varchar(5)
SELECT CAST(DATE '2020-01-01' AS time);
--> fails INVALID_QUERY: date cannot be cast to time(3)
SELECT CAST(DATE '3000-01-01' AS timestamp(9));
--> refused: the years 1678 to 2261
SELECT try(CAST('1500-01-01 00:00:00' AS timestamp(9))); --> refused: the years 1678 to 2261

-- What a type's name means without its numbers.
SELECT CAST(NULL AS time), CAST(NULL AS array(timestamp with time zone)), CAST(1.5 AS decimal), CAST(1.5 AS decimal(5)), CAST('ab' AS char), CAST('a' AS varchar(2147483647));
--> time(3), array(timestamp(3) with time zone), decimal(38, 0), decimal(5, 0), char(1), varchar | [[null, null, "2", "2", "a", "a"]]
SELECT CAST(NULL AS timestamp(12));
--> refused: the type timestamp(12)
SELECT CAST(1 AS decimal(5, 6));
--> fails NOT_SUPPORTED: the type decimal(5, 6) is not supported
SELECT CAST(0.1 AS float(24)), CAST(0.1 AS float(53));
--> extension real, double | [[0.1, 0.1]]
SELECT version(), current_path, current_groups(); --> varchar, varchar, array(varchar) | [["476", "", []]]
