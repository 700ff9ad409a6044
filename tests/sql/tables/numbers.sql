-- Exact, or an error.
SELECT 9223372036854775807 + 1; -- fails NUMERIC_OVERFLOW
SELECT id * 9223372036854775807 FROM small; -- fails NUMERIC_OVERFLOW
SELECT -(id - 9223372036854775807 - 1) FROM small; -- fails NUMERIC_OVERFLOW
SELECT CAST(2147483647 AS INT) + i FROM small; -- fails NUMERIC_OVERFLOW
SELECT 99999999999999999999999999999999999999 + id FROM small; -- fails NUMERIC_OVERFLOW
SELECT sum(id + 9223372036854775000) FROM big; -- fails NUMERIC_OVERFLOW
SELECT sum(CASE WHEN id < 250 THEN 9223372036854775807 ELSE -9223372036854775807 END) FROM big; -- gives 0
SELECT avg(id + 9223372036854775000) FROM big;
SELECT 2147483647 + 1; -- fails NUMERIC_OVERFLOW
SELECT 2147483648 + 1;

-- Division.
SELECT 7 / 2, -7 / 2, -7 % 2, 7.0 / 2, 1.0 / 300000;
SELECT 1 / id FROM small; -- fails DIVISION_BY_ZERO
SELECT 1.0 / id FROM small; -- fails DIVISION_BY_ZERO
SELECT 1e0 / 0; -- gives inf
SELECT count(*) FROM big WHERE CASE WHEN i <> 0 THEN 10 / i > 1 END;

-- Doubles beside decimals.
SELECT 1e-20 > 0.0, 1e20 > 0.0;
SELECT median(d), avg(d) FROM big;

-- Rounding.
SELECT round(0.975e0, 2), round(0.285e0, 2), round(0.125e0, 2), round(-0.975e0, 2), round(1250e0, -2), round(1e308, 2);
SELECT id, round(id / 200.0, 2), round(id / 2000e0, i) FROM big;
SELECT round(0.975, 2), round(2.5), CAST(2.5 AS INT), CAST(-2.5 AS INT);
SELECT CAST(2.5e0 AS INT); -- gives 3

-- A value that has left a frame leaves no trace.
SELECT sum(x) OVER w, avg(x) OVER w
FROM (VALUES (1, 1e20), (2, 1e0), (3, 1e0), (4, CAST('Infinity' AS DOUBLE)), (5, NULL), (6, NULL), (7, 2e0)) t(n, x)
WINDOW w AS (ORDER BY n ROWS 1 PRECEDING);
SELECT id, sum(f) OVER (PARTITION BY b ORDER BY id RANGE BETWEEN 2 FOLLOWING AND 9 FOLLOWING) FROM big;

-- Both zeros are one key, and so are all NaNs.
SELECT id, count(*) OVER (PARTITION BY f * 0), rank() OVER (ORDER BY CAST(f * 0 AS REAL)) FROM medium;
SELECT count(DISTINCT f * 0), count(DISTINCT CAST(f * 0 AS REAL)), avg(f) FROM medium;
SELECT id, count(DISTINCT f * 0) OVER (PARTITION BY b) FROM medium;
SELECT id FROM medium ORDER BY f * 0, id;
SELECT id FROM medium ORDER BY f * CAST('Infinity' AS DOUBLE) DESC, id LIMIT 5;
SELECT id, f * 0 * CAST('Infinity' AS DOUBLE) > 1, f * 0 * CAST('Infinity' AS DOUBLE) <= 1 FROM medium;

-- A large value leaves no trace in the frames after it.
SELECT n, stddev(x) OVER w, var_pop(x) OVER w, var_samp(x) OVER w, stddev_pop(x) OVER w
FROM (VALUES (1, 1e20), (2, 1e0), (3, 2e0), (4, 4e0), (5, NULL), (6, NULL), (7, NULL), (8, 2e0)) t(n, x)
WINDOW w AS (ORDER BY n ROWS 2 PRECEDING);
SELECT id, stddev(f) OVER (PARTITION BY b ORDER BY id RANGE BETWEEN 20 PRECEDING AND 9 FOLLOWING) FROM medium;
SELECT count(*) BETWEEN 70 AND 180 FROM big WHERE random() BETWEEN 0.25 AND 0.5;
SELECT * FROM (SELECT n, corr(y, x) OVER w, covar_pop(y, x) OVER w, covar_samp(y, x) OVER w, regr_slope(y, x) OVER w,
  regr_intercept(y, x) OVER w, regr_r2(y, x) OVER w, regr_avgx(y, x) OVER w, regr_avgy(y, x) OVER w,
  regr_sxx(y, x) OVER w, regr_syy(y, x) OVER w, regr_sxy(y, x) OVER w, regr_count(y, x) OVER w
FROM (VALUES (1, 1e20, -3e20), (2, 1e0, 5e0), (3, 2e0, 3e0), (4, 4e0, 9e0), (5, 7e0, 1e0), (6, NULL, 2e0), (7, 3e0, 4e0),
  (8, 8e0, 6e0), (9, 5e0, NULL), (10, 6e0, 7e0)) t(n, x, y)
WINDOW w AS (ORDER BY n ROWS 2 PRECEDING)) frames WHERE n > 3;
SELECT id, corr(f, id) OVER w, covar_samp(i, d) OVER w, regr_slope(f, id) OVER w FROM big
WINDOW w AS (ORDER BY id RANGE BETWEEN 20 PRECEDING AND 19 FOLLOWING);

