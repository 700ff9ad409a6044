-- Arrays. Most cases take them from a column, beside an empty one and a NULL, so that no constant is folded.
SELECT ARRAY[], ARRAY[NULL], ARRAY[1, 2.5, NULL], ARRAY['a', 'bcd'], ARRAY[ARRAY[1], ARRAY[], NULL];
--> array(unknown), array(unknown), array(decimal(11, 1)), array(varchar(3)), array(array(integer)) | [[[], [null], ["1.0", "2.5", null], ["a", "bcd"], [[1], [], null]]]
SELECT ARRAY[n, 0, NULL, n + 1] FROM (VALUES 1, NULL, 3) t(n);
--> array(integer) | [[[1, 0, null, 2]], [[null, 0, null, null]], [[3, 0, null, 4]]]
SELECT ARRAY[1, 'a']; --> fails INVALID_QUERY

-- By position
SELECT a[n], element_at(a, -n), element_at(a, n + 2), cardinality(a) FROM (VALUES (ARRAY[1, 2, 3], 1), (ARRAY[4, NULL], 2), (NULL, 1), (ARRAY[5], NULL)) t(a, n);
--> integer, integer, integer, bigint | [[1, 3, 3, 3], [null, 4, null, 2], [null, null, null, null], [null, null, null, 1]]
SELECT ARRAY['a', 'b'][n], element_at(ARRAY[], n) FROM (VALUES 2, 1, NULL) t(n);
--> varchar(1), unknown | [["b", null], ["a", null], [null, null]]
SELECT a[2] FROM (VALUES ARRAY[1, 2], ARRAY[1]) t(a); --> fails INVALID_VALUE: outside of an array of 1 elements
SELECT ARRAY[1][-1]; --> fails INVALID_VALUE
SELECT element_at(ARRAY[1], 0); --> fails INVALID_VALUE: start at 1
SELECT element_at(ARRAY[1], 9223372036854775807), element_at(ARRAY[1], -4294967297), cardinality(ARRAY[ARRAY[1, 2], ARRAY[3]]), cardinality(NULL);
--> integer, integer, bigint, bigint | [[null, null, 2, null]]
SELECT s, l, slice(ARRAY[1, 2, 3, 4], s, l) FROM (VALUES (1, 2), (3, 9), (-2, 1), (-5, 3), (5, 1), (2, 0), (NULL, 1)) t(s, l);
--> integer, integer, array(integer) | [[1, 2, [1, 2]], [3, 9, [3, 4]], [-2, 1, [3]], [-5, 3, []], [5, 1, []], [2, 0, []], [null, 1, null]]
SELECT slice(ARRAY[1], 1, -1); --> fails INVALID_VALUE
SELECT trim_array(a, 1), reverse(a) FROM (VALUES ARRAY['a', NULL, 'c'], ARRAY['d'], NULL) t(a);
--> array(varchar(1)), array(varchar(1)) | [[["a", null], ["c", null, "a"]], [[], ["d"]], [null, null]]
SELECT trim_array(ARRAY[1], 2); --> fails INVALID_VALUE
SELECT array_sort(shuffle(sequence(1, 9))), count(DISTINCT shuffle(sequence(1, 30))) FROM UNNEST(sequence(1, 20)) t(n);
--> array(bigint), bigint | [[[1, 2, 3, 4, 5, 6, 7, 8, 9], 20]]

