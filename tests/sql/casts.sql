-- Literals
SELECT 1, 2147483648, -2147483648, -9223372036854775808, 0x1F, 0b101, 0o17, 1_000, 007.50, .5, 0., 1e0, 'é', X'00ff';
--> integer, bigint, integer, bigint, integer, integer, integer, integer, decimal(3, 2), decimal(1, 1), decimal(1, 0), double, varchar(1), varbinary | [[1, 2147483648, -2147483648, -9223372036854775808, 31, 5, 15, 1000, "7.50", "0.5", "0", 1.0, "é", "AP8="]]
SELECT DECIMAL '-0.00', DECIMAL '001', REAL '1.5', BIGINT '1', TINYINT '-1', DOUBLE 'NaN', BOOLEAN 'true', CHAR 'a ';
--> decimal(2, 2), decimal(1, 0), real, bigint, tinyint, double, boolean, char(2) | [["0.00", "1", 1.5, 1, -1, "NaN", true, "a "]]
SELECT DECIMAL '1e2'; --> fails INVALID_QUERY: not a valid decimal
SELECT 12345678901234567890; --> extension decimal(20, 0) | [["12345678901234567890"]]

-- Halves go away from zero. A double stands for its shortest decimal.
SELECT CAST(2.5 AS integer), CAST(-2.5 AS bigint), CAST(2.5e0 AS integer), CAST(-0.5e0 AS tinyint), CAST(1.25 AS decimal(2,1));
--> integer, bigint, integer, tinyint, decimal(2, 1) | [[3, -3, 3, -1, "1.3"]]
SELECT CAST(x AS decimal(38,18)), CAST(x AS decimal(10,2)) FROM (VALUES 1000000e0, 0.285e0, -1e-30) t(x);
--> decimal(38, 18), decimal(10, 2) | [["1000000.000000000000000000", "1000000.00"], ["0.285000000000000000", "0.29"], ["0.000000000000000000", "0.00"]]
SELECT CAST(x AS double), CAST(x AS real) FROM (VALUES 0.1, 12345678901234567890.123456789) t(x);
--> double, real | [[0.1, 0.1], [1.2345678901234567e+19, 1.2345679e+19]]
SELECT CAST(300 AS tinyint); --> fails NUMERIC_OVERFLOW: 300 is out of range for tinyint
SELECT CAST(x AS decimal(3,1)) FROM (VALUES 1.00, 99.95) t(x); --> fails NUMERIC_OVERFLOW: 99.95 is out of range
SELECT CAST(9223372036854775808e0 AS bigint); --> fails NUMERIC_OVERFLOW
SELECT CAST(nan() AS integer); --> fails INVALID_VALUE: NaN cannot be cast to integer

-- Text
SELECT CAST(x AS varchar) FROM (VALUES 1e0, 123.456e0, 0e0, 1e-7, 0.1e0 + 0.2e0, 4.9e-324, nan(), -infinity()) t(x);
--> varchar | [["1.0E0"], ["1.23456E2"], ["0E0"], ["1.0E-7"], ["3.0000000000000004E-1"], ["4.9E-324"], ["NaN"], ["-Infinity"]]
SELECT CAST(REAL '3.14159274' AS varchar), CAST(-0.05 AS varchar), CAST(true AS varchar), CAST(12 AS varchar(2));
--> varchar, varchar, varchar, varchar(2) | [["3.141593E0", "-0.05", "true", "12"]]
SELECT CAST(123 AS varchar(2)); --> fails INVALID_VALUE
SELECT x, TRY_CAST(x AS integer), TRY_CAST(x AS decimal(4,1)), TRY_CAST(x AS double), TRY_CAST(x AS boolean)
FROM (VALUES '1', ' 1 ', '+1', '1.55', '.5', '1e2', '1e4', '1d', 'inf', '-Infinity', 'T', 'yes', '', '-', '1e') t(x);
--> varchar(9), integer, decimal(4, 1), double, boolean | [["1", 1, "1.0", 1.0, true], [" 1 ", 1, null, 1.0, null], ["+1", 1, "1.0", 1.0, null], ["1.55", null, "1.6", 1.55, null], [".5", null, "0.5", 0.5, null], ["1e2", null, "100.0", 100.0, null], ["1e4", null, null, 10000.0, null], ["1d", null, null, 1.0, null], ["inf", null, null, null, null], ["-Infinity", null, null, "-Infinity", null], ["T", null, null, null, true], ["yes", null, null, null, null], ["", null, null, null, null], ["-", null, null, null, null], ["1e", null, null, null, null]]
SELECT CAST('1.5' AS integer); --> fails INVALID_VALUE: '1.5' cannot be cast to integer
SELECT CAST('héllo' AS varchar(2)), CAST('é' AS char(3)), CAST('abc' AS char(2)), CAST(CAST('a' AS char(3)) AS varchar), CAST('é' AS varbinary);
--> varchar(2), char(3), char(2), varchar, varbinary | [["hé", "é  ", "ab", "a  ", "w6k="]]
SELECT CAST(DATE '2024-01-01' AS integer); --> fails INVALID_QUERY: date cannot be cast to integer
SELECT CAST(X'61' AS varchar), CAST(1 AS char(2)); --> extension varchar, char(2) | [["a", "1 "]]

