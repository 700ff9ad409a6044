# Through a service, a member of a group read a moved table that the group's rule did not accept
Kind: hole. State: fixed.

**Found by** an independent test of access rules.

**Showed.** Only the rule for everybody had `renamed_from`. The member was denied the table, and read it through Superset.

**Cause.** Of the rules that may decide for a user whose groups are unknown, only the last was asked whether it accepts the former name.

**Fix.** Each of them must accept it.

**Test.** `a_former_name_is_accepted_only_if_each_rule_that_may_decide_accepts_it` in `crates/coordinator/src/access/rules/mod.rs`
