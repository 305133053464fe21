# Lifecycle rules were refused for an id that Cobble had given

A model found it with boto3. A member reads her rules, drops the first, and adds one without an id. That one was named for its place, `unnamed-rule-2`, which the remaining rule had already.

A rule without an id now gets the first such name that no rule of the document has (`s3/src/rules/lifecycle.rs`). It costs nothing. The test is `tests/faults/buckets/test_unnamed_rules.py`.
