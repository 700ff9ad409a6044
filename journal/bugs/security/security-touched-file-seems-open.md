# An edit of the access or users file is not applied if only its modification time is set just afterwards
Kind: hole. State: fixed.

**Found by** an independent test of the operator's tools.

**Showed.** After `touch -c -m`, a right that the edit revoked stayed. The metric and the log show that, and after a minute new statements are refused.

**Cause.** Linux reports that change of time as a write, and no closing follows. So the file seems [half written](security-half-written-rules.md).

**Fix.** No event tells that change from the first write of the next writer. So when a finished edit is followed by either before it could be applied, only what both the old and the new text allow is allowed.
The edit revokes at once, half a text grants nothing, and no statement is refused. What the edit grants waits for the file's next closing, and the metric shows that.
Two texts with different `[oidc]` have no intersection, so such an edit is still treated as one that was left open.

Two other ways were worse:

- Openings and closings were counted, and a write while nobody had the file open was no write. But in a busy folder the openings overflowed
  the queue of events, and half a file was then applied. So was one that was moved into place while it was still open.
- To intersect whenever the file seems open would lock everybody out during each `slow-program > access.toml`, since an empty file allows nothing. That was not built.

**Test.** `tests/test_watched_files.py`; `crates/net/src/watched_file.rs::a_text_that_may_be_half_written_counts_only_together_with_the_old_one`
