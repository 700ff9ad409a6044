-- Totals
SELECT g, count(*), count(n), count_if(n > 10), sum(n), avg(n), sum(d), avg(d), min(s), max(d), sum(DISTINCT n), avg(DISTINCT d), count(DISTINCT s)
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) GROUP BY g;
--> integer, bigint, bigint, bigint, bigint, double, decimal(38, 2), decimal(3, 2), varchar(1), decimal(3, 2), bigint, decimal(3, 2), bigint | [[2, 2, 1, 1, 70, 70.0, "-5.05", "-2.53", "a", "-2.50", 70, "-2.53", 2], [1, 4, 4, 2, 95, 23.75, "12.24", "4.08", "a", "9.99", 85, "4.08", 2], [3, 1, 0, 0, null, null, null, null, null, null, null, null, 0]]
SELECT sum(r), avg(r), sum(DISTINCT r), sum(i), avg(i), sum(m), avg(m), sum(b)
FROM (VALUES (REAL '1.5', INTERVAL '1' DAY, INTERVAL '1' MONTH, TINYINT '127'), (REAL '1', INTERVAL '2' DAY, INTERVAL '2' MONTH, TINYINT '127')) t(r, i, m, b);
--> real, real, real, INTERVAL DAY TO SECOND, INTERVAL DAY TO SECOND, INTERVAL YEAR TO MONTH, INTERVAL YEAR TO MONTH, bigint | [[2.5, 1.25, 2.5, "3 00:00:00.000", "1 12:00:00.000", "0-3", "0-2", 254]]
SELECT sum(x) FROM (VALUES 9223372036854775807, 1) t(x); --> fails NUMERIC_OVERFLOW: sum
SELECT count(*), count_if(x > 0), sum(x), min(x), max_by(x, x), array_agg(x), histogram(x), approx_distinct(x), checksum(x), stddev(x), bool_and(x > 0), approx_percentile(x, 0.5), max(x, 2)
FROM (VALUES 1) t(x) WHERE x = 0;
--> bigint, bigint, bigint, integer, integer, array(integer), map(integer, bigint), bigint, varbinary, double, boolean, bigint, array(integer) | [[0, 0, null, null, null, null, null, 0, null, null, null, null, null]]

-- Extremes. NaN loses to any number.
SELECT max(x), min(x), max_by(y, x), min_by(y, x), max(x, 2), min(x, 2), count(DISTINCT x) FROM (VALUES (1e0, 'a'), (nan(), 'b'), (0e0 / 0, 'c'), (-2e0, 'd')) t(x, y);
--> double, double, varchar(1), varchar(1), array(double), array(double), bigint | [[1.0, -2.0, "a", "d", [1.0, -2.0], [-2.0, 1.0], 3]]
SELECT g, max(x), min(x) FROM (VALUES (1, nan()), (2, 0e0 / 0), (2, -infinity())) t(g, x) GROUP BY g;
--> integer, double, double | [[1, "NaN", "NaN"], [2, "-Infinity", "-Infinity"]]
SELECT g, max_by(s, d), min_by(s, d), max_by(i, d, 2), min(n, 2), arbitrary(g), any_value(n) IS NULL FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) GROUP BY g;
--> integer, varchar(1), varchar(1), array(integer), array(integer), integer, boolean | [[1, "b", "b", [7, 1], [10, 10], 1, false], [3, null, null, null, null, 3, true], [2, "c", "a", [4, 5], [70], 2, false]]
SELECT max(a), min(r), max(z), min(u), max(b), min(NULL), max_by(m, a), count(DISTINCT z), count(DISTINCT a), count(DISTINCT m) FROM (VALUES
  (ARRAY[1, 2], ROW(1, 'b'), TIMESTAMP '2024-01-01 12:00 Asia/Tokyo', UUID 'f2151fd2-7586-11e9-8f9e-2a86e4085a59', true, MAP(ARRAY[1, 2], ARRAY[2, 3])),
  (ARRAY[2], ROW(1, 'a'), TIMESTAMP '2024-01-01 11:00 UTC', UUID '12151fd2-7586-11e9-8f9e-2a86e4085a59', false, MAP(ARRAY[2, 1], ARRAY[3, 2]))) t(a, r, z, u, b, m);
