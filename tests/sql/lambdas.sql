-- Lambdas
SELECT transform(a, x -> x * n), filter(a, x -> x > n), transform(a, x -> 'k'), transform(a, x -> n) FROM (VALUES (ARRAY[1, NULL, 3], 2), (ARRAY[], 1), (NULL, 1), (ARRAY[4], NULL)) t(a, n);
--> array(integer), array(integer), array(varchar(1)), array(integer) | [[[2, null, 6], [3], ["k", "k", "k"], [2, 2, 2]], [[], [], [], []], [null, null, null, null], [[null], [], ["k"], [null]]]
SELECT transform(ARRAY[], x -> x), transform(ARRAY[1], x -> NULL), transform(NULL, x -> 1), transform(ARRAY[1], x -> coalesce(CAST(NULL AS integer), x));
--> array(unknown), array(unknown), array(integer), array(integer) | [[[], [null], null, [1]]]
SELECT transform(a, x -> x + 1), transform(a, x -> x + 2), transform(a, y -> y + 1) FROM (VALUES ARRAY[1], ARRAY[2]) t(a);
--> array(integer), array(integer), array(integer) | [[[2], [3], [2]], [[3], [4], [3]]]
SELECT transform(ARRAY[1, 2], x -> x + coalesce(n, 0)) FROM (SELECT CAST(NULL AS integer)) t(n);
--> array(integer) | [[[1, 2]]]

-- A parameter hides a column, and an inner one an outer one.
SELECT transform(a, x -> transform(a, y -> x * 10 + y + n)), transform(a, n -> transform(ARRAY[n + 1], n -> n * 2)) FROM (VALUES (ARRAY[1, 2], 100), (ARRAY[3], 200)) t(a, n);
--> array(array(integer)), array(array(integer)) | [[[[111, 112], [121, 122]], [[4], [6]]], [[[233]], [[8]]]]
SELECT transform(sequence(1, cardinality(a)), i -> a[cardinality(a) + 1 - i]) FROM (VALUES ARRAY['a', 'b', 'c'], ARRAY['d']) t(a);
--> array(varchar(1)) | [[["c", "b", "a"]], [["d"]]]
SELECT transform(a, r -> r.name) FROM (SELECT CAST(ARRAY[ROW('a'), ROW(NULL)] AS array(row(name varchar)))) t(a);
--> array(varchar) | [[["a", null]]]

-- What the body shares with the rest of the query is still computed only for the elements that there are.
SELECT transform(a, x -> 10 / n + 10 / n), filter(a, x -> 10 / n > x) FROM (VALUES (ARRAY[1], 2), (ARRAY[], 0), (NULL, 0)) t(a, n);
--> array(integer), array(integer) | [[[10], [1]], [[], []], [null, null]]
SELECT transform(a, x -> 1 / 0), transform(a, x -> CAST('x' AS integer)) FROM (VALUES CAST(ARRAY[] AS array(integer)), NULL) t(a);
--> array(integer), array(integer) | [[[], []], [null, null]]
SELECT transform(a, x -> IF(x = 0, NULL, 10 / x)), transform(nullif(a, ARRAY[0, 5]), x -> 10 / x) FROM (VALUES ARRAY[0, 5], ARRAY[2]) t(a);
--> array(integer), array(integer) | [[[null, 2], null], [[5], [5]]]
SELECT transform(a, x -> 10 / x) FROM (VALUES ARRAY[1], ARRAY[0]) t(a); --> fails DIVISION_BY_ZERO
SELECT cardinality(array_distinct(transform(sequence(1, 50), x -> random()))), count(DISTINCT transform(ARRAY[1], x -> random())) FROM UNNEST(sequence(1, 20)) t(n);
--> bigint, bigint | [[50, 20]]

-- Among the other parts of a query
SELECT k, transform(array_agg(n ORDER BY n), x -> x + k) FROM (VALUES (1, 1), (1, 2), (2, 3)) t(k, n) GROUP BY k;
--> integer, array(integer) | [[2, [5]], [1, [2, 3]]]
SELECT transform(a, x -> x % 2), count(*) FROM (VALUES ARRAY[1], ARRAY[3], ARRAY[2]) t(a) GROUP BY transform(a, x -> x % 2);
--> array(integer), bigint | [[[0], 1], [[1], 2]]
SELECT n, (SELECT count(*) FROM (VALUES ARRAY[1, 2], ARRAY[2, 3]) u(a) WHERE any_match(a, x -> x = n)) FROM (VALUES 1, 2, 4) t(n);
--> integer, bigint | [[1, 1], [2, 2], [4, 0]]
SELECT n, a FROM (VALUES 1, 2, 4) t(n) LEFT JOIN (VALUES ARRAY[1, 2], ARRAY[2, 3]) u(a) ON any_match(a, x -> x = n);
--> integer, array(integer) | [[1, [1, 2]], [2, [2, 3]], [2, [1, 2]], [4, null]]
SELECT n FROM (VALUES 1, 2) t(n) LEFT JOIN (VALUES (1, 5)) u(k, v) ON n = k WHERE any_match(ARRAY[1], x -> v IS NULL);
--> integer | [[2]]
SELECT transform(ARRAY[1], x -> abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(abs(x + n) + x) + x) + x) + x) + x) + x) + x) + x) + x) + x) + x) + x) + x) + x) + x) + x) + x) + x) + x)) FROM (VALUES 1, 2) t(n);
--> array(integer) | [[[21]], [[22]]]

