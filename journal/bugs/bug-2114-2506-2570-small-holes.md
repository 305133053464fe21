# Bugs 2043, 2114, 2506 and 2570 to 2573: a copy's tags, a URL of version 2, a join token, and three more

Models found them at e78254ac, by reading the code and then trying real nodes.

**2043 and 2506. A copy set tags under a Deny of `s3:PutObjectTagging`.** The right was asked only for tags in the request's headers, and the source's were added later. The copy now asks for it
if it takes any along. A guest who may only `PutObject` so gets 403 for a tagged source, unless he replaces the tags. Dropping them instead would lose them with no word.
`test_a_deny_of_tagging_holds_for_the_tags_that_a_copy_takes_along` shows it.

**2570. A presigned URL of version 2 erased a `null` version** under a delete marker, with versioning suspended. Such a URL was confined by `If-None-Match: *`, which a marker passes.
It now also gets the condition of add-only keys, that no old version is lost. A member's own `If-None-Match: *` replaces that version as before.
`test_an_old_style_url_erases_no_null_version_under_a_marker` shows it.

**2114. A `COBBLE_JOIN` with a newline was refused and printed to the log,** and an empty one kept a member of a cluster from starting. clap parsed it first, and quotes what it refuses.
It is now trimmed, and parsed only by a node that needs it. A fresh node still refuses an empty one, or it would found a cluster.
`test_a_token_is_trimmed_is_never_logged_and_is_judged_only_by_a_node_that_needs_it` shows it.

**2572. `s3cmd modify` and `mv` got 501 for a file with a tag or a lifecycle rule.** s3cmd sends back `x-amz-expiration` and `x-amz-tagging-count` from its HEAD. They ask for nothing, and are now passed over.
A copy in parts has no tags, as with any tool. `tests/faults/clients/test_s3cmd_changes.py` shows it.

**2573. Over HTTP/2 a refused HEAD had a body,** so clients saw a protocol error and no status. hyper drops it only in HTTP/1. It is now dropped for every HEAD. `tests/test_website_heads.py` shows it.

**2571 is open. A signed form works for longer than a week.** Only its policy's own end is tested. A limit is easy, but would stop members' static pages that have a long-lived form,
and no manual names one. `tests/faults/clients/test_old_forms.py` shows it.
