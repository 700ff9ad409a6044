-- Maps
SELECT map(), map(ARRAY[], ARRAY[]), map(NULL, NULL), cardinality(map());
--> map(unknown, unknown), map(unknown, unknown), map(unknown, unknown), bigint | [[{}, {}, null, 0]]
SELECT m, cardinality(m), map_keys(m), map_values(m), map_entries(m) FROM (SELECT map(k, v) FROM (VALUES (ARRAY['b', 'a'], ARRAY[1, NULL]), (ARRAY[], ARRAY[]), (NULL, ARRAY[1]), (ARRAY['b'], ARRAY[3])) t(k, v)) u(m);
--> map(varchar(1), integer), bigint, array(varchar(1)), array(integer), array(row(varchar(1), integer)) | [[{"b": 1, "a": null}, 2, ["b", "a"], [1, null], [["b", 1], ["a", null]]], [{}, 0, [], [], []], [null, null, null, null, null], [{"b": 3}, 1, ["b"], [3], [["b", 3]]]]
SELECT map(ARRAY[1, 1], ARRAY[1, 2]); --> fails INVALID_VALUE: the key '1' twice
SELECT map(ARRAY[0e0, -0e0], ARRAY[1, 2]); --> fails INVALID_VALUE
SELECT map(ARRAY[NULL], ARRAY[1]); --> fails INVALID_VALUE
SELECT map(ARRAY[ARRAY[1, NULL]], ARRAY[1]); --> fails INVALID_VALUE
SELECT map(ARRAY[1], ARRAY[1, 2]); --> fails INVALID_VALUE
SELECT k, element_at(m, k), element_at(m, 'a') IS NULL FROM (VALUES (map(ARRAY['a', 'b'], ARRAY[1, 2]), 'b'), (map(ARRAY['a'], ARRAY[NULL]), 'c'), (map(), 'd'), (NULL, 'e'), (map(ARRAY['a'], ARRAY[3]), NULL)) t(m, k);
--> varchar(1), integer, boolean | [["b", 2, false], ["c", null, true], ["d", null, true], ["e", null, true], [null, null, false]]
SELECT map(ARRAY[1, 2], ARRAY['a', 'b'])[k], element_at(map(ARRAY[1.5e0, 2], ARRAY[ARRAY[1], ARRAY[2]]), k), map(ARRAY[(1, 'x'), (2, 'x')], ARRAY[5, 6])[(k, 'x')] FROM (VALUES 2, 1) t(k);
--> varchar(1), array(integer), integer | [["b", [2], 6], ["a", null, 5]]
SELECT m['b'] FROM (VALUES map(ARRAY['b'], ARRAY[1]), map(ARRAY['a'], ARRAY[1])) t(m); --> fails INVALID_VALUE: no key 'b'
SELECT map_entries(map_concat(m, map(ARRAY[3, 1], ARRAY[30, 10]))), map_concat(map(), m, m) FROM (VALUES map(ARRAY[1, 2], ARRAY[1, 2]), map(), NULL) t(m);
--> array(row(integer, integer)), map(integer, integer) | [[[[3, 30], [1, 10], [2, 2]], {"1": 1, "2": 2}], [[[3, 30], [1, 10]], {}], [null, null]]
SELECT map_from_entries(a), multimap_from_entries(a || a) FROM (VALUES ARRAY[('b', 1), ('a', NULL)], ARRAY[], ARRAY[('b', 2)], NULL) t(a);
--> map(varchar(1), integer), map(varchar(1), array(integer)) | [[{"b": 1, "a": null}, {"b": [1, 1], "a": [null, null]}], [{}, {}], [{"b": 2}, {"b": [2, 2]}], [null, null]]
SELECT map_from_entries(ARRAY[(1, 2), NULL]); --> fails INVALID_VALUE
SELECT multimap_from_entries(ARRAY[(NULL, 2)]); --> fails INVALID_VALUE
SELECT a = b, a IS DISTINCT FROM b FROM (VALUES (map(ARRAY[1, 2], ARRAY['a', 'b']), map(ARRAY[2, 1], ARRAY['b', 'a'])), (map(ARRAY[1], ARRAY[NULL]), map(ARRAY[1], ARRAY[NULL])), (map(ARRAY[1], ARRAY[NULL]), map(ARRAY[2], ARRAY[NULL])), (map(), NULL)) t(a, b);
--> boolean, boolean | [[true, false], [null, false], [false, true], [null, true]]
SELECT m, count(*) FROM (VALUES map(ARRAY[1, 2], ARRAY['a', 'b']), map(ARRAY[2, 1], ARRAY['b', 'a']), map(), NULL, NULL) t(m) GROUP BY m;
--> map(integer, varchar(1)), bigint | [[{"1": "a", "2": "b"}, 2], [{}, 1], [null, 2]]
SELECT map() < map(); --> fails INVALID_QUERY
SELECT CAST(m AS map(integer, varchar)) FROM (VALUES map(ARRAY['1', '2'], ARRAY[1.5, NULL]), NULL) t(m);
--> map(integer, varchar) | [[{"1": "1.5", "2": null}], [null]]
SELECT CAST(map(ARRAY[1.1, 1.2], ARRAY[1, 2]) AS map(integer, integer)); --> fails INVALID_VALUE
SELECT TRY_CAST(m AS map(integer, integer)) FROM (VALUES map(ARRAY[1.1, 1.2], ARRAY[1, 2]), map(ARRAY[1.1, 2.2], ARRAY[1, 2])) t(m);
--> map(integer, integer) | [[null], [{"1": 1, "2": 2}]]

