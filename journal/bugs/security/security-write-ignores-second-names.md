# A rule on a second name stopped reads but no writes
Kind: hole. State: fixed.

**Showed.** A user who was denied a warehouse's table by the name of a link to it could insert into it, replace it and drop it.

**Found by** an attacker with the source.

**Cause.** A write was checked before anything was known of where its table lies.

**Fix.** It is checked again once the table's other names are found.

**Cost.** Where a rule could take something, a write looks its table up twice more. A rule that allows only `read` on a folder within a warehouse now keeps its users from writing those tables.

**Test.** `tests/test_second_names.py::test_a_rule_on_a_second_name_holds_for_writes`
