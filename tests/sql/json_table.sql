-- JSON_TABLE
SELECT * FROM JSON_TABLE('[{"id": 1, "NAME": "a", "tags": [1]}, {"id": "x"}, 7]', 'lax $[*]' COLUMNS (n FOR ORDINALITY, "id" integer DEFAULT 0 ON EMPTY DEFAULT -1 ON ERROR, name varchar, tags varchar FORMAT JSON PATH 'lax $.tags[*]' WITH WRAPPER EMPTY OBJECT ON EMPTY)); --> named N bigint, id integer, NAME varchar, TAGS varchar | [[1, 1, "a", "[1]"], [2, -1, null, "{}"], [3, 0, null, "{}"]]
SELECT k, j.* FROM (VALUES (1, '[1, 2, 3]'), (2, '[]'), (3, NULL), (4, '['), (5, '[9]')) t(k, d), JSON_TABLE(d, 'lax $[*] ? (@ > $K)' PASSING k AS k COLUMNS (v bigint PATH 'lax $', w integer PATH 'lax $.w' DEFAULT k ON EMPTY)) j;
--> integer, bigint, integer | [[1, 2, 1], [1, 3, 1], [5, 9, 5]]
SELECT k, v FROM (VALUES (1, '[1, 2]'), (2, '[]')) t(k, d) LEFT JOIN JSON_TABLE(d, 'lax $[*]' COLUMNS (x bigint PATH 'lax $')) j(v) ON true;
--> integer, bigint | [[1, 1], [1, 2], [2, null]]
SELECT k, x FROM (VALUES (1, '[1, 2]'), (2, '[]')) t(k, d) JOIN JSON_TABLE(d, 'lax $[*]' COLUMNS (x bigint PATH 'lax $')) ON x > k; --> extension integer, bigint | [[1, 2]]
SELECT * FROM JSON_TABLE('[{}]', 'lax $[*]' COLUMNS (a integer PATH 'strict $.a') ERROR ON ERROR); --> fails INVALID_VALUE: has no member 'a'
SELECT * FROM JSON_TABLE('[{}]', 'lax $[*]' COLUMNS (a integer PATH 'strict $.a' NULL ON ERROR) ERROR ON ERROR);
--> integer | [[null]]
SELECT * FROM JSON_TABLE('1', 'lax $' COLUMNS (a integer, A integer)); --> fails INVALID_QUERY: two columns

-- Nested paths
SELECT * FROM JSON_TABLE('[{"a": [1, 2], "b": [[3, 4], []]}, {"a": [5]}, {}]', 'lax $[*]' AS top COLUMNS (
  NESTED PATH 'lax $.a[*]' AS pa COLUMNS (a integer PATH 'lax $'), n FOR ORDINALITY,
  NESTED 'lax $.b[*]' AS pb COLUMNS (NESTED 'lax $[*]' AS pc COLUMNS (i FOR ORDINALITY, c integer PATH 'lax $'))));
--> integer, bigint, bigint, integer | [[1, 1, null, null], [2, 1, null, null], [null, 1, 1, 3], [null, 1, 2, 4], [null, 1, null, null], [5, 2, null, null], [null, 3, null, null]]
SELECT * FROM JSON_TABLE('[{"a": [1, 2], "b": [[3, 4], []]}, {"a": [5]}, {}]', 'lax $[*]' AS top COLUMNS (
  NESTED PATH 'lax $.a[*]' AS pa COLUMNS (a integer PATH 'lax $'), n FOR ORDINALITY,
  NESTED 'lax $.b[*]' AS pb COLUMNS (NESTED 'lax $[*]' AS pc COLUMNS (i FOR ORDINALITY, c integer PATH 'lax $'))) PLAN DEFAULT (INNER));
--> integer, bigint, bigint, integer | [[1, 1, null, null], [2, 1, null, null], [null, 1, 1, 3], [null, 1, 2, 4], [5, 2, null, null]]
SELECT * FROM JSON_TABLE('[{"a": [1, 2], "b": [[3, 4], []]}, {"a": [5]}, {}]', 'lax $[*]' AS top COLUMNS (
  NESTED PATH 'lax $.a[*]' AS pa COLUMNS (a integer PATH 'lax $'), n FOR ORDINALITY,
  NESTED 'lax $.b[*]' AS pb COLUMNS (NESTED 'lax $[*]' AS pc COLUMNS (i FOR ORDINALITY, c integer PATH 'lax $'))) PLAN DEFAULT (CROSS, OUTER));
--> integer, bigint, bigint, integer | [[1, 1, 1, 3], [1, 1, 2, 4], [1, 1, null, null], [2, 1, 1, 3], [2, 1, 2, 4], [2, 1, null, null], [null, 2, null, null], [null, 3, null, null]]
SELECT * FROM JSON_TABLE('[{"a": [1, 2], "b": [[3, 4], []]}, {"a": [5]}, {}]', 'lax $[*]' AS top COLUMNS (
  NESTED PATH 'lax $.a[*]' AS pa COLUMNS (a integer PATH 'lax $'), n FOR ORDINALITY,
  NESTED 'lax $.b[*]' AS pb COLUMNS (NESTED 'lax $[*]' AS pc COLUMNS (i FOR ORDINALITY, c integer PATH 'lax $'))) PLAN (top OUTER ((pb INNER pc) CROSS pa)));
--> integer, bigint, bigint, integer | [[1, 1, 1, 3], [2, 1, 1, 3], [1, 1, 2, 4], [2, 1, 2, 4], [null, 2, null, null], [null, 3, null, null]]
SELECT * FROM JSON_TABLE('[{"a": [1, 2], "b": [[3, 4], []]}, {"a": [5]}, {}]', 'lax $[*]' AS top COLUMNS (
  NESTED PATH 'lax $.a[*]' AS pa COLUMNS (a integer PATH 'lax $'), n FOR ORDINALITY,
  NESTED 'lax $.b[*]' AS pb COLUMNS (NESTED 'lax $[*]' AS pc COLUMNS (i FOR ORDINALITY, c integer PATH 'lax $'))) PLAN (top OUTER pa)); --> fails INVALID_QUERY: every nested path
