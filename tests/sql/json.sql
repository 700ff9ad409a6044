-- The type json, and its functions
SELECT JSON '{"b": 1, "a": [true, null], "b": {"z": 0, "y": ""}}', JSON 'null' IS NULL, json_format(JSON ' [1, "a"] '), JSON '{"a":1,"b":2}' = JSON '{"b":2,"a":1}';
--> json, boolean, varchar, boolean | [["{\"a\":[true,null],\"b\":{\"y\":\"\",\"z\":0}}", false, "[1,\"a\"]", true]]
SELECT json_parse('[1.0, 1.50, 1e2, 1E-2, 100000000000000000000000, -0, -0.0, 0.1234567890123456789012, 1e400, 12345678.9, 0.00001]');
--> json | [["[1.0,1.5,100.0,0.01,100000000000000000000000,0,-0.0,0.12345678901234568,\"Infinity\",1.23456789E7,1.0E-5]"]]
SELECT json_parse('{"\uffff": "\u0001\/\b\"\\", "😀": "é\uD83D\uDE00"}');
--> json | [["{\"\\uD83D\\uDE00\":\"é\\uD83D\\uDE00\",\"￿\":\"\\u0001/\\b\\\"\\\\\"}"]]
SELECT s, try(json_parse(s)) FROM (VALUES '', '01', '[1,]', '{"a" 1}', '1 2', 'NaN', '"\x"', '1.', 'nul', '[[]]', ' 7 ') t(s);
--> varchar(7), json | [["", null], ["01", null], ["[1,]", null], ["{\"a\" 1}", null], ["1 2", null], ["NaN", null], ["\"\\x\"", null], ["1.", null], ["nul", null], ["[[]]", "[[]]"], [" 7 ", "7"]]
SELECT json_parse('{'); --> fails INVALID_VALUE: is not JSON
SELECT p, json_extract(d, p), json_extract_scalar(d, p), json_size(d, p) FROM (VALUES '{"a": {"c": 1.50, "b": [10, "x\ny", null, {}]}, "0": true, "a b": -0, "k:1": 1e2, "\u0071\"": "q", "0": 2}') t(d), (VALUES '$', '$.a', '$.a.c', '$.a.b[1]', '$.a.b.0', '$.a.b[2]', '$.a.b[3]', '$.a.b[4]', '$[0]', '$["a b"]', '$.k:1', '$["q\""]', '$[a][c]', '$.a.c.d', '$.z', NULL) u(p);
--> varchar(8), json, varchar(106), bigint | [["$", "{\"a\":{\"c\":1.5,\"b\":[10,\"x\\ny\",null,{}]},\"0\":true,\"a b\":0,\"k:1\":100.0,\"q\\\"\":\"q\",\"0\":2}", null, 6], ["$.a", "{\"c\":1.5,\"b\":[10,\"x\\ny\",null,{}]}", null, 2], ["$.a.c", "1.5", "1.50", 0], ["$.a.b[1]", "\"x\\ny\"", "x\ny", 0], ["$.a.b.0", "10", "10", 0], ["$.a.b[2]", "null", null, 0], ["$.a.b[3]", "{}", null, 0], ["$.a.b[4]", null, null, null], ["$[0]", "true", "true", 0], ["$[\"a b\"]", "0", "-0", 0], ["$.k:1", "100.0", "1e2", 0], ["$[\"q\\\"\"]", "\"q\"", "q", 0], ["$[a][c]", "1.5", "1.50", 0], ["$.a.c.d", null, null, null], ["$.z", null, null, null], [null, null, null, null]]
SELECT d, json_extract_scalar(d, '$.a'), json_extract(d, '$.a') FROM (VALUES '{"a": 1, broken', '{"z": [}, "a": 1}', '{"a": [1', 'text', '', '[1]', NULL) t(d);
--> varchar(17), varchar(17), json | [["{\"a\": 1, broken", "1", "1"], ["{\"z\": [}, \"a\": 1}", null, null], ["{\"a\": [1", null, null], ["text", null, null], ["", null, null], ["[1]", null, null], [null, null, null]]
SELECT json_extract_scalar(JSON '{"a": "b"}', '$.a'), json_extract(JSON '[[1]]', '$[0]'), json_size(JSON '[1, 2]', '$');
--> varchar, json, bigint | [["b", "[1]", 2]]
SELECT json_extract('{}', 'a'); --> fails INVALID_VALUE: is not a JSON path
SELECT json_extract('{}', '$[*]'); --> fails INVALID_VALUE
SELECT d, json_array_length(d), json_array_get(d, 0), json_array_get(d, -2), json_array_get(d, 9) FROM (VALUES '["a", [1.50, {"b": 1}], null]', '[1.50]', '[]', '{}', '[1,', NULL) t(d);
--> varchar(29), bigint, json, json, json | [["[\"a\", [1.50, {\"b\": 1}], null]", 3, "a", "[1.5,{\"b\":1}]", null], ["[1.50]", 1, "1.50", null, null], ["[]", 0, null, null, null], ["{}", null, null, null, null], ["[1,", null, "1", null, null], [null, null, null, null, null]]
SELECT d, json_array_contains(d, 1), json_array_contains(d, 1e0), json_array_contains(d, '1'), json_array_contains(d, true) FROM (VALUES '[1]', '[1.0]', '["1", true]', '[[1]]', '1', '[1, x') t(d);
--> varchar(11), boolean, boolean, boolean, boolean | [["[1]", true, false, false, false], ["[1.0]", false, true, false, false], ["[\"1\", true]", false, false, true, true], ["[[1]]", false, false, false, false], ["1", null, null, null, null], ["[1, x", true, null, null, null]]
SELECT is_json_scalar('1'), is_json_scalar(JSON 'null'), is_json_scalar('[1]'), try(is_json_scalar('[1] 2'));
--> boolean, boolean, boolean, boolean | [[true, true, false, null]]
SELECT j, count(*) FROM (VALUES JSON '[1]', JSON '[ 1 ]', JSON '1') t(j) GROUP BY j;
--> json, bigint | [["[1]", 2], ["1", 1]]

