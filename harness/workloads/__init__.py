"""Queries that run while a test injects its faults."""
