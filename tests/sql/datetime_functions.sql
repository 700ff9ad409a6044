-- Arithmetic on dates and times, their fields, and their formats.

SELECT DATE '2024-01-31' + INTERVAL '1' MONTH, INTERVAL '2' DAY + DATE '2024-02-28', DATE '2024-02-29' - INTERVAL '1' YEAR, DATE '2024-03-01' - DATE '2024-02-01';
--> date, date, date, INTERVAL DAY TO SECOND | [["2024-02-29", "2024-03-01", "2023-02-28", "29 00:00:00.000"]]
SELECT TIMESTAMP '2024-01-31 10:00' + INTERVAL '1' MONTH, TIMESTAMP '2024-01-31 10:00' - INTERVAL '0.5' SECOND, TIMESTAMP '2024-01-31 10:00:00.0005' - TIMESTAMP '2024-01-30 09:00';
--> timestamp(0), timestamp(3), INTERVAL DAY TO SECOND | [["2024-02-29 10:00:00", "2024-01-31 09:59:59.500", "1 01:00:00.001"]]
SELECT TIME '23:30' + INTERVAL '25' HOUR, TIME '00:30' - TIME '23:00', TIME '01:00+02:00' - INTERVAL '2' HOUR, TIME '10:00+02:00' - TIME '10:00+03:00';
--> time(3), INTERVAL DAY TO SECOND, time(3) with time zone, INTERVAL DAY TO SECOND | [["00:30:00.000", "-0 22:30:00.000", "23:00:00.000+02:00", "0 01:00:00.000"]]
SELECT INTERVAL '1' DAY * 1.5, 3 * INTERVAL '5' MONTH, INTERVAL '1' DAY / 7, -INTERVAL '1' YEAR, INTERVAL '1' DAY - INTERVAL '1' SECOND;
--> INTERVAL DAY TO SECOND, INTERVAL YEAR TO MONTH, INTERVAL DAY TO SECOND, INTERVAL YEAR TO MONTH, INTERVAL DAY TO SECOND | [["1 12:00:00.000", "1-3", "0 03:25:42.857", "-1-0", "0 23:59:59.000"]]
SELECT INTERVAL '1' DAY / 0;
--> fails DIVISION_BY_ZERO: division by zero
SELECT d + i FROM (VALUES (DATE '2024-01-01', INTERVAL '1' HOUR), (DATE '2024-01-01', INTERVAL '1' DAY)) v(d, i);
--> fails INVALID_VALUE: a date can only be moved by whole days
SELECT DATE '2024-01-31' + 30, DATE '2024-01-31' - 31, DATE '2024-01-31' + INTERVAL '36' HOUR;
--> extension date, date, timestamp(3) | [["2024-03-01", "2023-12-31", "2024-02-01 12:00:00.000"]]
SELECT INTERVAL '1' DAY * 9223372036854775807;
--> extension fails NUMERIC_OVERFLOW

SELECT year(d), quarter(d), month(d), week(d), day(d), dow(d), doy(d), yow(d), last_day_of_month(d), extract(DAY_OF_WEEK FROM d)
FROM (VALUES DATE '2021-01-03', DATE '2024-12-30', DATE '2024-02-10', DATE '0001-01-01', DATE '9999-12-31', NULL) v(d);
--> bigint, bigint, bigint, bigint, bigint, bigint, bigint, bigint, date, bigint | [[2021, 1, 1, 53, 3, 7, 3, 2020, "2021-01-31", 7], [2024, 4, 12, 1, 30, 1, 365, 2025, "2024-12-31", 1], [2024, 1, 2, 6, 10, 6, 41, 2024, "2024-02-29", 6], [1, 1, 1, 1, 1, 1, 1, 1, "0001-01-31", 1], [9999, 4, 12, 52, 31, 5, 365, 9999, "9999-12-31", 5], [null, null, null, null, null, null, null, null, null, null]]
SELECT hour(t), minute(t), second(t), millisecond(t), extract(YEAR FROM t) FROM (VALUES TIMESTAMP '1969-12-31 23:59:58.9999', TIMESTAMP '2024-06-01 00:00') v(t);
--> bigint, bigint, bigint, bigint, bigint | [[23, 59, 58, 999, 1969], [0, 0, 0, 0, 2024]]
SELECT day(INTERVAL '-50' HOUR), hour(INTERVAL '-50' HOUR), extract(MONTH FROM INTERVAL '14' MONTH), to_milliseconds(INTERVAL '1' MINUTE), minute(TIME '10:20+05:30');
--> bigint, bigint, bigint, bigint, bigint | [[-2, -2, 2, 60000, 20]]

