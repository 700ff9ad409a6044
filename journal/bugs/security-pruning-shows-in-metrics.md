# A query's duration and paging can reveal the range of values in rows that a view or a row filter hides
Kind: hole. State: open.

**Showed.** The reader of a view sends `WHERE salary > n`, and sees whether anything was scanned. By halving, that gives the greatest value
in a file or a row group, hidden or not.

**Cause.** Plain comparisons cross [the barrier](security/security-01-view-leaks-rows.md), and prune files by the bounds of all their rows.

**Fix.** [The fleet's figures](security/security-fleet-figures.md) no longer show it. Three things still do: the query's time; its shape, since what is left
after pruning decides whether it runs in one task, and so the order of unordered rows and the number of pages; and whether it passes a limit of `--limits`
on bytes or CPU. Where a file has a value that cannot be read, so does whether the query fails.

No pruning can hide this: to skip a file that has no visible row in the range, while reading one that has a hidden row there, is what shows. Pruning only files
whose rows are all visible would be safe, but leaves none to prune where tenants share files. Ending a stage at each barrier would hide some of the shape, at the price of a shuffle of the view's rows, and
leave the time. Only a barrier that lets nothing in closes all three, and then a dashboard scans all that its view covers.

A rule with `sealed = true` now makes such a barrier, for its filter and for every view of its table. Pages, tasks and scanned bytes are then the same whether or not a hidden row is in the range.

**What is left** takes a rule that is not sealed, hidden and visible rows in one file, and a reader who probes an unmasked column. No engine can both skip files by that reader's conditions and hide that it did.
[Cutting tasks before pruning](../rules-that-follow-files.md#pruning) was tried. It evened out the pages, at two to three times the time for one day of 1,000, and the time told the same.

**Row filters and masks** of the access rules have the same barrier. Under a filter, a user can learn the least and the greatest value of an unmasked column in a file, a row group or a page, hidden rows included;
and by `=`, whether a partition, a dictionary or a Bloom filter has a value. The time of a full scan tells roughly how large the table is. No comparison on a masked column crosses, so none of this
holds for its values, and a table with masks alone has no hidden rows to tell of.

**Workaround.** Add `sealed = true` to the rule, mask the column, or leave it out of the view.

**Test.** `tests/known_issues/test_security.py::test_no_result_tells_whether_a_hidden_row_lies_in_a_range`; `tests/test_sealed_rules.py`
