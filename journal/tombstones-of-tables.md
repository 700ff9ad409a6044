# What a REST catalog forgets, the table's folder must remember

Once a REST catalog has dropped a table, nothing in it says what was meant to happen to the files. Three bugs came from that, and two small files in the table's own folder mend them.

## A failed `CREATE`
Its private name [waited an hour](bugs/writes-private-name-awaits-a-lease.md) for an earlier owner's [lease](leases-on-files.md), for two reasons. That owner may be alive in a clone, and takes an empty holding for its receipt.
And a folder without a name looks like a table that has moved to another catalog, so [its files stayed](bugs/writes-garbage-beside-stray-metadata.md). Only the last option was built.

| option | verdict |
|---|---|
| A shorter lease | It makes a loss likelier, for the sake of a name. |
| Never take an empty holding for a receipt | Every `CREATE` whose answer is lost, and whose table is dropped at once, would end with `COMMIT_UNKNOWN`. |
| Use the collector's marker | It is removed with the data files, or at once if there are none, and it fails a clone's next try. |
| **A tombstone, written before the name is dropped** | Chosen. Whoever finds its holding empty, without having had an answer, looks for it. |

The name goes early only if it was taken or the schema is gone, which would fail a clone too. The clone then ends with `COMMIT_UNKNOWN`. When the lease has ended and no table of the catalog has the UUID, the metadata
goes, and the tombstone last. It is used only in a folder that is named after the table's private name or UUID, and not for a statement that 0.3 has planned.

## A `DROP` that the catalog may not purge
The files must go after the name, since the catalog may refuse. A crash or an outage in between [left them for good](bugs/writes/writes-drop-forgets-its-files.md). Keeping the metadata file until last, and finding it again by
a listing, was rejected: the latest file there may be a twin's. So the garbage is listed in `metadata/_dropped-TOKEN.json` first. A sweep that finds that file puts its paths through [the gate](deletion-gate.md) again.