--> array(integer), row(integer, varchar(1)), timestamp(0) with time zone, uuid, boolean, unknown, map(integer, integer), bigint, bigint, bigint | [[[2], [1, "a"], "2024-01-01 11:00:00 UTC", "12151fd2-7586-11e9-8f9e-2a86e4085a59", true, null, {"2": 3, "1": 2}, 2, 2, 1]]
SELECT max(x, 0) FROM (VALUES 1) t(x); --> fails INVALID_VALUE: from 1 to 10000
SELECT max(MAP()); --> fails INVALID_QUERY: have no order

-- Collections. Each call has an order of its own.
SELECT g, array_agg(n ORDER BY i), array_agg(s ORDER BY d DESC NULLS FIRST, i), array_agg(DISTINCT n ORDER BY n DESC), array_agg(i ORDER BY i) FILTER (WHERE n > 10),
  listagg(s, ', ') WITHIN GROUP (ORDER BY i DESC), listagg(DISTINCT s) WITHIN GROUP (ORDER BY s)
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) GROUP BY g;
--> integer, array(integer), array(varchar(1)), array(integer), array(integer), varchar, varchar | [[1, [10, 30, 10, 45], [null, "b", "a", "b"], [45, 30, 10], [2, 7], "b, b, a", "ab"], [3, [null], [null], [null], null, null, null], [2, [null, 70], ["c", "a"], [70, null], [5], "a, c", "ac"]]
SELECT array_agg(n ORDER BY i), array_agg(n ORDER BY i DESC), array_agg(ROW(s, ARRAY[d]) ORDER BY -i), array_agg(NULL) FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s);
--> array(integer), array(integer), array(row(varchar(1), array(decimal(3, 2)))), array(unknown) | [[[10, 30, 10, null, 70, null, 45], [45, null, 70, null, 10, 30, 10], [["b", ["9.99"]], [null, [null]], ["a", ["-2.55"]], ["c", ["-2.50"]], [null, [null]], ["b", ["1.00"]], ["a", ["1.25"]]], [null, null, null, null, null, null, null]]]
SELECT g, histogram(s), map_agg(i, s), map_agg(s, g), transform_values(multimap_agg(s, n), (k, v) -> array_sort(v)), map_union(MAP(ARRAY[i, 0], ARRAY[n, g]))
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) GROUP BY g;
--> integer, map(varchar(1), bigint), map(integer, varchar(1)), map(varchar(1), integer), map(varchar(1), array(integer)), map(integer, integer) | [[1, {"a": 1, "b": 2}, {"1": "a", "2": "b", "3": null, "7": "b"}, {"a": 1, "b": 1}, {"a": [10], "b": [30, 45]}, {"1": 10, "0": 1, "2": 30, "3": 10, "7": 45}], [3, null, {"6": null}, null, null, {"6": null, "0": 3}], [2, {"c": 1, "a": 1}, {"4": "c", "5": "a"}, {"c": 2, "a": 2}, {"c": [null], "a": [70]}, {"4": null, "0": 2, "5": 70}]]
SELECT length(l), substr(l, -12) FROM (SELECT listagg(rpad('', 1000, 'x'), ',' ON OVERFLOW TRUNCATE '~' WITH COUNT) WITHIN GROUP (ORDER BY i) l FROM UNNEST(sequence(1, 2000)) t(i));
--> bigint, varchar | [[1048053, "xxxxx,~(953)"]]
SELECT listagg(rpad('', 1000, 'x')) WITHIN GROUP (ORDER BY i) FROM UNNEST(sequence(1, 2000)) t(i); --> fails INVALID_VALUE: longer than
SELECT g, reduce_agg(n, 1, (a, b) -> a * b, (a, b) -> a * b) FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) GROUP BY g;
--> integer, integer | [[1, 135000], [3, null], [2, 70]]

