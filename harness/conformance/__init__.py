"""Runs the statements of Trino's own documentation and tests on Trino and on us. docs/sql.md has the outcome."""
