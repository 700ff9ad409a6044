# An error for lack of memory named a hidden partition
Kind: hole. State: fixed.

**Found by** an independent test of the access rules.

**Showed.** `MEMORY_LIMIT_EXCEEDED` had the path of an equality delete file that did not fit in a worker.

**Cause.** That code counted as the error of an expression, whose details a user with hidden columns may see.

**Fix.** It is concealed like any other that may be about a file.

**Test.** `crates/protocol/src/log.rs::a_lack_of_memory_names_no_file_to_a_user_with_hidden_columns`
