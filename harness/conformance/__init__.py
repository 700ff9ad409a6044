"""Runs the statements of Trino's own documentation and tests on Trino and on us.

docs/internals/sql-tests.md has the outcome.
"""
