/* Scalar functions of texts, dates, zones and numbers, over the web log. */

-- upper_case
SELECT max(upper(title)) FROM clicks WHERE source = 0;
-- two_words
SELECT count(*) FROM clicks WHERE url LIKE '%travel%sid=%';
-- any_case
SELECT count(*) FROM clicks WHERE source = 0 AND title ILIKE '%weather%';
-- greek_length
SELECT sum(length(title)), max(substr(title, 20, 10)), sum(strpos(title, '|')) FROM clicks;
-- replace_greek
SELECT max(replace(title, ' - ', ': ')) FROM clicks;
-- host_by_split
SELECT max(split_part(url, '/', 3)), max(split_part(url, '/', 5)) FROM clicks;
-- split_count
SELECT sum(cardinality(split(doc, '/'))) FROM visits;
-- split_count @duckdb
SELECT sum(len(split(doc, '/'))) FROM visits;
-- regexp_group
SELECT max(regexp_extract(doc, 'from=([a-z]+)', 1)) FROM visits;
-- regexp_host
SELECT max(regexp_replace(referrer, '^https?://(?:www\.)?([^/]+)/.*$', '$1')) FROM clicks WHERE source = 0;
-- regexp_host @duckdb
SELECT max(regexp_replace(referrer, '^https?://(?:www\.)?([^/]+)/.*$', '\1')) FROM clicks WHERE source = 0;
-- number_text
SELECT max(CAST(id AS varchar) || '-' || CAST(site_id AS varchar)), max(CAST(CAST(id AS varchar) AS bigint)) FROM visits;
-- format_time
SELECT max(date_format(hit_time, '%Y-%m-%d %H:%i:%s')) FROM clicks;
-- format_time @duckdb
SELECT max(strftime(hit_time, '%Y-%m-%d %H:%M:%S')) FROM clicks;
-- parse_time
SELECT max(date_parse(date_format(hit_time, '%d/%m/%Y %H:%i:%s'), '%d/%m/%Y %H:%i:%s')) FROM clicks;
-- parse_time @duckdb
SELECT max(strptime(strftime(hit_time, '%d/%m/%Y %H:%M:%S'), '%d/%m/%Y %H:%M:%S')) FROM clicks;
-- cast_time
SELECT max(CAST(substr(CAST(hit_time AS varchar), 1, 19) AS timestamp)) FROM clicks;
-- time_fields
SELECT sum(year(hit_time) + month(hit_time) + day(hit_time) + hour(hit_time)), max(date_trunc('hour', hit_time)) FROM clicks;
-- time_distance
SELECT sum(date_diff('second', TIMESTAMP '2026-01-01 00:00:00', hit_time)), max(hit_time + INTERVAL '3' DAY) FROM clicks;
-- one_zone
SELECT sum(hour(seen AT TIME ZONE 'Europe/Athens')) FROM visits;
-- rounding
SELECT max(round(ip / 7e0, 2)), max(floor(ip / 3e0)), sum(abs(ip - 5)), sum(ip % 10), max(ln(window_width)) FROM clicks;
-- choices
SELECT sum(coalesce(load_ms, 0)), sum(greatest(window_width, window_height)), sum(nullif(os, 0)) FROM clicks;
