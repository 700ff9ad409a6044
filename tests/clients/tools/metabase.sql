-- Statements of the kinds that Metabase's driver sends: its sync, which reads columns by name, and its questions.
SHOW SCHEMAS LIKE 'information%';
SHOW TABLES LIKE 'loads';
DESCRIBE "loads";
SELECT TRUE AS "_" FROM "loads" WHERE 1 <> 1 LIMIT 0;
SELECT current_timezone() AS "time-zone";
SELECT SUBSTRING("loads"."lane", 1, 1234) AS "substring1" FROM "loads";

-- Metabase:: userID: 1 queryType: MBQL
SELECT DATE("loads"."picked_at" AT TIME ZONE 'America/Chicago') AS "picked_at", COUNT(*) AS "count" FROM "loads"
GROUP BY DATE("loads"."picked_at" AT TIME ZONE 'America/Chicago') ORDER BY DATE("loads"."picked_at" AT TIME ZONE 'America/Chicago') ASC;
SELECT DATE_ADD('day', -1, DATE_TRUNC('week', DATE_ADD('day', 1, "picked_at"))) AS "week", SUM("revenue") AS "sum" FROM "loads"
WHERE "picked_at" >= timestamp '2024-01-15 00:00:00.000 UTC' AND "picked_at" < DATE_TRUNC('month', DATE_ADD('month', 1, NOW())) GROUP BY 1;
SELECT COALESCE(NULLIF(MOD(DAY_OF_WEEK("ship_date") + 1, 7), 0), 7) AS "day", AVG("revenue"), STDDEV_POP("pallets") FROM "loads" GROUP BY 1;
SELECT REGEXP_EXTRACT("lane", '\d+') AS "n", APPROX_PERCENTILE("pallets", 0.5) AS "median" FROM "loads" GROUP BY 1;
SELECT FLOOR(("weight" - 0.0) / 12.5) * 12.5 + 0.0 AS "weight", COUNT(DISTINCT "lane") FROM "loads" GROUP BY 1;
SELECT CAST("revenue" AS double) / NULLIF(CAST("pallets" AS double), 0.0) AS "each", CONCAT("mode", ' ', "lane") FROM "loads";
SELECT DATE_DIFF('month', DATE(DATE_TRUNC('day', "picked_at")), date '2025-01-01'), DAY_OF_YEAR("ship_date"), QUARTER("ship_date") FROM "loads";
SELECT "mode", SUM(COUNT(*)) OVER (ORDER BY "mode" ASC ROWS UNBOUNDED PRECEDING) AS "count" FROM "loads" GROUP BY "mode" ORDER BY "mode";
SELECT * FROM (SELECT "load_id", ROW_NUMBER() OVER (ORDER BY "load_id" DESC) AS "__rownum__" FROM "loads") WHERE "__rownum__" > 5 ORDER BY 2 LIMIT 5;
SELECT COUNT(*) FROM "loads" WHERE "picked_at" < FROM_ISO8601_TIMESTAMP('2024-02-01T00:00:00+01:00') AND LOWER("mode") LIKE '%a\_%' ESCAPE '\';
