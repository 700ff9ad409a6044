# The chart dropped `reuse: off`
Kind: promise. State: fixed.

**Found by** an independent test of the operator's tools.

**Showed.** The fleet went on reusing results.

**Cause.** YAML reads `off` as false, and the template left out every false setting.

**Fix.** For `reuse`, the only option with such a value, false is passed on as `off`.

**Test.** `tests/test_deploy.py::test_a_bare_off_turns_reuse_off`.