-- No rewrite moves a cast that loses something to the other side of a comparison.
SELECT count(*) FROM (VALUES 1, 1000000000) t(n) WHERE TRY_CAST(n AS decimal(10,2)) > 0; --> bigint | [[1]]
SELECT count(*) FROM (VALUES 1, 1000000000) t(n) WHERE CAST(n AS decimal(10,2)) > 0; --> fails NUMERIC_OVERFLOW
SELECT x FROM (VALUES 1.4, 1.5, 2.4, 2.5) t(x) WHERE CAST(x AS integer) = 2; --> decimal(2, 1) | [["1.5"], ["2.4"]]
SELECT x FROM (VALUES BIGINT '9007199254740992', 9007199254740993, 5) t(x) WHERE CAST(x AS double) = 9007199254740992e0;
--> bigint | [[9007199254740992], [9007199254740993]]
SELECT x FROM (VALUES '1', '01', '2') t(x) WHERE CAST(x AS integer) = 1; --> varchar(2) | [["1"], ["01"]]
SELECT x FROM (VALUES TIMESTAMP '1969-12-31 23:59:59.400', TIMESTAMP '1969-12-31 23:59:59.600') t(x)
WHERE CAST(x AS timestamp(0)) = TIMESTAMP '1969-12-31 23:59:59';
--> timestamp(3) | [["1969-12-31 23:59:59.400"]]

-- A constant that would fail does no harm in a branch that no row takes.
SELECT CASE WHEN x > 5 THEN CAST('a' AS integer) WHEN x > 4 THEN 1 / 0 ELSE x END, coalesce(x, 1 / 0), if(x > 0, x, CAST(300 AS tinyint))
FROM (VALUES 1, 2) t(x);
--> integer, integer, integer | [[1, 1, 1], [2, 2, 2]]
SELECT typeof(1 + 1.5), typeof(NULL), typeof('ab'), typeof(ARRAY[1e0]), typeof(CAST(ROW(1) AS ROW(a integer)));
--> varchar, varchar, varchar, varchar, varchar | [["decimal(12,1)", "unknown", "varchar(2)", "array(double)", "row(a integer)"]]

-- A cast reads more kinds of text than Trino's does, but not where Trino's failure becomes a NULL.
SELECT TRY_CAST('2024-02-29 12:30:45' AS date), try(CAST('2024-02-29T12:30:45' AS timestamp)), try(CAST('2024-02-29' AS date));
--> date, timestamp(3), date | [[null, null, "2024-02-29"]]
SELECT try(date(s)), try(year(CAST(s AS timestamp))), try(CAST(CAST(s AS date) AS varchar) IS NULL) FROM (VALUES '2024-02-29', '2024-02-29 12:30:45', '2024-02-29T12:30:45') t(s);
--> date, bigint, boolean | [["2024-02-29", 2024, false], [null, 2024, null], [null, null, null]]
SELECT date_diff('day', current_date, CAST(CAST(t AS timestamp with time zone) AS date)) FROM (VALUES TIME '00:00 +05:45', TIME '12:00 +05:45', TIME '23:00 -08:00') v(t);
--> bigint | [[1], [0], [-1]]
SELECT try(CAST(s AS bigint)), try(CAST(10 / length(s) AS tinyint)), try(CAST(CAST(s AS double) AS integer)), try(CAST(ARRAY[s] AS array(integer))) FROM (VALUES '12', '', 'x', '1e30', NULL) t(s);
--> bigint, tinyint, integer, array(integer) | [[12, 5, 12, [12]], [null, null, null, null], [null, 10, null, null], [null, 2, null, null], [null, null, null, [null]]]

