SELECT x, sum(x) OVER (), sum(x) OVER (ORDER BY x), rank() OVER (ORDER BY x DESC), count(*) OVER (PARTITION BY x % 2) FROM (VALUES 1, 2, 2, 3) t(x);
--> integer, bigint, bigint, bigint, bigint | [[2, 8, 5, 2, 2], [2, 8, 5, 2, 2], [3, 8, 8, 1, 2], [1, 8, 1, 4, 2]]
SELECT k, sum(sum(x)) OVER (ORDER BY k), rank() OVER (ORDER BY count(*)) FROM (VALUES (1, 1), (1, 2), (2, 5)) t(k, x) GROUP BY k;
--> integer, bigint, bigint | [[1, 3, 2], [2, 8, 1]]
SELECT x, sum(x) OVER w, sum(x) OVER (v ROWS 1 PRECEDING), count(*) OVER p FROM (VALUES 1, 2, 3, 5, 7) t(x)
WINDOW p AS (PARTITION BY x % 2), v AS (p ORDER BY x), w AS (v ROWS BETWEEN CURRENT ROW AND UNBOUNDED FOLLOWING);
--> integer, bigint, bigint, bigint | [[2, 2, 2, 1], [1, 16, 1, 4], [3, 15, 4, 4], [5, 12, 8, 4], [7, 7, 12, 4]]
SELECT count(*) OVER v, count(*) OVER w FROM (VALUES 1.2, 1.4) t(d) WINDOW v AS (PARTITION BY d), w AS (PARTITION BY CAST(d AS int));
--> bigint, bigint | [[1, 2], [1, 2]]
SELECT sum(x) OVER nope FROM (VALUES 1) t(x); --> fails INVALID_QUERY: window 'nope' does not exist
SELECT sum(x) OVER (w ORDER BY x) FROM (VALUES 1) t(x) WINDOW w AS (ORDER BY x); --> fails INVALID_QUERY
SELECT x FROM (VALUES 1) t(x) WHERE rank() OVER () = 1; --> fails INVALID_QUERY: use QUALIFY
SELECT sum(rank() OVER ()) OVER () FROM (VALUES 1) t(x); --> fails INVALID_QUERY
SELECT round(sum(x)) OVER () FROM (VALUES 1) t(x); --> fails INVALID_QUERY: takes no OVER
SELECT count(*) OVER (PARTITION BY x) FROM (VALUES 0e0, -0e0, nan(), nan(), 1e0) t(x);
--> bigint | [[2], [2], [1], [2], [2]]
SELECT rank() OVER (ORDER BY NULL), count(*) OVER (PARTITION BY 1 ORDER BY 1) FROM (VALUES 1, 2);
--> bigint, bigint | [[1, 2], [1, 2]]
SELECT sum(x + (SELECT 10)) OVER (ORDER BY x IN (SELECT 1)), rank() OVER (ORDER BY x) IN (SELECT 2) FROM (VALUES 1, 2) t(x);
--> bigint, boolean | [[23, false], [12, true]]
SELECT x, count(DISTINCT x) OVER (), array_agg(x) OVER (ORDER BY x) FROM (VALUES 1, 1, 2) t(x);
--> integer, bigint, array(integer) | [[1, 2, [1, 1]], [1, 2, [1, 1]], [2, 2, [1, 1, 2]]]
SELECT sum(x) FILTER (WHERE x > 1) OVER (ORDER BY x) FROM (VALUES 1, 2, 3) t(x); --> extension bigint | [[null], [2], [5]]
SELECT n, lag(x) IGNORE NULLS OVER w, lead(x) IGNORE NULLS OVER w, last_value(x) IGNORE NULLS OVER w, nth_value(x, 2) IGNORE NULLS OVER w
FROM (VALUES (1, 5), (2, NULL), (3, 7), (4, NULL)) t(n, x) WINDOW w AS (ORDER BY n);
--> integer, integer, integer, integer, integer | [[1, null, 7, 5, null], [2, 5, 7, 5, null], [3, 5, null, 7, 7], [4, 7, null, 7, 7]]
SELECT x, lag(x, 1, -x) OVER (ORDER BY x) FROM (VALUES 1, 2) t(x); --> integer, integer | [[1, -1], [2, 1]]
SELECT x, bool_and(x <> 2) OVER (ORDER BY x ROWS 1 PRECEDING) FROM (VALUES 1, 2, 3, 4) t(x);
--> integer, boolean | [[1, true], [2, false], [3, false], [4, true]]

