-- Lists and texts that are sorted, or lose their repeats, in each of many groups.
SELECT k, array_agg(id ORDER BY t, id), array_agg(s ORDER BY t DESC NULLS FIRST, i NULLS FIRST, id DESC) FROM big GROUP BY k;
SELECT k, array_agg(d ORDER BY s DESC, id), array_agg(b ORDER BY f, id), array_agg(t ORDER BY b, d, id) FROM big GROUP BY k;
SELECT k, i, string_agg(s, ', ' ORDER BY t, id), count(*), array_agg(s ORDER BY t, id) FROM big GROUP BY k, i;
SELECT id % 3, string_agg(s, '' ORDER BY id), array_agg(s ORDER BY id DESC) FROM nulls GROUP BY 1;
SELECT k, string_agg(s, '-' ORDER BY id) FILTER (WHERE i > 6), array_agg(i ORDER BY id) FILTER (WHERE b AND i < -6) FROM big GROUP BY k;
SELECT array_agg(90 / x ORDER BY 9 / x) FILTER (WHERE x <> 0) FROM (VALUES (1, 0), (1, 3), (1, 9)) t(k, x) GROUP BY k; -- gives [10, 30]
SELECT k, string_agg(s, ' and after that, also ' ORDER BY id), array_agg([i] ORDER BY id) FROM medium GROUP BY k;
SELECT k, string_agg(DISTINCT s, '|' ORDER BY s), string_agg(DISTINCT s, '|' ORDER BY s DESC) FROM big GROUP BY k;
SELECT k, i, length(string_agg(DISTINCT s, '||')), string_agg(DISTINCT s, '' ORDER BY s) FILTER (WHERE b) FROM big GROUP BY k, i;
SELECT b, i, string_agg(CAST(id AS VARCHAR), ',' ORDER BY -id), grouping(b) FROM medium GROUP BY ROLLUP (b, i);
SELECT k, string_agg(s, ',' ORDER BY id) FROM vacant GROUP BY k;
SELECT k, array_agg(1 ORDER BY id), string_agg('x', ',' ORDER BY id) FROM medium GROUP BY k;
SELECT k, upper(string_agg(s || id, ',' ORDER BY s || id)) AS t FROM big GROUP BY k HAVING string_agg(s, ',' ORDER BY id) LIKE 'a%' ORDER BY t, k;
SELECT id, (SELECT string_agg(b.s, ',' ORDER BY b.id) FROM big b WHERE b.k = m.k AND b.i > 5) FROM medium m;
SELECT a.k, array_agg(b.id ORDER BY b.t, b.id) FROM small a LEFT JOIN medium b ON a.k = b.k GROUP BY a.k;
SELECT k, string_agg(u, ';' ORDER BY i) FROM (SELECT k, i, string_agg(s, ',' ORDER BY id) AS u FROM big GROUP BY k, i) t GROUP BY k;
SELECT id % 2, array_agg(id ORDER BY x, id), array_agg(id ORDER BY r DESC, id) FROM odd GROUP BY 1;
SELECT 1 FROM big GROUP BY k HAVING array_agg(id ORDER BY b) <> array_agg(id + 0 ORDER BY b);
SELECT gathered_as_text(['a', 'b'], ','); -- fails FUNCTION_NOT_FOUND
SELECT gathered_count(s) FROM big; -- fails FUNCTION_NOT_FOUND
SELECT b, string_agg(s, ',' ORDER BY id), array_agg(i ORDER BY id) FROM big WHERE id * id = 2 GROUP BY ROLLUP (b);
SELECT k, count(DISTINCT s), count(DISTINCT t), count(DISTINCT d), count(DISTINCT CAST(t AS TIMESTAMP)), count(DISTINCT i) FROM big GROUP BY k;
SELECT id % 3, count(DISTINCT s), count(DISTINCT t) FILTER (WHERE b), count(DISTINCT s) FILTER (WHERE id > 99) FROM nulls GROUP BY 1;
SELECT b, i, count(DISTINCT s), count(DISTINCT d), sum(id) FROM big GROUP BY CUBE (b, i);
SELECT id, (SELECT count(DISTINCT s) + count(DISTINCT t) FROM big b WHERE b.k = m.k AND b.i > 5) FROM medium m;
SELECT a.id, count(DISTINCT b.s), count(DISTINCT CAST(b.id AS VARCHAR)) FROM medium a LEFT JOIN small b ON a.k = b.k GROUP BY a.id;
