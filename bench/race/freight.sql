/* A carrier's analysts' questions, over the tables of bench/freight/tables.py. Nothing has been tuned to them. */

-- on_time_by_mode
SELECT mode, extract(quarter FROM ship_date) AS qtr, count(*) AS n, sum(CASE WHEN delivered_date <= promised_date THEN 1 ELSE 0 END) AS on_time, sum(charge) AS revenue
FROM shipments s JOIN lanes l ON s.lane_id = l.lane_id WHERE status = 'delivered' GROUP BY 1, 2;
-- region_to_region
SELECT c.region, l.origin, l.destination, count(*) AS n, sum(CAST(weight_kg AS bigint) * distance_km) AS kg_km
FROM shipments s JOIN lanes l ON s.lane_id = l.lane_id JOIN customers c ON s.customer_id = c.customer_id WHERE c.segment <> 'energy' GROUP BY 1, 2, 3;
-- unpaid_over_limit
SELECT c.segment, count(*) AS n, sum(owed - credit_limit) AS excess FROM (
    SELECT customer_id, sum(amount) AS owed FROM invoices WHERE paid_date IS NULL GROUP BY customer_id
) AS o JOIN customers c ON o.customer_id = c.customer_id WHERE owed > credit_limit GROUP BY c.segment;
-- never_invoiced
SELECT extract(month FROM ship_date) AS mon, status, count(*) AS n, sum(charge) AS missed FROM shipments s
WHERE NOT EXISTS (SELECT 1 FROM invoices i WHERE i.shipment_id = s.shipment_id) GROUP BY 1, 2;
-- overbilled
SELECT s.customer_id, count(*) AS n, sum(amount - charge) AS extra FROM shipments s JOIN invoices i ON s.shipment_id = i.shipment_id
WHERE amount > charge GROUP BY s.customer_id ORDER BY extra DESC, s.customer_id LIMIT 50;
-- depot_hours
SELECT depot_id, extract(hour FROM event_time) AS hr, count(*) AS n, max(delay_minutes) AS worst, sum(delay_minutes) AS total
FROM tracking_events WHERE kind IN ('hub', 'customs') GROUP BY 1, 2;
-- cold_chain_breaches
SELECT c.segment, l.mode, count(DISTINCT s.shipment_id) AS n, max(temperature) AS warmest
FROM tracking_events e JOIN shipments s ON e.shipment_id = s.shipment_id JOIN customers c ON s.customer_id = c.customer_id JOIN lanes l ON s.lane_id = l.lane_id
WHERE temperature > 20 AND c.segment IN ('food', 'health') GROUP BY 1, 2;
-- depot_handovers
SELECT previous % 20 AS from_group, depot_id % 20 AS to_group, count(*) AS n FROM (
    SELECT depot_id, lag(depot_id) OVER (PARTITION BY shipment_id ORDER BY event_time) AS previous FROM tracking_events
    WHERE shipment_id IS NOT NULL AND event_date BETWEEN DATE '2026-04-01' AND DATE '2026-06-30'
) AS e WHERE previous IS NOT NULL GROUP BY 1, 2;
-- exceptions_and_losses
SELECT status, exceptions, count(*) AS n, sum(charge) AS worth FROM shipments s JOIN (
    SELECT shipment_id, sum(CASE WHEN kind = 'exception' THEN 1 ELSE 0 END) AS exceptions FROM tracking_events WHERE event_date >= DATE '2026-09-01' GROUP BY shipment_id
) AS e ON s.shipment_id = e.shipment_id GROUP BY status, exceptions;
-- broker_reach
SELECT broker_id, count(DISTINCT customer_id) AS clients, count(DISTINCT lane_id) AS routes, sum(charge) AS revenue FROM shipments
WHERE broker_id IS NOT NULL GROUP BY broker_id ORDER BY revenue DESC, broker_id LIMIT 100;
-- active_customers_by_day
SELECT ship_date, count(DISTINCT customer_id) AS active, sum(weight_kg) AS kg FROM shipments GROUP BY ship_date;
-- top_customers_by_lane
SELECT lane_id, customer_id, revenue FROM (
    SELECT lane_id, customer_id, revenue, row_number() OVER (PARTITION BY lane_id ORDER BY revenue DESC, customer_id) AS place FROM (
        SELECT lane_id, customer_id, sum(charge) AS revenue FROM shipments WHERE ship_date >= DATE '2026-07-01' GROUP BY lane_id, customer_id) AS t
) AS r WHERE place <= 2;
-- lapsed_customers
SELECT region, segment, count(*) AS n, sum(credit_limit) AS credit FROM customers
WHERE customer_id IN (SELECT customer_id FROM shipments WHERE ship_date < DATE '2026-02-01')
    AND customer_id NOT IN (SELECT customer_id FROM shipments WHERE ship_date >= DATE '2026-12-15') GROUP BY region, segment;