-- A shift is a product or a quotient.
SELECT id << 3, id >> 2, id >> 64, id >> 65, 0 << 70, 1 << id FROM small;
SELECT -1 << 63, -8 >> 1, -8 >> 64; -- gives -9223372036854775808, -4, -1
SELECT 1 << 63; -- fails NUMERIC_OVERFLOW
SELECT id << 64 FROM small; -- fails NUMERIC_OVERFLOW
SELECT id << 61 FROM small; -- fails NUMERIC_OVERFLOW
SELECT 8 >> (id - 1) FROM small; -- fails NUMERIC_OVERFLOW

-- Percentiles have all their digits.
SELECT k, percentile_cont(0.9) WITHIN GROUP (ORDER BY i), percentile_cont(0.3) WITHIN GROUP (ORDER BY f DESC) FROM big GROUP BY k;
SELECT percentile_cont(0.123456789) WITHIN GROUP (ORDER BY id * 1000000), percentile_cont(1) WITHIN GROUP (ORDER BY i DESC) FROM big;
SELECT id, quantile_cont(i, 0.3) OVER (ORDER BY id ROWS 3 PRECEDING), quantile_cont(i, 0.3) OVER (ORDER BY id) FROM medium;
SELECT quantile_cont(DISTINCT i, 0.3), quantile_cont(i, 0.3) FILTER (WHERE k > 99) FROM big;

-- Ranks and lengths are bigints.
SELECT id, (row_number() OVER (ORDER BY id) - 1) / 4, rank() OVER (ORDER BY k) - rank() OVER (ORDER BY i), -ntile(3) OVER (ORDER BY id) FROM small;
SELECT array_length([1, 2, 3]) / 2, 9223372036854775808 / 4294967296; -- gives 1, 2147483648

-- Nothing is rounded to fit a window's type.
SELECT lag(i, 1, 0.5) OVER (ORDER BY id) FROM small;
SELECT lag(i, 1, 1 / 2.0) OVER (ORDER BY id) FROM small;
SELECT id, lag(i, 1, 0.0) OVER (ORDER BY id), lag(d, 1, 0) OVER (ORDER BY id) FROM small;
SELECT count(*) OVER (ORDER BY d RANGE 0.255 PRECEDING) FROM small;
SELECT id, count(*) OVER (ORDER BY d RANGE 0.25 PRECEDING) FROM medium;

-- Text is not rounded to the places of a decimal beside it. DuckDB does round it, so these answers are stated.
SELECT s = 0.1, s > 0.1, s BETWEEN 0.0 AND 0.1, s IN (0.1, 0.2), CASE s WHEN 0.1 THEN 1 ELSE 0 END, s = 0.140
FROM (VALUES ('0.14')) t(s); -- gives False, True, False, False, 0, True
SELECT d = '1.004', d < '1.004', d = '1', d IN (SELECT '1.004'), '1.004' IN (SELECT 1.00) FROM (VALUES (1.00)) t(d); -- gives False, True, True, False, False
SELECT count(*) FROM (SELECT CAST(d + 0.001 AS VARCHAR) AS s FROM medium) a JOIN big ON a.s = big.d; -- gives 0
SELECT count(*) FROM (SELECT CAST(d AS VARCHAR) AS s FROM medium) a JOIN big ON a.s = big.d;
SELECT coalesce(d, '0.50') FROM small;
SELECT coalesce(CAST(d AS VARCHAR), 0.0) FROM small; -- fails INVALID_QUERY
SELECT * FROM (VALUES ('0.25'), (0.5)) t; -- gives 0.25; 0.50
SELECT count(*) FROM small WHERE (CAST(d + 0.001 AS VARCHAR), id) = (d, id); -- gives 0
SELECT count(*) FROM small WHERE (CAST(d + 0.001 AS VARCHAR), id) IN (SELECT d, id FROM small); -- gives 0
SELECT CAST(d + 0.001 AS VARCHAR) FROM small INTERSECT SELECT d FROM small; -- fails INVALID_QUERY
SELECT count(*) FROM medium WHERE (s, d) IN (SELECT s, d FROM big);
