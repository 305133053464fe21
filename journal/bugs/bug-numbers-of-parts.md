# Two calls numbered parts differently

**How it showed.** An AI tester found it. After a completion with the parts 1, 3 and 5, GetObjectAttributes listed those, and a GET of part 3 gave the bytes of the last.

**The cause.** GET counts parts by position.

**The fix.** So does GetObjectAttributes. It costs nothing.

**Test.** `test_a_part_is_read_by_the_number_that_it_is_listed_with`, in `tests/faults/clients/test_tools.py`.
