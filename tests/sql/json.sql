-- The type json, and its functions
SELECT JSON '{"b": 1, "a": [true, null], "b": {"z": 0, "y": ""}}', JSON 'null' IS NULL, json_format(JSON ' [1, "a"] '), JSON '{"a":1,"b":2}' = JSON '{"b":2,"a":1}';
--> json, boolean, varchar, boolean | [["{\"a\":[true,null],\"b\":{\"y\":\"\",\"z\":0}}", false, "[1,\"a\"]", true]]
SELECT json_parse('[1.0, 1.50, 1e2, 1E-2, 100000000000000000000000, -0, -0.0, 0.1234567890123456789012, 1e400, 12345678.9, 0.00001]');
--> json | [["[1.0,1.5,100.0,0.01,100000000000000000000000,0,-0.0,0.1234567890123456789012,\"Infinity\",1.23456789E7,1.0E-5]"]]
-- Trino: json | [["[1.0,1.5,100.0,0.01,100000000000000000000000,0,-0.0,0.12345678901234568,\"Infinity\",1.23456789E7,1.0E-5]"]]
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

-- A cast of json_parse to an array, a map or a row reads the text itself, unless that is a constant.
SELECT CAST(json_parse(x) AS row(a decimal(38, 18))).a, try(CAST(json_parse(x) AS map(varchar, decimal(38, 18)))), TRY_CAST(json_parse(x) AS row(a decimal(38, 18))).a, json_parse(x)
FROM (VALUES '{"a": 1.123456789012345678}', '{"a": 19.90}', 'null', NULL) t(x);
--> decimal(38, 18), map(varchar, decimal(38, 18)), decimal(38, 18), json | [["1.123456789012345678", {"a": "1.123456789012345678"}, "1.123456789012345678", "{\"a\":1.123456789012345678}"], ["19.900000000000000000", {"a": "19.900000000000000000"}, "19.900000000000000000", "{\"a\":19.9}"], [null, null, null, "null"], [null, null, null, null]]
-- Trino: decimal(38, 18), map(varchar, decimal(38, 18)), decimal(38, 18), json | [["1.123456789012345678", {"a": "1.123456789012345678"}, "1.123456789012345700", "{\"a\":1.1234567890123457}"], ["19.900000000000000000", {"a": "19.900000000000000000"}, "19.900000000000000000", "{\"a\":19.9}"], [null, null, null, "null"], [null, null, null, null]]
SELECT CAST(json_parse('[1.123456789012345678' || ']') AS array(decimal(38, 18))), try(CAST(json_parse('[1.123456789012345678]') AS array(decimal(38, 18)))), transform(ARRAY['[1.123456789012345678]'], x -> CAST(json_parse(x) AS array(decimal(38, 18))));
--> array(decimal(38, 18)), array(decimal(38, 18)), array(array(decimal(38, 18))) | [[["1.123456789012345678"], ["1.123456789012345678"], [["1.123456789012345678"]]]]
-- Trino: array(decimal(38, 18)), array(decimal(38, 18)), array(array(decimal(38, 18))) | [[["1.123456789012345700"], ["1.123456789012345700"], [["1.123456789012345678"]]]]
WITH parsed AS (SELECT json_parse(x) j FROM UNNEST(ARRAY['[1.123456789012345678]']) t(x)) SELECT CAST(j AS array(decimal(38, 18))) FROM parsed;
--> array(decimal(38, 18)) | [[["1.123456789012345678"]]]
WITH parsed AS (SELECT json_parse(x) j FROM UNNEST(ARRAY['[1.123456789012345678]']) t(x)) SELECT CAST(j AS array(decimal(38, 18))), j FROM parsed;
--> array(decimal(38, 18)), json | [[["1.123456789012345678"], "[1.123456789012345678]"]]
-- Trino: array(decimal(38, 18)), json | [[["1.123456789012345700"], "[1.1234567890123457]"]]
SELECT CAST(json_parse(x) AS array(decimal(38, 18))) FROM UNNEST(ARRAY['[1.123456789012345678]']) t(x) GROUP BY json_parse(x);
--> array(decimal(38, 18)) | [[["1.123456789012345678"]]]
-- Trino: array(decimal(38, 18)) | [[["1.123456789012345700"]]]
SELECT x FROM (VALUES '[1.123456789012345678]', '[1.1234567890123457]') t(x) WHERE CAST(json_parse(x) AS array(decimal(38, 18)))[1] = 1.123456789012345678;
--> varchar(22) | [["[1.123456789012345678]"]]
SELECT sum(d) FROM (VALUES '[1.123456789012345678]', '[2]') t(x), UNNEST(CAST(json_parse(x) AS array(decimal(38, 18)))) u(d);
--> decimal(38, 18) | [["3.123456789012345678"]]
SELECT CAST(json_parse(x) AS decimal(38, 18)) FROM (VALUES '1.123456789012345678', '2') t(x);
--> decimal(38, 18) | [["1.123456789012345678"], ["2.000000000000000000"]]
-- Trino: decimal(38, 18) | [["1.123456789012345700"], ["2.000000000000000000"]]
SELECT x, try(map_keys(CAST(json_parse(x) AS map(varchar, integer)))), try(CAST(json_parse(x) AS row(a integer))) FROM (VALUES '{"b":1,"a":2}', '{"a":1,"a":2}', '{"b":1,"b":2}') t(x);
--> varchar(13), array(varchar), row(a integer) | [["{\"b\":1,\"a\":2}", ["b", "a"], [2]], ["{\"a\":1,\"a\":2}", null, null], ["{\"b\":1,\"b\":2}", null, [null]]]
SELECT x, try(CAST(json_parse(x) AS array(json))) FROM (VALUES '[{"b":1.10,"a":2,"b":3}, "😀", 1e999, -0]', '[1] x', '[1] 2', '', ' [ ] ') t(x);
--> varchar(40), array(json) | [["[{\"b\":1.10,\"a\":2,\"b\":3}, \"😀\", 1e999, -0]", ["{\"b\":3,\"a\":2}", "\"😀\"", "\"Infinity\"", "0"]], ["[1] x", null], ["[1] 2", null], ["", null], [" [ ] ", []]]
SELECT CAST(json_parse(x) AS array(json)) FROM (VALUES 'null x', '[]') t(x); --> array(json) | [[null], [[]]]
SELECT CAST(json_parse(x) AS array(json)) FROM (VALUES '[1', '[]') t(x); --> fails INVALID_VALUE: cannot be cast
SELECT try(CAST(json_parse(x) AS array(varchar))), try(CAST(CAST(json_parse(x) AS array(double)) AS array(varchar))), try(CAST(CAST(json_parse(x) AS array(real)) AS array(varchar))), try(CAST(json_parse(x) AS array(boolean))), try(CAST(json_parse(x) AS array(bigint))), try(CAST(json_parse(x) AS array(decimal(10, 2))))
FROM (VALUES '[1e999]', '[-0]', '[-0.0]', '[1e-999]', '[9007199254740993.0]', '[1.005E+1]', '[1.50]', '[99999999999999999999]') t(x);
--> array(varchar), array(varchar), array(varchar), array(boolean), array(bigint), array(decimal(10, 2)) | [[["Infinity"], ["Infinity"], ["Infinity"], [true], null, null], [["-0"], ["0E0"], ["0E0"], [false], [0], ["0.00"]], [["-0E0"], ["-0E0"], ["-0E0"], [false], [0], ["0.00"]], [["0E0"], ["0E0"], ["0E0"], [false], [0], ["0.00"]], [["9.007199254740992E15"], ["9.007199254740992E15"], ["9.007199E15"], [true], [9007199254740992], null], [["1.005E1"], ["1.005E1"], ["1.005E1"], [true], [10], ["10.05"]], [["1.5E0"], ["1.5E0"], ["1.5E0"], [true], [2], ["1.50"]], [["99999999999999999999"], ["1.0E20"], ["1.0E20"], null, null, null]]

