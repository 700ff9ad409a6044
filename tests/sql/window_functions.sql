SELECT i, row_number() OVER (ORDER BY i), rank() OVER w, dense_rank() OVER w, percent_rank() OVER w, cume_dist() OVER w, rank() OVER w - 2
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) WINDOW w AS (ORDER BY n);
--> integer, bigint, bigint, bigint, double, double, bigint | [[3, 3, 1, 1, 0.0, 0.2857142857142857, -1], [1, 1, 1, 1, 0.0, 0.2857142857142857, -1], [2, 2, 3, 2, 0.3333333333333333, 0.42857142857142855, 1], [7, 7, 4, 3, 0.5, 0.5714285714285714, 2], [5, 5, 5, 4, 0.6666666666666666, 0.7142857142857143, 3], [4, 4, 6, 5, 0.8333333333333334, 1.0, 4], [6, 6, 6, 5, 0.8333333333333334, 1.0, 4]]

-- A count may come from each row.
SELECT i, ntile(3) OVER w, ntile(10) OVER w, ntile(g) OVER w, ntile(n / 5) OVER w, ntile(NULL) OVER w FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) WINDOW w AS (ORDER BY i);
--> integer, bigint, bigint, bigint, bigint, bigint | [[1, 1, 1, 1, 1, null], [2, 1, 2, 1, 1, null], [3, 1, 3, 1, 1, null], [4, 2, 4, 1, null, null], [5, 2, 5, 2, 5, null], [6, 3, 6, 3, null, null], [7, 3, 7, 1, 7, null]]
SELECT ntile(0) OVER (ORDER BY x) FROM (VALUES 1) t(x); --> fails INVALID_VALUE: at least 1
SELECT i, lag(n) OVER w, lag(n, 1, n) OVER w, lead(n, 2, 0.5) OVER w, lag(n, 0) OVER w, lead(s, g) OVER w, lag(ARRAY[i], g, ARRAY[0]) OVER w, lead(i, 9223372036854775807, -1) OVER w, lag(NULL) OVER w
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) WINDOW w AS (ORDER BY i);
--> integer, integer, integer, decimal(11, 1), integer, varchar(1), array(integer), integer, unknown | [[1, null, 10, "10.0", 10, "b", [0], -1, null], [2, 10, 10, null, 30, null, [1], -1, null], [3, 30, 30, "70.0", 10, "c", [2], -1, null], [4, 10, 10, null, null, null, [2], -1, null], [5, null, null, "45.0", 70, "b", [3], -1, null], [6, 70, 70, "0.5", null, null, [3], -1, null], [7, null, null, "0.5", 45, null, [6], -1, null]]
SELECT i, lag(n) IGNORE NULLS OVER w, lead(n, 2, -1) IGNORE NULLS OVER w, lag(n, g, i) IGNORE NULLS OVER w, lead(n, g) IGNORE NULLS OVER w, lag(n, 0) IGNORE NULLS OVER w
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) WINDOW w AS (ORDER BY i);
--> integer, integer, integer, integer, integer, integer | [[1, null, 10, 1, 30, 10], [2, 10, 70, 10, 10, 30], [3, 30, 45, 30, 70, 10], [4, 10, 45, 30, 45, null], [5, 10, -1, 30, null, 70], [6, 70, -1, 30, null, null], [7, 70, -1, 70, null, 45]]
SELECT lag(x, NULL) OVER (ORDER BY x) FROM (VALUES 1) t(x); --> fails INVALID_VALUE: neither NULL nor negative
SELECT lead(x, -1) OVER (ORDER BY x) FROM (VALUES 1) t(x); --> fails INVALID_VALUE: neither NULL nor negative
SELECT i, first_value(n) OVER w, last_value(n) IGNORE NULLS OVER w, nth_value(n, 2) OVER w, nth_value(n, g) OVER w, nth_value(n, 2) IGNORE NULLS OVER w, nth_value(n, g) IGNORE NULLS OVER w,
  nth_value(n, NULL) OVER w, first_value(ROW(i, s)) OVER w
FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s) WINDOW w AS (ORDER BY i ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING);
--> integer, integer, integer, integer, integer, integer, integer, integer, row(integer, varchar(1)) | [[1, 10, 30, 30, 10, 30, 10, null, [1, "a"]], [2, 10, 10, 30, 10, 30, 10, null, [1, "a"]], [3, 30, 10, 10, 30, 10, 30, null, [2, "b"]], [4, 10, 70, null, null, 70, 70, null, [3, null]], [5, null, 70, 70, 70, null, null, null, [4, "c"]], [6, 70, 45, null, 45, 45, null, null, [5, "a"]], [7, null, 45, 45, null, null, 45, null, [6, null]]]
SELECT i, nth_value(s, g) OVER (PARTITION BY i % 2 ORDER BY i), lag(s, g) OVER (PARTITION BY i % 2 ORDER BY i DESC), row_number() OVER (PARTITION BY i % 2 ORDER BY i) FROM (VALUES (1, 1, 10, 1.25, 'a'), (2, 1, 30, 1.00, 'b'), (3, 1, 10, NULL, NULL), (4, 2, NULL, -2.50, 'c'), (5, 2, 70, -2.55, 'a'), (6, 3, NULL, NULL, NULL), (7, 1, 45, 9.99, 'b')) t(i, g, n, d, s);
--> integer, varchar(1), varchar(1), bigint | [[6, null, null, 3], [4, "c", null, 2], [2, "b", "c", 1], [7, "a", null, 4], [5, null, null, 3], [3, "a", "a", 2], [1, "a", null, 1]]
SELECT nth_value(x, 0) OVER (ORDER BY x) FROM (VALUES 1) t(x); --> fails INVALID_VALUE: at least 1

-- An argument does not fail for a row that the FILTER drops.
SELECT sum(10 / n) FILTER (WHERE n > 0) OVER (), array_agg(10 / n ORDER BY n) FILTER (WHERE n > 0) OVER (ORDER BY n ROWS 1 PRECEDING)
FROM (VALUES 0, 1) t(n); --> extension bigint, array(integer) | [[10, null], [10, [10]]]

-- The results of a window are in no order.
SELECT count(*) OVER (PARTITION BY x % 2 ORDER BY x ROWS 2 PRECEDING) n FROM (VALUES 1, 2, 3, 4) t(x) ORDER BY n LIMIT 2; --> bigint | [[1], [1]]
SELECT min(x) OVER (ORDER BY x ROWS 1 PRECEDING) n FROM (VALUES 1, 2, 3, 4) t(x) ORDER BY n DESC LIMIT 2; --> integer | [[3], [2]]
SELECT max(v) OVER (ORDER BY x) n FROM (VALUES (1, NULL), (2, 5), (3, 7)) t(x, v) ORDER BY n LIMIT 2; --> integer | [[5], [7]]
SELECT x, rank() OVER (ORDER BY n), count(*) OVER (PARTITION BY n)
FROM (SELECT x, count(*) OVER (PARTITION BY x % 2 ORDER BY x ROWS 2 PRECEDING) n FROM (VALUES 1, 2, 3, 4) t(x));
--> integer, bigint, bigint | [[1, 1, 2], [2, 1, 2], [3, 3, 2], [4, 3, 2]]
