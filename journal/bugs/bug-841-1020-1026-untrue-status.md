# Bugs 841, 1020 to 1022 and 1026: `status`, an alert, an estimate or a count said what is not so

A model found the last four by running 0.5.0 as a new operator would.

**1020.** The estimate took every move within a site to run over the LAN, also from a dead node: 10 seconds for 16 MB at 1 Mbit/s. A transfer now names its leaver, and crosses the lines unless that node answers a survey with all its disks.
`layout show` so costs a survey when something would move. A stand-in in the same site is not counted as a source, since it may lack old blocks, so the estimate errs on the long side.

**1021.** When a site returns, requests give all its nodes a new chance, which is right for them. The table of `status` and "last seen" used the same test. They now need an answer to the survey, or `Health::shows_life`.
The survey alone would show a busy node as away whenever it took half a second.

**1022.** With stand-ins in place the verdict is rightly "safe", but its sentence hid the dead nodes. It now goes on to name them. The webhook's all-clear went by the findings that had lasted, and a warning lasts a day.
It now needs no finding at all, lists the younger ones, and sends the all-clear when those end. That can be one more message for each incident.

**1026.** It was seen once, but polling `status` after a first layout showed "safe" and then "checking or fetching blocks" in five runs of six on a busy machine, for up to 6 s. A test with real nodes did not show it on a quieter one, so the test is a scenario with slow disks. The first guess, that only nodes without the layout were taken to be well, explained little of that.
A replica doubts its blocks in each partition that it joins, and reports no doubt while the partition has no entry. The audit log's first entry so revealed doubts that had been there all along.
A founding replica has seen every reference arrive, and now has no such doubt. A node without a layout reports that it cannot tell. Reporting the doubts from the start would have been as true, but makes every first `wait` last those 6 s.

**841.** `usage_of` now ends as `count_closely` does, with the upper bound and a mark. While no quorum agrees, that number is no bound, since each replica may lack other writes. All commands, the dashboard and the page then say "roughly" in place of "up to".
A true bound would be the sum of two replicas, which is twice too high.