-- Of two shortest texts that are as near to a float, the even one is written.
SELECT json_format(CAST(x AS json)), format('%s %.2f', x, x), map(ARRAY[least(x, 0)], ARRAY[1]), CAST(map(ARRAY[x], ARRAY[1]) AS json), json_parse('92787551256773.625') FROM (VALUES DOUBLE '92787551256773.625', DOUBLE '-1048576.00048828125') t(x);
--> varchar, varchar, map(double, integer), json, json | [["9.278755125677362E13", "9.278755125677362E13 92787551256773.62", {"0.0": 1}, "{\"9.278755125677362E13\":1}", "92787551256773.625"], ["-1048576.0004882812", "-1048576.0004882812 -1048576.00", {"-1048576.0004882812": 1}, "{\"-1048576.0004882812\":1}", "92787551256773.625"]]
-- Trino: varchar, varchar, map(double, integer), json, json | [["9.278755125677362E13", "9.278755125677362E13 92787551256773.62", {"0.0": 1}, "{\"9.278755125677362E13\":1}", "9.278755125677362E13"], ["-1048576.0004882812", "-1048576.0004882812 -1048576.00", {"-1048576.0004882812": 1}, "{\"-1048576.0004882812\":1}", "9.278755125677362E13"]]
SELECT json_format(CAST(x AS json)), format('%s %.1f', x, x) FROM (VALUES REAL '2097152.25', REAL '0.001', REAL '-0', REAL '100', REAL '1e7', REAL '0.0123') t(x);
--> varchar, varchar | [["2097152.2", "2097152.2 2097152.3"], ["0.001", "0.001 0.0"], ["-0.0", "-0.0 -0.0"], ["100.0", "100.0 100.0"], ["1.0E7", "1.0E7 10000000.0"], ["0.0123", "0.0123 0.0"]]

