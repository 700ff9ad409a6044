# Telling a truncated manifest list from a complete one

A list that is cut between two Avro blocks parses as a shorter list. The snapshot's totals give that away, but they are optional, and sometimes wrong.
The plan was to refuse every snapshot that neither totals nor a parent's list verify, unless that refused the tables of an ordinary writer.

## What writers do
Each made a small table, and inserted, deleted and (but for Trino and PyIceberg) updated rows. All but ClickHouse went through Iceberg's REST server.

| writer | totals | its own manifests come | after a snapshot without totals |
|---|---|---|---|
| Spark 4.0 with Iceberg 1.10.1 | right | first of their kind | not tried |
| Trino 476 | right | first of their kind | writes none |
| PyIceberg 0.12 | right | first | writes none |
| ClickHouse 26.12 (chDB) | right | last | not tried |
| DuckDB 1.5.5 | right | last | counts from zero, so they are too low |
| DuckDB 1.4.4 | **none**: the summary has only the operation | last | writes none |

DuckDB 1.4 commits nothing for a statement that changes no row. PyIceberg commits an empty append, without a manifest of its own.

## Options
| rule for a snapshot without matching totals | valid tables that it refuses | cuts that it misses |
|---|---|---|
| Compare an append with its parent, and accept all else (before) | none | all without a parent, and all of a delete or an overwrite |
| Demand a parent (the plan) | every table that DuckDB 1.4 has just made; after an expiry, any that it has ever written to | those of DuckDB's last manifests |
| **Demand a parent, or a manifest of the snapshot's own** | an empty append without totals, to an empty table or once its parent has expired | see below |

The last was chosen, with `--trust-manifest-lists` for what it refuses. Every list of the survey had one block at most, and such a list can only be cut down to its
header, which is now always refused. A cut is missed only in a list of several blocks, whose snapshot lacks right totals, and only if what is left has a manifest of that snapshot, or as many files
as the parent or the wrong totals. That is a limit of the format.

The setting covers reads alone. A commit takes its totals from the list, so it would make a loss look verified for good. Nor does the setting override totals that show a cut.

## Totals that are too high
PyIceberg inherits [Java's wrong totals](bugs/tables/tables-totals-that-are-too-high.md), but not the short last block by which Java's lists prove themselves complete.
Comparing with the parent alone would not do, as a writer that appends to a truncated list falls short by the same number. So the ancestors' lists are read,
eight at a time, back to one that proves itself. That costs a request for each snapshot since Java's last, once for each snapshot that is pinned, and only in such a table.
