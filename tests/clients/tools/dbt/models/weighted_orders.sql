select o.o_orderkey as order_id, o.o_orderdate as day, o.o_totalprice as price, p.priority, p.weight
from {{ source('tpch', 'orders') }} as o
join {{ ref('priorities') }} as p on o.o_orderpriority = p.priority
