# Runs

Benchmarks, outside checks and reviews, each of the commit that it names.

- [baseline.md](baseline.md): the commit that later versions are measured against
- [lines-measured.md](lines-measured.md): what home lines carry, what that costs, and each heuristic taken out in turn
- [the-target.md](the-target.md): 120 old desktops behind home lines carry half the peak, and not the whole
- [where-the-time-goes.md](where-the-time-goes.md): the main job on 120 old desktops, with what requests wait for and how busy each machine is
- [the-target-of-0.6.md](the-target-of-0.6.md): 120 old desktops behind home lines at the whole peak, for 40,000 members
- [cobblenet-0.5.md](cobblenet-0.5.md): release 0.5.0 on 24 old desktops behind home lines, which later releases are compared with
- [cobblenet-after-the-first-changes.md](cobblenet-after-the-first-changes.md): the same before and after the changes of 0.6 to reads, commits and moves
- [cobblenet-after-the-new-admission.md](cobblenet-after-the-new-admission.md): no failure after a choke. The whole runs were void while nodes restarted, and 1.25 times the peak fails 1%
- [second-reading-of-format-8.md](second-reading-of-format-8.md): whether the tests that changed after release 0.3 are as strict as before
- [outside-checks.md](outside-checks.md): the checks of the promises, and every defect that they found
- [outside-checks-of-the-fixes.md](outside-checks-of-the-fixes.md): what the outside checks found once bugs 1 to 18 were mended
- [outside-checks-of-format-8.md](outside-checks-of-format-8.md): what the outside checks found in format 8, a rule for failed writes, and the promises that nothing checks
- [outside-checks-of-the-last-fixes.md](outside-checks-of-the-last-fixes.md): attacks on the last fixes of lost data and wrong answers
- [outside-checks-of-0.6.md](outside-checks-of-0.6.md): the one write path, the rules for copies and the upgrade to format 10 under faults, and a second reading of the changed tests
- [outside-check-of-0.6-second.md](outside-check-of-0.6-second.md): new senders, commits of one sync, faster versions and moves under faults, and a second reading of the changed tests
- [outside-check-of-0.6-third.md](outside-check-of-0.6-third.md): the new cipher, admission, listings and faster moves under faults, and a second reading of the changed tests
- [outside-check-of-0.6-fourth.md](outside-check-of-0.6-fourth.md): the 50 scenarios that the third left out, joins from all owners and listings among deletions, and a second reading of the changed tests
- [outside-checks-of-0.5.md](outside-checks-of-0.5.md): every scenario of the second checker after the last fix of 0.5, and an hour's soak
- [outside-checks-of-0.4.md](outside-checks-of-0.4.md): the features of release 0.4 under faults, checked from outside
- [attempts-to-break-format-8.md](attempts-to-break-format-8.md): what broke and what held among the first fixes of disks, the S3 front and the admin API
- [attempts-to-break-permits-and-sign-ins.md](attempts-to-break-permits-and-sign-ins.md): what broke and what held among completions by swaps, rebuilt references, fresh starts, priorities and sign-ins
- [attempts-to-break-locks-and-stand-ins.md](attempts-to-break-locks-and-stand-ins.md): what broke and what held among object lock, rivals, bulk work, stand-ins and disks
- [breaking-the-peaks-features.md](breaking-the-peaks-features.md): what broke and what held among fewer trips, commits of one sync, moves that copy first and imported keys
- [breaking-exports-and-restarts.md](breaking-exports-and-restarts.md): what broke and what held among exports, restores, restarts in turn, batches of new accounts and faster moves
- [breaking-the-watch-and-the-plain-put.md](breaking-the-watch-and-the-plain-put.md): what broke and what held among the plain PUT, freed room, listings among deletions, partial restores and the log of changes
- [benchmark-history.md](benchmark-history.md): every published run before release 0.2, beside the first version and Garage
- [release-0.2.md](release-0.2.md): the runs of that release, which is commit `a237037`
- [release-0.4.md](release-0.4.md): the runs of that release, against 0.3, the baseline and Garage
- [benchmarks-of-0.4-and-0.5.md](benchmarks-of-0.4-and-0.5.md): those releases beside 0.3, the baseline and Garage, and what each cost
- [costs-of-the-fixes.md](costs-of-the-fixes.md): what mending the worst bugs cost in waits and CPU
- [promises-restored.md](promises-restored.md): what became of the promises that release 0.4 had weakened
- [planted-bugs.md](planted-bugs.md): ten bugs put in on purpose, and which checks catch or miss each
- [security-review.md](security-review.md): the transport and the signatures, read as an attacker would
- [advisories.md](advisories.md): the locked libraries against published advisories
- [cost-of-the-fixes-of-0.5.md](cost-of-the-fixes-of-0.5.md): what the fixes cost small requests
- [attempts-to-break-0.6.md](attempts-to-break-0.6.md): copied folders, accepted losses and second imports, each beside other faults on real nodes
- [cobblenet-passes.md](cobblenet-passes.md): the first whole run in which old desktops fail no request, restarts and growth included
- [cobblenet-three-times.md](cobblenet-three-times.md): three whole runs, of which one failed a request, and three of stand-ins, which all missed their ten minutes
- [untuned-traffic.md](untuned-traffic.md): the other map, real drives, versions, bursts and members away from home; late copies after a peak; why restarts lengthen the p99
- [what-the-bug-fixes-cost.md](what-the-bug-fixes-cost.md): cobblenet before and after the fixes up to 4d712345; one whole run failed 379 requests in two void phases
