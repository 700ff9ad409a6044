/* Queries to which nothing has been tuned. One that has been profiled belongs in another file. */

-- bounce_rate
SELECT hit_date, count_if(n = 1), count(*) FROM (SELECT hit_date, visitor_id, count(*) AS n FROM clicks GROUP BY 1, 2) AS t GROUP BY 1;
-- day_over_day
SELECT count(*), max(n - before) FROM (
    SELECT count(*) AS n, lag(count(*)) OVER (PARTITION BY site_id ORDER BY hit_date) AS before FROM clicks GROUP BY site_id, hit_date
) AS t WHERE n > 2 * before;
-- slow_regions
SELECT region_id, count(*) AS n, max(load_ms), min(hit_time) FROM clicks WHERE load_ms > 1000 AND os NOT IN (0, 1) AND hour(hit_time) BETWEEN 9 AND 17
GROUP BY 1 HAVING count(*) > 5 ORDER BY n DESC, 1 LIMIT 25;
-- top_level_domains
SELECT regexp_extract(url, '\.(com|org|gr|net)/', 1) AS domain, count(*), count(DISTINCT site_id) FROM clicks WHERE is_link = 1 GROUP BY 1;
-- long_phrases
SELECT length(phrase) - length(phrase) % 5 AS size, count(*), sum(is_link) FROM clicks WHERE engine_id BETWEEN 1 AND 5 GROUP BY 1;
-- title_prefixes
SELECT split_part(title, ' ', 1) AS word, count(DISTINCT url_hash) AS n FROM clicks WHERE source < 2 GROUP BY 1 ORDER BY n DESC, word LIMIT 10;
-- same_host
SELECT count(*) FROM clicks WHERE source = 1 AND split_part(url, '/', 3) = split_part(referrer, '/', 3);
-- step_by_position
SELECT n, max(length(step)), count_if(step LIKE '%a') FROM visits CROSS JOIN UNNEST(steps) WITH ORDINALITY AS t (step, n) GROUP BY 1;
-- nested_top_of_each
SELECT max(steps[3]), count(*) FROM (SELECT steps, rank() OVER (PARTITION BY site_id, os ORDER BY id) AS n FROM visits) AS t WHERE n <= 2;
-- json_join
SELECT count(*), sum(n) FROM visits JOIN (SELECT region_id, count(*) AS n FROM clicks GROUP BY 1) AS r
    ON region_id = CAST(json_extract_scalar(doc, '$.region') AS INTEGER) WHERE os < 10;
-- json_join @duckdb
SELECT count(*), sum(n) FROM visits JOIN (SELECT region_id, count(*) AS n FROM clicks GROUP BY 1) AS r
    ON region_id = CAST(json_extract_string(doc, '$.region') AS INTEGER) WHERE os < 10;
-- working_hours
SELECT tz, count_if(hour(seen AT TIME ZONE 'Asia/Tokyo') BETWEEN 9 AND 17), count(DISTINCT date_trunc('hour', seen)) FROM visits GROUP BY 1;
-- time_to_link
SELECT count(*), sum(date_diff('second', a, b)) FROM (
    SELECT min(hit_time) AS a, min(hit_time) FILTER (WHERE is_link = 1) AS b FROM clicks GROUP BY visitor_id
) AS t WHERE b > a;
-- commonest_width
SELECT count(*) FROM (SELECT mode(screen_width) AS w FROM clicks GROUP BY site_id) AS t WHERE w > 0;
-- trend_by_site
SELECT count(*) FROM (SELECT regr_slope(load_ms, window_width) AS s, variance(load_ms) AS v FROM clicks GROUP BY site_id, source) AS t
WHERE s BETWEEN 0.12345 AND 1000000 AND v > 1.2345;
-- outliers
SELECT count(*) FROM (
    SELECT load_ms, avg(load_ms) OVER (PARTITION BY site_id) AS m, stddev_pop(load_ms) OVER (PARTITION BY site_id) AS s FROM clicks
) AS t WHERE load_ms > m + 3.01 * s;
-- next_site
SELECT site_id, next_id, count(*) AS n FROM (
    SELECT site_id, lead(site_id) OVER (PARTITION BY visitor_id, hit_date ORDER BY hit_time, hit_id) AS next_id FROM clicks
) AS t WHERE next_id <> site_id GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 10;
-- attribution
SELECT a.ad_network, count(*), count(DISTINCT c.hit_id) FROM clicks a JOIN clicks c
    ON a.ip = c.ip AND c.hit_time BETWEEN a.hit_time AND a.hit_time + INTERVAL '1' DAY WHERE a.ad_network > 0 GROUP BY 1;
-- never_returned
SELECT count(DISTINCT a.ip) FROM clicks a LEFT JOIN (SELECT DISTINCT ip FROM clicks WHERE hit_date > DATE '2026-03-10') AS b ON a.ip = b.ip
WHERE b.ip IS NULL;
-- both_tables
SELECT os, kind, count(*), max(site_id) FROM (
    SELECT os, site_id, 'click' AS kind FROM clicks WHERE is_reload = 0 UNION ALL SELECT os, site_id, tz FROM visits
) AS t GROUP BY ROLLUP (os, kind);
-- weighted_score
SELECT source, sum(CASE WHEN load_ms < 200 THEN window_width * 3 WHEN load_ms < 800 THEN window_width + window_height ELSE -os END),
    sum(if(phone = '', 0, least(load_ms, 1000))) FROM clicks WHERE load_ms IS NOT NULL GROUP BY 1;