SELECT u, date_trunc(u, TIMESTAMP '1969-08-22 03:04:05.321987'), date_add(u, -3, TIMESTAMP '2024-05-31 03:04:05'), date_diff(u, TIMESTAMP '2020-02-29 12:00', TIMESTAMP '2023-02-28 11:59')
FROM (VALUES 'millisecond', 'second', 'minute', 'hour', 'DAY', 'week', 'month', 'quarter', 'year') v(u);
--> varchar(11), timestamp(6), timestamp(0), bigint | [["millisecond", "1969-08-22 03:04:05.321000", "2024-05-31 03:04:05", 94607940000], ["second", "1969-08-22 03:04:05.000000", "2024-05-31 03:04:02", 94607940], ["minute", "1969-08-22 03:04:00.000000", "2024-05-31 03:01:05", 1576799], ["hour", "1969-08-22 03:00:00.000000", "2024-05-31 00:04:05", 26279], ["DAY", "1969-08-22 00:00:00.000000", "2024-05-28 03:04:05", 1094], ["week", "1969-08-18 00:00:00.000000", "2024-05-10 03:04:05", 156], ["month", "1969-08-01 00:00:00.000000", "2024-02-29 03:04:05", 35], ["quarter", "1969-07-01 00:00:00.000000", "2023-08-31 03:04:05", 11], ["year", "1969-01-01 00:00:00.000000", "2021-05-31 03:04:05", 2]]
SELECT date_trunc('month', DATE '9999-12-31'), date_trunc('hour', TIME '10:30:15'), date_add('minute', -90, TIME '00:30+01:00'), date_diff('hour', TIME '23:00', TIME '01:30');
--> date, time(0), time(0) with time zone, bigint | [["9999-12-01", "10:00:00", "23:00:00+01:00", -21]]
SELECT date_diff('month', DATE '2023-01-31', DATE '2023-02-28'), date_diff('month', DATE '2023-02-28', DATE '2023-01-31'), date_diff('year', DATE '2020-02-29', DATE '2021-02-28');
--> bigint, bigint, bigint | [[1, -1, 1]]
SELECT date_trunc('hour', DATE '2024-01-01');
--> fails INVALID_VALUE: is not a unit of date, whose units go from 'day' to 'year'
SELECT date_add('year', 2000000000, TIMESTAMP '2024-01-01 00:00');
--> fails INVALID_VALUE: a value is out of range for timestamp(0)
SELECT sequence(DATE '2024-03-01', DATE '2024-02-28'), sequence(DATE '2024-01-31', DATE '2024-04-29', INTERVAL '1' MONTH), sequence(TIMESTAMP '2024-01-01 00:00', TIMESTAMP '2024-01-01 01:00', INTERVAL '25' MINUTE);
--> array(date), array(date), array(timestamp(0)) | [[["2024-03-01", "2024-02-29", "2024-02-28"], ["2024-01-31", "2024-02-29", "2024-03-31"], ["2024-01-01 00:00:00", "2024-01-01 00:25:00", "2024-01-01 00:50:00"]]]
SELECT sequence(DATE '1900-01-01', DATE '2000-01-01');
--> fails INVALID_VALUE: a sequence can have at most 10000 elements
SELECT sequence(DATE '2024-01-01', DATE '2024-01-05', INTERVAL '-1' DAY);
--> fails INVALID_VALUE: the step of a sequence must lead from its start towards its end

