/* Workload: tpcds (bench race tpcds --layout lake --file THIS). A retailer's analysts' questions, to which nothing has been tuned. */

-- margin_by_brand_and_quarter
SELECT i_category, i_brand, d_year, d_qoy, sum(ss_ext_sales_price - ss_ext_wholesale_cost) AS margin, sum(ss_quantity) AS units
FROM store_sales JOIN item ON ss_item_sk = i_item_sk JOIN date_dim ON ss_sold_date_sk = d_date_sk
WHERE d_year >= 2000 GROUP BY i_category, i_brand, d_year, d_qoy;
-- discount_depth
SELECT CASE WHEN ss_sales_price * 4 < ss_list_price THEN 'over 75' WHEN ss_sales_price * 2 < ss_list_price THEN 'over 50'
    WHEN ss_sales_price < ss_list_price THEN 'some' ELSE 'none' END AS depth, s_state, count(*) AS n, sum(ss_net_profit) AS profit
FROM store_sales JOIN store ON ss_store_sk = s_store_sk GROUP BY 1, 2;
-- basket_sizes
SELECT line_count, count(*) AS baskets, sum(paid) AS total, max(paid) AS largest
FROM (SELECT ss_ticket_number, count(*) AS line_count, sum(ss_net_paid) AS paid FROM store_sales GROUP BY ss_ticket_number) AS b GROUP BY line_count;
-- return_rate_by_class
SELECT i_category, i_class, count(*) AS sold, count(cr_order_number) AS returned, sum(coalesce(cr_net_loss, 0)) AS loss
FROM catalog_sales JOIN item ON cs_item_sk = i_item_sk LEFT JOIN catalog_returns ON cs_order_number = cr_order_number AND cs_item_sk = cr_item_sk
GROUP BY i_category, i_class;
-- late_shipments
SELECT sm_carrier, w_warehouse_name, count(*) AS n, sum(CASE WHEN cs_ship_date_sk - cs_sold_date_sk > 60 THEN 1 ELSE 0 END) AS late,
    avg(cs_ship_date_sk - cs_sold_date_sk) AS mean_days, sum(cs_ext_ship_cost) AS freight