-- Bits
SELECT g, bitwise_and_agg(n), bitwise_or_agg(n), bitwise_xor_agg(n), bitwise_xor_agg(DISTINCT n), bool_and(n > 10), bool_or(n > 45), every(s < 'c') FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) GROUP BY g;
--> integer, bigint, bigint, bigint, bigint, boolean, boolean, boolean | [[2, 70, 70, 70, 70, true, true, false], [1, 8, 63, 51, 57, false, false, true], [3, null, null, null, null, null, null, null]]
SELECT checksum(n), checksum(d), checksum(s), checksum(n > 10), checksum(n * 1e0), checksum(CAST(n AS real)), checksum(CAST(d AS decimal(30,2))), checksum(ARRAY[n, i]), checksum(ROW(n, s)),
  checksum(CAST(s AS char(3))), checksum(date_add('day', n, DATE '2024-01-01')), checksum(date_add('day', n, TIMESTAMP '2024-01-01 00:00:00.123')), checksum(MAP(ARRAY[i], ARRAY[s])),
  checksum(date_add('day', n, TIMESTAMP '2024-01-01 00:00:00.123 UTC')), checksum(date_add('hour', n, TIME '00:00:00.123')), checksum(CAST(n AS tinyint)), checksum(CAST(-n AS smallint))
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s);
--> varbinary, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary, varbinary | [["C7aBZxLSRZs=", "YuoOyiMhQ5g=", "feba1l2Vfbc=", "AZ9OHlsdQZA=", "UX/kHCxC7eg=", "nagMODN0Yv8=", "vw0acV2pmVY=", "LSpd/1BU7Wo=", "/enGiuPvwvs=", "feba1l2Vfbc=", "hXUaiFfCgqY=", "uFyh4E37JiY=", "Yby6PRJUmq4=", "BuRfpEChhvw=", "eTS0jG5SXAM=", "C7aBZxLSRZs=", "6NB9rYlULGY="]]

-- Statistics
SELECT g, variance(n), var_pop(n), stddev(d), stddev_pop(n), stddev(DISTINCT n), skewness(n), kurtosis(n), geometric_mean(n), corr(n * 1e0, i), covar_pop(n * 1e0, i), covar_samp(n * 1e0, i),
  regr_slope(n * 1e0, i), regr_intercept(n * 1e0, i), corr(n * 1e0, g)
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) GROUP BY g; --> approx integer, double, double, double, double, double, double, double, double, double, double, double, double, double, double | [[1, 289.5833333333333, 217.1875, 5.119736321335309, 14.737282653189496, 17.55942292142123, 0.3624634706689946, -2.492417576729986, 19.16829312738818, 0.7913570566810408, 26.5625, 35.416666666666664, 5.120481927710843, 7.108433734939759, null], [3, null, null, null, null, null, null, null, null, null, null, null, null, null, null], [2, null, 0.0, 0.03535533905932725, 0.0, null, null, null, 70.00000000000003, null, 0.0, null, null, null, null]]
SELECT var_pop(1e9 + i), skewness(i * i), kurtosis(i * i), typeof(corr(i, i)), typeof(geometric_mean(1.5)) FROM UNNEST(sequence(1, 10000)) t(i); --> approx double, double, double, varchar, varchar | [[8333333.25, 0.6388226422720141, -0.8570316976009504, "real", "real"]]
SELECT median(n), percentile_cont(0.25) WITHIN GROUP (ORDER BY n), percentile_disc(0.5) WITHIN GROUP (ORDER BY d), percentile_disc(0.5) WITHIN GROUP (ORDER BY i / 2 DESC),
  mode() WITHIN GROUP (ORDER BY s), mode() WITHIN GROUP (ORDER BY s DESC), string_agg(s, '-' ORDER BY i), string_agg(DISTINCT s, '' ORDER BY s DESC), first_value(s ORDER BY i), last_value(n ORDER BY i), regr_count(n, d)
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s);
--> extension double, double, decimal(3, 2), integer, varchar(1), varchar(1), varchar, varchar, varchar(1), integer, bigint | [[30.0, 10.0, "1.00", 2, "a", "b", "a-b-c-a-b", "cba", "a", 45, 4]]