-- These filters become ranges of the column.
SELECT count_if(year(t) = 2024), count_if(date(t) <= DATE '2024-01-01'), count_if(date_trunc('month', t) = TIMESTAMP '2024-01-02 00:00'), count_if(date_trunc('week', t) <> DATE '2024-01-01'), count_if(date(t) IN (DATE '2023-12-31', DATE '9999-12-31'))
FROM (VALUES TIMESTAMP '2023-12-31 23:59:59.999', TIMESTAMP '2024-01-01 00:00', TIMESTAMP '2024-01-01 23:59:59.999', TIMESTAMP '2024-01-02 00:00', TIMESTAMP '9999-12-31 00:00', NULL) v(t);
--> bigint, bigint, bigint, bigint, bigint | [[3, 3, 0, 2, 2]]
SELECT count_if(d > TIMESTAMP '2024-01-01 00:00:01'), count_if(d = TIMESTAMP '2024-01-01 00:00:01'), count_if(d <= TIMESTAMP '2024-01-02 00:00')
FROM (VALUES DATE '2024-01-01', DATE '2024-01-02', DATE '2024-01-03', NULL) v(d);
--> bigint, bigint, bigint | [[2, 0, 2]]

SELECT date_format(TIMESTAMP '2021-01-03 00:04:05.6789', '%a %b %c %d %e %f %H %h %i %j %k %l %M %m %p %r %S %T %v %x %W %Y %y %% %q');
--> varchar | [["Sun Jan 1 03 3 679000 00 12 04 003 0 12 January 01 AM 12:04:05 AM 05 00:04:05 53 2020 Sunday 2021 21 % q"]]
SELECT date_format(TIMESTAMP '2021-01-03 00:00', '%U');
--> fails INVALID_VALUE: %U is not supported in the format of a date
SELECT date_parse(s, f) FROM (VALUES ('2024-2-9', '%Y-%m-%d'), ('10/Oct/2000:13:55:36', '%d/%b/%Y:%T'), ('69 12 am', '%y %h %p'), ('02-29', '%m-%d'), ('2020 53 Sunday', '%x %v %W'), ('1.5', '%s.%f')) v(s, f);
--> timestamp(3) | [["2024-02-09 00:00:00.000"], ["2000-10-10 13:55:36.000"], ["2069-01-01 00:00:00.000"], ["2000-02-29 00:00:00.000"], ["2021-01-03 00:00:00.000"], ["1970-01-01 00:00:01.500"]]
SELECT date_parse('2023-02-29 00', '%Y-%m-%d %H');
--> fails INVALID_VALUE: is no date or time of the format '%Y-%m-%d %H'
SELECT format_datetime(TIMESTAMP '2021-01-03 00:04:05.678 America/New_York', 'G C Y x w e E EEEE yy D MMM MMMM d a K h H k m s S SSSSS z zzzz Z ZZ ZZZ ''o''''clock''');
--> varchar | [["AD 20 2021 2020 53 7 Sun Sunday 21 3 Jan January 3 AM 0 12 0 24 4 5 6 67800 EST Eastern Standard Time -0500 -05:00 America/New_York o'clock"]]
SELECT format_datetime(TIMESTAMP '2021-01-03 00:00', 'Z');
--> fails INVALID_VALUE: a timestamp without a time zone cannot be written with z or Z
SELECT format_datetime(TIMESTAMP '2021-01-03 00:00 Asia/Dubai', 'z');
--> refused: the format z
SELECT parse_datetime(s, f) FROM (VALUES ('20240229103000', 'yyyyMMddHHmmss'), ('2024-02-29T10:30+0530', 'yyyy-MM-dd''T''HH:mmZ'), ('2020 US/Pacific', 'yyyy ZZZ'), ('1/2/2003 4:05 PM', 'M/d/yy h:mm a')) v(s, f);
--> timestamp(3) with time zone | [["2024-02-29 10:30:00.000 UTC"], ["2024-02-29 10:30:00.000 +05:30"], ["2020-01-01 00:00:00.000 America/Los_Angeles"], ["2003-01-02 16:05:00.000 UTC"]]
SELECT from_iso8601_date(s) FROM (VALUES '2020', '2020-05', '2020-05-11', '2020-W10', '2020-W53-7', '2020-123') v(s);
--> date | [["2020-01-01"], ["2020-05-01"], ["2020-05-11"], ["2020-03-02"], ["2021-01-03"], ["2020-05-02"]]
SELECT from_iso8601_timestamp(s) FROM (VALUES '2020-05-11', '2020-05-11T11.5', '2020-05-11T11:15:05.0559Z', '2020-05-11T11:15-0130', 'T11:15') v(s);
--> timestamp(3) with time zone | [["2020-05-11 00:00:00.000 UTC"], ["2020-05-11 11:30:00.000 UTC"], ["2020-05-11 11:15:05.055 UTC"], ["2020-05-11 11:15:00.000 -01:30"], ["1970-01-01 11:15:00.000 UTC"]]
SELECT from_iso8601_timestamp('2020-05-11 11:15');
--> fails INVALID_VALUE: is not as ISO 8601 has it
SELECT from_iso8601_timestamp_nanos('2020-05-11T11:15:05.123456789+01:00'), from_iso8601_timestamp_nanos('2020-05-11T11:15+01:00[Europe/Paris]');
--> timestamp(9) with time zone, timestamp(9) with time zone | [["2020-05-11 11:15:05.123456789 +01:00", "2020-05-11 12:15:00.000000000 Europe/Paris"]]
SELECT to_iso8601(DATE '2020-05-11'), to_iso8601(TIMESTAMP '2020-05-11 11:15:05.12'), to_iso8601(TIMESTAMP '2020-05-11 11:15 UTC'), to_iso8601(TIMESTAMP '2020-05-11 11:15 Asia/Kathmandu');
--> varchar(16), varchar(25), varchar(28), varchar(28) | [["2020-05-11", "2020-05-11T11:15:05.12", "2020-05-11T11:15:00Z", "2020-05-11T11:15:00+05:45"]]
SELECT parse_duration('42.8ms'), parse_duration('3.81 d'), parse_duration('1500us'), human_readable_seconds(56363463), human_readable_seconds(0.4), human_readable_seconds(-61);
--> INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND, varchar, varchar, varchar | [["0 00:00:00.043", "3 19:26:24.000", "0 00:00:00.002", "93 weeks, 1 day, 8 hours, 31 minutes, 3 seconds", "0 seconds", "1 minute, 1 second"]]

