# Behind a redirect an `INSERT` was `complete`, and wrote nothing
Kind: loss. State: fixed.

**Found by** an outside check of `6e38e5b`.

**Showed.** A 301 or 302 before a REST catalog, or any 200 from a gateway, such as a page to sign in.

**Cause.** The HTTP library turned the commit into a `GET`, and any 2xx counted as the commit.

**Fix.** The client follows redirects itself, with the same method and body, and with secrets only to the catalog's own server. A success
counts only if the answer or the next look has the change, as in [the new protocol](writes-04-verdicts-by-guess.md). Sibling: the request for a token followed a 307
to any server, with the secret in its body.

**Test.** `tests/faults/test_rest_commits.py::test_a_redirect_does_not_turn_a_commit_into_a_look`, and the fault "a page" of
`tests/faults/test_rest_commits.py::test_any_one_request_may_be_lost_repeated_or_late`