-- Joining
SELECT a || b, concat(a, ARRAY[0], b), a || n, n || b FROM (VALUES (ARRAY[1], ARRAY[2, NULL], 7), (ARRAY[], ARRAY[3], 8), (NULL, ARRAY[4], 9), (ARRAY[5], ARRAY[6], NULL)) t(a, b, n);
--> array(integer), array(integer), array(integer), array(integer) | [[[1, 2, null], [1, 0, 2, null], [1, 7], [7, 2, null]], [[3], [0, 3], [8], [8, 3]], [null, null, null, [9, 4]], [[5, 6], [5, 0, 6], null, null]]
SELECT ARRAY[1] || 2.5, ARRAY[ARRAY[1]] || ARRAY[2], ARRAY['a'] || 'bc', ARRAY[] || 1;
--> array(decimal(11, 1)), array(array(integer)), array(varchar(2)), array(integer) | [[["1.0", "2.5"], [[1], [2]], ["a", "bc"], [1]]]
-- Trino takes this NULL for an array, and then refuses the whole.
SELECT upper('a' || NULL); --> extension varchar | [[null]]
SELECT flatten(a) FROM (VALUES ARRAY[ARRAY[1], NULL, ARRAY[2, NULL]], ARRAY[], NULL, ARRAY[ARRAY[3]]) t(a);
--> array(integer) | [[[1, 2, null]], [[]], [null], [[3]]]
SELECT flatten(a) FROM (VALUES ARRAY[ARRAY[1, 2]], ARRAY[]) t(a); --> array(integer) | [[[1, 2]], [[]]]
SELECT zip(a, b), zip(a, b, ARRAY[true]) FROM (VALUES (ARRAY[1], ARRAY['a', 'b']), (ARRAY[2, 3], ARRAY[]), (NULL, ARRAY['c'])) t(a, b);
--> array(row(integer, varchar(1))), array(row(integer, varchar(1), boolean)) | [[[[1, "a"], [null, "b"]], [[1, "a", true], [null, "b", null]]], [[[2, null], [3, null]], [[2, null, true], [3, null, null]]], [null, null]]
SELECT array_join(a, ', '), array_join(a, '', '?') FROM (VALUES ARRAY[NULL, 1.5e0, NULL, 2], ARRAY[], NULL) t(a);
--> varchar, varchar | [["1.5E0, 2.0E0", "?1.5E0?2.0E0"], ["", ""], [null, null]]
SELECT array_join(ARRAY[DATE '2020-01-02'], '-'), array_join(ARRAY[NULL], '-'), array_join(ARRAY[1], '-', NULL), array_join(ARRAY[CHAR 'a', CHAR 'bcd'], '|');
--> varchar, varchar, varchar, varchar | [["2020-01-02", "", null, "a  |bcd"]]
SELECT array_join(ARRAY[ARRAY[1]], ','); --> fails INVALID_QUERY

-- Searching
SELECT x, contains(a, x), array_position(a, x), array_remove(a, x) FROM (VALUES (ARRAY[1, 2, 1], 1), (ARRAY[NULL, 2], 2), (ARRAY[NULL, 2], 3), (ARRAY[], 4), (NULL, 5), (ARRAY[6], NULL)) t(a, x);
--> integer, boolean, bigint, array(integer) | [[1, true, 1, [2]], [2, true, 2, [null]], [3, null, 0, [null, 2]], [4, false, 0, []], [5, null, null, null], [null, null, null, null]]
SELECT x, contains(ARRAY[1e0, nan(), 0e0, 1e0], x), array_position(ARRAY[NULL, 1e0, nan(), 0e0, 1e0], x), contains(ARRAY[1e0, NULL], x) FROM (VALUES 1e0, nan(), -0e0, 5e0, NULL) t(x);
--> double, boolean, bigint, boolean | [[1.0, true, 2, true], ["NaN", false, 0, null], [-0.0, true, 4, null], [5.0, false, 0, null], [null, null, null, null]]
SELECT contains(a, nan()), array_remove(a, 0e0), array_remove(a, nan()) FROM (VALUES ARRAY[nan(), -0e0], ARRAY[1e0]) t(a);
--> boolean, array(double), array(double) | [[false, ["NaN"], ["NaN", -0.0]], [false, [1.0], [1.0]]]
SELECT contains(ARRAY[ARRAY[1], ARRAY[2, 3]], a), array_position(ARRAY[(1, 'a'), (2, 'b')], (a[1], 'b')) FROM (VALUES ARRAY[2, 3], ARRAY[1, 1]) t(a);
--> boolean, bigint | [[true, 2], [false, 0]]
SELECT contains(ARRAY[TIMESTAMP '2020-01-01 12:00 UTC', TIMESTAMP '2020-01-01 12:00 Asia/Tokyo'], TIMESTAMP '2020-01-01 13:00 Europe/Berlin');
--> boolean | [[true]]
SELECT b, contains_sequence(ARRAY[1, 2, NULL, 4], b) FROM (VALUES ARRAY[2, NULL], ARRAY[], ARRAY[4], ARRAY[1, 4], ARRAY[1, 2, NULL, 4, 5], NULL) t(b);
--> array(integer), boolean | [[[2, null], true], [[], true], [[4], true], [[1, 4], false], [[1, 2, null, 4, 5], false], [null, null]]