SELECT date_part('dow', DATE '2024-03-03'), extract(DOW FROM DATE '2024-03-03'), date_part('year', DATE '2024-03-03'), extract(EPOCH FROM TIMESTAMP '1970-01-02 00:00:00.5'), extract(MILLISECOND FROM TIME '10:00:01.5');
--> extension bigint, bigint, bigint, double, bigint | [[0, 7, 2024, 86400.5, 1500]]
SELECT make_date(2024, 2, 29), date_bin(INTERVAL '15' MINUTE, TIMESTAMP '1969-12-31 23:50:00'), date_bin(INTERVAL '3' MONTH, TIMESTAMP '2024-02-14 00:00', TIMESTAMP '2024-05-15 00:00');
--> extension date, timestamp(0), timestamp(0) | [["2024-02-29", "1969-12-31 23:45:00", "2023-11-15 00:00:00"]]
SELECT to_char(DATE '2024-03-03', '%A'), to_char(TIMESTAMP '2024-03-03 14:05', 'yyyy-mm-dd hh24:mi'), to_date('1988/04/08', 'yyyy/mm/dd'), to_timestamp('2024-02-01 10', '%Y-%m-%d %H'), to_timestamp_millis(1500);
--> extension varchar, varchar, date, timestamp(6), timestamp(3) | [["Sunday", "2024-03-03 14:05", "1988-04-08", "2024-02-01 10:00:00.000000", "1970-01-01 00:00:01.500"]]
SELECT to_timestamp('2024-02-01 10:30', '%Y-%m-%d %I:%M');
--> extension fails INVALID_VALUE
SELECT to_char(DATE '2024-03-03', 'YYYY-MM');
--> extension fails NOT_SUPPORTED

