{{ config(materialized='incremental', incremental_strategy='append') }}

select order_id, day, priority from {{ ref('weighted_orders') }}
where year(day) <= {{ var('year') }}
{% if is_incremental() %} and day > (select max(day) from {{ this }}) {% endif %}
