/* Questions that analysts ask of the web log: nested columns, texts, JSON, dates, sketches, windows, joins and sets. */

-- filtered_list
SELECT sum(cardinality(filter(steps, s -> length(s) > 8))) FROM visits;
-- filtered_list @duckdb
SELECT sum(len(list_filter(steps, lambda s: length(s) > 8))) FROM visits;
-- joined_list
SELECT max(array_join(transform(array_sort(steps), s -> upper(s)), '>')) FROM visits;
-- joined_list @duckdb
SELECT max(array_to_string(list_transform(list_sort(steps), lambda s: upper(s)), '>')) FROM visits;
-- by_list
SELECT count(*), max(n) FROM (SELECT slice(steps, 1, 2) AS k, count(*) AS n FROM visits GROUP BY 1) AS t;
-- by_list @duckdb
SELECT count(*), max(n) FROM (SELECT steps[1:2] AS k, count(*) AS n FROM visits GROUP BY 1) AS t;
-- struct_filter
SELECT max(client.page), count(*) FROM visits WHERE client.os = 40 AND client.came_from <> '';
-- nested_through_join
SELECT max(v.steps[1 + c.is_link]), max(v.client.page), count(*) FROM visits v JOIN clicks c ON c.hit_id = v.id WHERE c.source < 3;
-- few_nested_rows
SELECT id, steps, client.page FROM visits WHERE site_id = 6000 AND os = 0;
-- histogram_by_group
SELECT sum(cardinality(h)) FROM (SELECT region_id, histogram(os) AS h FROM clicks GROUP BY 1) AS t;
-- paths_by_visitor
SELECT max(path), count(*) FROM (
    SELECT listagg(CAST(site_id AS VARCHAR), '>') WITHIN GROUP (ORDER BY hit_time, hit_id) AS path FROM clicks WHERE source < 1 GROUP BY visitor_id
) AS t;
-- paths_by_visitor @duckdb
SELECT max(path), count(*) FROM (
    SELECT string_agg(CAST(site_id AS VARCHAR), '>' ORDER BY hit_time, hit_id) AS path FROM clicks WHERE source < 1 GROUP BY visitor_id
) AS t;
-- distinct_lists
SELECT sum(cardinality(a)) FROM (SELECT array_agg(DISTINCT os) AS a FROM clicks GROUP BY site_id, hit_date) AS t;
-- distinct_lists @duckdb
SELECT sum(len(a)) FROM (SELECT array_agg(DISTINCT os) AS a FROM clicks GROUP BY site_id, hit_date) AS t;
-- word_counts
SELECT word, count(*) AS n FROM clicks CROSS JOIN UNNEST(split(phrase, ' ')) AS t (word) WHERE phrase <> '' GROUP BY 1 ORDER BY n DESC, word LIMIT 10;
-- padded_text
SELECT max(lpad(trim(phrase), 50, '.')), min(reverse(title)) FROM clicks WHERE source = 0;
-- cleaned_text
SELECT count(DISTINCT regexp_replace(url, '[0-9]+', 'N')) FROM clicks WHERE source = 0;
-- cleaned_text @duckdb
SELECT count(DISTINCT regexp_replace(url, '[0-9]+', 'N', 'g')) FROM clicks WHERE source = 0;
-- hashed_text
SELECT max(lower(to_hex(md5(to_utf8(url))))) FROM clicks WHERE source = 0;
-- hashed_text @duckdb
SELECT max(md5(url)) FROM clicks WHERE source = 0;
-- channels
SELECT CASE WHEN referrer = '' THEN 'direct' WHEN referrer LIKE '%.gr/%' THEN 'home' WHEN starts_with(referrer, 'http://') THEN 'plain'
    ELSE split_part(referrer, '/', 4) END AS channel, count(*) AS n FROM clicks GROUP BY 1 ORDER BY n DESC, channel LIMIT 10;
-- fallback_text
SELECT coalesce(nullif(phone, ''), nullif(substr(phrase, 1, 2), ''), 'none') AS k, count(*) FROM clicks GROUP BY 1;
-- json_conditions
SELECT count(*) FROM visits WHERE json_extract_scalar(doc, '$.phone') = '' AND CAST(json_extract_scalar(doc, '$.width') AS INTEGER) > 302
    AND json_extract_scalar(doc, '$.region') <> '5';
-- json_conditions @duckdb
SELECT count(*) FROM visits WHERE json_extract_string(doc, '$.phone') = '' AND CAST(json_extract_string(doc, '$.width') AS INTEGER) > 302
    AND json_extract_string(doc, '$.region') <> '5';
