# A double click on the console's Run, a held key or a reload made a write twice
Kind: outcome. State: fixed.

**Found by** an independent test of the console, in Chromium.

**Showed.** A double click on a small `INSERT` wrote two rows and showed "rows 1". After a double click on a slow one, Cancel stopped only the second. After a reload nothing showed that a write was running.

**Cause.** Each click made a new id, and the editor kept none.

**Fix.** The tab keeps its last statement, with its id and status (`statement.js`). One that has had no answer is sent again under the same id. The same write, or any statement beside a live write, needs a click on another button. Disabling Run would not do: a small `INSERT` ends between two clicks.

**Test.** `tests/test_console_editor.py::test_a_write_is_repeated_only_on_purpose`, and the two tests of reloads beside it.
