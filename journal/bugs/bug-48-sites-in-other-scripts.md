# With sites named in another script, the name led to a dead site

**How it showed.** With three sites named in Cyrillic, every answer was the first site's address, also after that had died. A reading of `6f2fd36` found it.

**The cause.** A site's label in host names kept only ASCII letters and digits, so all three had the empty one, and sites are known by their labels.

**The fix.** A name is transliterated if it has none of the letters `a` to `z`, or if another site would have the same label. Any other label stays, since members' host names and delegations have it.

An AI tester found that such a site's settings were then ignored. They are now kept under both labels.

**What it costs.** Nothing in a cluster whose labels differed. A site with accents gets a new label if a later one would share its old one.

**Tests.** `test_the_name_leaves_a_dead_site_in_whatever_script_sites_are_named`, and `no_two_sites_have_one_label_and_a_label_that_worked_stays`.
