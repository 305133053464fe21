# A link to one version opened the current one

**How it showed.** An AI tester found it. The holder of a version 2 link moved `&versionId=…` into the value of the parameter before it, and got the current version.

**The cause.** Version 2 signs values without escaping them. Only `partNumber` was guarded against that.

**The fix.** No signed value may hold `&` before the name of a signed parameter. A file name like that needs version 4.

**Test.** `test_a_link_to_one_version_opens_no_other`, in `tests/faults/clients/test_tools.py`.
