"""Seeded histories of changes, in which each answer with reuse is compared with one without it and with DuckDB's."""
