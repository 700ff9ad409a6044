# Cliffs that were the plan's

## The problem
A race against DuckDB over a web log of 18 million rows (`scripts/bench race cliffs`) found ordinary queries whose plans did many times
the work that was needed. `SELECT DISTINCT url ... LIMIT 50` grouped the whole table: 9.0 CPU seconds against DuckDB's 0.29.