-- zone: UTC
-- Where Trino's error is a NULL, no extension gives a value.
SELECT TRY_CAST(ARRAY[s] AS array(date)), try(CAST(MAP(ARRAY[1], ARRAY[s]) AS map(integer, date))),
       try(CAST(ROW('2024-03-10T01:00') AS row(a timestamp))), try(transform(ARRAY[s], x -> date(x)))
FROM (VALUES '2024-03-10 01:00', '2024-03-10') t(s);
--> array(date), map(integer, date), row(a timestamp(3)), array(date) | [[null, null, null, null], [["2024-03-10"], {"1": "2024-03-10"}, null, ["2024-03-10"]]]
SELECT try(date_trunc('days', d)), try(date_add('days', 1, d)), try(d + INTERVAL '1' HOUR) FROM (VALUES DATE '2024-03-10') t(d);
--> date, date, date | [[null, null, null]]
SELECT TRY_CAST('2024-07-01 12:00:00 ' || z AS timestamp with time zone), try(at_timezone(TIMESTAMP '2024-07-01 12:00:00 UTC', z))
FROM (VALUES 'EST', 'CET') t(z);
--> timestamp(3) with time zone, timestamp(0) with time zone | [[null, null], ["2024-07-01 12:00:00.000 CET", "2024-07-01 14:00:00 CET"]]
SELECT TRY_CAST(s AS time with time zone) FROM (VALUES '00:30:07Z', '00:30:07+01', '00:30:07 +01:00') t(s);
--> time(3) with time zone | [[null], [null], ["00:30:07.000+01:00"]]
SELECT try(from_iso8601_timestamp('20240310')), try(parse_datetime('20240310', 'y')), try(from_unixtime(1e15));
--> timestamp(3) with time zone, timestamp(3) with time zone, timestamp(3) with time zone | [[null, null, null]]
SELECT from_iso8601_timestamp('20240310'); --> fails INVALID_VALUE
-- Trino has no answer at all for this one.
SELECT try(ts < '2024-03-10T01:00') FROM (VALUES TIMESTAMP '2024-03-10 00:00') t(ts); --> extension boolean | [[true]]

-- The last digits.
SELECT CAST(REAL '50675.3125' AS decimal(12, 3)), CAST(REAL '2286014.25' AS decimal(12, 3)), CAST(REAL '6754432615' AS varchar);
--> decimal(12, 3), decimal(12, 3), varchar | [["50675.312", "2286014.200", "6.754433E9"]]
SELECT CAST(x AS varchar) FROM (VALUES 1234567890123456789e0, 2e23, -2.82879384806159e17, 9223372036854775807e0) t(x);
--> varchar | [["1.23456789012345677E18"], ["1.9999999999999998E23"], ["-2.82879384806159008E17"], ["9.223372036854776E18"]]

-- So it is where Trino cannot scale a decimal, or negate a number.
SELECT try(a % b), try(b / c), try(strpos('aa', 'a', n))
FROM (VALUES (DECIMAL '99999999999999999999999999999999999999', 0.01, CAST(0.5 AS decimal(38, 38)), -9223372036854775808)) t(a, b, c, n);
--> decimal(2, 2), decimal(38, 38), bigint | [[null, null, null]]
-- And where Trino has a value, try gives no NULL.
SELECT try(from_utf8(X'41', -1)), try(cardinality(transform_keys(MAP(ARRAY[1], ARRAY[2]), (k, v) -> ARRAY[k, NULL])));
--> varchar, bigint | [["A", 1]]
SELECT try(width_bucket(1e0, ARRAY[NULL, 2e0])); --> refused: a NULL among the bounds
SELECT try(from_iso8601_timestamp_nanos(s))
FROM (VALUES '2024-01-01T10:00 Europe/Paris', '2024-01-01T10:00+01', '2024-1-1T1:00', '2024-01-01T10:00:01.5+01:00', '2024-01-01T10:00Z') t(s);
--> timestamp(9) with time zone | [[null], [null], [null], ["2024-01-01 10:00:01.500000000 +01:00"], ["2024-01-01 10:00:00.000000000 UTC"]]

-- `try` does not reach into a subquery or an aggregate, so extensions hold there.
SELECT try((SELECT date_add('days', 1, DATE '2024-01-01'))), try(max(date_add('days', 1, d))) FROM (VALUES DATE '2024-01-01') t(d);
--> extension date, date | [["2024-01-02", "2024-01-02"]]
SELECT date_parse('01 1970 999000', '%v %Y %f'), date_parse('01 1970', '%v %Y');
--> timestamp(3), timestamp(3) | [["1969-12-30 00:00:00.999", "1969-12-29 00:00:00.000"]]