-- Casts to json
SELECT CAST(NULL AS json), CAST(true AS json), CAST(TINYINT '1' AS json), CAST('a"😀' AS json), CAST(DATE '2020-01-02' AS json), CAST(TIMESTAMP '2020-01-02 03:04:05.60' AS json);
--> json, json, json, json, json, json | [[null, "true", "1", "\"a\\\"\\uD83D\\uDE00\"", "\"2020-01-02\"", "\"2020-01-02 03:04:05.60\""]]
SELECT CAST(ARRAY[1e7, 9999999e0, 1e-3, 1e-4, nan(), -infinity(), -0e0] AS json), CAST(ARRAY[REAL '1.1', REAL '1e10'] AS json), CAST(ARRAY[-1.50, 0] AS json), CAST(ARRAY[0.00000001, 0.00000123, -0.00000012, 0] AS json);
--> json, json, json, json | [["[1.0E7,9999999.0,0.001,1.0E-4,\"NaN\",\"-Infinity\",-0.0]", "[1.1,1.0E10]", "[-1.50,0.00]", "[1E-8,0.00000123,-1.2E-7,0E-8]"]]
SELECT CAST(a AS json) FROM (VALUES ARRAY[ARRAY[1, NULL], NULL, ARRAY[]], ARRAY[], NULL) t(a);
--> json | [["[[1,null],null,[]]"], ["[]"], [null]]
SELECT CAST(m AS json) FROM (VALUES map(ARRAY[10, 9], ARRAY[JSON '{"a": 1}', NULL]), map(), NULL) t(m);
--> json | [["{\"10\":{\"a\":1},\"9\":null}"], ["{}"], [null]]
SELECT CAST(map(ARRAY[1e7, 2], ARRAY[1, 2]) AS json), CAST(map() AS json), CAST(ARRAY[NULL] AS json), CAST((1, 'a') AS json), CAST(ARRAY[CAST((1, NULL) AS row(b integer, a date)), NULL] AS json);
--> json, json, json, json, json | [["{\"1.0E7\":1,\"2.0\":2}", "{}", "[null]", "{\"\":1,\"\":\"a\"}", "[{\"b\":1,\"a\":null},null]"]]
SELECT CAST(X'00' AS json); --> fails INVALID_QUERY

-- Casts from json
SELECT j, TRY_CAST(j AS varchar), TRY_CAST(j AS integer), TRY_CAST(j AS double), TRY_CAST(j AS real), TRY_CAST(j AS decimal(5,1)), TRY_CAST(j AS boolean) FROM (VALUES JSON '1', JSON '2.55', JSON '"3"', JSON '"x"', JSON 'true', JSON 'null', JSON '[1]', JSON '1e10', JSON '1e-5', JSON '100000000000000000000', NULL) t(j);
--> json, varchar, integer, double, real, decimal(5, 1), boolean | [["1", "1", 1, 1.0, 1.0, "1.0", true], ["2.55", "2.55E0", 3, 2.55, 2.55, "2.6", true], ["\"3\"", "3", 3, 3.0, 3.0, "3.0", null], ["\"x\"", "x", null, null, null, null, null], ["true", "true", 1, 1.0, 1.0, "1.0", true], ["null", null, null, null, null, null, null], ["[1]", null, null, null, null, null, null], ["1.0E10", "1.0E10", null, 10000000000.0, 10000000000.0, null, true], ["1.0E-5", "1.0E-5", 0, 1e-05, 1e-05, "0.0", true], ["100000000000000000000", "100000000000000000000", null, 1e+20, 1e+20, null, null], [null, null, null, null, null, null, null]]
SELECT CAST(j AS array(array(integer))), CAST(j AS array(json)) FROM (VALUES JSON '[[1, "2", null], null, []]', JSON '[]', JSON 'null') t(j);
--> array(array(integer)), array(json) | [[[[1, 2, null], null, []], ["[1,\"2\",null]", "null", "[]"]], [[], []], [null, null]]
SELECT CAST(j AS map(integer, array(varchar))) FROM (VALUES JSON '{"1": ["a", 1.5], "2": null}', JSON '{}', NULL) t(j);
--> map(integer, array(varchar)) | [[{"1": ["a", "1.5E0"], "2": null}], [{}], [null]]
SELECT j, TRY_CAST(j AS row(a integer, b row(c varchar))) FROM (VALUES JSON '{"B": {"c": "x"}, "z": [1]}', JSON '[1, ["y"]]', JSON '[1]', JSON '{"a": 1, "A": 2}', JSON 'null', JSON '1') t(j);
--> json, row(a integer, b row(c varchar)) | [["{\"B\":{\"c\":\"x\"},\"z\":[1]}", [null, ["x"]]], ["[1,[\"y\"]]", [1, ["y"]]], ["[1]", null], ["{\"A\":2,\"a\":1}", null], ["null", null], ["1", null]]
SELECT CAST(JSON '{"1": 1, "01": 2}' AS map(integer, integer)); --> fails INVALID_VALUE
SELECT CAST(JSON '{"a": 1}' AS array(integer)); --> fails INVALID_VALUE: cannot be cast to array(integer)
