# The ledger keeps a binding for each restricted table that another engine has dropped, or each overwrite of its folder
Kind: promise. State: open.

**Found by** an independent test of the access rules.

**Showed.** Each run of dbt on a table of 100 columns left 17 KB in etcd for a week, and each overwrite of a folder 5 KB for good. Neither counts in a user's share.

**Cause.** A [binding](../bindings-of-rules.md) went only a week after Holdfast's own `DROP`.

**Fix.** Those of a table that Holdfast has dropped, also by `CASCADE`, now go within five minutes once its names have other tables. Only a drop that was made counts: to go by its plan let an `EXPLAIN` lift a rule. One that is being bound just as it is dropped can lose its mark, and stays. All over 1 KiB are compressed.
The rest stay: a table that has left its name may have been renamed, and to forget it would lift its rule. Proof would take loading every table of every catalog.

**Workaround.** Replace the files within a folder, and not the folder.

**Test.** `tests/test_inherited_rules.py::test_the_bindings_of_earlier_builds_are_forgotten`; `tests/known_issues/test_other_names.py::test_the_bindings_of_a_folder_that_is_overwritten_do_not_pile_up`