-- Estimates are exact for few values, and keep their error for many.
SELECT g, approx_distinct(s), approx_distinct(n, 0.01), approx_percentile(n, 0.5), approx_percentile(n * 1e0, ARRAY[0, 0.3, 0.75, 1]), approx_percentile(d, 0.5), approx_most_frequent(2, n / 40, 10)
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) GROUP BY g;
--> integer, bigint, bigint, bigint, array(double), real, map(bigint, bigint) | [[2, 2, 1, 70, [70.0, 70.0, 70.0, 70.0], -2.5, {"1": 1}], [1, 2, 3, 30, [10.0, 10.0, 45.0, 45.0], 1.25, {"0": 3, "1": 1}], [3, 0, 0, null, null, null, null]]
SELECT numeric_histogram(3, x) FROM (VALUES 1e0, 2, 10, 11, 12, 100) t(x);
--> map(double, double) | [[{"1.5": 2.0, "11.0": 3.0, "100.0": 1.0}]]
SELECT abs(approx_distinct(a * 1000 + b) / 3e5 - 1) < 0.05, abs(approx_distinct(a + b) / 1299e0 - 1) < 0.05, abs(approx_distinct(a * 1000 + b, 0.005) / 3e5 - 1) < 0.015,
  abs(approx_percentile(a * 1000 + b, 0.5) - 151000) < 3000, abs(approx_percentile(a * 1000 + b, 0.999) - 300700) < 300, abs(approx_percentile(b, b, 0.25) - 500) < 10,
  array_sort(map_keys(approx_most_frequent(2, if(b <= 300, b % 2, a * 1000 + b), 100)))
FROM UNNEST(sequence(1, 300)) x(a), UNNEST(sequence(1, 1000)) y(b);
--> boolean, boolean, boolean, boolean, boolean, boolean, array(bigint) | [[true, true, true, true, true, true, [0, 1]]]
SELECT approx_percentile(x, 1.5) FROM (VALUES 1) t(x); --> fails INVALID_VALUE: between 0 and 1

-- Every aggregate takes a moving frame, which may be empty.
SELECT i, max_by(s, d) OVER w, array_agg(n) OVER w, bool_and(n > 10) OVER w, count_if(n > 10) OVER w, approx_distinct(n) OVER w, histogram(s) OVER w, stddev(n) OVER w, avg(d) OVER w,
  bitwise_xor_agg(n) OVER w, min(n, 2) OVER w, max(n * 1e0) OVER w, min(ARRAY[i]) OVER w, checksum(n) OVER w, approx_percentile(n, 0.5) OVER w
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) WINDOW w AS (ORDER BY i ROWS BETWEEN 3 PRECEDING AND 1 PRECEDING); --> approx integer, varchar(1), array(integer), boolean, bigint, bigint, map(varchar(1), bigint), double, decimal(3, 2), bigint, array(integer), double, array(integer), varbinary, bigint | [[1, null, null, null, 0, 0, null, null, null, null, null, null, null, null, null], [2, "a", [10], false, 0, 1, {"a": 1}, null, "1.25", 10, [10], 10.0, [1], "7g7pJwfDR7Q=", 10], [3, "a", [10, 30], false, 1, 2, {"a": 1, "b": 1}, 14.142135623730951, "1.13", 20, [10, 30], 30.0, [1], "Fzo2VRyHwrA=", 30], [4, "a", [10, 30, 10], false, 1, 2, {"a": 1, "b": 1}, 11.547005383792516, "1.13", 30, [10, 10], 30.0, [1], "BUkffSNKCmU=", 10], [5, "b", [30, 10, null], false, 1, 2, {"c": 1, "b": 1}, 14.142135623730951, "-0.75", 20, [10, 30], 30.0, [2], "ngQi280A+k4=", 30], [6, "c", [10, null, 70], false, 1, 2, {"a": 1, "c": 1}, 42.42640687119285, "-2.53", 76, [10, 70], 70.0, [3], "ChL71dyi9HE=", 70], [7, "c", [null, 70, null], true, 1, 1, {"a": 1, "c": 1}, null, "-2.53", 70, [70], 70.0, [4], "o839M4dZ5Fs=", 70]]
SELECT i, array_agg(n) OVER (PARTITION BY g ORDER BY i), max_by(i, d) OVER (PARTITION BY g), var_pop(n) OVER (ORDER BY i ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING),
  skewness(DISTINCT n) OVER (ORDER BY i ROWS 5 PRECEDING), sum(DISTINCT n * 1e0) OVER (ORDER BY i ROWS 2 PRECEDING), count(DISTINCT s) OVER (ORDER BY i ROWS 2 PRECEDING)
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s); --> approx integer, array(integer), integer, double, double, double, bigint | [[4, [null], 4, 156.25, null, 40.0, 2], [5, [null, 70], 4, 156.25, 0.3818017741606063, 80.0, 2], [1, [10], 7, 515.9999999999999, null, 10.0, 1], [2, [10, 30], 7, 479.68749999999994, null, 40.0, 2], [3, [10, 30, 10], 7, 605.5555555555555, null, 40.0, 2], [7, [10, 30, 10, 45], 7, 0.0, 0.1505835237405973, 115.0, 2], [6, [null], null, 0.0, 0.3818017741606063, 70.0, 2]]
SELECT sum(x) OVER (ORDER BY i ROWS 1 PRECEDING) FROM (VALUES (1, 1e30), (2, 1e0), (3, 2e0), (4, infinity()), (5, 3e0), (6, 4e0)) t(i, x);
--> extension double | [[1e30], [1e30], [3.0], ["Infinity"], ["Infinity"], [7.0]]

