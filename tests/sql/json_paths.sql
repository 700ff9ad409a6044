-- SQL/JSON. A path is a literal, so each has a statement of its own, in both modes.
SELECT json_query(d, 'lax $.a[0]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[0]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[1]", "[1]"]]
SELECT json_query(d, 'lax $.a[last]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[last]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[{\"b\":5}]", "[{\"b\":5}]"]]
SELECT json_query(d, 'lax $.a[1 to 2, 0]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[1 to 2, 0]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[2.5,\"x\",1]", "[2.5,\"x\",1]"]]
SELECT json_query(d, 'lax $.a[4 to 9]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[4 to 9]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[[3,4],{\"b\":5}]", null]]
SELECT json_query(d, 'lax $.a[9]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[9]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[]", null]]
SELECT json_query(d, 'lax $.a[0.6]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[0.6]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[2.5]", "[2.5]"]]
SELECT json_query(d, 'lax $.a[*]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[*]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[1,2.5,\"x\",null,[3,4],{\"b\":5}]", "[1,2.5,\"x\",null,[3,4],{\"b\":5}]"]]
SELECT json_query(d, 'lax $.a.b' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a.b' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[5]", null]]
SELECT json_query(d, 'lax $.b[0].b' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.b[0].b' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[-7]", null]]
SELECT json_query(d, 'lax $.b.*' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.b.*' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[-7,\"1e1\"]", "[-7,\"1e1\"]"]]
SELECT json_query(d, 'lax $..b' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $..b' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[{\"b\":-7,\"c\":\"1e1\"},5,-7]", "[{\"b\":-7,\"c\":\"1e1\"},5,-7]"]]
SELECT json_query(d, 'lax $."d e"' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $."d e"' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[true]", "[true]"]]
SELECT json_query(d, 'lax $.z' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.z' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[]", null]]
SELECT json_query(d, 'lax $.a.size()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a.size()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[6]", "[6]"]]
SELECT json_query(d, 'lax $.b.size()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.b.size()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[1]", null]]
SELECT json_query(d, 'lax $.a[*].type()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[*].type()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[\"number\",\"number\",\"string\",\"null\",\"array\",\"object\"]", "[\"number\",\"number\",\"string\",\"null\",\"array\",\"object\"]"]]
SELECT json_query(d, 'lax $.b.keyvalue()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.b.keyvalue()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[{\"name\":\"b\",\"value\":-7,\"id\":0},{\"name\":\"c\",\"value\":\"1e1\",\"id\":0}]", "[{\"name\":\"b\",\"value\":-7,\"id\":0},{\"name\":\"c\",\"value\":\"1e1\",\"id\":0}]"]]
SELECT json_query(d, 'lax $.b.c.double()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.b.c.double()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[10.0]", "[10.0]"]]
SELECT json_query(d, 'lax $.b.b.abs()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.b.b.abs()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[7]", "[7]"]]
SELECT json_query(d, 'lax $.a[1].floor()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[1].floor()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[2.0]", "[2.0]"]]
SELECT json_query(d, 'lax $.a[1].ceiling()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[1].ceiling()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[3.0]", "[3.0]"]]
SELECT json_query(d, 'lax -$.a[4]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict -$.a[4]' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[-3,-4]", null]]
SELECT json_query(d, 'lax -1.50.abs()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict -1.50.abs()' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[1.50]", "[1.50]"]]
SELECT json_query(d, 'lax $.a[0] + $.a[1] * 2' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[0] + $.a[1] * 2' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[6.0]", "[6.0]"]]
SELECT json_query(d, 'lax 7 / 2 - 7 % 4' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict 7 / 2 - 7 % 4' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[0]", "[0]"]]
SELECT json_query(d, 'lax 1.00 / 3 + 0.5 * 0.25' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict 1.00 / 3 + 0.5 * 0.25' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[0.455]", "[0.455]"]]
SELECT json_query(d, 'lax 1 / 0' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict 1 / 0' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [[null, null]]
SELECT json_query(d, 'lax 2147483647 + 1' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict 2147483647 + 1' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [[null, null]]
SELECT json_query(d, 'lax $.a[2] + 1' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[2] + 1' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [[null, null]]
SELECT json_query(d, 'lax $.a[*] ? (@ > 1)' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[*] ? (@ > 1)' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[2.5,3,4]", "[2.5]"]]
SELECT json_query(d, 'lax $.a[*] ? (@ == null)' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[*] ? (@ == null)' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[null]", "[null]"]]
SELECT json_query(d, 'lax $.a[*] ? (@ != 1)' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[*] ? (@ != 1)' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[2.5,null,3,4]", "[2.5,null]"]]
SELECT json_query(d, 'lax $.a[*] ? ((@ > 1) is unknown)' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[*] ? ((@ > 1) is unknown)' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[\"x\",{\"b\":5}]", "[\"x\",[3,4],{\"b\":5}]"]]
SELECT json_query(d, 'lax $.a[*] ? (@ starts with "x" || (@ + 1) * 2 == 4)' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[*] ? (@ starts with "x" || (@ + 1) * 2 == 4)' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[1,\"x\"]", "[1,\"x\"]"]]
SELECT json_query(d, 'lax $.a[*] ? (exists(@.b) && !(@.b < 5))' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.a[*] ? (exists(@.b) && !(@.b < 5))' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[{\"b\":5}]", "[{\"b\":5}]"]]
SELECT json_query(d, 'lax $.b ? (@.b < $.a[0]).c' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY), json_query(d, 'strict $.b ? (@.b < $.a[0]).c' WITH ARRAY WRAPPER EMPTY ARRAY ON EMPTY)
  FROM (VALUES '{"a": [1, 2.5, "x", null, [3, 4], {"b": 5}], "b": {"b": -7, "c": "1e1"}, "d e": true}') t(d);
--> varchar, varchar | [["[\"1e1\"]", "[\"1e1\"]"]]

-- The clauses
SELECT d, json_exists(d, 'lax $.a'), json_exists(d, 'strict $.a'), json_exists(d, 'strict $.a' UNKNOWN ON ERROR), json_exists(d, 'strict $.a' TRUE ON ERROR) FROM (VALUES '{"a": null}', '{}', '{', NULL) t(d);
--> varchar(11), boolean, boolean, boolean, boolean | [["{\"a\": null}", true, true, true, true], ["{}", false, false, null, true], ["{", false, false, null, true], [null, null, null, null, null]]
SELECT d, json_value(d, 'lax $[*]'), json_value(d, 'lax $[*]' RETURNING tinyint DEFAULT n ON EMPTY DEFAULT TINYINT '-1' ON ERROR) FROM (VALUES '[1]', '["2"]', '[2.5]', '[true]', '[300]', '[null]', '[]', '[1, 2]', '[{}]', '[', NULL) t(d), (VALUES TINYINT '9') u(n);
--> varchar(6), varchar, tinyint | [["[1]", "1", 1], ["[\"2\"]", "2", 2], ["[2.5]", "2.5E0", 3], ["[true]", "true", 1], ["[300]", "300", -1], ["[null]", null, null], ["[]", null, 9], ["[1, 2]", null, -1], ["[{}]", null, -1], ["[", null, -1], [null, null, null]]
SELECT json_value('"2020-01-02"', 'lax $' RETURNING date), json_value('1', 'lax $' RETURNING date), json_value('1.25', 'lax $' RETURNING decimal(3,1)), json_value('"abc"', 'lax $' RETURNING char(2)), json_value('1', 'lax $ + 1.50');
--> date, date, decimal(3, 1), char(2), varchar | [["2020-01-02", null, "1.3", "ab", "2.50"]]
SELECT json_value('[]', 'lax $[0]' ERROR ON EMPTY); --> fails INVALID_VALUE: finds nothing
SELECT json_value('[]', 'strict $[0]' ERROR ON ERROR); --> fails INVALID_VALUE: outside of the array
SELECT d, json_query(d, 'lax $[*]'), json_query(d, 'lax $[*]' WITH CONDITIONAL WRAPPER), json_query(d, 'lax $[*]' OMIT QUOTES EMPTY OBJECT ON EMPTY EMPTY ARRAY ON ERROR) FROM (VALUES '["a"]', '[[1]]', '[1, 2]', '[]', '[', NULL) t(d);
--> varchar(6), varchar, varchar, varchar | [["[\"a\"]", "\"a\"", "[\"a\"]", "a"], ["[[1]]", "[1]", "[1]", "[1]"], ["[1, 2]", null, "[1,2]", "[]"], ["[]", null, null, "{}"], ["[", null, null, "[]"], [null, null, null, null]]
SELECT n, json_query('[1, 2, 3]', 'lax $[*] ? (@ > $N && @ != $j[0])' PASSING n AS n, '[3]' FORMAT JSON AS "j" WITH WRAPPER), json_value('0', 'lax $N.type()' PASSING n AS n) FROM (VALUES 0, 1, NULL) t(n);
--> integer, varchar, varchar | [[0, "[1,2]", "number"], [1, "[2]", "number"], [null, null, "null"]]
SELECT json_query(X'5B00 3100 5D00' FORMAT JSON ENCODING UTF16, 'lax $' RETURNING varbinary FORMAT JSON ENCODING UTF32), json_query(to_utf8('[1]'), 'lax $' RETURNING varchar(2));
--> varbinary, varchar(2) | [["WwAAADEAAABdAAAA", "[1"]]
SELECT json_value('1', '$'); --> fails INVALID_QUERY: expected lax or strict
SELECT json_value('1', 'lax $n' PASSING 1 AS n); --> fails INVALID_QUERY: no value is passed for $n
SELECT json_value('1', 'lax $X.type()' PASSING DATE '2020-01-02' AS x); --> refused: a date or time

-- Constructors
SELECT json_array(), json_array(n, 1.50, 'a', true, DATE '2020-01-02', '[ 1 ]' FORMAT JSON, json_array(n NULL ON NULL)) FROM (VALUES 1, NULL) t(n);
--> varchar, varchar | [["[]", "[1,1.50,\"a\",true,\"2020-01-02\",[1],[1]]"], ["[]", "[1.50,\"a\",true,\"2020-01-02\",[1],[null]]"]]
SELECT json_object(), json_object('b': n, 'a': json_object(KEY 'x' VALUE n ABSENT ON NULL), 'zz': json_query('[1]', 'lax $'), 'key_1': 1e7) FROM (VALUES 1, NULL) t(n);
--> varchar, varchar | [["{}", "{\"zz\":[1],\"a\":{\"x\":1},\"b\":1,\"key_1\":1.0E7}"], ["{}", "{\"zz\":[1],\"a\":{},\"b\":null,\"key_1\":1.0E7}"]]
SELECT json_object('one': 1, 'two': 2, 'three': 3, 'four': 4, 'five': 5, 'six': 6, 'seven': 7, 'eight': 8, 'nine': 9, 'ten': 10, 'eleven': 11, 'twelve': 12, 'thirteen': 13);
--> varchar | [["{\"nine\":9,\"six\":6,\"one\":1,\"seven\":7,\"two\":2,\"three\":3,\"thirteen\":13,\"eight\":8,\"four\":4,\"twelve\":12,\"eleven\":11,\"ten\":10,\"five\":5}"]]
SELECT json_object('a': 1 RETURNING varbinary), json_array(json_array(1 RETURNING varbinary));
--> varbinary, varchar | [["eyJhIjoxfQ==", "[[1]]"]]
SELECT json_object('a': 1, 'a': 2 WITH UNIQUE KEYS); --> fails INVALID_VALUE: twice
SELECT json_array('[' FORMAT JSON); --> fails INVALID_VALUE