-- `TRY_CAST` of odd text is NULL just where Trino's is.
SELECT TRY_CAST(x AS date) IS NOT NULL
FROM (VALUES (0, '20240101-01-01'), (1, '2024-02-29'), (2, U&'2024-02-29\00a0'), (3, U&'\001f2024-02-29\2003')) v(i, x) ORDER BY i;
--> boolean | [[false], [true], [false], [true]]
SELECT TRY_CAST(x AS timestamp) IS NOT NULL
FROM (VALUES (0, U&'2024-02-29 12:30\0085'), (1, U&'2024-02-29 12:30\2003UTC'), (2, '2024-02-29 12:30z'), (3, '2024-02-29 12:30Z'), (4, '2024-02-29 12:30 utc'), (5, '2024-02-29 12:30 america/new_york'), (6, '2024-02-29 12:30 +5:30'), (7, '2024-02-29 12:30+0530'), (8, '2024-02-29 12:30 UTC+3'), (9, '2024-02-29 12:30 Etc/GMT+3'), (10, '2024-02-29 12:30 Etc/GMT+03')) v(i, x) ORDER BY i;
--> boolean | [[false], [false], [false], [true], [false], [false], [false], [true], [true], [true], [false]]
SELECT TRY_CAST(x AS timestamp with time zone) IS NOT NULL
FROM (VALUES (0, '80000-01-01'), (1, '73000-01-01'), (2, '2024-02-29 America/New_York')) v(i, x) ORDER BY i;
--> boolean | [[false], [true], [true]]
SELECT TRY_CAST(x AS time) IS NOT NULL
FROM (VALUES (0, U&'12:30\3000'), (1, U&'12:30\001f'), (2, U&'12:30\000b')) v(i, x) ORDER BY i;
--> boolean | [[false], [false], [true]]
SELECT try(with_timezone(TIMESTAMP '2020-01-01 00:00', x)) IS NOT NULL
FROM (VALUES (0, 'aMERICA/nEW_yORK'), (1, 'America/New_York'), (2, '+5:30'), (3, 'UTC+3:00'), (4, 'UTC+0300'), (5, 'Etc/GMT+03')) v(i, x) ORDER BY i;
--> boolean | [[false], [true], [false], [true], [false], [true]]
SELECT try(date_parse(x, '%b')) IS NOT NULL
FROM (VALUES (0, 'mAY'), (1, 'may'), (2, 'MAY'), (3, 'May')) v(i, x) ORDER BY i;
--> boolean | [[false], [true], [true], [true]]
SELECT try(parse_datetime(x, 'z')) IS NOT NULL OR try(parse_datetime(x, 'ZZZ')) IS NOT NULL
FROM (VALUES (0, 'utc'), (1, 'UTC')) v(i, x) ORDER BY i;
--> boolean | [[false], [true]]
SELECT try(parse_duration(x)) IS NOT NULL
FROM (VALUES (0, U&'1\00a0s'), (1, ' 1 s ')) v(i, x) ORDER BY i;
--> boolean | [[false], [true]]
SELECT TRY_CAST('１２３' AS integer), CAST('-٣' AS bigint), CAST('１.5' AS decimal(3, 1)), TRY_CAST('1ｅ1' AS decimal(3, 1)), TRY_CAST('１' AS double),
  from_base('Ｆ１', 16), CAST(CAST('::ａ' AS ipaddress) AS varchar), CAST(JSON '"１２"' AS integer);
--> integer, bigint, decimal(3, 1), decimal(3, 1), double, bigint, varchar, integer | [[123, -3, "1.5", null, null, 241, "::a", 12]]
SELECT CAST(TRY_CAST(x AS double) AS varchar)
FROM (VALUES (0, '0x1p3'), (1, '-0X.8P-1f'), (2, '0x1'), (3, '0x1p'), (4, '0x1p99999999999'), (5, '0x1p-1074'), (6, '0x1p-1075'), (7, '0x1.00000000000008p0'), (8, '0x1.000000000000080000000000000000000001p0')) v(i, x) ORDER BY i;
--> varchar | [["8.0E0"], ["-2.5E-1"], [null], [null], ["Infinity"], ["4.9E-324"], ["0E0"], ["1.0E0"], ["1.0000000000000002E0"]]
SELECT CAST('0x1.00000100000000000001p0' AS real) > 1, CAST('0x1.000001p0' AS real) > 1; --> boolean, boolean | [[true, false]]