-- Stored sketches have Trino's bytes.
SELECT CAST(approx_set(x) AS varbinary), CAST(approx_set(x * 1e0) AS varbinary), CAST(approx_set(CAST(x AS varchar)) AS varbinary), CAST(make_set_digest(x) AS varbinary),
  CAST(empty_approx_set() AS varbinary), cardinality(approx_set(x)), hash_counts(make_set_digest(x))
FROM (VALUES 1, 2, 2, NULL) t(x);
--> varbinary, varbinary, varbinary, varbinary, varbinary, bigint, map(bigint, smallint) | [["AgwCAIADRACAIAje", "AgwCAAHwyTsA9L/u", "AgwCAICSdknAu/tx", "AQwAAAACCwIAgANEAIAgCN4AIAAAAgAAAKjAdmygIAjeSsQF+7cDRAACAAEA", "AgwAAA==", 2, {"-2447670524089286488": 2, "19144387141682250": 1}]]
SELECT md5(CAST(approx_set(a * 1000 + b) AS varbinary)), md5(CAST(CAST(CAST(approx_set(a) AS P4HyperLogLog) AS HyperLogLog) AS varbinary)) FROM UNNEST(sequence(1, 100)) x(a), UNNEST(sequence(1, 1000)) y(b);
--> varbinary, varbinary | [["zcgJlK7i6/Gs2sT0I49N1Q==", "g8WUCUN1rH+2YUHeebprMQ=="]]
SELECT abs(cardinality(merge(CAST(s AS HyperLogLog))) / 1e4 - 1) < 0.05, cardinality(merge_set_digest(d)), abs(value_at_quantile(merge(CAST(t AS tdigest)), 0.9) - 9000) < 300
FROM (SELECT CAST(approx_set(i) AS varbinary) s, make_set_digest(i % 50) d, CAST(tdigest_agg(i) AS varbinary) t FROM UNNEST(sequence(1, 10000)) t(i) GROUP BY i / 3000);
--> boolean, bigint, boolean | [[true, 50, true]]
SELECT intersection_cardinality(a, b), jaccard_index(a, b) FROM (SELECT make_set_digest(x) a, make_set_digest(x + 2) b FROM (VALUES 1, 2, 3, 4) t(x));
--> bigint, double | [[2, 0.25]]
SELECT value_at_quantile(q, 0.5), values_at_quantiles(q, ARRAY[0, 0.25, 1]), quantile_at_value(q, 30), quantile_at_value(q, 99), value_at_quantile(w, 0.5), values_at_quantiles(t, ARRAY[0.1, 0.5]), typeof(q)
FROM (SELECT qdigest_agg(x) q, qdigest_agg(x * 1e0, x) w, tdigest_agg(x) t FROM (VALUES 10, 20, 30, 40, 50) t(x));
--> bigint, array(bigint), double, double, double, array(double), varchar | [[30, [10, 20, 50], 0.4, null, 40.0, [10.0, 30.0], "qdigest(bigint)"]]
SELECT cardinality(CAST(X'030c00' AS HyperLogLog)); --> fails INVALID_VALUE: not those of a sketch
SELECT cardinality(make_set_digest(d)) FROM (VALUES DATE '2001-08-22', DATE '2001-08-22', DATE '2001-08-23') t(d);
--> bigint | [[2]]