-- Frames.
SELECT x, sum(x) OVER (ORDER BY x ROWS BETWEEN 2 PRECEDING AND 1 PRECEDING), sum(x) OVER (ORDER BY x ROWS BETWEEN 1 FOLLOWING AND 9 FOLLOWING) FROM (VALUES 1, 2, 4) t(x);
--> integer, bigint, bigint | [[1, null, 6], [2, 1, 4], [4, 3, null]]
SELECT x, count(*) OVER (ORDER BY x GROUPS BETWEEN 1 PRECEDING AND CURRENT ROW) FROM (VALUES 1, 1, 5, 9, 9, NULL) t(x);
--> integer, bigint | [[1, 2], [1, 2], [5, 3], [9, 3], [9, 3], [null, 3]]
SELECT x, count(*) OVER (RANGE BETWEEN CURRENT ROW AND CURRENT ROW), count(*) OVER (ORDER BY x, -x RANGE CURRENT ROW) FROM (VALUES 1, 1, 2) t(x);
--> integer, bigint, bigint | [[1, 3, 2], [1, 3, 2], [2, 3, 1]]
SELECT x, count(*) OVER (ORDER BY x DESC RANGE BETWEEN 1 PRECEDING AND 2 FOLLOWING) FROM (VALUES 1, 2, 4, NULL) t(x);
--> integer, bigint | [[4, 2], [2, 2], [1, 2], [null, 1]]
SELECT x, count(*) OVER (ORDER BY x RANGE 1.5 PRECEDING) FROM (VALUES 1, 2, 4) t(x); --> extension integer, bigint | [[1, 1], [2, 2], [4, 1]]
SELECT x, count(*) OVER (ORDER BY x RANGE 0.25 PRECEDING) FROM (VALUES 1.0, 1.2, 1.5) t(x);
--> decimal(2, 1), bigint | [["1.0", 1], ["1.2", 2], ["1.5", 1]]
SELECT x, count(*) OVER (ORDER BY x RANGE 1 PRECEDING) FROM (VALUES 1e0, 1.5e0, 3e0) t(x);
--> double, bigint | [[1.0, 1], [1.5, 2], [3.0, 1]]
SELECT count(*) OVER (ORDER BY x RANGE BETWEEN CURRENT ROW AND 5 FOLLOWING) FROM (VALUES 9223372036854775807, NULL) t(x); --> extension bigint | [[1], [1]]
SELECT d, count(*) OVER (ORDER BY d RANGE INTERVAL '2' DAY PRECEDING), count(*) OVER (ORDER BY d RANGE INTERVAL '1' MONTH PRECEDING)
FROM (VALUES DATE '2024-01-31', DATE '2024-02-02', DATE '2024-03-01') t(d);
--> date, bigint, bigint | [["2024-01-31", 1, 1], ["2024-02-02", 2, 2], ["2024-03-01", 1, 2]]
SELECT t, count(*) OVER (ORDER BY t RANGE INTERVAL '90' MINUTE PRECEDING), count(*) OVER (ORDER BY t DESC RANGE INTERVAL '1' YEAR PRECEDING)
FROM (VALUES TIMESTAMP '2024-01-01 00:00:00', TIMESTAMP '2024-01-01 01:30:00', TIMESTAMP '2025-01-01 01:00:00') t(t);
--> timestamp(0), bigint, bigint | [["2025-01-01 01:00:00", 1, 1], ["2024-01-01 01:30:00", 2, 2], ["2024-01-01 00:00:00", 1, 2]]
SELECT count(*) OVER (ORDER BY t RANGE INTERVAL '1' HOUR PRECEDING) FROM (VALUES TIMESTAMP '2024-01-01 12:00 UTC', TIMESTAMP '2024-01-01 14:00 +01:00') t(t);
--> bigint | [[1], [2]]
SELECT count(*) OVER (ORDER BY d RANGE 1 PRECEDING) FROM (VALUES DATE '2024-01-31') t(d); --> fails INVALID_QUERY: INTERVAL '6' DAY
SELECT count(*) OVER (ORDER BY d RANGE INTERVAL '1' HOUR PRECEDING) FROM (VALUES DATE '2024-01-31') t(d); --> fails INVALID_QUERY: whole days
SELECT count(*) OVER (ORDER BY s RANGE 1 PRECEDING) FROM (VALUES 'a') t(s); --> fails INVALID_QUERY
SELECT count(*) OVER (ORDER BY x ROWS -1 PRECEDING) FROM (VALUES 1) t(x); --> fails INVALID_QUERY
SELECT count(*) OVER (ORDER BY x ROWS BETWEEN 1 FOLLOWING AND CURRENT ROW) FROM (VALUES 1) t(x); --> fails INVALID_QUERY
SELECT count(*) OVER (ORDER BY x ROWS x PRECEDING) FROM (VALUES 1, 1, 2) t(x); --> bigint | [[1], [2], [3]]

