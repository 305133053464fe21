# Bug 800: entries that an interrupted pull had stored were not counted

**Found by** two models, since `a_catch_up_that_is_interrupted_resumes` failed on a quarter of its draws. The replicas were equal, but the count of pulled entries stayed short.

**Cause.** A cut drops the pull while its last page is being stored. The page is committed all the same, but was counted only by the pull.

**Fix** (`table/src/repair/apply.rs`). The change itself counts. It costs nothing, and nothing acts on that figure. A first attempt let the scenario wait for less, and was undone.

**Test.** That scenario, which failed under the shifts 1000 and 7000 without the fix.
