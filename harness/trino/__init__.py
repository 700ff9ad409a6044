"""Trino's side of things: its own clients, unmodified."""