-- Offsets that are computed, or that cross, and an order among the arguments.
SELECT a, array_agg(a) OVER (ORDER BY a GROUPS BETWEEN x PRECEDING AND y FOLLOWING), sum(x) OVER (ORDER BY a, x ROWS BETWEEN y FOLLOWING AND 2 FOLLOWING)
FROM (VALUES ('a', 1, 1), ('b', 2, 0), ('b', 0, 0), ('c', 1, 3)) t(a, x, y);
--> varchar(1), array(varchar(1)), bigint | [["a", ["a", "b", "b"], 2], ["b", ["b", "b"], 3], ["b", ["a", "b", "b"], 3], ["c", ["b", "b", "c"], null]]
SELECT a, array_agg(a) OVER (ORDER BY a DESC RANGE BETWEEN x * 10 PRECEDING AND y / 10.0 FOLLOWING) FROM (VALUES (1, 0.1, 10), (2, 0.2, 20), (4, 0.0, 5), (NULL, 0.5, 50)) t(a, x, y);
--> integer, array(integer) | [[4, [4]], [2, [4, 2, 1]], [1, [2, 1]], [null, [null]]]
SELECT d, count(*) OVER (ORDER BY d RANGE n * INTERVAL '1' DAY PRECEDING) FROM (VALUES (DATE '2024-01-01', 0), (DATE '2024-01-03', 1), (DATE '2024-01-04', 3)) t(d, n);
--> date, bigint | [["2024-01-01", 1], ["2024-01-03", 1], ["2024-01-04", 3]]
SELECT x, first_value(x) OVER w, last_value(x) OVER w, nth_value(x, 2) OVER w, row_number() OVER (ORDER BY x) FROM (VALUES 1, 2, 3, 4) t(x) WINDOW w AS (ORDER BY x ROWS BETWEEN x % 3 PRECEDING AND (SELECT 0) FOLLOWING);
--> integer, integer, integer, integer, bigint | [[1, 1, 1, null, 1], [2, 1, 2, 2, 2], [3, 3, 3, null, 3], [4, 3, 4, 4, 4]]
SELECT count(*) OVER (ORDER BY x ROWS BETWEEN 2 FOLLOWING AND 1 FOLLOWING), max(x) OVER (ORDER BY x RANGE BETWEEN 1 PRECEDING AND 10 PRECEDING) FROM (VALUES 1, 2, 3) t(x);
--> bigint, integer | [[0, null], [0, null], [0, null]]
SELECT count(*) OVER (ORDER BY x ROWS BETWEEN DECIMAL '1' PRECEDING AND DECIMAL '999999999999999999999999999999' FOLLOWING) FROM (VALUES 1, 2, 3) t(x);
--> bigint | [[3], [3], [2]]
SELECT count(*) OVER (ORDER BY x RANGE INTERVAL '1' YEAR PRECEDING) FROM (VALUES INTERVAL '1' MONTH, INTERVAL '13' MONTH, INTERVAL '14' MONTH) t(x);
--> bigint | [[1], [2], [2]]
SELECT count(*) OVER (ORDER BY x ROWS x PRECEDING) FROM (VALUES 1, -1) t(x); --> fails INVALID_VALUE: neither NULL nor negative
SELECT count(*) OVER (ORDER BY 1 RANGE x PRECEDING) FROM (VALUES 1, NULL) t(x); --> fails INVALID_VALUE: neither NULL nor negative
SELECT b, array_agg(c ORDER BY c DESC) OVER (ORDER BY b), array_agg(DISTINCT c ORDER BY c) OVER (), listagg(CAST(c AS varchar), '-') WITHIN GROUP (ORDER BY -c) OVER (ORDER BY b)
FROM (VALUES (1, 2), (2, 3), (2, 1), (3, 2)) t(b, c);
--> integer, array(integer), array(integer), varchar | [[1, [2], [1, 2, 3], "2"], [2, [3, 2, 1], [1, 2, 3], "3-2-1"], [2, [3, 2, 1], [1, 2, 3], "3-2-1"], [3, [3, 2, 2, 1], [1, 2, 3], "3-2-2-1"]]
SELECT x, count(*) OVER (ORDER BY x RANGE INTERVAL '1' HOUR PRECEDING) FROM (VALUES TIME '00:30', TIME '01:00', TIME '23:50') t(x);
--> extension time(0), bigint | [["00:30:00", 1], ["01:00:00", 2], ["23:50:00", 1]]
SELECT count(*) OVER (ORDER BY x RANGE nan() PRECEDING) FROM (VALUES 1e0) t(x); --> fails INVALID_QUERY