-- Rows
SELECT ROW(1), (1, 'a', NULL), ROW(ROW(1, 2), ARRAY[3]), ROW(NULL) IS NULL, (1, 'a')[2];
--> row(integer), row(integer, varchar(1), unknown), row(row(integer, integer), array(integer)), boolean, varchar(1) | [[[1], [1, "a", null], [[1, 2], [3]], false, "a"]]
SELECT r, r.b, r.c.d, r[1] FROM (SELECT CAST(r AS row(a varchar, b double, c row(d bigint))) FROM (VALUES ROW((1, 2, ROW(3))), ROW((4, NULL, NULL)), ROW(NULL)) t(r)) u(r);
--> row(a varchar, b double, c row(d bigint)), double, bigint, varchar | [[["1", 2.0, [3]], 2.0, 3, "1"], [["4", null, null], null, null, "4"], [null, null, null, null]]
SELECT CAST(CAST((1, 2) AS row(a integer, b integer)) AS row(b integer, a integer)).a; --> integer | [[2]]
SELECT nullif(r, ROW('x'))[1], CAST(nullif(r, ROW('x')) AS row(n integer)) FROM (VALUES ROW(ROW('x')), ROW(ROW('1'))) t(r);
--> varchar(1), row(n integer) | [[null, null], ["1", [1]]]
SELECT (1, 2)[3]; --> fails INVALID_QUERY: from 1 to 2
SELECT CAST((1, 2) AS row(a integer)); --> fails INVALID_QUERY
SELECT a, b, (a, b) = (1, 2), ROW(a, b) <> ROW(1, 2), (a, b) IS DISTINCT FROM (1, NULL), (a, b) IN ((1, 2), (3, 4)) FROM (VALUES (1, 2), (1, NULL), (2, NULL), (NULL, NULL)) t(a, b);
--> integer, integer, boolean, boolean, boolean, boolean | [[1, 2, true, false, true, true], [1, null, null, null, false, null], [2, null, false, true, true, false], [null, null, null, null, true, null]]
SELECT a, b, (a, b) < (2, 2), ROW(a, b) >= ROW(2, 2), (a, b + 1) BETWEEN (2, 0) AND (2, 3) FROM (VALUES (1, NULL), (2, 1), (2, 2), (3, NULL)) t(a, b);
--> integer, integer, boolean, boolean, boolean | [[1, null, true, false, false], [2, 1, true, false, true], [2, 2, false, true, true], [3, null, false, true, false]]
SELECT (a, b) < (1, 2), ROW(a, b) < ROW(1, 2), ((a, b)) < ((1, 2)), (a, b) BETWEEN (0, 0) AND (1, 2) FROM (VALUES (1, CAST(NULL AS integer))) t(a, b); --> extension boolean, boolean, boolean, boolean | [[null, null, null, null]]
SELECT r[2], count(*) FROM (VALUES ROW((0e0, 'a')), ROW((-0e0, 'a')), ROW((NULL, 'b')), ROW((NULL, 'b')), ROW(NULL)) t(r) GROUP BY r;
--> varchar(1), bigint | [["a", 2], [null, 1], ["b", 2]]
SELECT struct(1, 'a'), named_struct('x', 1, 'y', NULL).x; --> extension row(c0 integer, c1 varchar(1)), integer | [[[1, "a"], 1]]

-- Rows and subqueries.
SELECT (SELECT 1 AS a, 2 AS b WHERE false), (SELECT 1 AS a, 2 AS b WHERE x = 1) FROM (VALUES 1, 2) t(x);
--> row(a integer, b integer), row(a integer, b integer) | [[[null, null], [1, 2]], [[null, null], null]]
SELECT ROW(1) IN (SELECT 1), ROW(0) IN (VALUES ROW(1), ROW(NULL)), ROW(2) > ALL (VALUES 0, 1), ROW(ROW(1)) IN (SELECT ROW(1));
--> boolean, boolean, boolean, boolean | [[true, null, true, true]]
SELECT r.a, (r).a, ARRAY[r][1].a FROM (VALUES ROW(CAST(ROW(1) AS ROW(a int)))) t(r); --> named a integer, a integer, _col2 integer | [[1, 1, 1]]
SELECT cosine_similarity(MAP(ARRAY['a', 'b'], ARRAY[1e0, infinity()]), MAP(ARRAY['a'], ARRAY[1e0]));
--> double | [[0.0]]
