-- by_number_45k
SELECT count(*), max(n) FROM (SELECT visitor_id % 45000 * 1000003 AS k, count(*) AS n FROM clicks GROUP BY 1) AS t;
-- by_short_text
SELECT count(*), max(n) FROM (SELECT CAST(ip % 200000 AS VARCHAR) AS k, sum(os) AS n FROM clicks GROUP BY 1) AS t;
-- by_narrow_keys_with_nulls
SELECT count(*), max(n) FROM (SELECT load_ms, os, source, is_link, avg(window_width) AS n FROM clicks GROUP BY 1, 2, 3, 4) AS t;
-- few_groups
SELECT is_link, is_reload, sum(window_width), sum(window_height), avg(ip), avg(site_id), count(*) FROM clicks GROUP BY 1, 2;
-- join_sparse_numbers
SELECT count(*), sum(v.os) FROM clicks c JOIN visits v ON c.hit_id = v.id;
-- join_short_text
SELECT count(*), sum(n) FROM clicks
JOIN (SELECT CAST(id % 200000 AS VARCHAR) AS k, count(*) AS n FROM visits GROUP BY 1) AS v ON CAST(ip % 300000 AS VARCHAR) = k;
-- window_by_long_text
SELECT sum(n) FROM (SELECT row_number() OVER (PARTITION BY url ORDER BY hit_time, hit_id) * os AS n FROM clicks WHERE source = -1) AS t;
-- window_by_unique_text
SELECT sum(n) FROM (SELECT rank() OVER (PARTITION BY region_id ORDER BY CAST(hit_id AS VARCHAR)) * os AS n FROM clicks WHERE source = -1) AS t;