-- EXCLUDE. tests/test_frames.py compares many more with their definition.
SELECT x, sum(x) OVER (w ROWS BETWEEN 1 PRECEDING AND 1 FOLLOWING EXCLUDE CURRENT ROW) FROM (VALUES 1, 2, 4) t(x) WINDOW w AS (ORDER BY x);
--> extension integer, bigint | [[1, 2], [2, 5], [4, 2]]
SELECT x, count(*) OVER (ORDER BY x RANGE UNBOUNDED PRECEDING EXCLUDE GROUP), count(*) OVER (ORDER BY x RANGE UNBOUNDED PRECEDING EXCLUDE TIES) FROM (VALUES 1, 2, 2) t(x);
--> extension integer, bigint, bigint | [[1, 0, 1], [2, 1, 2], [2, 1, 2]]

-- QUALIFY.
SELECT k, x FROM (VALUES (1, 1), (1, 2), (2, 3)) t(k, x) QUALIFY row_number() OVER (PARTITION BY k ORDER BY x DESC) = 1; --> extension integer, integer | [[1, 2], [2, 3]]
SELECT x, rank() OVER (ORDER BY x) AS r, count(*) OVER () FROM (VALUES 5, 6) t(x) QUALIFY r = 2; --> extension integer, bigint, bigint | [[6, 2, 2]]
SELECT -x AS x FROM (VALUES 5, 6) t(x) QUALIFY rank() OVER (ORDER BY x) = 1; --> extension integer | [[-5]]
SELECT k, sum(x) AS x FROM (VALUES (1, 1), (1, 2), (2, 9)) t(k, x) GROUP BY k QUALIFY rank() OVER (ORDER BY x DESC) = 1; --> extension integer, bigint | [[2, 9]]

-- A month back may be an hour that the clocks skip or repeat, or earlier than it is for the row before.
SELECT count(*) OVER (ORDER BY a RANGE INTERVAL '1' MONTH PRECEDING)
FROM (VALUES TIMESTAMP '2024-03-10 01:00:00 America/New_York',
             TIMESTAMP '2024-03-10 05:00:00 America/New_York',
             TIMESTAMP '2024-04-10 02:30:00 America/New_York') t(a) ORDER BY a;
--> bigint | [[1], [2], [2]]
SELECT count(*) OVER (ORDER BY a RANGE INTERVAL '1' MONTH PRECEDING)
FROM (VALUES TIMESTAMP '2024-11-03 00:10:00 America/New_York',
             TIMESTAMP '2024-11-03 05:00:00 America/New_York',
             TIMESTAMP '2024-12-03 01:30:00 America/New_York') t(a) ORDER BY a;
--> bigint | [[1], [2], [2]]
SELECT count(*) OVER (ORDER BY a RANGE INTERVAL '1' MONTH PRECEDING)
FROM (VALUES TIMESTAMP '2024-02-29 12:00', TIMESTAMP '2024-03-30 23:00', TIMESTAMP '2024-03-31 01:00') t(a) ORDER BY a;
--> bigint | [[1], [1], [3]]

-- An infinite offset reaches every number on its side, also from the other infinity.
SELECT count(*) OVER (ORDER BY a RANGE BETWEEN CURRENT ROW AND infinity() FOLLOWING),
    count(*) OVER (ORDER BY a DESC RANGE BETWEEN infinity() PRECEDING AND CURRENT ROW)
FROM (VALUES -infinity(), 0e0, 1e0, infinity()) t(a) ORDER BY a;
--> bigint, bigint | [[4, 4], [3, 3], [2, 2], [1, 1]]
SELECT count(*) OVER (ORDER BY a RANGE BETWEEN infinity() PRECEDING AND infinity() FOLLOWING),
    count(*) OVER (ORDER BY a DESC RANGE BETWEEN reach PRECEDING AND reach FOLLOWING EXCLUDE GROUP),
    count(*) OVER (ORDER BY CAST(a AS real) RANGE BETWEEN CURRENT ROW AND CAST(reach AS real) FOLLOWING)
FROM (VALUES -infinity(), 0e0, infinity(), nan(), NULL) t(a), (VALUES infinity()) u(reach) ORDER BY a;
--> extension bigint, bigint, bigint | [[3, 2, 3], [3, 2, 2], [3, 2, 1], [1, 0, 1], [1, 0, 1]]
SELECT count(*) OVER (ORDER BY a RANGE BETWEEN reach PRECEDING AND CURRENT ROW) FROM (VALUES (0e0, 1e0), (1e0, nan())) t(a, reach);
--> extension fails INVALID_VALUE: NaN
