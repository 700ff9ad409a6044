-- Money stays in decimals.
SELECT round(0.57 / 2, 2), floor(0.3 / 0.1), 1 / 2.0, 2 / 3.0, -2 / 3.00, 1.5 * 1.25, 1.5 + 1.25, 1 - 0.05, 5.5 % 2, -5.5 % 2.25;
--> decimal(3, 2), decimal(2, 0), decimal(12, 1), decimal(12, 1), decimal(14, 2), decimal(5, 3), decimal(4, 2), decimal(13, 2), decimal(2, 1), decimal(3, 2) | [["0.29", "3", "0.5", "0.7", "-0.67", "1.875", "2.75", "0.95", "1.5", "-1.00"]]
SELECT a + b, a - b, a * b, a / b, a % b FROM (VALUES (1.25, 0.3), (-99.99, 7.0), (NULL, 0.0), (0.05, -2.0)) t(a, b);
--> decimal(5, 2), decimal(5, 2), decimal(6, 3), decimal(5, 2), decimal(3, 2) | [["1.55", "0.95", "0.375", "4.17", "0.05"], ["-92.99", "-106.99", "-699.930", "-14.28", "-1.99"], [null, null, null, null, null], ["-1.95", "2.05", "-0.100", "-0.03", "0.05"]]
SELECT x / CAST(3 AS decimal(20,10)), x % 0.0000000007 FROM (VALUES CAST('-1234567890123456789012345678' AS decimal(28,0))) t(x);
--> decimal(38, 10), decimal(10, 10) | [["-411522630041152263004115226.0000000000", "-0.0000000002"]]
SELECT CAST(1 AS decimal(38,0)) / CAST(3 AS decimal(38,37));
--> extension decimal(38, 37) | [["0.3333333333333333333333333333333333333"]]
SELECT x + 1 FROM (VALUES 99999999999999999999999999999999999999.) t(x); --> fails NUMERIC_OVERFLOW: decimal(38,0)
SELECT x * x FROM (VALUES 10000000000000000000.) t(x); --> fails NUMERIC_OVERFLOW
SELECT CAST(1 AS decimal(38,20)) * CAST(1 AS decimal(38,20)); --> fails INVALID_QUERY: needs 40
SELECT 1.0 / x FROM (VALUES 1, 0) t(x); --> fails DIVISION_BY_ZERO

-- Integers keep their width, and never wrap around.
SELECT 7 / 2, -7 / 2, -7 % 2, TINYINT '1' + TINYINT '1', SMALLINT '1' * 2, 1 + REAL '1', 1.0 * 1e0, NULL + 1, -9223372036854775808 % -1;
--> integer, integer, integer, tinyint, integer, real, double, integer, bigint | [[3, -3, -1, 2, 2, 2.0, 1.0, null, 0]]
SELECT x + 1 FROM (VALUES 2147483647) t(x); --> fails NUMERIC_OVERFLOW: integer
SELECT x / -1 FROM (VALUES -9223372036854775808) t(x); --> fails NUMERIC_OVERFLOW
SELECT -x FROM (VALUES TINYINT '-128') t(x); --> fails NUMERIC_OVERFLOW
SELECT x % 0 FROM (VALUES 1) t(x); --> fails DIVISION_BY_ZERO
SELECT 10 / x FROM (VALUES 5, 0, NULL) t(x) WHERE x <> 0; --> integer | [[2]]
SELECT x FROM (VALUES 5, 0, 20) t(x) WHERE x <> 0 AND 10 / x > 1; --> integer | [[5]]
SELECT x <> 0 AND 10 / x > 1, x = 0 OR 10 / x > 1 FROM (VALUES 5, 0, 20) t(x);
--> boolean, boolean | [[true, true], [false, true], [false, false]]
SELECT 1 / x, x / x, 5 % x, -x FROM (VALUES 0e0, 2e0) t(x);
--> double, double, double, double | [["Infinity", "NaN", "NaN", -0.0], [0.5, 1.0, 1.0, -2.0]]
SELECT 1 + 'a'; --> fails INVALID_QUERY: + cannot be applied to integer and varchar(1)

