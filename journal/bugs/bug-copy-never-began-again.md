# A copy onto itself never began again

**How it showed.** An AI tester found it. Of two such copies at once, one always got 409.

**The cause.** The loop that [bug 4](bug-04-copy-onto-itself.md) added compared the error's code with a variant that was spelt alike, and never equal.

**The fix.** It compares their names. Such a copy can now take up to 15 s, as the guide says.

**Test.** `test_a_copy_onto_itself_begins_again`, in `tests/faults/clients/test_tools.py`.
