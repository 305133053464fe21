# A site whose line was saturated was still sent a read every second

**How it showed.** `other_sites_leave_a_saturated_line_to_its_own_members` failed under [other seeds](../decisions/seeds.md).

**Cause.** A saturated site answers late, which made it a suspect, and a suspect is sent a trial read every second.

**Fix.** It is sent none while it says that it is saturated. It is still asked whenever a quorum needs it.

**Cost.** A suspect that has recovered may be avoided until its word that it is saturated has lapsed. No format or call has changed.

**Test.** That scenario. It shows this bug only on the draws in which the site becomes a suspect.
