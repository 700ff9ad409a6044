"""Random tables and random queries over them, from a seed.

Every query has one right answer as a multiset, up to ties in its last ORDER BY, and means the same to DuckDB.
"""

from .queries import random_query
from .tables import write_tables

__all__ = ["random_query", "write_tables"]