FROM catalog_sales JOIN ship_mode ON cs_ship_mode_sk = sm_ship_mode_sk JOIN warehouse ON cs_warehouse_sk = w_warehouse_sk
GROUP BY sm_carrier, w_warehouse_name;
-- best_customers
SELECT c_customer_id, c_last_name, c_email_address, ca_city, sum(ss_net_paid) AS paid, count(*) AS n
FROM store_sales JOIN customer ON ss_customer_sk = c_customer_sk JOIN customer_address ON c_current_addr_sk = ca_address_sk
GROUP BY c_customer_id, c_last_name, c_email_address, ca_city ORDER BY paid DESC NULLS LAST, c_customer_id LIMIT 200;
-- shoppers_by_month
SELECT d_year, d_moy, s_store_name, count(DISTINCT ss_customer_sk) AS shoppers, count(DISTINCT ss_item_sk) AS items
FROM store_sales JOIN date_dim ON ss_sold_date_sk = d_date_sk JOIN store ON ss_store_sk = s_store_sk
WHERE d_year IN (2001, 2002) GROUP BY d_year, d_moy, s_store_name;
-- channel_mix
SELECT channel, i_category, d_year, sum(paid) AS total, sum(units) AS unit_count FROM (
    SELECT 'store' AS channel, ss_item_sk AS item_sk, ss_sold_date_sk AS date_sk, ss_net_paid AS paid, ss_quantity AS units FROM store_sales
    UNION ALL SELECT 'catalog' AS channel, cs_item_sk AS item_sk, cs_sold_date_sk AS date_sk, cs_net_paid AS paid, cs_quantity AS units FROM catalog_sales
    UNION ALL SELECT 'web' AS channel, ws_item_sk AS item_sk, ws_sold_date_sk AS date_sk, ws_net_paid AS paid, ws_quantity AS units FROM web_sales
) AS s JOIN item ON item_sk = i_item_sk JOIN date_dim ON date_sk = d_date_sk GROUP BY channel, i_category, d_year;
-- busy_hours
SELECT d_day_name, t_hour, count(*) AS n, sum(ss_quantity * ss_sales_price) AS revenue
FROM store_sales JOIN time_dim ON ss_sold_time_sk = t_time_sk JOIN date_dim ON ss_sold_date_sk = d_date_sk
WHERE d_holiday = 'N' GROUP BY d_day_name, t_hour;
-- stock_value
SELECT w_state, i_category, d_year, sum(inv_quantity_on_hand * i_wholesale_cost) AS stock, sum(CASE WHEN inv_quantity_on_hand < 20 THEN 1 ELSE 0 END) AS low
FROM inventory JOIN item ON inv_item_sk = i_item_sk JOIN warehouse ON inv_warehouse_sk = w_warehouse_sk JOIN date_dim ON inv_date_sk = d_date_sk
WHERE d_moy IN (6, 12) GROUP BY w_state, i_category, d_year;
-- best_items_of_each_store
SELECT store_sk, item_sk, profit FROM (
    SELECT store_sk, item_sk, profit, rank() OVER (PARTITION BY store_sk ORDER BY profit DESC) AS place FROM (
        SELECT ss_store_sk AS store_sk, ss_item_sk AS item_sk, sum(ss_net_profit) AS profit FROM store_sales
        WHERE ss_store_sk IS NOT NULL AND ss_net_profit IS NOT NULL GROUP BY ss_store_sk, ss_item_sk) AS t
) AS r WHERE place <= 5;
-- days_between_orders
SELECT gap - gap % 30 AS days_apart, count(*) AS n FROM (
    SELECT sold - lag(sold) OVER (PARTITION BY buyer ORDER BY sold) AS gap FROM (
        SELECT DISTINCT cs_bill_customer_sk AS buyer, cs_sold_date_sk AS sold FROM catalog_sales
        WHERE cs_bill_customer_sk IS NOT NULL AND cs_sold_date_sk IS NOT NULL) AS o
) AS g WHERE gap IS NOT NULL GROUP BY 1;
-- lapsed_customers
SELECT c_birth_country, count(*) AS n FROM customer
WHERE c_customer_sk IN (SELECT ss_customer_sk FROM store_sales JOIN date_dim ON ss_sold_date_sk = d_date_sk WHERE d_year = 2000)
    AND NOT EXISTS (SELECT 1 FROM store_sales JOIN date_dim ON ss_sold_date_sk = d_date_sk WHERE d_year = 2002 AND ss_customer_sk = c_customer_sk)
GROUP BY c_birth_country;
-- spend_by_demographics
SELECT cd_gender, cd_education_status, cd_credit_rating, hd_buy_potential, count(*) AS n, sum(ss_net_paid_inc_tax) AS paid, sum(ss_coupon_amt) AS coupons
FROM store_sales JOIN customer_demographics ON ss_cdemo_sk = cd_demo_sk JOIN household_demographics ON ss_hdemo_sk = hd_demo_sk
WHERE ss_quantity > 10 GROUP BY cd_gender, cd_education_status, cd_credit_rating, hd_buy_potential;
-- gifts_across_states
SELECT b.ca_state AS paid_in, s.ca_state AS sent_to, count(*) AS n, sum(ws_ext_ship_cost) AS freight
FROM web_sales JOIN customer_address AS b ON ws_bill_addr_sk = b.ca_address_sk JOIN customer_address AS s ON ws_ship_addr_sk = s.ca_address_sk
WHERE b.ca_state <> s.ca_state GROUP BY b.ca_state, s.ca_state;
-- mail_providers
SELECT right(c_email_address, 3) AS ending, upper(substr(c_last_name, 1, 1)) AS letter, count(*) AS n, sum(cs_net_paid) AS paid
FROM catalog_sales JOIN customer ON cs_bill_customer_sk = c_customer_sk WHERE c_preferred_cust_flag = 'Y' GROUP BY 1, 2;
-- promotion_lift
SELECT coalesce(p_promo_name, 'none') AS promotion_name, p_channel_dmail, d_year, count(*) AS n, avg(ss_quantity) AS mean_units, sum(ss_ext_discount_amt) AS given
FROM store_sales LEFT JOIN promotion ON ss_promo_sk = p_promo_sk JOIN date_dim ON ss_sold_date_sk = d_date_sk GROUP BY 1, 2, 3;
-- profit_and_loss
SELECT s_state, s_store_id, d_year, sum(ss_ext_list_price) AS gross, sum(ss_ext_list_price - ss_ext_sales_price) AS markdown, sum(ss_ext_tax) AS tax,
    sum(ss_ext_wholesale_cost) AS goods, sum(ss_net_paid * (1 - s_tax_precentage)) AS kept