-- Teradata's formats, which Trino has from a plugin.
SELECT to_date(x, 'dd/mm/yy'), CAST(to_timestamp(x || ' 15:06:07', 'dd/mm/yy hh24:mi:ss') AS varchar) FROM (VALUES '31/12/99', '01/01/70', '01/01/69', '01/01/00') t(x);
--> date, varchar | [["2099-12-31", "2099-12-31 15:06:07.000"], ["2070-01-01", "2070-01-01 15:06:07.000"], ["2069-01-01", "2069-01-01 15:06:07.000"], ["2000-01-01", "2000-01-01 15:06:07.000"]]
SELECT try(to_timestamp(x, f)), to_char(TIMESTAMP '2024-01-01 23:59:59.9996', f) FROM (VALUES ('12', 'hh'), ('02-29', 'mm-dd'), ('1999', 'yy'), ('20240102', 'yyyymmdd'), ('7', 'ss'), ('7', NULL)) t(x, f);
--> timestamp(3), varchar | [[null, "11"], ["2000-02-29 00:00:00.000", "01-01"], [null, "24"], ["2024-01-02 00:00:00.000", "20240101"], ["1970-01-01 00:00:07.000", "59"], [null, null]]
SELECT to_timestamp('01.123456 2024-01-02', '%S.%f ' || '%F'), to_unixtime('01.5 1970-01-01', '%S.%f %F');
--> extension timestamp(6), double | [["2024-01-02 00:00:01.123456", 1.5]]

-- Patterns with two fields for one thing, and eras.
SELECT f, try(parse_datetime(x, f)) FROM (VALUES ('AD 10', 'G d'), ('BC 10', 'G Y'), ('1995 07', 'YYYY yy'), ('07 1995', 'yy YYYY'), ('1995 2007', 'xxxx yyyy'), ('1995 2008', 'yyyy xxxx'), ('3 4', 'k H'), ('3 4', 'h K'), ('3 16', 'h H')) t(x, f);
--> varchar(9), timestamp(3) with time zone | [["G d", "0001-01-10 00:00:00.000 UTC"], ["G Y", "-0009-01-01 00:00:00.000 UTC"], ["YYYY yy", "2007-01-01 00:00:00.000 UTC"], ["yy YYYY", "1995-01-01 00:00:00.000 UTC"], ["xxxx yyyy", "2007-01-01 00:00:00.000 UTC"], ["yyyy xxxx", "2007-12-31 00:00:00.000 UTC"], ["k H", "1970-01-01 04:00:00.000 UTC"], ["h K", "1970-01-01 04:00:00.000 UTC"], ["h H", "1970-01-01 15:00:00.000 UTC"]]
SELECT parse_datetime('BC 19', 'G CC'), parse_datetime('BC 2009', 'G xxxx');
--> timestamp(3) with time zone, timestamp(3) with time zone | [["-1900-01-01 00:00:00.000 UTC", "2008-12-29 00:00:00.000 UTC"]]
SELECT f, parse_datetime(x, f) FROM (VALUES ('2021 -0500 America/New_York', 'y Z ZZZ'), ('2021 America/New_York +0100', 'y ZZZ Z'), ('2021 +0100 PST', 'y Z z')) t(x, f);
--> varchar(7), timestamp(3) with time zone | [["y Z ZZZ", "2021-01-01 00:00:00.000 -05:00"], ["y ZZZ Z", "2021-01-01 00:00:00.000 +01:00"], ["y Z z", "2021-01-01 00:00:00.000 +01:00"]]
