# Leads that the tests of writes, specifications and public reports left

Those tests of `8a86cb85` named suspicions that they had no time for. This is what became of those about writes and files.

| lead | outcome |
|---|---|
| `expire_snapshots` ignores `history.expire.max-snapshot-age-ms` | [Reproduced and fixed](bugs/writes/writes-expiry-ignores-the-tables-retention.md) |
| A column named `_row_id` | [Reproduced and fixed](bugs/writes/writes-row-id-twice-in-a-file.md) |
| A default of `timestamptz_ns` before 1970 | [Fixed with its sibling](bugs/writes/writes-default-before-1970.md) |
| A gap in the history without a tag: from `retain_last` after a rollback, or from times out of order | Not run. [The fix](bugs/writes/writes-trino-expires-a-former-tag.md) looks at the history that is left, whatever the cause. |
| A new branch is removed by an expiry | [Reproduced and fixed](bugs/writes/writes-expiry-removes-a-new-tag.md) |
| A 400 or 404 for a later page ends a REST listing | No longer so, by reading: only the first page may be absent (`rest/client.rs`, `pages`). |
| `ADD COLUMN` and `DROP COLUMN` leave a row without a stored field | Refused by [the check of transitions](transitions.md) |
| `$history` has no row for a rollback in a warehouse | As documented: it has the current snapshot's ancestors. |
| `DROP SCHEMA ... CASCADE` and a warehouse's purge delete shared or imported files; a reader's snapshot was expired by another engine | All go through [the gate](deletion-gate.md). |
| After lost answers, manifests and lists stay that nothing names | Not run. They take room until `remove_orphan_files`. |
| Azure's and Google's refusals of a deletion | Not run |