-- As sets
SELECT array_distinct(a), array_union(a, b), array_intersect(a, b), array_except(a, b), arrays_overlap(a, b) FROM (VALUES (ARRAY[3, 1, NULL, 3, NULL], ARRAY[1, NULL, 2]), (ARRAY[2, 1], ARRAY[1, 5, 2, 1]), (ARRAY[NULL], ARRAY[]), (ARRAY[1, NULL], ARRAY[2]), (ARRAY[1], ARRAY[2]), (NULL, ARRAY[1])) t(a, b);
--> array(integer), array(integer), array(integer), array(integer), boolean | [[[3, 1, null], [3, 1, null, 2], [1, null], [3], true], [[2, 1], [2, 1, 5], [1, 2], [], true], [[null], [null], [], [null], false], [[1, null], [1, null, 2], [], [1, null], null], [[1], [1, 2], [], [1], false], [null, null, null, null, null]]
SELECT array_distinct(ARRAY[nan(), -nan(), 0e0, -0e0]), array_distinct(ARRAY[ARRAY[1, NULL], ARRAY[1], ARRAY[1, NULL]]), array_distinct(ARRAY[NULL, NULL]);
--> array(double), array(array(integer)), array(unknown) | [[["NaN", 0.0], [[1, null], [1]], [null]]]
SELECT array_distinct(ARRAY[map(ARRAY[1, 2], ARRAY['a', 'b']), map(ARRAY[2, 1], ARRAY['b', 'a'])]);
--> array(map(integer, varchar(1))) | [[[{"1": "a", "2": "b"}]]]
SELECT array_histogram(a) FROM (VALUES ARRAY['b', NULL, 'a', 'b'], ARRAY[], ARRAY['b'], NULL) t(a);
--> map(varchar(1), bigint) | [[{"a": 1, "b": 2}], [{}], [{"b": 1}], [null]]

-- In order
SELECT array_sort(a), array_min(a), array_max(a) FROM (VALUES ARRAY[2e0, nan(), -1e0], ARRAY[3e0, NULL, 1e0], ARRAY[nan()], ARRAY[], NULL) t(a);
--> array(double), double, double | [[[-1.0, 2.0, "NaN"], -1.0, 2.0], [[1.0, 3.0, null], null, null], [["NaN"], "NaN", "NaN"], [[], null, null], [null, null, null]]
SELECT array_sort(ARRAY['b', 'é', 'B', '']), array_sort(ARRAY[ARRAY[2], ARRAY[1, 5], ARRAY[], ARRAY[1]]), array_max(ARRAY[(1, 'b'), (1, 'c'), (0, 'z')]), array_max(ARRAY[ARRAY[nan()], ARRAY[1e0]]);
--> array(varchar(1)), array(array(integer)), row(integer, varchar(1)), array(double) | [[["", "B", "b", "é"], [[], [1], [1, 5], [2]], [1, "c"], [1.0]]]
SELECT array_sort(ARRAY[map()]); --> fails INVALID_QUERY: have no order
SELECT greatest(ARRAY[5e0], ARRAY[nan()]), least(ARRAY[nan()], ARRAY[5e0]), max(a), min(a), max_by(1 + cardinality(a), a) FROM (VALUES ARRAY[1e0], ARRAY[nan(), 1]) t(a);
--> array(double), array(double), array(double), array(double), bigint | [[[5.0], [5.0], [1.0], [1.0], 2]]

-- Made from little
SELECT sequence(a, b), sequence(a, b, (b - a) / 2 + IF(b < a, -1, 1)) FROM (VALUES (1, 5), (3, -1), (2, 2), (NULL, 1)) t(a, b);
--> array(bigint), array(bigint) | [[[1, 2, 3, 4, 5], [1, 4]], [[3, 2, 1, 0, -1], [3, 0]], [[2], [2]], [null, null]]
SELECT sequence(9223372036854775806, 9223372036854775807), sequence(-9223372036854775807, 9223372036854775807, 9223372036854775807), cardinality(sequence(1, 10000));
--> array(bigint), array(bigint), bigint | [[[9223372036854775806, 9223372036854775807], [-9223372036854775807, 0, 9223372036854775807], 10000]]
SELECT sequence(1, 10001); --> fails INVALID_VALUE: more than 10000
SELECT sequence(1, 2, -1); --> fails INVALID_VALUE
SELECT sequence(1, 2, 0); --> fails INVALID_VALUE
SELECT repeat(x, n), repeat(ARRAY[x], 2), repeat(NULL, n) FROM (VALUES ('a', 2), (NULL, 1), ('b', 0), ('c', NULL)) t(x, n);
--> array(varchar(1)), array(array(varchar(1))), array(unknown) | [[["a", "a"], [["a"], ["a"]], [null, null]], [[null], [[null], [null]], [null]], [[], [["b"], ["b"]], []], [null, [["c"], ["c"]], null]]
SELECT repeat(1, -1); --> fails INVALID_VALUE
SELECT cardinality(repeat(repeat(sequence(1, 10000), 2), 10000)); --> fails INVALID_VALUE
SELECT n, ngrams(ARRAY['a', 'b', 'c'], n), combinations(ARRAY[1, 2, 3, 4], n) FROM (VALUES 1, 2, 3, 5, NULL) t(n);
--> integer, array(array(varchar(1))), array(array(integer)) | [[1, [["a"], ["b"], ["c"]], [[1], [2], [3], [4]]], [2, [["a", "b"], ["b", "c"]], [[1, 2], [1, 3], [2, 3], [1, 4], [2, 4], [3, 4]]], [3, [["a", "b", "c"]], [[1, 2, 3], [1, 2, 4], [1, 3, 4], [2, 3, 4]]], [5, [["a", "b", "c"]], []], [null, null, null]]
SELECT ngrams(ARRAY[], 2), combinations(ARRAY[1], 0), combinations(ARRAY[], 0);
--> array(array(unknown)), array(array(integer)), array(array(unknown)) | [[[[]], [[]], [[]]]]
SELECT combinations(sequence(1, 100), 4); --> fails INVALID_VALUE

