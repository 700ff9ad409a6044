# After its folder of logs was removed, `up` never replaced a node
Kind: promise. State: fixed.

**Found by** a tester of the operator's tools.

**Showed.** Each start failed with "No such file or directory".

**Cause.** The folder was made only when `up` began.

**Fix.** It is made for each node.

**Test.** `tests/test_up.py::test_a_node_is_replaced_after_the_logs_were_removed`