-- The total of long decimals may pass 128 bits on its way to their mean.
SELECT avg(n), avg(-n), avg(DISTINCT n) FROM (VALUES DECIMAL '99999999999999999999999999999999999999', DECIMAL '99999999999999999999999999999999999998', DECIMAL '99999999999999999999999999999999999999', DECIMAL '99999999999999999999999999999999999998', NULL) t(n);
--> decimal(38, 0), decimal(38, 0), decimal(38, 0) | [["99999999999999999999999999999999999999", "-99999999999999999999999999999999999999", "99999999999999999999999999999999999999"]]
SELECT k, avg(n), avg(n) FILTER (WHERE n < 0) FROM (VALUES (1, DECIMAL '999999999999999999999999999999999999.99'), (1, DECIMAL '999999999999999999999999999999999999.98'), (2, -0.01), (2, -0.02), (3, NULL)) t(k, n) GROUP BY k;
--> extension integer, decimal(38, 2), decimal(38, 2) | [[1, "999999999999999999999999999999999999.99", null], [2, "-0.02", "-0.02"], [3, null, null]]
SELECT avg(n) OVER (ORDER BY k ROWS 1 PRECEDING), avg(n) OVER () FROM (VALUES (1, DECIMAL '99999999999999999999999999999999999999'), (2, DECIMAL '99999999999999999999999999999999999990'), (3, 1)) t(k, n);
--> decimal(38, 0), decimal(38, 0) | [["99999999999999999999999999999999999999", "66666666666666666666666666666666666663"], ["99999999999999999999999999999999999995", "66666666666666666666666666666666666663"], ["49999999999999999999999999999999999996", "66666666666666666666666666666666666663"]]
SELECT k, count(DISTINCT n), count(DISTINCT x) FROM (VALUES (1, 1, NULL), (1, 2, NULL), (2, 3, NULL)) t(k, x, n) GROUP BY k;
--> integer, bigint, bigint | [[1, 0, 2], [2, 0, 1]]

