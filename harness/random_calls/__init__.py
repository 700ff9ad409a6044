"""Seeded calls to every function, operator and cast with edge values, which must give a real Trino's answers."""
