"""Tables to query: TPC-H and TPC-DS, Iceberg, and random ones."""
