# Bug 772: a moved folder waits for both other replicas

**Open.** A model found it. A folder that was moved, or changed by `chown -R`, counts as a copy. So its partitions get 503 while a site is away.

**What was tried,** built and run on real nodes. Since [bug 520](bug-520-three-restored-folders.md) a machine vouches for a folder that holds all that its last run there wrote. The trial let such a folder keep its lineage,
and so vote at once. The marked test passed.

**Why it is unsafe.** A machine knows only of the runs on itself. We let a node take 10 uploads with another machine's notes, while one site was off. Then we put its earlier folder back, stopped the other holder, and started the third site.
All 10 objects read as 404. Without the change none does, since the copy waits for the holder.
So one restored folder would give wrong answers, where [known issue 850](bug-850-851-losses-that-remain.md) takes two.

**Only reasoned.** Excusing just a folder whose inodes are the same would help with `chown -R` and not with a move, and a backup made of hard links keeps them too.

**Test.** `test_a_folder_whose_modes_were_changed_serves_while_a_site_is_away`, which is marked.
