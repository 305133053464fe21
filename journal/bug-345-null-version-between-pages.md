# Two pages of versions showed no `null` version

A model found it, by trying on real nodes what [bug 6](bug-06-null-version.md) had left.

**How it showed.** A page ends within a key, above its `null` version. A PUT replaces that version, so the new one is the key's newest. No page shows either.

**The cause.** The marker said only where to go on, and not whether the `null` version had been shown.

**The first fix** noted in the marker that the `null` version was owed, and gave the new one a page of its own. That broke the order, and was replaced as [bug 782](bug-782-two-latest-versions.md), which has the fix and the tests.