-- Maps are filled in the order that is asked for.
SELECT multimap_agg(k, v ORDER BY n DESC), map_agg(k, v ORDER BY n DESC), map_agg(k, v ORDER BY n)
FROM (VALUES (1, 'a', 'x', 2), (1, 'a', 'y', 3), (1, 'a', 'z', 1), (2, 'b', 'v', 4), (2, 'b', 'w', 5)) t(g, k, v, n);
--> map(varchar(1), array(varchar(1))), map(varchar(1), varchar(1)), map(varchar(1), varchar(1)) | [[{"a": ["y", "x", "z"], "b": ["w", "v"]}, {"a": "y", "b": "w"}, {"a": "z", "b": "v"}]]
SELECT multimap_agg(k, v ORDER BY n), map_agg(k, v ORDER BY n DESC) FILTER (WHERE n <> 3)
FROM (VALUES (1, 'a', 'x', 2), (1, 'a', 'y', 3), (1, 'a', 'z', 1), (2, 'b', 'v', 4), (2, 'b', 'w', 5)) t(g, k, v, n) GROUP BY g;
--> map(varchar(1), array(varchar(1))), map(varchar(1), varchar(1)) | [[{"a": ["z", "x", "y"]}, {"a": "x"}], [{"b": ["v", "w"]}, {"b": "w"}]]
SELECT multimap_agg(DISTINCT g, v ORDER BY v DESC)
FROM (VALUES (1, 'a', 'x', 2), (1, 'a', 'y', 3), (1, 'a', 'z', 1), (2, 'b', 'v', 4), (2, 'b', 'w', 5)) t(g, k, v, n);
--> map(integer, array(varchar(1))) | [[{"2": ["w", "v"], "1": ["z", "y", "x"]}]]
SELECT multimap_agg(k, v ORDER BY n DESC) OVER (PARTITION BY k), map_agg(g, v ORDER BY n DESC) OVER (ORDER BY v ROWS 1 PRECEDING)
FROM (VALUES (1, 'a', 'x', 2), (1, 'a', 'y', 3), (1, 'a', 'z', 1), (2, 'b', 'v', 4), (2, 'b', 'w', 5)) t(g, k, v, n);
--> map(varchar(1), array(varchar(1))), map(integer, varchar(1)) | [[{"a": ["y", "x", "z"]}, {"2": "w", "1": "x"}], [{"a": ["y", "x", "z"]}, {"1": "y"}], [{"a": ["y", "x", "z"]}, {"1": "y"}], [{"b": ["w", "v"]}, {"2": "v"}], [{"b": ["w", "v"]}, {"2": "w"}]]
SELECT map_union(MAP(ARRAY[k], ARRAY[v]) ORDER BY n DESC)
FROM (VALUES (1, 'a', 'x', 2), (1, 'a', 'y', 3), (1, 'a', 'z', 1), (2, 'b', 'v', 4), (2, 'b', 'w', 5)) t(g, k, v, n);
--> extension map(varchar(1), varchar(1)) | [[{"a": "y", "b": "w"}]]

-- A row is no zoned time, whatever its fields are called.
SELECT count(DISTINCT r), count(DISTINCT n), max(r)
FROM (SELECT n, CAST(ROW(t, o) AS row("time" time(0), "offset" smallint)) r
      FROM (VALUES (1, TIME '00:00:00', 0), (2, TIME '01:00:00', 60)) v(n, t, o));
--> bigint, bigint, row(time time(0), offset smallint) | [[2, 2, ["01:00:00", 60]]]
SELECT max(r).zone, cardinality(histogram(r)), max_by(r.zone, ARRAY[r])
FROM (SELECT {instant: TIMESTAMP '2024-01-01 00:00:00.000 UTC', zone: z} r FROM (VALUES 'west-a', 'west-b') v(z));
--> extension varchar(6), bigint, varchar(6) | [["west-b", 2, "west-b"]]

-- Only the final total must fit.
SELECT k, sum(d), sum(d) FILTER (WHERE k = 2)
FROM (VALUES (1, DECIMAL '90000000000000000000000000000000000000'), (1, DECIMAL '90000000000000000000000000000000000000'),
             (1, DECIMAL '-90000000000000000000000000000000000000'), (2, NULL)) t(k, d) GROUP BY k;
--> integer, decimal(38, 0), decimal(38, 0) | [[1, "90000000000000000000000000000000000000", null], [2, null, null]]
SELECT sum(d) FROM (VALUES (1, DECIMAL '90000000000000000000000000000000000000'), (1, DECIMAL '90000000000000000000000000000000000000')) t(k, d)
GROUP BY k; --> fails NUMERIC_OVERFLOW

SELECT checksum(TIMESTAMP '2024-01-01 00:00:00.000001 UTC'), checksum(TIMESTAMP '1960-01-01 00:00:00.000000001'),
       checksum(ROW(CHAR 'a  ', TIMESTAMP '2024-01-01 00:00:00.000000001 UTC')), checksum(MAP(ARRAY[CHAR 'a '], ARRAY[ARRAY[CHAR 'b ']]));
--> varbinary, varbinary, varbinary, varbinary | [["Rcp/LGCybUc=", "vRuoiLwmMDY=", "Bq/D5fSN5Vw=", "QPx5SP1+psw="]]

