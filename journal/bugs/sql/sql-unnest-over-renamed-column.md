# `UNNEST` above a correlated subquery failed with "Non-unnested column must exist in output schema"
Kind: promise. State: fixed.

**Showed.** A valid query failed, and the message named an internal column.

**Cause.** A projection that only renames is left out of a stage, since operators take their columns by position. DataFusion's `UnnestExec`
also looks for them by name.

**Fix.** A task gives the input of that operator the names that it expects. That holds too for an input that is shared under other names.

**Test.** `tests/sql/joins.sql`
