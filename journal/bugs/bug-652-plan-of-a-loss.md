# Bug 652: `accept-loss` applied another layout than it had shown

**How it showed.** A model found it by testing real nodes. A second after one operator had agreed, another staged the removal of the only survivor. The command applied that too.

**The cause.** Consent was checked against one plan. After shutting out the dead nodes, the command planned anew from gossip.

**The fix.** The survey notes which nodes and pairs of sites are wanted. The question, the check and the change all plan from that note. What is staged later waits for the next `layout apply`.
If another change has been *applied* meanwhile, the command refuses, since it would undo that one.

**Rejected.** Refusing whenever the plan differs, as `layout apply` does, would break off a rescue after its nodes are shut out.

**The cost.** None.

**The tests.** `a_removal_that_is_staged_after_the_survey_is_left_for_the_next_change` always shows it, and `test_plan_of_a_loss.py` if its timing hits.