-- reference_lookup
SELECT reference, shipment_id, ship_date, charge FROM shipments WHERE reference LIKE '%ABC_1%' AND status <> 'lost';
-- repeated_prefixes
SELECT copies, count(*) AS n FROM (SELECT substr(reference, 4, 7) AS prefix, count(*) AS copies FROM shipments GROUP BY 1) AS p GROUP BY copies;
-- weight_bands
SELECT CASE WHEN weight_kg < 30 THEN 'parcel' WHEN weight_kg < 1000 THEN 'pallet' WHEN weight_kg < 10000 THEN 'part load' ELSE 'full load' END AS band,
    broker_id IS NULL AS is_direct, count(*) AS n, min(charge) AS least_charge, max(charge) AS most_charge, avg(weight_kg) AS mean_kg, sum(charge) AS revenue
FROM shipments GROUP BY 1, 2;
-- dearer_than_the_lane
SELECT mode, count(*) AS n, sum(charge) AS revenue FROM shipments s
JOIN (SELECT lane_id, sum(charge) AS lane_total, count(*) AS lane_count FROM shipments GROUP BY lane_id) AS t ON s.lane_id = t.lane_id JOIN lanes l ON s.lane_id = l.lane_id
WHERE charge * lane_count > 3 * lane_total GROUP BY mode;
-- running_balance
SELECT customer_id % 100 AS book, max(balance) AS highest, count(*) AS n FROM (
    SELECT customer_id, sum(amount) OVER (PARTITION BY customer_id ORDER BY issued_date, invoice_id ROWS BETWEEN UNBOUNDED PRECEDING AND CURRENT ROW) AS balance
    FROM invoices WHERE issued_date >= DATE '2026-08-01'
) AS b GROUP BY 1;
-- revenue_rollup
SELECT region, segment, status, count(*) AS n, sum(charge) AS revenue FROM shipments s JOIN customers c ON s.customer_id = c.customer_id
GROUP BY ROLLUP (region, segment, status);
-- cash_flow
SELECT booked, sum(billed) AS total_billed, sum(received) AS total_received FROM (
    SELECT issued_date AS booked, amount AS billed, 0 AS received FROM invoices
    UNION ALL SELECT paid_date, 0, amount FROM invoices WHERE paid_date IS NOT NULL
) AS f GROUP BY booked;
-- brokers_abroad
SELECT c.region, coalesce(b.region, 'direct') AS broker_region, count(*) AS n, sum(charge) AS revenue
FROM shipments s JOIN customers c ON s.customer_id = c.customer_id LEFT JOIN customers b ON s.broker_id = b.customer_id GROUP BY 1, 2;
-- heaviest_late
SELECT reference, name, origin, destination, weight_kg, charge FROM shipments s JOIN customers c ON s.customer_id = c.customer_id JOIN lanes l ON s.lane_id = l.lane_id
WHERE delivered_date > promised_date ORDER BY weight_kg DESC, charge DESC, s.shipment_id LIMIT 200;
-- last_seen
SELECT kind, count(*) AS n, sum(charge) AS at_risk FROM (
    SELECT kind, charge, row_number() OVER (PARTITION BY s.shipment_id ORDER BY event_time DESC) AS latest
    FROM shipments s JOIN tracking_events e ON s.shipment_id = e.shipment_id WHERE status = 'in transit'
) AS t WHERE latest = 1 GROUP BY kind;
-- growth_by_customer
SELECT CASE WHEN early IS NULL THEN 'new' WHEN late IS NULL THEN 'gone' WHEN late > early THEN 'grew' ELSE 'shrank' END AS trend, count(*) AS n,
    sum(coalesce(late, 0) - coalesce(early, 0)) AS change
FROM (SELECT customer_id, lane_id, sum(charge) AS early FROM shipments WHERE ship_date < DATE '2026-04-01' GROUP BY 1, 2) AS a
FULL JOIN (SELECT customer_id, lane_id, sum(charge) AS late FROM shipments WHERE ship_date >= DATE '2026-10-01' GROUP BY 1, 2) AS b
    ON a.customer_id = b.customer_id AND a.lane_id = b.lane_id GROUP BY 1;
-- delay_spread
SELECT kind, extract(month FROM event_date) AS mon, count(*) AS n, avg(delay_minutes) AS mean_delay, stddev_samp(delay_minutes) AS spread, count(temperature) AS readings
FROM tracking_events WHERE depot_id < 300 GROUP BY 1, 2;