-- `DISTINCT` compares the arguments as they were written.
SELECT regr_count(DISTINCT y, x) FROM (VALUES (1, 1), (2, 1), (3, 4), (3, 4), (NULL, 5)) v(y, x); --> extension bigint | [[3]]
SELECT round(geometric_mean(DISTINCT x)) FROM (VALUES 9007199254740992, 9007199254740993, 1) v(x); --> double | [[43290557639.0]]

SELECT checksum(ROW(1, true)), checksum(ROW(ARRAY[false])), checksum(ROW(1, CAST(-1.5 AS decimal(20, 2)))),
       checksum(UUID '12151fd2-7586-11e9-8f9e-2a86e4085a59'), checksum(ROW(IPADDRESS '1.2.3.4'));
--> varbinary, varbinary, varbinary, varbinary, varbinary | [["XEWh+l4uJo8=", "9rOjsOsMSRM=", "ZoAHPY0uuiI=", "Hb9IhSbLumI=", "WqlLTFO7ZqE="]]
-- Beside other aggregates, the distinct values of unnested rows get groupings of their own.
SELECT k, count(DISTINCT x), sum(DISTINCT x) FILTER (WHERE x < 9), count(DISTINCT CAST(x AS varchar)), count(*)
FROM (VALUES 1, NULL) t(k), UNNEST(ARRAY[0e0, -0e0, nan(), -nan(), 2e0, NULL]) u(x) GROUP BY k;
--> integer, bigint, double, bigint, bigint | [[null, 3, 2.0, 4, 6], [1, 3, 2.0, 4, 6]]

-- Quantile digests. tests/test_stored_digests.py passes large ones between the engines.
SELECT values_at_quantiles(q, ARRAY[1, 0, 0.5]), quantile_at_value(q, 0e0), quantile_at_value(q, -1e0), quantile_at_value(q, -2e0) FROM (SELECT qdigest_agg(x) q FROM (VALUES nan(), -0e0, 0e0, infinity(), -1e0, NULL) t(x));
--> array(double), double, double, double | [[["NaN", -1.0, 0.0], 0.4, 0.0, null]]
SELECT CAST(qdigest_agg(REAL '-1.5', 3, 0.25) AS varbinary), value_at_quantile(qdigest_agg(9007199254740993), 0.5), qdigest_agg(CAST(NULL AS bigint)) IS NULL;
--> varbinary, bigint, boolean | [["AAAAAAAAANA/AAAAAAAAAAAAAAAAAAAAAP//P8D///////8/wP////8BAAAAAAAAAAAAAAhA//8/wP///38=", 9007199254740993, true]]
SELECT qdigest_agg(1, 0); --> fails INVALID_VALUE: must be positive
SELECT qdigest_agg(1, 1, 1); --> fails INVALID_VALUE: between 0 and 1
SELECT value_at_quantile(CAST(X'007b14ae47' AS qdigest(bigint)), 0.5); --> fails INVALID_VALUE: not those of a sketch
-- An earlier release stored these bytes, a t-digest's, for the qdigest of -10, 20 and 30.
WITH stored(b) AS (VALUES from_base64('AAAAAAAAACTAAAAAAAAAPkAAAAAAAABZQAAAAAAAAAhAAwAAAAAAAAAAACTAAAAAAAAANEAAAAAAAAA+QAAAAAAAAPA/AAAAAAAA8D8AAAAAAADwPw=='))
SELECT value_at_quantile(CAST(b AS qdigest(real)), 0), value_at_quantile(CAST(b AS qdigest(double)), 0.5),
  CAST(CAST(b AS qdigest(bigint)) AS varbinary) = (SELECT CAST(qdigest_agg(x) AS varbinary) FROM (VALUES -10, 20, 30) t(x)),
  (SELECT values_at_quantiles(merge(q), ARRAY[0, 0.5, 1]) FROM (SELECT CAST(b AS qdigest(bigint)) q FROM stored UNION ALL SELECT qdigest_agg(40, 1, 0.001)))
FROM stored;
--> extension real, double, boolean, array(bigint) | [[-10.0, 20.0, true, [-10, 30, 40]]]
