-- Statements of the kinds that Superset sends: browsing, its 18 time grains, and charts.
SHOW COLUMNS FROM loads;
SHOW TABLES;
SELECT "table_name" FROM "information_schema"."tables" WHERE "table_schema" = current_schema AND "table_type" = 'BASE TABLE';
SELECT "column_name", "data_type", "column_default", UPPER("is_nullable") AS "is_nullable"
FROM "information_schema"."columns" WHERE "table_schema" = current_schema AND "table_name" = 'loads' ORDER BY "ordinal_position" ASC;

SELECT count(DISTINCT date_trunc('second', CAST(picked_at AS TIMESTAMP))), max(date_trunc('second', CAST(picked_at AS TIMESTAMP))) FROM loads;
SELECT count(DISTINCT date_trunc('minute', CAST(picked_at AS TIMESTAMP))), max(date_trunc('minute', CAST(picked_at AS TIMESTAMP))) FROM loads;
SELECT count(DISTINCT date_trunc('hour', CAST(picked_at AS TIMESTAMP))), max(date_trunc('hour', CAST(picked_at AS TIMESTAMP))) FROM loads;
SELECT count(DISTINCT date_trunc('day', CAST(picked_at AS TIMESTAMP))), max(date_trunc('day', CAST(picked_at AS TIMESTAMP))) FROM loads;
SELECT count(DISTINCT date_trunc('week', CAST(picked_at AS TIMESTAMP))), max(date_trunc('week', CAST(picked_at AS TIMESTAMP))) FROM loads;
SELECT count(DISTINCT date_trunc('month', CAST(picked_at AS TIMESTAMP))), max(date_trunc('month', CAST(picked_at AS TIMESTAMP))) FROM loads;
SELECT count(DISTINCT date_trunc('quarter', CAST(picked_at AS TIMESTAMP))), max(date_trunc('quarter', CAST(picked_at AS TIMESTAMP))) FROM loads;
SELECT count(DISTINCT date_trunc('year', CAST(picked_at AS TIMESTAMP))), max(date_trunc('year', CAST(picked_at AS TIMESTAMP))) FROM loads;
SELECT count(DISTINCT date_trunc('second', CAST(picked_at AS TIMESTAMP)) - interval '1' second * (second(CAST(picked_at AS TIMESTAMP)) % 5)), max(date_trunc('second', CAST(picked_at AS TIMESTAMP)) - interval '1' second * (second(CAST(picked_at AS TIMESTAMP)) % 5)) FROM loads;
SELECT count(DISTINCT date_trunc('second', CAST(picked_at AS TIMESTAMP)) - interval '1' second * (second(CAST(picked_at AS TIMESTAMP)) % 30)), max(date_trunc('second', CAST(picked_at AS TIMESTAMP)) - interval '1' second * (second(CAST(picked_at AS TIMESTAMP)) % 30)) FROM loads;
SELECT count(DISTINCT date_trunc('minute', CAST(picked_at AS TIMESTAMP)) - interval '1' minute * (minute(CAST(picked_at AS TIMESTAMP)) % 5)), max(date_trunc('minute', CAST(picked_at AS TIMESTAMP)) - interval '1' minute * (minute(CAST(picked_at AS TIMESTAMP)) % 5)) FROM loads;
SELECT count(DISTINCT date_trunc('minute', CAST(picked_at AS TIMESTAMP)) - interval '1' minute * (minute(CAST(picked_at AS TIMESTAMP)) % 10)), max(date_trunc('minute', CAST(picked_at AS TIMESTAMP)) - interval '1' minute * (minute(CAST(picked_at AS TIMESTAMP)) % 10)) FROM loads;
SELECT count(DISTINCT date_trunc('minute', CAST(picked_at AS TIMESTAMP)) - interval '1' minute * (minute(CAST(picked_at AS TIMESTAMP)) % 15)), max(date_trunc('minute', CAST(picked_at AS TIMESTAMP)) - interval '1' minute * (minute(CAST(picked_at AS TIMESTAMP)) % 15)) FROM loads;
SELECT count(DISTINCT date_trunc('minute', CAST(picked_at AS TIMESTAMP)) - interval '1' minute * (minute(CAST(picked_at AS TIMESTAMP)) % 30)), max(date_trunc('minute', CAST(picked_at AS TIMESTAMP)) - interval '1' minute * (minute(CAST(picked_at AS TIMESTAMP)) % 30)) FROM loads;
SELECT count(DISTINCT date_trunc('hour', CAST(picked_at AS TIMESTAMP)) - interval '1' hour * (hour(CAST(picked_at AS TIMESTAMP)) % 6)), max(date_trunc('hour', CAST(picked_at AS TIMESTAMP)) - interval '1' hour * (hour(CAST(picked_at AS TIMESTAMP)) % 6)) FROM loads;
SELECT count(DISTINCT date_trunc('week', CAST(picked_at AS TIMESTAMP) + interval '1' day) - interval '1' day), max(date_trunc('week', CAST(picked_at AS TIMESTAMP) + interval '1' day) - interval '1' day) FROM loads;
SELECT count(DISTINCT date_trunc('week', CAST(picked_at AS TIMESTAMP) + interval '1' day) + interval '5' day), max(date_trunc('week', CAST(picked_at AS TIMESTAMP) + interval '1' day) + interval '5' day) FROM loads;
SELECT count(DISTINCT date_trunc('week', CAST(picked_at AS TIMESTAMP)) + interval '6' day), max(date_trunc('week', CAST(picked_at AS TIMESTAMP)) + interval '6' day) FROM loads;

SELECT mode AS mode, sum(revenue) AS "SUM(revenue)", AVG(revenue) AS "AVG(revenue)" FROM loads
WHERE picked_at >= TIMESTAMP '2024-01-08 00:00:00.000000' AND ship_date < DATE '2024-04-01' AND lane IS NOT NULL
GROUP BY mode ORDER BY "SUM(revenue)" DESC LIMIT 10000;
SELECT date_trunc('month', CAST(ship_date AS TIMESTAMP)) AS ship_date, lane AS lane, COUNT(*) AS "count" FROM loads
JOIN (SELECT lane AS lane__, sum(revenue) AS mme_inner__ FROM loads GROUP BY lane ORDER BY mme_inner__ DESC LIMIT 5) AS series_limit
ON lane = lane__ GROUP BY date_trunc('month', CAST(ship_date AS TIMESTAMP)), lane ORDER BY "count" DESC LIMIT 10000;
SELECT DISTINCT mode AS column_values FROM (SELECT * FROM loads) AS virtual_table WHERE lower(lane) LIKE lower('%us-1%');
SELECT from_unixtime(load_id * 86400) AS at, from_iso8601_timestamp('2024-01-01T00:00:00') FROM loads WHERE load_id < 3;
