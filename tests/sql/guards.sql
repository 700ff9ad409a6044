-- A condition that fails for some values never meets a row that a join or another condition drops.
SELECT v FROM (VALUES (1, '7'), (2, 'x'), (3, '2')) a(k, v) JOIN (VALUES 1, 3) b(k) ON a.k = b.k WHERE CAST(v AS integer) > 5;
--> varchar(1) | [["7"]]
SELECT v FROM (VALUES (1, '7'), (2, 'x'), (3, '2')) a(k, v) JOIN (VALUES 1, 3) b(k) ON a.k = b.k AND CAST(v AS integer) > 5;
--> varchar(1) | [["7"]]
SELECT v FROM (VALUES (1, '7'), (2, 'x'), (3, '2')) a(k, v), (VALUES 1, 2, 3) b(k), (VALUES 1, 3) c(k)
WHERE a.k = b.k AND b.k = c.k AND CAST(v AS integer) BETWEEN 5 AND 9;
--> varchar(1) | [["7"]]
SELECT n FROM (SELECT CAST(v AS integer) n FROM (VALUES (1, '7'), (2, 'x')) a(k, v) JOIN (VALUES 1, 3) b(k) USING (k)) WHERE n > 5;
--> integer | [[7]]
SELECT v FROM (VALUES (1, '7'), (2, 'x')) a(k, v) LEFT JOIN (VALUES (1, 1), (3, 1)) b(k, w) ON a.k = b.k WHERE w = 1 AND CAST(v AS integer) > 5;
--> varchar(1) | [["7"]]
SELECT a.k FROM (VALUES 0, 2, 5) a(k) JOIN (VALUES 2, 5) b(k) ON a.k = b.k WHERE 10 / b.k > 2; --> integer | [[2]]

-- A row that the join keeps still fails.
SELECT v FROM (VALUES (1, '7'), (2, 'x')) a(k, v) JOIN (VALUES 1, 2) b(k) ON a.k = b.k WHERE CAST(v AS integer) > 5; --> fails INVALID_VALUE: 'x'
SELECT count(*) FROM (VALUES (1, 1), (2, 0)) a(k, n) JOIN (VALUES 1, 2) b(k) ON a.k = b.k AND 10 / n > 5; --> fails DIVISION_BY_ZERO

-- AND and OR, wherever they stand. DataFusion tries an operand again on the rows that are still open.
SELECT n FROM (VALUES 0, 1, 2, 20, NULL) t(n) WHERE n <> 0 AND 10 / n > 1; --> integer | [[1], [2]]
SELECT n FROM (VALUES 0, 1, 2, 20, NULL) t(n) WHERE n = 0 OR 10 / n > 1; --> integer | [[0], [1], [2]]
SELECT n, n <> 0 AND 10 / n > 1, n = 0 OR 10 / n > 1, NOT (n <> 0 AND (n = 1 OR 10 / (n - 1) / n > 1)) FROM (VALUES 0, 1, 2, 20, NULL) t(n);
--> integer, boolean, boolean, boolean | [[0, false, true, true], [1, true, true, false], [2, true, true, false], [20, false, false, true], [null, null, null, null]]
SELECT count_if(n <> 0 AND 10 / n > 1), count(*) FILTER (WHERE n = 0 OR 10 / n > 1) FROM (VALUES 0, 1, 2, 20, NULL) t(n);
--> bigint, bigint | [[2, 3]]
SELECT filter(a, n -> n <> 0 AND 10 / n > 1) FROM (VALUES ARRAY[0, 1, 2, 20, NULL]) t(a);
--> array(integer) | [[[1, 2]]]
SELECT a FROM (VALUES ARRAY[1, 2], ARRAY[1, 3], ARRAY[1]) t(a) WHERE cardinality(a) > 1 AND a[2] = 2;
--> array(integer) | [[[1, 2]]]
SELECT v FROM (VALUES '7', '8', '1', 'x') t(v) WHERE regexp_like(v, '^\d+$') AND CAST(v AS integer) > 5;
--> varchar(1) | [["7"], ["8"]]
SELECT n FROM (SELECT CAST(v AS integer) n FROM (VALUES (1, '7'), (1, '2'), (2, 'x')) t(k, v) WHERE k = 1) WHERE n > 5;
--> integer | [[7]]
SELECT k FROM (VALUES (1, 1), (2, 0), (3, 5)) t(k, n) GROUP BY k HAVING sum(n) > 0 AND 10 / sum(n) > 2;
--> integer | [[1]]
SELECT a.n, b.n FROM (VALUES 1, 2, 3) a(n) LEFT JOIN (VALUES 1, 2, 3) b(n) ON a.n <> b.n AND 6 / (a.n - b.n) = 3;
--> extension integer, integer | [[1, null], [2, null], [3, 1]]
SELECT n FROM (VALUES 0, 1, 2, 20) t(n) WHERE n <> 0 AND (SELECT max(m) FROM (VALUES 3, 10) u(m)) / n > 1;
--> integer | [[1], [2]]
SELECT n, try(n = 0 OR 10 / n > 1) FROM (VALUES 0, 1, 20) t(n);
--> integer, boolean | [[0, true], [1, true], [20, false]]
SELECT n = 1 OR 10 / n > 1 FROM (VALUES 0, 1) t(n); --> fails DIVISION_BY_ZERO
-- To a filter, a NULL decides as false does.
SELECT n FROM (VALUES (1, 2), (NULL, 0), (1, 20)) t(k, n) WHERE k = 1 AND 10 / n > 1; --> extension integer | [[2]]
