//! Task outputs: partitioning, format, serving, fetching and saving.
