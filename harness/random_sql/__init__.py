"""Random tables and random queries over them, from a seed.

Every query has one right answer as a multiset, up to ties in its last ORDER BY, and means the same to DuckDB.
"""

from .crowded_joins import crowded_join, write_tiny_tables
from .large_queries import large_query
from .large_tables import write_large_tables
from .queries import random_query
from .range_partitioned_joins import range_partitioned_join_query, write_keyed_tables
from .tables import write_tables

__all__ = [
    "crowded_join",
    "large_query",
    "random_query",
    "range_partitioned_join_query",
    "write_keyed_tables",
    "write_large_tables",
    "write_tables",
    "write_tiny_tables",
]
