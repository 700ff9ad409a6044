"""The hunt for cliffs: analysts' queries that are far slower than in DuckDB, or that grow faster than their data."""
