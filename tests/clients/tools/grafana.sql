-- What the macros of Grafana's Trino plugin expand to.

-- $__timeGroup and $__timeFilter
SELECT FROM_UNIXTIME(FLOOR(TO_UNIXTIME(picked_at)/3600)*3600) AS time, sum(revenue) FROM loads
WHERE picked_at BETWEEN TIMESTAMP '2024-01-01 00:00:00' AND TIMESTAMP '2024-01-20 00:00:00' GROUP BY 1 ORDER BY 1;

-- $__unixEpochGroup and $__unixEpochFilter
SELECT FROM_UNIXTIME(FLOOR(load_id/300)*300) AS time, count(*) FROM loads WHERE load_id BETWEEN 100 AND 1704067200 GROUP BY 1 ORDER BY 1;

-- $__dateFilter, $__timeFrom and $__timeTo
SELECT count(*), TIMESTAMP '2024-01-01 00:00:00' FROM loads WHERE ship_date BETWEEN date '2024-01-01' AND date '2024-01-20';

-- $__parseTime, and $__timeGroup with a format
SELECT parse_datetime(CAST(ship_date AS varchar), 'yyyy-MM-dd') AS time, weight FROM loads ORDER BY load_id;
SELECT FROM_UNIXTIME(FLOOR(TO_UNIXTIME(parse_datetime(CAST(ship_date AS varchar),'yyyy-MM-dd'))/604800)*604800), count(*) FROM loads GROUP BY 1;