-- Several paths of one column are read in one pass.
SELECT json_extract_scalar(x, '$.a'), json_extract(x, '$.b'), json_size(x, '$.b'), json_extract_scalar(x, '$.b[1]'), length(x) FROM (VALUES '{"a":1,"b":[2,"c"]}', '{"a":true,"b":[2,3', '', NULL) t(x);
--> varchar(19), json, bigint, varchar(19), bigint | [["1", "[2,\"c\"]", 2, "c", 19], ["true", null, null, "3", 18], [null, null, null, null, 0], [null, null, null, null, null]]
SELECT json_extract_scalar(x, '$.a'), count(DISTINCT json_extract_scalar(x, '$.b')), sum(CASE WHEN json_extract_scalar(x, '$.a') = '1' THEN CAST(json_extract_scalar(x, '$.b') AS bigint) END)
FROM (VALUES '{"a":1,"b":2}', '{"b":3,"a":1}', '{"a":2,"b":"c"}') t(x) GROUP BY 1;
--> varchar(15), bigint, bigint | [["1", 2, 5], ["2", 1, null]]
SELECT a, b, max(json_size(x, '$')) FROM (SELECT json_extract_scalar(x, '$.a') a, json_extract_scalar(x, '$.b') b, x FROM (VALUES JSON '{"a":1,"b":2}', JSON '{"a":1}') t(x)) GROUP BY ROLLUP (a, b);
--> varchar, varchar, bigint | [["1", "2", 2], ["1", null, 1], ["1", null, 2], [null, null, 2]]

-- Half an emoji stays what it is in JSON, and is `?` only in a varchar.
SELECT count(DISTINCT json_parse(j)) FROM (VALUES '"\ud83d"', '"\ud83c"', '"?"', '"\uD83D"') t(j); --> bigint | [[3]]
SELECT json_parse(j), json_extract(j, '$'), json_query(j, 'lax $'), json_array_get(j, 1), json_query(j, 'lax $[1].keyvalue()' WITH ARRAY WRAPPER) FROM (VALUES '["\ud83d",{"\ud83d":1,"?":3,"\ud83c":2,"z":"é\ude00x\ud83d\ud83d\ude00"}]') t(j);
--> json, json, varchar, json, varchar | [["[\"\\uD83D\",{\"?\":3,\"z\":\"é\\uDE00x\\uD83D\\uD83D\\uDE00\",\"\\uD83C\":2,\"\\uD83D\":1}]", "[\"\\uD83D\",{\"\\uD83D\":1,\"?\":3,\"\\uD83C\":2,\"z\":\"é\\uDE00x\\uD83D\\uD83D\\uDE00\"}]", "[\"\\uD83D\",{\"\\uD83D\":1,\"?\":3,\"\\uD83C\":2,\"z\":\"é\\uDE00x\\uD83D\\uD83D\\uDE00\"}]", "{\"?\":1,\"?\":3,\"?\":2,\"z\":\"é?x?😀\"}", "[{\"name\":\"\\uD83D\",\"value\":1,\"id\":0},{\"name\":\"?\",\"value\":3,\"id\":0},{\"name\":\"\\uD83C\",\"value\":2,\"id\":0},{\"name\":\"z\",\"value\":\"é\\uDE00x\\uD83D\\uD83D\\uDE00\",\"id\":0}]"]]
SELECT json_extract_scalar(j, '$[0]'), json_array_contains(j, '?'), json_extract_scalar(j, '$[1]["?"]'), json_value(j, 'lax $[1]."?"') FROM (VALUES '["\ud83d",{"\ud83d":1,"?":3,"\ud83c":2}]') t(j);
--> varchar(40), boolean, varchar(40), varchar | [["?", false, "3", "3"]]