-- Vectors
SELECT dot_product(a, b), euclidean_distance(a, b), cosine_similarity(a, b), cosine_distance(a, b) FROM (VALUES (ARRAY[1e0, 2], ARRAY[3e0, 4]), (NULL, ARRAY[1e0])) t(a, b);
--> double, double, double, double | [[11.0, 2.8284271247461903, 0.9838699100999074, 0.01613008990009257], [null, null, null, null]]
SELECT cosine_similarity(ARRAY[1e0, NULL], ARRAY[1e0, 2]), cosine_similarity(map(ARRAY['a', 'b'], ARRAY[1e0, 2]), map(ARRAY['c', 'a'], ARRAY[1e0, 2]));
--> double, double | [[null, 0.3999999999999999]]
SELECT dot_product(ARRAY[1e0], ARRAY[1e0, 2]); --> fails INVALID_VALUE

-- Comparisons
SELECT a, b, a = b, a <> b, a IS DISTINCT FROM b FROM (VALUES (ARRAY[1, NULL], ARRAY[1, 2]), (ARRAY[NULL, 1], ARRAY[2, 2]), (ARRAY[NULL], ARRAY[1, 2]), (ARRAY[NULL], ARRAY[NULL]), (ARRAY[], ARRAY[]), (NULL, ARRAY[1])) t(a, b);
--> array(integer), array(integer), boolean, boolean, boolean | [[[1, null], [1, 2], null, null, true], [[null, 1], [2, 2], false, true, true], [[null], [1, 2], false, true, true], [[null], [null], null, null, false], [[], [], true, false, false], [null, [1], null, null, true]]
SELECT a, b, a < b, a <= b, a > b, a >= b FROM (VALUES (ARRAY[1], ARRAY[1, 0]), (ARRAY[2], ARRAY[1, 9]), (ARRAY[1, NULL], ARRAY[2, 2]), (ARRAY[], ARRAY[]), (NULL, ARRAY[1])) t(a, b);
--> array(integer), array(integer), boolean, boolean, boolean, boolean | [[[1], [1, 0], true, true, false, false], [[2], [1, 9], false, false, true, true], [[1, null], [2, 2], true, true, false, false], [[], [], false, true, false, true], [null, [1], null, null, null, null]]
SELECT ARRAY[nan()] = ARRAY[nan()], ARRAY[nan()] IS DISTINCT FROM ARRAY[-nan()], ARRAY[0e0] = ARRAY[-0e0], ARRAY[nan()] > ARRAY[1e0];
--> boolean, boolean, boolean, boolean | [[false, false, true, true]]
SELECT a IN (ARRAY[1, 2], ARRAY[3]) FROM (VALUES ARRAY[1, 2], ARRAY[1, NULL], ARRAY[4, NULL]) t(a);
--> boolean | [[true], [null], [false]]
SELECT ARRAY[1, NULL] < ARRAY[1, 2]; --> extension boolean | [[null]]
SELECT cardinality(a), count(*) FROM (VALUES ARRAY[0e0], ARRAY[-0e0], ARRAY[nan(), NULL], ARRAY[-nan(), NULL], NULL) t(a) GROUP BY a;
--> bigint, bigint | [[1, 2], [2, 2], [null, 1]]
SELECT a FROM (VALUES ARRAY[2e0], ARRAY[-nan()], NULL, ARRAY[1e0, 5], ARRAY[], ARRAY[1e0]) t(a) ORDER BY a;
--> array(double) | [[[]], [[1.0]], [[1.0, 5.0]], [[2.0]], [["NaN"]], [null]]
SELECT a FROM (VALUES ARRAY[2], NULL, ARRAY[1, 5], ARRAY[], ARRAY[1]) t(a) ORDER BY a DESC;
--> array(integer) | [[[2]], [[1, 5]], [[1]], [[]], [null]]
SELECT a FROM (VALUES ARRAY[1], ARRAY[NULL], ARRAY[2, 3]) t(a) JOIN (VALUES ARRAY[2, 3], ARRAY[NULL], ARRAY[2]) u(b) ON a = b;
--> array(integer) | [[[2, 3]]]