SELECT a, any_match(a, x -> x > 1), all_match(a, x -> x > 1), none_match(a, x -> x > 1) FROM (VALUES ARRAY[1, 2], ARRAY[2], ARRAY[1], ARRAY[1, NULL], ARRAY[NULL, 2], ARRAY[], NULL) t(a);
--> array(integer), boolean, boolean, boolean | [[[1, 2], true, false, false], [[2], true, true, false], [[1], false, false, true], [[1, null], null, false, null], [[null, 2], true, null, false], [[], false, true, true], [null, null, null, null]]
SELECT any_match(a, x -> 2 / x = 1), all_match(a, x -> 2 / x = 2) FROM (VALUES ARRAY[1, 2, 0], ARRAY[1], ARRAY[NULL, 1], ARRAY[]) t(a);
--> boolean, boolean | [[true, false], [false, true], [null, null], [false, true]]
SELECT any_match(a, x -> 2 / x = 1) FROM (VALUES ARRAY[1, 0, 2], ARRAY[1]) t(a); --> fails DIVISION_BY_ZERO
SELECT n, reduce(a, n, (s, x) -> s * 10 + coalesce(x, 0), s -> s + n), reduce(a, '', (s, x) -> s || CAST(x AS varchar), s -> s) FROM (VALUES (ARRAY[1], 1), (ARRAY[1, 2, 3], 2), (NULL, 3), (ARRAY[], 4), (ARRAY[NULL, 2], 5), (ARRAY[1], NULL)) t(a, n);
--> integer, integer, varchar | [[1, 12, "1"], [2, 2125, "123"], [3, null, null], [4, 8, ""], [5, 507, null], [null, null, "1"]]
SELECT reduce(ARRAY[1.5e0], 0, (s, x) -> s + x, s -> s), reduce(ARRAY[1, 2], ARRAY[], (s, x) -> x || s, s -> s), reduce(ARRAY[1], NULL, (s, x) -> coalesce(s, 0) + x, s -> s), reduce(NULL, 0, (s, x) -> s, s -> 1);
--> double, array(integer), integer, integer | [[1.5, [2, 1], 1, null]]
SELECT reduce(ARRAY[5, 6, 10, 20], CAST(ROW(0.0, 0) AS row(total double, n integer)), (s, x) -> CAST(ROW(x + s.total, s.n + 1) AS row(total double, n integer)), s -> s.total / s.n);
--> double | [[10.25]]
SELECT zip_with(a, b, (x, y) -> (y, x)) FROM (VALUES (ARRAY[1], ARRAY['a', 'b']), (ARRAY[2, 3], ARRAY[]), (NULL, ARRAY['c'])) t(a, b);
--> array(row(varchar(1), integer)) | [[[["a", 1], ["b", null]]], [[[null, 2], [null, 3]]], [null]]
SELECT array_sort(a, (x, y) -> CASE WHEN x IS NULL THEN -1 WHEN y IS NULL THEN 1 WHEN x % n < y % n THEN 1 WHEN x % n = y % n THEN 0 ELSE -1 END) FROM (VALUES (ARRAY[3, 12, NULL, 5, 2, 13, 9, 22, 1, 7, 4], 10), (ARRAY[1, 2, 3], 2), (ARRAY[1], 1), (ARRAY[], 1), (NULL, 1)) t(a, n);
--> array(integer) | [[[null, 9, 7, 5, 4, 3, 13, 12, 2, 22, 1]], [[1, 3, 2]], [[1]], [[]], [null]]
SELECT array_sort(shuffle(sequence(1, 777)), (x, y) -> IF(x < y, 1, -1)) = sequence(777, 1); --> boolean | [[true]]
SELECT array_sort(ARRAY[1, 5], (x, y) -> x - y); --> fails INVALID_VALUE: -1, 0 or 1
SELECT transform_keys(m, (k, v) -> k || '!'), transform_values(m, (k, v) -> v * n), map_filter(m, (k, v) -> v > n) FROM (VALUES (map(ARRAY['a', 'b', 'c'], ARRAY[1, 3, NULL]), 2), (map(), 1), (NULL, 1)) t(m, n);
--> map(varchar, integer), map(varchar(1), integer), map(varchar(1), integer) | [[{"a!": 1, "b!": 3, "c!": null}, {"a": 2, "b": 6, "c": null}, {"b": 3}], [{}, {}, {}], [null, null, null]]
SELECT transform_keys(map(ARRAY[1, 2], ARRAY[1, 2]), (k, v) -> 1); --> fails INVALID_VALUE
SELECT map_entries(map_zip_with(a, b, (k, x, y) -> k * 100 + coalesce(x, 0) + length(coalesce(y, '')))) FROM (VALUES (map(ARRAY[2, 1], ARRAY[20, 10]), map(ARRAY[3, 1], ARRAY['c', 'aa'])), (map(), map(ARRAY[1], ARRAY['a'])), (NULL, map())) t(a, b);
--> array(row(integer, bigint)) | [[[[2, 220], [1, 112], [3, 301]]], [[[1, 101]]], [null]]
SELECT transform(ARRAY[1], (x, y) -> x); --> fails INVALID_QUERY
SELECT filter(ARRAY[1], x -> x); --> fails INVALID_QUERY