-- Rounding
SELECT round(x), round(x, 1), round(x, -1), floor(x), ceil(x), truncate(x), truncate(x, 1), sign(x), abs(x)
FROM (VALUES 2.55, -2.55, 99.95, 0.00, -0.04) t(x);
--> decimal(3, 0), decimal(5, 2), decimal(5, 2), decimal(3, 0), decimal(3, 0), decimal(2, 0), decimal(4, 2), decimal(1, 0), decimal(4, 2) | [["3", "2.60", "0.00", "2", "3", "2", "2.50", "1", "2.55"], ["-3", "-2.60", "0.00", "-3", "-2", "-2", "-2.50", "-1", "2.55"], ["100", "100.00", "100.00", "99", "100", "99", "99.90", "1", "99.95"], ["0", "0.00", "0.00", "0", "0", "0", "0.00", "0", "0.00"], ["0", "0.00", "0.00", "-1", "0", "0", "0.00", "-1", "0.04"]]
SELECT round(x), round(x, 2), round(x, -1), floor(x), truncate(x), sign(x) FROM (VALUES 0.975e0, 0.285e0, -2.5e0, 1e308, nan()) t(x);
--> double, double, double, double, double, double | [[1.0, 0.98, 0.0, 0.0, 0.0, 1.0], [0.0, 0.28, 0.0, 0.0, 0.0, 1.0], [-3.0, -2.5, -0.0, -3.0, -2.0, -1.0], [1e+308, 1e+308, 1e+308, 1e+308, 1e+308, 1.0], ["NaN", "NaN", "NaN", "NaN", "NaN", "NaN"]]
SELECT round(15, -1), round(-15, -1), round(REAL '2.55', 1), floor(3), mod(5, 2.0), mod(-5, 3);
--> integer, integer, real, integer, decimal(2, 1), integer | [[20, -20, 2.5, 3, "1.0", -2]]
SELECT round(TINYINT '127', -1); --> fails NUMERIC_OVERFLOW
SELECT abs(-9223372036854775808); --> fails NUMERIC_OVERFLOW
SELECT trunc(1.789e0, 2), round(1.25, BIGINT '1'), log(100), gcd(12, -18), lcm(4, 6), factorial(5);
--> extension double, decimal(4, 2), double, bigint, bigint, bigint | [[1.78, "1.30", 2.0, 6, 12, 120]]

-- Other functions of numbers
SELECT power(2, 10), power(1, nan()), sqrt(-1), ln(0), log(2, 8), log2(8), cbrt(27), degrees(pi()), is_finite(1), is_nan(nan());
--> double, double, double, double, double, double, double, double, boolean, boolean | [[1024.0, "NaN", "NaN", "-Infinity", 3.0, 3.0, 3.0, 180.0, true, true]]
SELECT to_base(-255, 16), from_base('zz', 36), format_number(1234567), format_number(-999.9e0), format_number(1125), parse_data_size('2.3MB');
--> varchar(64), bigint, varchar, varchar, varchar, decimal(38, 0) | [["-ff", 1295, "1.23M", "-999", "1.13K", "2411724"]]
SELECT width_bucket(3.14, 0, 4, 3), width_bucket(5, 4, 0, 3), width_bucket(3.14, ARRAY[0e0, 2e0, 4e0]);
--> bigint, bigint, bigint | [[3, 0, 2]]
SELECT normal_cdf(0, 1, 1.96), inverse_normal_cdf(0, 1, 0.975), beta_cdf(3, 3.6, 0.3), t_cdf(1, 3), t_pdf(1, 3), wilson_interval_lower(1250, 1310, 1.96); --> approx double, double, double, double, double, double | [[0.9750021048517796, 1.959963984540054, 0.21764809997679938, 0.8044988905221149, 0.206748335783172, 0.9414883725395894]]
SELECT bit_count(-7, 8), bitwise_not(0), bitwise_xor(19, 25), bitwise_left_shift(TINYINT '7', 5), bitwise_right_shift(TINYINT '-7', 1), bitwise_right_shift_arithmetic(-8, 64);
--> bigint, bigint, bigint, tinyint, tinyint, integer | [[6, -1, 10, -32, 124, -1]]
SELECT min(r), max(r), count(DISTINCT r), bool_and(d >= 0 AND d < 1), count(DISTINCT d) > 990
FROM (SELECT random(5, 8) r, random() d FROM UNNEST(sequence(1, 1000)));
--> integer, integer, bigint, boolean, boolean | [[5, 7, 3, true, true]]

-- Only numbers are rounded.
SELECT round(text, 2) FROM (VALUES '1.55') t(text); --> fails INVALID_QUERY: round does not take
SELECT round(DATE '2024-01-01', 0); --> fails INVALID_QUERY: round does not take
SELECT trunc(true, BIGINT '1'); --> fails INVALID_QUERY: does not take
SELECT round(15, n - 2), round(1.25, n), round(REAL '1.25', n), truncate(1.25, n), truncate(REAL '1.25', n), truncate(15, n - 2)
FROM (VALUES BIGINT '1') t(n);
--> extension integer, decimal(4, 2), real, decimal(3, 2), double, decimal(10, 0) | [[20, "1.30", 1.3, "1.20", 1.2, "10"]]