FROM store_sales JOIN store ON ss_store_sk = s_store_sk JOIN date_dim ON ss_sold_date_sk = d_date_sk GROUP BY ROLLUP (s_state, s_store_id, d_year);
-- bought_together
SELECT x.i_category AS one, y.i_category AS other, count(*) AS n
FROM web_sales AS a JOIN web_sales AS b ON a.ws_order_number = b.ws_order_number
    JOIN item AS x ON a.ws_item_sk = x.i_item_sk JOIN item AS y ON b.ws_item_sk = y.i_item_sk
WHERE x.i_category < y.i_category AND a.ws_quantity > 50 GROUP BY x.i_category, y.i_category;
-- overpriced_lines
SELECT i_manufact, count(*) AS n, sum(cs_sales_price) AS total FROM catalog_sales
    JOIN (SELECT cs_item_sk AS item_sk, sum(cs_sales_price) AS prices, count(cs_sales_price) AS priced FROM catalog_sales GROUP BY cs_item_sk) AS u ON cs_item_sk = item_sk
    JOIN item ON cs_item_sk = i_item_sk
WHERE cs_sales_price * priced > 3 * prices GROUP BY i_manufact;
-- largest_losses
SELECT ss_ticket_number, ss_item_sk, d_date, s_store_name, i_product_name, i_item_desc, ss_quantity, ss_net_profit
FROM store_sales JOIN item ON ss_item_sk = i_item_sk JOIN store ON ss_store_sk = s_store_sk JOIN date_dim ON ss_sold_date_sk = d_date_sk
WHERE ss_net_profit IS NOT NULL AND i_color IN ('red', 'blue', 'green', 'white', 'black', 'pink') ORDER BY ss_net_profit, ss_ticket_number, ss_item_sk LIMIT 500;
-- described_as
SELECT d_year, sum(CASE WHEN lower(i_item_desc) LIKE '%new%' THEN ss_ext_sales_price END) AS novel,
    sum(CASE WHEN i_item_desc LIKE '%old%' OR i_product_name LIKE 'anti%' THEN ss_ext_sales_price END) AS classic, max(length(i_item_desc)) AS longest
FROM store_sales JOIN item ON ss_item_sk = i_item_sk JOIN date_dim ON ss_sold_date_sk = d_date_sk GROUP BY d_year;
-- data_quality
SELECT count(*) AS n, count(cs_bill_customer_sk) AS with_buyer, count(cs_promo_sk) AS with_promotion, min(cs_net_profit) AS worst, max(cs_net_paid_inc_ship_tax) AS largest,
    sum(CASE WHEN cs_net_paid + cs_ext_tax <> cs_net_paid_inc_tax THEN 1 ELSE 0 END) AS bad_tax,
    sum(CASE WHEN cs_quantity * cs_list_price <> cs_ext_list_price THEN 1 ELSE 0 END) AS bad_list, sum(CASE WHEN cs_ship_date_sk < cs_sold_date_sk THEN 1 ELSE 0 END) AS early
FROM catalog_sales;
-- return_reasons
SELECT r_reason_desc, CASE WHEN sr_returned_date_sk - ss_sold_date_sk <= 30 THEN 'in time' ELSE 'late' END AS timing, count(*) AS n,
    sum(sr_return_amt) AS refunded, sum(ss_net_paid) AS paid
FROM store_returns JOIN store_sales ON sr_ticket_number = ss_ticket_number AND sr_item_sk = ss_item_sk JOIN reason ON sr_reason_sk = r_reason_sk GROUP BY 1, 2;
-- customer_value_bands
SELECT CASE WHEN last_day >= 2452500 THEN 'active' ELSE 'idle' END AS recency, trips - trips % 10 AS frequency, count(*) AS customers, sum(paid) AS total FROM (
    SELECT ss_customer_sk, max(ss_sold_date_sk) AS last_day, count(DISTINCT ss_ticket_number) AS trips, sum(ss_net_paid) AS paid FROM store_sales
    WHERE ss_customer_sk IS NOT NULL GROUP BY ss_customer_sk
) AS c GROUP BY 1, 2;