-- try
SELECT s, try(100 / CAST(s AS integer)), try(CAST(s AS integer) * 1000000000), try(ARRAY['a', 'b'][CAST(s AS integer)]) FROM (VALUES '1', '0', 'x', NULL, '3', '2') t(s);
--> varchar(1), integer, integer, varchar(1) | [["1", 100, 1000000000, "a"], ["0", null, 0, null], ["x", null, null, null], [null, null, null, null], ["3", 33, null, null], ["2", 50, 2000000000, "b"]]
SELECT try(1 / 0), try(CAST('x' AS date)), try(NULL), try(1), try(map(ARRAY[1, 1], ARRAY[1, 2])), try(json_parse('{')), coalesce(try(abs(-9223372036854775808)), 7);
--> integer, date, unknown, integer, map(integer, integer), json, bigint | [[null, null, null, 1, null, null, 7]]
SELECT count(try(1 / (n % 7))), sum(try(n + 0 / (n % 1000))), count(try(1 / (n - n))) FROM UNNEST(sequence(1, 10000)) t(n);
--> bigint, bigint, bigint | [[8572, 49950000, 0]]
SELECT try(10 / n), try(10 / n + 10 / n), try(try(10 / n) / (n - 1)) FROM (VALUES 0, 1, 2) t(n) WHERE try(10 / n) IS NULL OR try(10 / n) > 0;
--> integer, integer, integer | [[null, null, null], [10, 20, null], [5, 10, 5]]
SELECT transform(a, x -> try(10 / x)), try(transform(a, x -> 10 / x)) FROM (VALUES ARRAY[1, 0], ARRAY[2], ARRAY[0], ARRAY[5]) t(a);
--> array(integer), array(integer) | [[[10, null], null], [[5], [5]], [[null], null], [[2], [2]]]
SELECT k, try(sum(n) / min(n)), try(10 / (k - 1)), try(10 / (rank() OVER (ORDER BY k) - 1)) FROM (VALUES (1, 0), (1, 2), (2, 3)) t(k, n) GROUP BY k;
--> integer, bigint, integer, bigint | [[1, null, null, null], [2, 1, 10, 10]]
SELECT try(10 / (n - 1)) FROM (VALUES 1, 2) t(n) GROUP BY n - 1; --> integer | [[null], [10]]
-- A draw that failed is not drawn again.
SELECT count(try(1 / random(2))) BETWEEN 4500 AND 5500 FROM UNNEST(sequence(1, 10000)) t(n); --> boolean | [[true]]
-- It guards only its own expression.
SELECT try(q + 1) FROM (SELECT 10 / n FROM (VALUES 0, 1) t(n)) u(q) WHERE q > 0; --> fails DIVISION_BY_ZERO
SELECT try(sum(10 / n)) FROM (VALUES 0, 1) t(n); --> fails DIVISION_BY_ZERO

-- The optimizer tries these on a NULL without a type.
SELECT count(*) FROM (VALUES true, false, NULL) a(q) LEFT JOIN (VALUES true, false) b(q) ON a.q = b.q
WHERE any_match(ARRAY[1], x -> b.q);
--> bigint | [[1]]
SELECT count(*) FROM (VALUES true, false, NULL) a(q) LEFT JOIN (VALUES true, false) b(q) ON a.q = b.q
WHERE cardinality(filter(ARRAY[1], x -> b.q)) > 0;
--> bigint | [[1]]
SELECT count(*) FROM (VALUES true, false INTERSECT VALUES true, NULL) t(q) WHERE all_match(ARRAY[1], x -> q);
--> bigint | [[1]]