-- Casts
SELECT CAST(a AS array(integer)) FROM (VALUES ARRAY['1', NULL], NULL, ARRAY[]) t(a);
--> array(integer) | [[[1, null]], [null], [[]]]
SELECT TRY_CAST(a AS array(integer)) FROM (VALUES ARRAY['1', '2'], ARRAY['3', 'x'], ARRAY['4']) t(a);
--> array(integer) | [[[1, 2]], [null], [[4]]]
SELECT CAST(ARRAY[ARRAY[1.5], NULL] AS array(array(varchar))), CAST(ARRAY[] AS array(date)), CAST(ARRAY['abc'] AS array(varchar(2)));
--> array(array(varchar)), array(date), array(varchar(2)) | [[[["1.5"], null], [], ["ab"]]]
SELECT CAST(nullif(a, ARRAY['x']) AS array(integer)) FROM (VALUES ARRAY['1'], ARRAY['x']) t(a);
--> array(integer) | [[[1]], [null]]
SELECT CAST(ARRAY[1] AS varchar); --> fails INVALID_QUERY

-- Other systems' names
SELECT make_array(1, NULL), array_length([1, 2]), array_has([1, NULL], 2), array_append([1], 2), array_prepend(0, [1]), array_concat([1], [2]), array_reverse([1, 2]); --> extension array(integer), bigint, boolean, array(integer), array(integer), array(integer), array(integer) | [[[1, null], 2, false, [1, 2], [0, 1], [1, 2], [2, 1]]]
SELECT array_to_string([1, 2], '-'), string_to_array('a,b', ','), string_to_array('', ','), array_repeat(1, 2), range(3), range(5, 1, -2), generate_series(1, 3), range(2, 1); --> extension varchar, array(varchar), array(varchar), array(integer), array(bigint), array(bigint), array(bigint), array(bigint) | [["1-2", ["a", "b"], [], [1, 1], [0, 1, 2], [5, 3], [1, 2, 3], []]]
SELECT array_slice(a, 2, 3), array_slice(a, 0, 9), array_slice(a, -2, -1), array_slice(a, -9, 2), array_slice(a, 3, 2), list_slice(a, 1, 0), array_slice(a, NULL, 2) FROM (VALUES ([1, 2, 3, 4]), ([5])) t(a); --> extension array(integer), array(integer), array(integer), array(integer), array(integer), array(integer), array(integer) | [[[2, 3], [1, 2, 3, 4], [3, 4], [1, 2], [], [], null], [[], [5], [5], [5], [], [], null]]
SELECT array_element(a, 0), array_element(a, -1), array_element(a, 2), list_element(a, -2), array_any_value(a) FROM (VALUES ([NULL, 2]), ([3]), (NULL)) t(a); --> extension integer, integer, integer, integer, integer | [[null, 2, 2, null, 2], [null, 3, null, null, 3], [null, null, null, null, null]]
SELECT array_pop_front(a), array_pop_back(a), array_compact(a), array_remove_all(a, 1), empty(a) FROM (VALUES ([1, NULL, 1]), ([]), ([2]), (NULL)) t(a); --> extension array(integer), array(integer), array(integer), array(integer), boolean | [[[null, 1], [1, null], [1, 1], [null], false], [[], [], [], [], true], [[], [], [2], [2], false], [null, null, null, null, null]]
SELECT array_has_any(a, b), array_has_all(a, b) FROM (VALUES ([1, 2], [2, 2]), ([1, NULL], [3, NULL]), ([1], []), ([1], [2]), ([1], NULL)) t(a, b); --> extension boolean, boolean | [[true, true], [true, false], [false, true], [false, false], [null, null]]
SELECT list_to_string(list_reverse(array_cat(list_concat(list_prepend(0, make_list(1)), [2]), list_append([3], 4))), ''), list_length([1]), array_contains([1], 1), list_contains([1], 2), list_has([1], 1); --> extension varchar, bigint, boolean, boolean, boolean | [["43210", 1, true, false, true]]
