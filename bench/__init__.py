"""Benchmarks. Each checks every answer that it times. docs/internals/benchmarks.md says how to run them."""
