-- sketch_by_group
SELECT count(*) FROM (SELECT site_id, approx_distinct(visitor_id) AS n FROM clicks GROUP BY 1) AS t WHERE n > 0;
-- sketch_by_group @duckdb
SELECT count(*) FROM (SELECT site_id, approx_count_distinct(visitor_id) AS n FROM clicks GROUP BY 1) AS t WHERE n > 0;
-- percentile_by_group
SELECT count(*) FROM (SELECT region_id, approx_percentile(load_ms, 0.9) AS p FROM clicks GROUP BY 1) AS t WHERE p > 0;
-- percentile_by_group @duckdb
SELECT count(*) FROM (SELECT region_id, approx_quantile(load_ms, 0.9) AS p FROM clicks GROUP BY 1) AS t WHERE p > 0;
-- moments
SELECT os, stddev_samp(load_ms), corr(CAST(window_width AS DOUBLE), window_height) FROM clicks GROUP BY os;
-- latest_by_group
SELECT sum(last_os) FROM (SELECT visitor_id, max_by(os, hit_id) AS last_os FROM clicks GROUP BY 1) AS t;
-- extremes_by_group
SELECT count(*) FROM (SELECT visitor_id, min(hit_time) AS a, max(hit_time) AS b FROM clicks GROUP BY 1) AS t WHERE a < b;
-- text_extremes
SELECT site_id, min(phrase), max(phrase) FROM clicks GROUP BY 1 ORDER BY 1 LIMIT 10;
-- lists_by_group
SELECT sum(cardinality(array_distinct(sites))) FROM (SELECT ip, array_agg(site_id) AS sites FROM clicks GROUP BY 1) AS t;
-- lists_by_group @duckdb
SELECT sum(len(list_distinct(sites))) FROM (SELECT ip, array_agg(site_id) AS sites FROM clicks GROUP BY 1) AS t;
-- pivot
SELECT hit_date, sum(CASE WHEN source = 0 THEN window_width ELSE 0 END), sum(CASE WHEN source = 1 THEN 1 ELSE 0 END),
    count(*) FILTER (WHERE load_ms > 500), avg(CASE WHEN os < 3 THEN load_ms END), sum(coalesce(load_ms, 0)) FROM clicks GROUP BY 1;
-- buckets
SELECT CASE WHEN load_ms < 100 THEN 'quick' WHEN load_ms < 400 THEN 'fair' WHEN load_ms < 1500 THEN 'slow' ELSE 'other' END, count(*)
FROM clicks GROUP BY 1;
-- rollup
SELECT count(*), sum(n) FROM (SELECT count(*) AS n FROM clicks GROUP BY ROLLUP (hit_date, os, source)) AS t;
-- by_double
SELECT count(*), max(n) FROM (SELECT round(ln(window_width) * window_height, 1) AS k, count(*) AS n FROM clicks GROUP BY 1) AS t;
-- by_flags
SELECT load_ms > 300, is_link = 1, phone <> '', count(*) FROM clicks GROUP BY 1, 2, 3;
-- by_week_and_hour
SELECT date_trunc('week', hit_time), extract(hour FROM hit_time), extract(day FROM hit_time), count(*) FROM clicks GROUP BY 1, 2, 3;
-- sessions
SELECT count(*) FROM (SELECT hit_time, lag(hit_time) OVER (PARTITION BY visitor_id ORDER BY hit_time) AS before FROM clicks) AS t
WHERE before IS NULL OR hit_time > before + INTERVAL '30' MINUTE;
-- running_total
SELECT max(s) FROM (SELECT sum(window_width) OVER (PARTITION BY region_id ORDER BY hit_id) AS s FROM clicks) AS t;
-- moving_mean
SELECT max(s) FROM (
    SELECT avg(load_ms) OVER (PARTITION BY site_id ORDER BY hit_id ROWS BETWEEN 9 PRECEDING AND CURRENT ROW) AS s FROM clicks
) AS t;
-- share_of_group
SELECT count(*) FROM (SELECT load_ms, avg(load_ms) OVER (PARTITION BY ip) AS mean FROM clicks) AS t WHERE load_ms > 2 * mean;
-- top_of_each
SELECT sum(os) FROM (SELECT os, row_number() OVER (PARTITION BY region_id ORDER BY hit_id) AS n FROM clicks) AS t WHERE n <= 3;
-- deep_offset
SELECT hit_id FROM clicks ORDER BY hit_time, hit_id OFFSET 500000 LIMIT 5;
-- skewed_join
SELECT count(*), sum(n) FROM clicks JOIN (SELECT url_hash, count(*) AS n FROM clicks WHERE is_link = 1 GROUP BY 1) AS t USING (url_hash);
-- funnel
SELECT count(DISTINCT a.visitor_id) FROM clicks a JOIN clicks b ON a.visitor_id = b.visitor_id AND b.hit_time > a.hit_time
WHERE a.ad_network > 0 AND b.is_link = 1;
-- anti_join
SELECT count(*) FROM clicks c WHERE NOT EXISTS (SELECT 1 FROM visits v WHERE v.id = c.hit_id);
-- not_in
SELECT count(*) FROM clicks WHERE ip NOT IN (SELECT ip FROM clicks WHERE ad_network > 0);
-- outer_join
SELECT v.tz, count(*) FROM clicks c LEFT JOIN visits v ON v.id = c.hit_id GROUP BY 1;
-- both_weeks
SELECT count(*) FROM (
    SELECT visitor_id FROM clicks WHERE hit_date < DATE '2026-03-08' INTERSECT SELECT visitor_id FROM clicks WHERE hit_date > DATE '2026-03-24'
) AS t;
-- long_list
SELECT count(*) FROM clicks WHERE region_id % 1000 IN (3, 14, 15, 92, 65, 35, 89, 79, 323, 846, 264, 338, 327, 950) OR ip % 97 = 5;
-- host_by_split
SELECT split_part(url, '/', 3) AS host, count(*) AS n FROM clicks GROUP BY 1 ORDER BY n DESC, host LIMIT 10;
-- any_case
SELECT count(*) FROM clicks WHERE url ILIKE '%Travel%';
-- matches
SELECT count(*) FROM clicks WHERE regexp_like(url, 'sid=[0-9a-f]*00[0-9]');
-- matches @duckdb
SELECT count(*) FROM clicks WHERE regexp_matches(url, 'sid=[0-9a-f]*00[0-9]');
-- edited_text
SELECT max(length(replace(url, 'www.', '') || '#' || upper(substr(phrase, 1, 5)))), sum(strpos(url, '?')) FROM clicks;
-- numbers_as_text
SELECT count(DISTINCT concat(CAST(site_id AS VARCHAR), '-', CAST(os AS VARCHAR))) FROM clicks;
-- unnested
SELECT step, count(*) AS n FROM visits CROSS JOIN UNNEST(steps) AS t (step) GROUP BY 1 ORDER BY n DESC, step LIMIT 10;
-- list_element
SELECT steps[2] AS step, count(*) AS n FROM visits GROUP BY 1 ORDER BY n DESC, step LIMIT 10;
-- json_field
SELECT json_extract_scalar(doc, '$.os') AS k, sum(CAST(json_extract_scalar(doc, '$.width') AS INTEGER)) FROM visits GROUP BY 1;
-- json_field @duckdb
SELECT json_extract_string(doc, '$.os') AS k, sum(CAST(json_extract_string(doc, '$.width') AS INTEGER)) FROM visits GROUP BY 1;
