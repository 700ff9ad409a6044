-- WITH FUNCTION
WITH FUNCTION kg(x double) RETURNS double RETURN x * 0.4536 SELECT kg(10), kg(NULL);
--> double, double | [[4.536, null]]
WITH FUNCTION half(x double) RETURNS double RETURN x / 2, FUNCTION one() RETURNS bigint LANGUAGE SQL DETERMINISTIC COMMENT 'c' RETURN 1, FUNCTION half(x bigint, y bigint) RETURNS double RETURN half(x + y + one()) WITH t(x) AS (VALUES 1, 4) SELECT half(x), half(x, x), one() FROM t;
--> double, double, bigint | [[0.5, 1.5, 1], [2.0, 4.5, 1]]
WITH FUNCTION a(x varchar) RETURNS varchar RETURNS NULL ON NULL INPUT RETURN coalesce(x, 'none'), FUNCTION b(x varchar) RETURNS varchar CALLED ON NULL INPUT RETURN coalesce(x, 'none') SELECT a(s), b(s) FROM (VALUES 'x', NULL) t(s);
--> varchar, varchar | [["x", "x"], [null, "none"]]
WITH FUNCTION odd(n bigint) RETURNS boolean RETURN (n % 2 = 1) SELECT odd(x), odd(sum(x)), count_if(odd(x + 1)), odd(rank() OVER (ORDER BY odd(x))) FROM (VALUES 1, 2, 3, 5) t(x) GROUP BY odd(x);
--> boolean, boolean, bigint, boolean | [[false, false, 1, true], [true, true, 0, false]]
WITH FUNCTION twice(n bigint) RETURNS bigint RETURN n + n SELECT x, twice((SELECT max(y) FROM (VALUES 2, 9) u(y) WHERE y <= twice(x))) FROM (VALUES 0, 1, 5) t(x);
--> integer, bigint | [[0, null], [1, 4], [5, 18]]
WITH FUNCTION local_day(t timestamp(3) with time zone) RETURNS date RETURN date(t) SELECT local_day(TIMESTAMP '2024-01-01 23:30:00 America/Chicago');
--> date | [["2024-01-01"]]
WITH FUNCTION area(r row(w integer, h integer)) RETURNS integer RETURN r.w * r.h SELECT area(ROW(2, 3));
--> integer | [[6]]

-- An argument means what it did where it was written, and a random one is drawn once.
WITH FUNCTION plus(a array(integer), n integer) RETURNS array(integer) RETURN transform(a, y -> y * 10 + n) SELECT transform(a, y -> plus(a, y)) FROM (VALUES ARRAY[1, 2], ARRAY[3]) t(a);
--> array(array(integer)) | [[[[11, 21], [12, 22]]], [[[33]]]]
WITH FUNCTION same(x double) RETURNS boolean RETURN (x - x = 0) SELECT bool_and(same(random())) FROM UNNEST(sequence(1, 100));
--> boolean | [[true]]

-- The body sees nothing of the query.
WITH FUNCTION f() RETURNS integer RETURN x SELECT f() FROM (VALUES 1) t(x); --> fails COLUMN_NOT_FOUND
WITH FUNCTION f(x bigint) RETURNS bigint RETURN sum(x) SELECT f(1); --> fails INVALID_QUERY
WITH FUNCTION f(x bigint) RETURNS bigint RETURN rank() OVER () SELECT f(1); --> fails INVALID_QUERY
WITH FUNCTION f(x bigint) RETURNS bigint RETURN f(x) SELECT 1; --> fails FUNCTION_NOT_FOUND
WITH FUNCTION f(x integer) RETURNS integer RETURN x SELECT f(1.5); --> fails INVALID_QUERY
WITH FUNCTION f(x double) RETURNS integer RETURN x SELECT f(1); --> fails INVALID_QUERY
WITH FUNCTION f() RETURNS integer RETURN (SELECT 1) SELECT f(); --> fails NOT_SUPPORTED

WITH FUNCTION abs(x varchar) RETURNS varchar RETURN x SELECT abs('a'); --> refused: a second function
WITH FUNCTION f() RETURNS double NOT DETERMINISTIC RETURN random() SELECT f() < 2; --> refused: a random value
WITH FUNCTION f(x integer) RETURNS integer RETURN 1 SELECT try(f(1 / n)) FROM (VALUES 0, 1) t(n); --> refused: in TRY

-- Nested calls do not grow without bound.
WITH FUNCTION f(x bigint) RETURNS bigint RETURN x + x SELECT f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(f(n)))))))))))))))))))))))))))))))))))))))) FROM (VALUES 1) t(n);
--> extension fails QUERY_TOO_COMPLEX: grows too large