-- Each place takes its own spellings of a zone.
SELECT z, TRY_CAST('2024-04-28 02:30 ' || z AS timestamp(0) with time zone), TRY_CAST('2024-04-28 02:30 ' || z AS timestamp(0))
FROM UNNEST(ARRAY['Etc/Zulu', 'Etc/Greenwich', 'Zulu', 'Etc/UT', '+053000', 'UTC-053015', '+18', '+18:01', 'GMT+5:3', 'SystemV/EST5', 'SystemV/EST5EDT']) t(z);
--> varchar(15), timestamp(0) with time zone, timestamp(0) | [["Etc/Zulu", null, "2024-04-28 02:30:00"], ["Etc/Greenwich", null, "2024-04-28 02:30:00"], ["Zulu", "2024-04-28 02:30:00 UTC", "2024-04-28 02:30:00"], ["Etc/UT", null, null], ["+053000", "2024-04-28 02:30:00 +05:30", "2024-04-28 02:30:00"], ["UTC-053015", null, "2024-04-28 02:30:00"], ["+18", null, "2024-04-28 02:30:00"], ["+18:01", null, null], ["GMT+5:3", null, null], ["SystemV/EST5", null, "2024-04-28 02:30:00"], ["SystemV/EST5EDT", null, "2024-04-28 03:30:00"]]
SELECT z, try(with_timezone(TIMESTAMP '2024-01-01 00:00', z))
FROM UNNEST(ARRAY['Etc/Greenwich', 'America/Coyhaique', 'Etc/UT', '+053000', '+5:30', 'GMT+5:3', 'Etc/GMT-005:30', 'UTC+٥', 'UTC+0000', 'UTC+0530']) t(z);
--> varchar(17), timestamp(0) with time zone | [["Etc/Greenwich", null], ["America/Coyhaique", null], ["Etc/UT", "2024-01-01 00:00:00 UTC"], ["+053000", "2024-01-01 00:00:00 +05:30"], ["+5:30", null], ["GMT+5:3", "2024-01-01 00:00:00 +05:03"], ["Etc/GMT-005:30", "2024-01-01 00:00:00 +05:30"], ["UTC+٥", "2024-01-01 00:00:00 +05:00"], ["UTC+0000", "2024-01-01 00:00:00 UTC"], ["UTC+0530", null]]
SELECT z, try(from_iso8601_timestamp_nanos('2024-01-01T00:00' || z))
FROM UNNEST(ARRAY['[Europe/Paris]', 'Z[Europe/Paris]', 'Z[+05]', 'Z[GMT+0530]', 'Z[GMT+05:30]', 'Z[Etc/GMT+5]']) t(z);
--> varchar(15), timestamp(9) with time zone | [["[Europe/Paris]", null], ["Z[Europe/Paris]", "2024-01-01 01:00:00.000000000 Europe/Paris"], ["Z[+05]", null], ["Z[GMT+0530]", null], ["Z[GMT+05:30]", "2024-01-01 05:30:00.000000000 +05:30"], ["Z[Etc/GMT+5]", "2023-12-31 19:00:00.000000000 -05:00"]]
SELECT z, parse_datetime('2024 ' || z, 'yyyy ZZZ'), format_datetime(with_timezone(TIMESTAMP '2024-01-01 00:00', z), 'ZZZ')
FROM UNNEST(ARRAY['CET', 'MET', 'EST5EDT', 'Atlantic/Jan_Mayen', 'US/Pacific']) t(z);
--> varchar(18), timestamp(3) with time zone, varchar | [["CET", "2024-01-01 00:00:00.000 CET", "CET"], ["MET", "2024-01-01 00:00:00.000 CET", "CET"], ["EST5EDT", "2024-01-01 00:00:00.000 America/New_York", "America/New_York"], ["Atlantic/Jan_Mayen", "2024-01-01 00:00:00.000 Europe/Oslo", "Europe/Oslo"], ["US/Pacific", "2024-01-01 00:00:00.000 America/Los_Angeles", "America/Los_Angeles"]]
SELECT TIMESTAMP '2024-01-01 00:00 UTC-00:30'; --> extension timestamp(0) with time zone | [["2024-01-01 00:00:00 -00:30"]]