-- json_as_map
SELECT sum(cardinality(m)), max(m['phone']) FROM (SELECT CAST(json_parse(doc) AS MAP(VARCHAR, VARCHAR)) AS m FROM visits WHERE os < 3) AS t;
-- json_as_map @duckdb
SELECT sum(cardinality(m)), max(m['phone']) FROM (SELECT CAST(doc::JSON AS MAP(VARCHAR, VARCHAR)) AS m FROM visits WHERE os < 3) AS t;
-- local_days
SELECT CAST(date_trunc('day', seen AT TIME ZONE 'America/Chicago') AS DATE) AS d, count(*) FROM visits GROUP BY 1;
-- weekdays
SELECT day_of_week(hit_time), week(hit_time), quarter(hit_date), last_day_of_month(hit_date), count(*) FROM clicks GROUP BY 1, 2, 3, 4;
-- weekdays @duckdb
SELECT isodow(hit_time), week(hit_time), quarter(hit_date), last_day(hit_date), count(*) FROM clicks GROUP BY 1, 2, 3, 4;
-- five_minutes
SELECT count(*), max(n) FROM (SELECT from_unixtime(floor(to_unixtime(seen) / 300) * 300) AS k, count(*) AS n FROM visits GROUP BY 1) AS t;
-- five_minutes @duckdb
SELECT count(*), max(n) FROM (SELECT to_timestamp(floor(epoch(seen) / 300) * 300) AS k, count(*) AS n FROM visits GROUP BY 1) AS t;
-- cohorts
SELECT first_day, date_diff('day', first_day, hit_date) AS age, count(DISTINCT visitor_id)
FROM clicks JOIN (SELECT visitor_id, min(hit_date) AS first_day FROM clicks GROUP BY 1) AS f USING (visitor_id) GROUP BY 1, 2;
-- weekly_actives
SELECT d, count(DISTINCT visitor_id) FROM (SELECT DISTINCT hit_date AS d FROM clicks) AS days
JOIN clicks ON hit_date BETWEEN d - INTERVAL '6' DAY AND d WHERE is_link = 1 GROUP BY 1;
-- text_sketches
SELECT count(*) FROM (SELECT approx_distinct(phrase) AS a, approx_distinct(ip) AS b FROM clicks GROUP BY hit_date, os) AS t WHERE a + b > 0;
-- text_sketches @duckdb
SELECT count(*) FROM (SELECT approx_count_distinct(phrase) AS a, approx_count_distinct(ip) AS b FROM clicks GROUP BY hit_date, os) AS t WHERE a + b > 0;
-- three_percentiles
SELECT count(*) FROM (
    SELECT approx_percentile(load_ms, 0.5) AS a, approx_percentile(load_ms, 0.9) AS b, approx_percentile(load_ms, 0.99) AS c FROM clicks GROUP BY hit_date
) AS t WHERE a < b AND b < c;
-- three_percentiles @duckdb
SELECT count(*) FROM (SELECT approx_quantile(load_ms, [0.5, 0.9, 0.99]) AS p FROM clicks GROUP BY hit_date) AS t WHERE p[1] < p[2] AND p[2] < p[3];
-- first_and_last
SELECT max(a), min(b) FROM (SELECT min_by(phrase, hit_id) AS a, max_by(phone, hit_id) AS b FROM clicks GROUP BY ip) AS t;
-- flags_by_visitor
SELECT count_if(a), count_if(b), sum(c), sum(d) FROM (
    SELECT bool_or(is_link = 1) AS a, bool_and(load_ms < 500) AS b, count_if(source = 0) AS c, any_value(os) AS d FROM clicks GROUP BY visitor_id
) AS t;
-- spread_by_visitor
SELECT count(*) FROM (SELECT stddev(load_ms) AS s FROM clicks GROUP BY visitor_id) AS t WHERE s > 100.123;
-- conditional_distincts
SELECT hit_date, count(DISTINCT CASE WHEN is_link = 1 THEN visitor_id END), count(DISTINCT visitor_id) FILTER (WHERE engine_id > 0),
    count(DISTINCT site_id), sum(DISTINCT os) FROM clicks GROUP BY 1;
