{{ config(materialized='table', on_table_exists='replace') }}

select sum(orders) as orders from {{ ref('daily') }}
