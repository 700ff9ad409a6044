"""Benchmarks. Each checks every answer that it times. docs/benchmarks.md says how to run them."""
