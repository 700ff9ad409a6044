{{ config(materialized='table', properties={'format': "'PARQUET'", 'partitioning': "ARRAY['year(day)']"}) }}

select day, count(*) as orders, sum(price * weight) as weighted from {{ ref('weighted_orders') }} group by 1