-- deciles
SELECT tile, min(load_ms), max(load_ms) FROM (SELECT load_ms, ntile(10) OVER (PARTITION BY source ORDER BY load_ms) AS tile FROM clicks) AS t GROUP BY 1;
-- filled_forward
SELECT sum(v) FROM (SELECT last_value(load_ms) IGNORE NULLS OVER (PARTITION BY ip ORDER BY hit_id) AS v FROM clicks) AS t;
-- filled_forward @duckdb
SELECT sum(v) FROM (SELECT last_value(load_ms IGNORE NULLS) OVER (PARTITION BY ip ORDER BY hit_id) AS v FROM clicks) AS t;
-- last_hour
SELECT max(n), sum(m) FROM (
    SELECT count(*) OVER w AS n, max(load_ms) OVER w AS m FROM clicks WHERE source < 1
    WINDOW w AS (PARTITION BY region_id ORDER BY hit_time RANGE BETWEEN INTERVAL '1' HOUR PRECEDING AND CURRENT ROW)
) AS t;
-- latest_row
SELECT count(*), max(phrase), sum(site_id) FROM (
    SELECT phrase, site_id, row_number() OVER (PARTITION BY visitor_id ORDER BY hit_time DESC, hit_id) AS n FROM clicks
) AS t WHERE n = 1;
-- streaks
SELECT max(n), count(*) FROM (
    SELECT count(*) AS n FROM (
        SELECT ip, day(hit_date) - dense_rank() OVER (PARTITION BY ip ORDER BY hit_date) AS island FROM (SELECT DISTINCT ip, hit_date FROM clicks) AS d
    ) AS r GROUP BY ip, island
) AS t;
-- landing_pages
SELECT count(DISTINCT landing) FROM (SELECT first_value(url) OVER (PARTITION BY visitor_id ORDER BY hit_id) AS landing FROM clicks WHERE source = -1) AS t;
-- join_long_text
SELECT count(*), sum(n) FROM clicks c JOIN (SELECT url, count(*) AS n FROM clicks WHERE is_link = 1 GROUP BY 1) AS p ON c.referrer = p.url;
-- full_join
SELECT count(*), sum(coalesce(a.n, 0) - coalesce(b.n, 0))
FROM (SELECT site_id, region_id, count(*) AS n FROM clicks WHERE hit_date < DATE '2026-03-16' GROUP BY 1, 2) AS a
FULL JOIN (SELECT site_id, region_id, count(*) AS n FROM clicks WHERE hit_date >= DATE '2026-03-16' GROUP BY 1, 2) AS b
    ON a.site_id = b.site_id AND a.region_id = b.region_id;
-- above_own_mean
SELECT count(*) FROM clicks c WHERE load_ms > (SELECT 3 * avg(load_ms) FROM clicks d WHERE d.site_id = c.site_id AND d.os = c.os);
-- bands
SELECT name, count(*) FROM clicks JOIN (VALUES ('a', 0, 100), ('b', 100, 250), ('c', 250, 1000), ('d', 1000, 100000)) AS b (name, low, high)
    ON load_ms >= low AND load_ms < high GROUP BY 1;
-- pairs_of_sites
SELECT a.site_id, b.site_id, count(*) AS n FROM clicks a JOIN clicks b ON a.visitor_id = b.visitor_id AND a.site_id < b.site_id
WHERE a.source = 0 AND b.source = 0 GROUP BY 1, 2 ORDER BY n DESC, 1, 2 LIMIT 10;
-- cube
SELECT count(*), sum(n), sum(g), max(m) FROM (
    SELECT grouping(phone, source) AS g, count(*) AS n, avg(load_ms) AS m FROM clicks GROUP BY CUBE (phone, source, screen_width, is_link)
) AS t;
-- distinct_in_sets
SELECT hit_date, source, count(DISTINCT ip) FROM clicks GROUP BY GROUPING SETS ((hit_date), (source), ());
-- text_except
SELECT count(*) FROM (SELECT url FROM clicks WHERE source = 0 EXCEPT SELECT referrer FROM clicks WHERE source = 1) AS t;
-- union_of_rows
SELECT count(*) FROM (SELECT site_id, os, hit_date FROM clicks UNION SELECT site_id, os, CAST(seen AS DATE) FROM visits) AS t;
-- unpivot
SELECT k, sum(v) FROM clicks CROSS JOIN UNNEST(ARRAY['w', 'h', 's'], ARRAY[window_width, window_height, screen_width]) AS t (k, v) GROUP BY 1;
-- unpivot @duckdb
SELECT k, sum(v) FROM (SELECT unnest(['w', 'h', 's']) AS k, unnest([window_width, window_height, screen_width]) AS v FROM clicks) GROUP BY 1;
-- money
SELECT os, sum(round(CAST(load_ms AS DECIMAL(12, 2)) * 1.19, 2)), max(CAST(window_width AS DOUBLE) / nullif(engine_id, 0)) FROM clicks GROUP BY 1;
-- pairs_in_list
SELECT count(*) FROM clicks WHERE (site_id, os) IN (SELECT site_id, os FROM visits WHERE id % 1000 = 0);
