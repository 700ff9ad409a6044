"""A seeded differential search for wrong answers that show only on large tables, with default settings.

Each query runs three times: as a user would send it, with `disabled_optimizations = 'all'`, and in DuckDB. The search
also fails if one of those optimizations never acted, since it would then say nothing about that one.
"""

from .run import Findings, optimizations, search

__all__ = ["Findings", "optimizations", "search"]
