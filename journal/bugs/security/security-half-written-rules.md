# A file of rules was applied half written if its writer stalled
Kind: hole. State: fixed.

**Showed.** A rule without its last line, such as `hidden_columns`, was in force.

**Cause.** A text counted once it had been read twice, a second apart.

**Fix.** On Linux, inotify says whether a writer has changed the file and not yet closed it, and until then the old text holds.
That covers the users and the limits too. A file that was closed half written cannot be told from a whole one, so the documents
advise renaming.

**Test.** `crates/net/src/watched_file.rs::a_file_counts_only_once_its_writer_has_closed_it`
