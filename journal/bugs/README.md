# Bugs, one by one

Each file tells how a bug showed, what caused it, how it was mended, what that cost, and which test shows it.

- [bug-01-folders.md](bug-01-folders.md): a listing left out a folder whose own key had been deleted
- [bug-305-319-310-given-up-requests.md](bug-305-319-310-given-up-requests.md): requests that were given up undid later writes, since guesses decided whether to ask their clients
- [bug-531-532-533-proxies-that-speak-http.md](bug-531-532-533-proxies-that-speak-http.md): a proxy's connection was taken to show a request's age, so late requests passed and slow uploads failed
- [bug-307-failed-writes-on-slow-lines.md](bug-307-failed-writes-on-slow-lines.md): a write that got an error undid later ones, behind a full downlink
- [bug-307-split-sites.md](bug-307-split-sites.md): one node spoke for the stamp clocks of its whole site
- [bug-337-upload-dated-before-its-predecessor.md](bug-337-upload-dated-before-its-predecessor.md): a cache got 304 for an upload in parts that had replaced its copy
- [bug-2040-unknown-is-not-absent-in-imports.md](bug-2040-unknown-is-not-absent-in-imports.md): an import took a proxy's 404, or a lock that it could not read, for absence
- [bug-2078-differences-that-an-import-kept-to-itself.md](bug-2078-differences-that-an-import-kept-to-itself.md): an import exited with 0 although a listing had repeated or lacked versions
- [bug-2337-imported-but-not-logged.md](bug-2337-imported-but-not-logged.md): an import made objects that were in no log of changes
- [bug-02-given-up-requests.md](bug-02-given-up-requests.md): a request that its client had given up undid later writes
- [bug-03-uploads-once.md](bug-03-uploads-once.md): a multipart upload could take effect twice, or after its abort
- [bug-04-copy-onto-itself.md](bug-04-copy-onto-itself.md): a copy onto itself undid a write that came between
- [bug-overlapping-moves.md](bug-overlapping-moves.md): a simulated replica lacked a block for as long as buckets kept moving
- [bug-05-removed-rule.md](bug-05-removed-rule.md): a lifecycle rule went on deleting after its removal
- [bug-06-null-version.md](bug-06-null-version.md): a listing of versions showed neither the old `null` version nor the new
- [bug-07-restored-after-a-crash.md](bug-07-restored-after-a-crash.md): a backup that was put back after a crash was not noticed
- [bug-08-long-runs-of-deletions.md](bug-08-long-runs-of-deletions.md): a restored folder kept deleted objects beyond 200,000
- [bug-09-back-dating.md](bug-09-back-dating.md): one clock that was behind dated new objects back, and a rule deleted them early
- [bug-10-wrong-number-of-partitions.md](bug-10-wrong-number-of-partitions.md): nothing checked `partitions` in `cobble.toml`
- [bug-11-form-cut-short.md](bug-11-form-cut-short.md): a form's file was cut short, with 204
- [bug-12-lookups-took-ballots.md](bug-12-lookups-took-ballots.md): lookups fought with changes of a bucket or an account
- [bug-13-returning-node.md](bug-13-returning-node.md): a node that returned obeyed rights that had been taken away
- [bug-14-rights-at-the-commit.md](bug-14-rights-at-the-commit.md): a request outlasted the key that had signed it
- [bug-15-expelled-node.md](bug-15-expelled-node.md): an expelled node got back in through a node that was away
- [bug-16-rotating-all-keys.md](bug-16-rotating-all-keys.md): `key rotate --all` left out accounts that its node had not heard of
- [bug-17-deny-that-never-applies.md](bug-17-deny-that-never-applies.md): a Deny that could never apply was accepted
- [bug-18-unasked-grant.md](bug-18-unasked-grant.md): a grant that nobody asked for kept a revoked member's site public
- [bug-21-sound-rows-given-up.md](bug-21-sound-rows-given-up.md): a salvage gave up rows that were sound
- [bug-24-damage-passed-for-a-torn-write.md](bug-24-damage-passed-for-a-torn-write.md): damage to the last commit passed for a torn write, and the second sync that ends that
- [bug-25-rolled-back-image.md](bug-25-rolled-back-image.md): a disk image that is rolled back, and why only its machine can tell
- [bug-28-filter-of-promises.md](bug-28-filter-of-promises.md): a slow lookup could miss a partition's first promise
- [bug-34-flush-waited-for-room.md](bug-34-flush-waited-for-room.md): on a full disk the index's flush waited for ever
- [bug-880-compaction-that-just-fitted.md](bug-880-compaction-that-just-fitted.md): flushes beside a compaction filled a tight disk
- [bug-38-full-node-kept-restarting.md](bug-38-full-node-kept-restarting.md): a read error that had passed kept a full node restarting
- [bug-42-spoilt-sector-after-the-log.md](bug-42-spoilt-sector-after-the-log.md): a spoilt sector after the last record passed for a lost commit
- [bug-20-lost-registers.md](bug-20-lost-registers.md): `accept-loss` dropped buckets whose records other nodes had
- [bug-22-redirected-learner.md](bug-22-redirected-learner.md): a redirected learner erased what could become the last copy
- [bug-26-weak-paths.md](bug-26-weak-paths.md): `status` called a site expendable although the others could not do without it
- [bug-27-false-all-clear.md](bug-27-false-all-clear.md): the webhook gave the all-clear when the node in trouble fell silent
- [bug-31-site-that-returns.md](bug-31-site-that-returns.md): a site that returned lost the nodes that booted late
- [bug-39-hung-disk.md](bug-39-hung-disk.md): a node whose disk had hung was never replaced, and said that it was healthy
- [bug-43-read-errors-made-a-copy.md](bug-43-read-errors-made-a-copy.md): read errors at one start turned a folder into a copy
- [bug-56-57-58-rivals-for-one-key.md](bug-56-57-58-rivals-for-one-key.md): plain writes, conditional ones and changes of tags got 503 beside each other
- [bug-19-long-upload-with-one-copy.md](bug-19-long-upload-with-one-copy.md): a long upload was acknowledged with one copy
- [bug-32-reads-took-the-reserve.md](bug-32-reads-took-the-reserve.md): reads used up a full node's reserve
- [bug-33-full-node-stopped-collection.md](bug-33-full-node-stopped-collection.md): one full node kept the others from freeing blocks
- [bug-35-blocks-on-the-disk-of-rows.md](bug-35-blocks-on-the-disk-of-rows.md): blocks filled the disk under `meta/`, and empty logs counted as data
- [bug-36-move-that-did-not-fit.md](bug-36-move-that-did-not-fit.md): a move that did not fit never ended
- [bug-37-tags-on-full-disks.md](bug-37-tags-on-full-disks.md): new tags on an old version kept its key from being deleted on full disks
- [bug-40-lost-block-stopped-its-entry.md](bug-40-lost-block-stopped-its-entry.md): one lost block made a versioned key unwritable, and stopped a move
- [bug-50-room-for-small-objects.md](bug-50-room-for-small-objects.md): the check for room counted no small object
- [bug-61-settings-starved.md](bug-61-settings-starved.md): changes of one bucket's settings starved
- [bug-62-orphan-parts.md](bug-62-orphan-parts.md): parts that nobody could see counted toward a quota
- [bug-62-rewrites-added-up.md](bug-62-rewrites-added-up.md): `QuotaExceeded` came at a tenth of the quota
- [bug-64-racing-deletions.md](bug-64-racing-deletions.md): racing deletions of a key's last version got 503
- [bug-68-unframed-bodies.md](bug-68-unframed-bodies.md): an upload without a length was stored empty
- [bug-found-disks.md](bug-found-disks.md): a new node erased the disks that it found
- [bug-100-late-disks.md](bug-100-late-disks.md): a disk that came after `accept-loss` lost blocks
- [bug-110-inherited-uploads.md](bug-110-inherited-uploads.md): an upload that an early build left half completed was made again
- [bug-303-407-heirs.md](bug-303-407-heirs.md): one replica gathers all that is left of a lost partition, and the order is saved
- [bug-309-loss-or-cut.md](bug-309-loss-or-cut.md): `accept-loss` shuts out only whom the operator names
- [bug-311-late-disks-in-an-upgrade.md](bug-311-late-disks-in-an-upgrade.md): late and foreign disks in an upgrade from 0.3
- [bug-313-moved-values.md](bug-313-moved-values.md): finding values whose newest rows are lost
- [bug-520-three-restored-folders.md](bug-520-three-restored-folders.md): one rule for moved and restored folders
- [bug-314-two-restored-folders.md](bug-314-two-restored-folders.md): two copies wait for an operator
- [bug-336-revived-by-a-backup.md](bug-336-revived-by-a-backup.md): going through what an accepted loss has left
- [bug-401-lost-votes.md](bug-401-lost-votes.md): refilling without a vote, and getting votes back
- [bug-523-anchor-before-the-hole.md](bug-523-anchor-before-the-hole.md): a disk's anchor is replaced before a block is freed
- [bug-120-lost-deletions.md](bug-120-lost-deletions.md): why `accept-loss` keeps an object whose deletion and references were both lost
- [bug-339-362-members-lists.md](bug-339-362-members-lists.md): a members' list was misread
- [bug-361-rotation-that-ended-nothing.md](bug-361-rotation-that-ended-nothing.md): a rotation succeeded and ended nothing
- [bug-570-leaving-stand-ins.md](bug-570-leaving-stand-ins.md): leaving stand-ins
- [bug-571-cuts-amid-a-return.md](bug-571-cuts-amid-a-return.md): cuts amid a return
- [bug-572-batches-on-broken-lines.md](bug-572-batches-on-broken-lines.md): batches on broken lines
- [bug-575-copies-amid-an-upgrade.md](bug-575-copies-amid-an-upgrade.md): copies amid an upgrade
- [bug-576-refills-after-going-back.md](bug-576-refills-after-going-back.md): refills after going back
- [bug-577-backups-beside-a-moved-folder.md](bug-577-backups-beside-a-moved-folder.md): backups beside a moved folder
- [bug-578-folders-beneath-mounts.md](bug-578-folders-beneath-mounts.md): folders beneath mounts
- [bug-579-deleted-tables.md](bug-579-deleted-tables.md): deleted tables
- [bug-501-batches-ahead-of-everybody.md](bug-501-batches-ahead-of-everybody.md): batches of deletions held up others' reads
- [bug-306-confirmed-time.md](bug-306-confirmed-time.md): `confirm-time` ended locks and expired new objects
- [bug-308-settings-that-read-as-on.md](bug-308-settings-that-read-as-on.md): protection that had failed read as on
- [bug-312-408-forced-deletions.md](bug-312-408-forced-deletions.md): `bucket delete` destroyed what it had not shown
- [bug-320-retention-that-has-ended.md](bug-320-retention-that-has-ended.md): an upload escaped the bucket's lock
- [bug-331-conditions-on-chunks.md](bug-331-conditions-on-chunks.md): over HTTPS, conditional uploads got 403
- [bug-335-checksum-of-a-completion.md](bug-335-checksum-of-a-completion.md): a completion did not keep the checksum that it showed
- [bug-341-343-372-462-467-470-what-tools-send.md](bug-341-343-372-462-467-470-what-tools-send.md): smaller faults of the front
- [bug-346-unknown-host-names.md](bug-346-unknown-host-names.md): a bucket's name in an unknown host name was overlooked
- [bug-364-368-369-others-room.md](bug-364-368-369-others-room.md): thieves, guests and visitors used up what others needed
- [bug-365-374-375-ends-that-ended-too-little.md](bug-365-374-375-ends-that-ended-too-little.md): links, sign-ins and passkeys' answers outlasted their end, and a suspension was lifted
- [bug-370-371-372-rescue-names-and-quotas.md](bug-370-371-372-rescue-names-and-quotas.md): a rescue that failed, a name that was shown, and a limit that was lifted
- [bug-373-leases-by-node.md](bug-373-leases-by-node.md): a revoked key worked where a cut went through a site
- [bug-367-links-of-version-2.md](bug-367-links-of-version-2.md): boto3's links gave more than they were made for
- [bug-461-uploads-on-a-thin-line.md](bug-461-uploads-on-a-thin-line.md): large uploads never arrived over a thin line
- [bug-140-steps-under-way.md](bug-140-steps-under-way.md): how a new default of object lock stops the steps that are under way, with a site away too
- [last-mends-of-0.4.md](last-mends-of-0.4.md): sign-ins, alerts, SMART, drains and the switch of formats
- [bug-idle-dead-disk.md](bug-idle-dead-disk.md): an idle node did not notice a dead disk
- [bug-72-lying-disk.md](bug-72-lying-disk.md): a disk that lies about its syncs, and why no program can tell
- [bug-82-date-of-an-upload.md](bug-82-date-of-an-upload.md): an upload in parts was dated by its end
- [bug-63-versions-waited-for-their-bytes.md](bug-63-versions-waited-for-their-bytes.md): with a site away, replacing a large version waited for its bytes
- [bug-83-retries-began-from-nothing.md](bug-83-retries-began-from-nothing.md): a long completion or copy began from nothing at each retry
- [bug-710-parts-without-entries.md](bug-710-parts-without-entries.md): beside full nodes, the blocks of a failed part stayed
- [remainders-blocks.md](remainders-blocks.md): what became of 0.4's known faults of blocks and large requests
- [bug-84-block-tied-to-its-partition.md](bug-84-block-tied-to-its-partition.md): a long upload failed with a site lost and a node full
- [bug-secret-never-shown.md](bug-secret-never-shown.md): a rotation took effect and kept its secret, and an expired key's successor never expired
- [bug-85-failed-writes-that-surface.md](bug-85-failed-writes-that-surface.md): a write that had failed undid a later change of tags
- [bug-69-blocks-of-no-object.md](bug-69-blocks-of-no-object.md): lost blocks of no object were reported, and objects without blocks were not
- [bug-23-clocks-ahead.md](bug-23-clocks-ahead.md): clocks that were ahead, and a blackout, expired objects early
- [bug-30-unbounded-listings.md](bug-30-unbounded-listings.md): the work of one listing grew with the deleted keys
- [bug-52-stamps-ahead-kept-blocks.md](bug-52-stamps-ahead-kept-blocks.md): stamps that wrong clocks had left kept versions' blocks
- [bug-53-refusal-kept-an-object.md](bug-53-refusal-kept-an-object.md): a refused conditional write kept an object from expiring
- [bug-54-empty-key.md](bug-54-empty-key.md): a deletion of the empty key left a marker that nobody could see
- [bug-59-block-not-sent-again.md](bug-59-block-not-sent-again.md): a block whose call failed late was never sent again
- [bug-65-setback-unheard.md](bug-65-setback-unheard.md): a node without partitions did not know that the clocks had been set back
- [bug-70-revived-urls.md](bug-70-revived-urls.md): clocks that were set back in a blackout revived URLs and keys
- [bug-92-stamps-of-a-slow-clock.md](bug-92-stamps-of-a-slow-clock.md): a node that started with a slow clock stamped its writes in the past
- [bug-lost-click.md](bug-lost-click.md): the dashboard lost clicks, and a browser test failed now and then
- [bug-values-missing-from-a-backup.md](bug-values-missing-from-a-backup.md): a restored backup lacked small objects' bodies, and counted as whole
- [bug-blocks-beyond-a-restored-pack.md](bug-blocks-beyond-a-restored-pack.md): a restored backup lacked blocks, and nothing said so
- [bug-sound-block-under-a-damaged-header.md](bug-sound-block-under-a-damaged-header.md): a sound block under a damaged header was taken for absent
- [bug-wait-for-an-abandoned-block.md](bug-wait-for-an-abandoned-block.md): `wait --allow-absent` waited for a block that no object needed
- [bug-many-lost-blocks.md](bug-many-lost-blocks.md): many lost blocks kept a move from ending
- [bug-marker-at-the-end-of-a-page.md](bug-marker-at-the-end-of-a-page.md): a lone delete marker at the end of a page never expired
- [bug-overdue-by-a-clock-step.md](bug-overdue-by-a-clock-step.md): a step of the clock made fresh requests overdue
- [bug-clock-step-slows-requests.md](bug-clock-step-slows-requests.md): a step of one site's clock was taken for a sleep
- [bug-read-with-one-free-disk.md](bug-read-with-one-free-disk.md): a read got 503 although one disk had time
- [bug-reads-outlast-the-winner.md](bug-reads-outlast-the-winner.md): reads that met a dead deletion went on competing after one of them had won
- [bug-same-lost-blocks-sought.md](bug-same-lost-blocks-sought.md): blocks that were lost for good kept others from being sought
- [bug-slow-disk-of-third-copies.md](bug-slow-disk-of-third-copies.md): a slow disk that only made third copies kept getting new blocks
- [bug-trial-reads-on-a-saturated-line.md](bug-trial-reads-on-a-saturated-line.md): a site whose line was saturated was still sent a read every second
- [bug-wrong-cause-of-a-refusal.md](bug-wrong-cause-of-a-refusal.md): a 503 named the wrong cause
- [bug-completion-that-stored-nothing.md](bug-completion-that-stored-nothing.md): a repeated completion got 200 and stored nothing
- [bug-first-rules-waited.md](bug-first-rules-waited.md): new lifecycle rules were applied before they were acknowledged
- [bug-41-cold-start-needed-dns.md](bug-41-cold-start-needed-dns.md): a cluster that served its nodes' own names never came back from a power cut
- [bug-44-costly-policy.md](bug-44-costly-policy.md): one batch deletion under a legal policy held a serving thread for seconds
- [bug-45-strangers-took-room.md](bug-45-strangers-took-room.md): a few strangers, or whoever had a link, took members' connections and room
- [bug-46-log-and-former-policies.md](bug-46-log-and-former-policies.md): a stranger filled the log, and former policies stayed in memory
- [bug-47-renewals.md](bug-47-renewals.md): certificates were not renewed while a name server was cut off, nor after the account was closed
- [bug-48-sites-in-other-scripts.md](bug-48-sites-in-other-scripts.md): with sites named in another script, the name led to a dead site
- [bug-49-sites-lost-together.md](bug-49-sites-lost-together.md): two sites that were lost together were never replaced
- [bug-51-open-deletion.md](bug-51-open-deletion.md): a deletion that was left open kept a bucket from moving
- [bug-55-host-in-use.md](bug-55-host-in-use.md): `bucket domain` gave away a host that was in use
- [bug-71-thiefs-move.md](bug-71-thiefs-move.md): a thief could freeze a key, and why his moves cannot be prevented
- [bug-completion-lost-to-a-failed-write.md](bug-completion-lost-to-a-failed-write.md): a completion got 200, and was lost to a write that had failed before it
- [bug-failed-write-in-a-move.md](bug-failed-write-in-a-move.md): while a bucket moved, a failed write undid a later completion or conditional write
- [bug-upload-twice-in-a-move.md](bug-upload-twice-in-a-move.md): while a versioned bucket moved, one upload made two versions
- [bug-overlap-and-versions.md](bug-overlap-and-versions.md): in the overlap of a rotation the old key could not delete versions
- [bug-dead-node-added.md](bug-dead-node-added.md): `layout apply` added a node that was gone, and so took quorums away
- [bug-failed-write-as-a-move-began.md](bug-failed-write-as-a-move-began.md): as a bucket's move began, a failed write undid a later PUT
- [bug-copy-never-began-again.md](bug-copy-never-began-again.md): a copy onto itself got 409 in place of beginning again
- [bug-link-to-one-version.md](bug-link-to-one-version.md): a link to one version opened the current one
- [bug-numbers-of-parts.md](bug-numbers-of-parts.md): GET and GetObjectAttributes numbered parts differently
- [bug-same-md5.md](bug-same-md5.md): an add-only key got 200 for other bytes with the same MD5
- [bug-five-corners-of-s3.md](bug-five-corners-of-s3.md): three things were passed over in requests, and two wrongly refused
- [bug-refused-nonces.md](bug-refused-nonces.md): three refused nonces in a row failed an order, and so a test now and then
- [bug-unheard-holder.md](bug-unheard-holder.md): just after a start, blocks with one copy could be fetched last
- [bug-29-flagged-answers.md](bug-29-flagged-answers.md): answers that the judge had flagged on old desktops did not recur
- [bug-88-repair-under-jitter.md](bug-88-repair-under-jitter.md): under jitter, repair rested for packets that were only late, and took single packets for a queue
- [bug-315-returning-node-dropped-its-votes.md](bug-315-returning-node-dropped-its-votes.md): a returning node dropped writes for which it had voted
- [bug-301-340-363-publishing.md](bug-301-340-363-publishing.md): publishing took buckets over, and misreported websites
- [bug-302-502-503-page-destroyed-what-it-had-not-shown.md](bug-302-502-503-page-destroyed-what-it-had-not-shown.md): the page replaced and erased newer files, also after Cancel
- [bug-334-page-said-what-was-not-so.md](bug-334-page-said-what-was-not-so.md): the page misreported protection, uploads and deletions
- [bug-508-stand-ins-and-last-copies.md](bug-508-stand-ins-and-last-copies.md): a stand-in with room did not fetch blocks that had one copy left
- [bug-402-catching-up-beside-dead-nodes.md](bug-402-catching-up-beside-dead-nodes.md): beside a dead node, a reboot stopped all changes of buckets and keys
- [bug-405-406-510-who-counts.md](bug-405-406-510-who-counts.md): a node counted because it answered, and timers lived only in memory
- [bug-610-four-sites-and-a-lost-vote.md](bug-610-four-sites-and-a-lost-vote.md): with four sites, a dead one and a new disk froze the layout
- [bug-640-644-voters-and-absences.md](bug-640-644-voters-and-absences.md): voters that were needed for good, false sleeps, and timers that missed a return
- [bug-640-votes-follow-failures.md](bug-640-votes-follow-failures.md): a site away and a dead voter, and what no rule can survive
- [bug-723-absent-site-kept-its-votes.md](bug-723-absent-site-kept-its-votes.md): a site with stand-ins still broke ties
- [bug-890-894-idle-nodes-and-leftovers.md](bug-890-894-idle-nodes-and-leftovers.md): nodes without a share as voters and stand-ins, and what three earlier fixes missed
- [bug-471-changes-that-multiplied.md](bug-471-changes-that-multiplied.md): one member's changes of buckets filled every uplink
- [bug-720-722-rights-that-outlast-their-end.md](bug-720-722-rights-that-outlast-their-end.md): a voter that forgot a revocation, and what it would take to stop a late write
- [remainders-voters.md](remainders-voters.md): how the older findings about voters and gossip ended
- [bug-650-stand-in-dismissed-by-a-stale-audit.md](bug-650-stand-in-dismissed-by-a-stale-audit.md): a leaving stand-in went before a late replica had its blocks
- [bug-505-slow-visitors-over-http2.md](bug-505-slow-visitors-over-http2.md): over HTTP/2, a slow visitor who kept reading was cut off
- [bug-156-431-rows-that-free-nothing.md](bug-156-431-rows-that-free-nothing.md): promises, references and tombstones used up a full node's reserve
- [bug-199-settings-on-a-full-disk.md](bug-199-settings-on-a-full-disk.md): `disk add` failed on a disk with no free byte
- [bug-347-439-inodes.md](bug-347-439-inodes.md): a disk without inodes counted as having room, and its node could not start
- [bug-408-deletions-whose-node-stopped.md](bug-408-deletions-whose-node-stopped.md): a deletion whose node stopped left its suspension
- [bug-413-slow-sources.md](bug-413-slow-sources.md): a slow source was worse than a dead one
- [bug-410-412-414-setting-up-and-coming-back.md](bug-410-412-414-setting-up-and-coming-back.md): steps of the guide that failed, and a node with no way back
- [bug-416-parts-of-a-deleted-bucket.md](bug-416-parts-of-a-deleted-bucket.md): a deleted bucket's parts kept their room if its name was used again
- [bug-432-two-full-nodes.md](bug-432-two-full-nodes.md): two full nodes got no room from a deletion or a new node
- [bug-435-465-blocks-beside-a-full-node.md](bug-435-465-blocks-beside-a-full-node.md): a full node mended no block, and made deletions and PUTs of versions fail
- [bug-437-btrfs-kept-room.md](bug-437-btrfs-kept-room.md): under btrfs, deleted objects kept most of their room
- [bug-630-ballast-went-too-early.md](bug-630-ballast-went-too-early.md): the program that filled a disk took the ballast's room too
- [bug-560-full-node-never-returns.md](bug-560-full-node-never-returns.md): a full node that has had stand-ins never returns, and frees nothing
- [bug-561-full-learner.md](bug-561-full-learner.md): while a joining node is full, no node frees a block of its partitions
- [bug-562-full-node-that-refills.md](bug-562-full-node-that-refills.md): a full node that must refill its entries never votes, and no node frees anything
- [bug-347-433-436-564-hung-disks.md](bug-347-433-436-564-hung-disks.md): a hung disk was not a failed one
- [bug-438-layouts-behind-a-hung-disk.md](bug-438-layouts-behind-a-hung-disk.md): a change of layout made a node with a hung disk grow until it was killed
- [bug-620-only-data-disk-not-mounted.md](bug-620-only-data-disk-not-mounted.md): a node whose only data disk was not mounted did not start
- [bug-565-upgrade-beside-a-newcomer.md](bug-565-upgrade-beside-a-newcomer.md): `upgrade finish` shuts out an older node that is not yet in the layout
- [bug-316-563-leavers-blocks.md](bug-316-563-leavers-blocks.md): a removed node erased the last copies of blocks
- [bug-333-347-659-what-status-calls-safe.md](bug-333-347-659-what-status-calls-safe.md): `status` spared sites and nodes that were needed
- [bug-170-210-figures-that-showed-nothing.md](bug-170-210-figures-that-showed-nothing.md): late blocks and a backlog of entries vanished from `status`
- [bug-680-two-copies-beside-a-stand-in.md](bug-680-two-copies-beside-a-stand-in.md): blocks that a stand-in does without were not counted as late
- [bug-349-refill-that-never-ended.md](bug-349-refill-that-never-ended.md): a refill did not end while members uploaded
- [bug-770-crawling-data-disk.md](bug-770-crawling-data-disk.md): a data disk that crawled was never named
- [bug-771-node-that-runs-twice.md](bug-771-node-that-runs-twice.md): two machines ran one node, and nothing said so
- [remainders-disks.md](remainders-disks.md): what became of 0.4's known faults of disks and reports
- [bug-740-uploads-in-doubt.md](bug-740-uploads-in-doubt.md): open: an upload from format 7 stays in doubt
- [bug-332-507-safety-beside-stand-ins.md](bug-332-507-safety-beside-stand-ins.md): `status` could spare a site that had the last copy of blocks
- [bug-348-403-404-versions-of-the-layout.md](bug-348-403-404-versions-of-the-layout.md): changes of the layout took quorums away, filled stand-ins, or differed from what was shown
- [bug-895-hung-voters.md](bug-895-hung-voters.md): a voter with a hung disk kept its vote, and (923) could forget its successors
- [bug-920-922-full-and-idle-nodes.md](bug-920-922-full-and-idle-nodes.md): a full node whose disk hung, and dead nodes without a share that held up keys and shares
- [bug-881-no-new-node-beside-an-impaired-one.md](bug-881-no-new-node-beside-an-impaired-one.md): `layout apply` refused a new node while another refilled
- [bug-417-506-509-returns.md](bug-417-506-509-returns.md): a node's return was worse than its absence
- [bug-317-412-used-folders.md](bug-317-412-used-folders.md): a cluster that was founded in a used folder merged with the old one
- [bug-304-434-439-absent-disks.md](bug-304-434-439-absent-disks.md): disks that were mounted late, or not at all
- [bug-338-resumed-virtual-machine.md](bug-338-resumed-virtual-machine.md): a resumed virtual machine served deleted objects
- [bug-344-false-alarms.md](bug-344-false-alarms.md): two false alarms of `doctor`
- [bug-318-deleted-log.md](bug-318-deleted-log.md): a node went on acknowledging into a log that was deleted
- [bug-320-two-replicas-in-one-site.md](bug-320-two-replicas-in-one-site.md): two replicas in one site acknowledged writes alone
- [bug-661-untraded-sign-ins.md](bug-661-untraded-sign-ins.md): a tab whose key was not traded made keys at any age
- [bug-366-566-sign-ins.md](bug-366-566-sign-ins.md): old sign-ins made keys, and a typed key could not sign in with sites away
- [bug-651-670-old-objects-on-two-replicas.md](bug-651-670-old-objects-on-two-replicas.md): `accept-loss` took old objects that had just been rewritten
- [bug-463-keys-with-an-intent.md](bug-463-keys-with-an-intent.md): in a move, a failed write stopped its key's swaps
- [bug-67-versioning-by-quorum.md](bug-67-versioning-by-quorum.md): no first versioning while a site was away
- [bug-60-swaps-in-a-move.md](bug-60-swaps-in-a-move.md): swaps wait or fail while their bucket moves
- [bug-632-675-names-and-full-replicas.md](bug-632-675-names-and-full-replicas.md): a deleted bucket's name, and copies that fill a disk
- [bug-900-901-waits-in-moves.md](bug-900-901-waits-in-moves.md): a returning node that voted late, and a move that made no room
- [bug-902-restart-beside-a-slow-disk.md](bug-902-restart-beside-a-slow-disk.md): a write that waited twice for a slow disk, and then began again
- [bug-930-tenth-probe.md](bug-930-tenth-probe.md): open: a client that still waits is refused at its tenth probe
- [bug-931-deletions-amid-a-full-move.md](bug-931-deletions-amid-a-full-move.md): a full replica that missed a copy kept a deleted object's blocks
- [bug-932-rows-that-come-at-once.md](bug-932-rows-that-come-at-once.md): open: a burst of rows passes its share of a full disk's reserve
- [remainders-buckets.md](remainders-buckets.md): what became of the remainders of buckets and their moves
- [bug-652-plan-of-a-loss.md](bug-652-plan-of-a-loss.md): `accept-loss` applied another layout than it had shown
- [bug-658-lost-holds.md](bug-658-lost-holds.md): after a loss amid a move, later deletions were undone
- [bug-671-674-cannot-tell.md](bug-671-674-cannot-tell.md): "cannot tell" was taken for "no"
- [bug-701-room-after-a-loss.md](bug-701-room-after-a-loss.md): blocks that were held at an accepted loss kept their room for good
- [remainders-losses.md](remainders-losses.md): what became of the gaps around lost disks that release 0.4 had left
- [bug-469-580-581-smaller-faults-of-the-page.md](bug-469-580-581-smaller-faults-of-the-page.md): a drop took over a tool's upload, and the page's smaller faults
- [bug-410-415-new-system-and-stalled-log.md](bug-410-415-new-system-and-stalled-log.md): a node was stopped by its user's number, or by its logger
- [bug-342-domain-that-stayed.md](bug-342-domain-that-stayed.md): removing a domain succeeded, and removed nothing
- [bug-780-781-inexact-counts.md](bug-780-781-inexact-counts.md): quotas and `bucket delete` took a bound for the count
- [bug-782-two-latest-versions.md](bug-782-two-latest-versions.md): pages of versions showed two latest ones
- [bug-783-784-work-of-a-dead-gateway.md](bug-783-784-work-of-a-dead-gateway.md): a first pass and the freeing of room died with their gateway
- [bug-345-null-version-between-pages.md](bug-345-null-version-between-pages.md): two pages of versions show no `null` version (open; two fixes were withdrawn)
- [bug-349-empty-bucket-called-not-empty.md](bug-349-empty-bucket-called-not-empty.md): an empty bucket got `BucketNotEmpty`
- [bug-504-unnamed-rules.md](bug-504-unnamed-rules.md): rules were refused for an id that Cobble had given
- [bug-466-equal-changes.md](bug-466-equal-changes.md): equal changes used up an account's room for buckets
- [bug-751-752-753-what-dates-cannot-tell.md](bug-751-752-753-what-dates-cannot-tell.md): three wrong answers about dates that no node can avoid
- [bug-754-757-ends-and-newcomers.md](bug-754-757-ends-and-newcomers.md): tokens and links that came back, and downloads that were cut short
- [bug-758-stops-on-ailing-disks.md](bug-758-stops-on-ailing-disks.md): a stop on an ailing disk did not outdate its snapshots
- [bug-759-ends-of-http2.md](bug-759-ends-of-http2.md): over HTTP/2, long downloads lost their last bytes
- [bug-870-874-clients-that-are-kept-waiting.md](bug-870-874-clients-that-are-kept-waiting.md): signs of life that hung boto3, or that other clients could not read
- [bug-875-876-what-an-operator-met.md](bug-875-876-what-an-operator-met.md): an upgrade with no free inode, and a repeated rotation
- [bug-865-868-reports-of-losses.md](bug-865-868-reports-of-losses.md): four wrong reports after a loss or amid an upgrade
- [bug-865-866-867-reports-after-a-loss.md](bug-865-866-867-reports-after-a-loss.md): the fixes of three of those
- [bug-910-stand-in-lost-a-second-copy.md](bug-910-stand-in-lost-a-second-copy.md): data was called safe after a stand-in had lost a second copy, and a suspected loss that was none
- [bug-877-878-given-up-behind-a-proxy.md](bug-877-878-given-up-behind-a-proxy.md): two more ways for a given-up request to undo a write behind a proxy
- [bug-800-uncounted-pulls.md](bug-800-uncounted-pulls.md): entries that an interrupted pull had stored were not counted
- [bug-801-802-after-votes-moved.md](bug-801-802-after-votes-moved.md): a loss that no voter survives, and many large policies at once
- [bug-801-810-survivors-decide.md](bug-801-810-survivors-decide.md): who decides the layout after a loss
- [bug-700-stopped-nodes-records.md](bug-700-stopped-nodes-records.md): partly open: a bucket that only stopped nodes knew of was replaced
- [bug-811-812-slow-tests-and-a-null-version.md](bug-811-812-slow-tests-and-a-null-version.md): `confirm-time` too soon, and a `null` version that came back
- [bug-850-851-losses-that-remain.md](bug-850-851-losses-that-remain.md): backups from before a run elsewhere (open), and old versions that `accept-loss` could lose
- [bug-861-snapshots-around-going-back.md](bug-861-snapshots-around-going-back.md): a run of release 0.4 hid a rollback
- [bug-852-859-admitted-shortfalls.md](bug-852-859-admitted-shortfalls.md): eight shortfalls that the guides admitted: the audit log, quotas in a move, `fetch` and more
- [bug-803-slow-completions.md](bug-803-slow-completions.md): a slow completion failed other writes of its key
- [bug-840-841-false-bounds.md](bug-840-841-false-bounds.md): a quota refused by a bound that was none, and members were shown stale counts
- [bug-868-false-alarm-after-going-back.md](bug-868-false-alarm-after-going-back.md): a log that release 0.4 had rightly deleted was reported as lost
- [bug-772-vouched-folders.md](bug-772-vouched-folders.md): open: letting a moved folder vote at once gave wrong answers
- [bug-843-dropped-first-passes.md](bug-843-dropped-first-passes.md): partly open: the first pass of new lifecycle rules was dropped in an outage, or amid an upgrade
- [bug-793-forwarded-lookups.md](bug-793-forwarded-lookups.md): a node that reached one other site refused good keys
- [bug-711-parts-of-dead-gateways.md](bug-711-parts-of-dead-gateways.md): parts counted for a day after their gateway had died
- [bug-657-first-of-its-name.md](bug-657-first-of-its-name.md): behind a proxy, a slow clock could not fill a new bucket
- [bug-56-730-773-rejected-cures.md](bug-56-730-773-rejected-cures.md): open: cures that were weighed for three bugs, and two that were built and failed
- [remainders-clocks-and-rights.md](remainders-clocks-and-rights.md): what became of 0.4's known faults of clocks and rights
- [remainders-upgrades.md](remainders-upgrades.md): what became of the known faults of the upgrade from 0.3
- [remainders-checks.md](remainders-checks.md): what became of loosened tests, the judges' excuses and untraced failures
- [bug-790-new-links-after-a-jump.md](bug-790-new-links-after-a-jump.md): a new link is refused while most clocks are ahead
- [bug-791-794-what-loosened-tests-hid.md](bug-791-794-what-loosened-tests-hid.md): four faults that showed when assertions were restored
- [bug-794-safe-after-a-disk-has-gone.md](bug-794-safe-after-a-disk-has-gone.md): `status` went by audits from before a disk had gone
- [bug-776-791-figures-of-a-catch-up.md](bug-776-791-figures-of-a-catch-up.md): a catch-up looked younger and shorter than it was
- [bug-775-792-timers-and-restarts.md](bug-775-792-timers-and-restarts.md): restarts kept a node from being replaced
- [bug-950-952-delays-that-a-proxy-hides.md](bug-950-952-delays-that-a-proxy-hides.md): partly open: a late handshake, a fast clock and a proxy's buffers each let a given-up request undo a write
- [bug-951-955-refusals-that-remain.md](bug-951-955-refusals-that-remain.md): open: four refusals amid an upgrade, behind a proxy, and of rclone's copies
- [bug-960-961-after-the-order-of-a-join.md](bug-960-961-after-the-order-of-a-join.md): a join did not end on a line that kept dropping, and hidden versions can surface after a loss (open)
- [bug-851-961-one-replicas-versions.md](bug-851-961-one-replicas-versions.md): every replica keeps displaced versions, and the heir of a loss reconciles each head with its archive
- [bug-970-put-beside-a-last-deletion.md](bug-970-put-beside-a-last-deletion.md): a PUT and the deletion of an object from before versioning kept undoing each other's steps
- [bug-955-957-known-past.md](bug-955-957-known-past.md): behind a proxy, any change of a bucket counted as a write of each key
- [bug-1004-1006-misleading-and-slow-refusals.md](bug-1004-1006-misleading-and-slow-refusals.md): partly open: an expired upload blamed a site, and a refusal just after a start came late
- [bug-956-share-of-a-bad-folder.md](bug-956-share-of-a-bad-folder.md): a share did not return with a disk that also held the node's folder
- [bug-774-830-copies-on-a-full-disk.md](bug-774-830-copies-on-a-full-disk.md): a copied folder did not start on a full disk, and a later copy still may not
- [bug-831-forgotten-share.md](bug-831-forgotten-share.md): a new `meta/` made a node forget its share
- [bug-832-hung-site.md](bug-832-hung-site.md): a hung site was replaced while another was away
- [bug-833-lines-blamed-for-a-dead-node.md](bug-833-lines-blamed-for-a-dead-node.md): `status` blamed the lines for a dead node
- [bug-795-refused-nonces.md](bug-795-refused-nonces.md): refused nonces failed an order of a certificate
- [bug-464-468-tunnels-and-names.md](bug-464-468-tunnels-and-names.md): IPv6 over tunnels, and slips in names
- [bug-411-slow-mail-server.md](bug-411-slow-mail-server.md): a slow mail server got the same alert every minute
- [bug-654-655-656-657-browsers-and-slow-clocks.md](bug-654-655-656-657-browsers-and-slow-clocks.md): four side effects of earlier fixes, in browsers and behind proxies
- [bug-660-old-tombstones.md](bug-660-old-tombstones.md): a returning node brought failed deletions back
- [bug-409-416-many-rules-and-a-capital-m.md](bug-409-416-many-rules-and-a-capital-m.md): rules on many buckets waited for a day, and `1M` was a month
- [bug-621-622-631-disks-that-are-not-quite-dead.md](bug-621-622-631-disks-that-are-not-quite-dead.md): slow, read-only and full disks, after their first fixes
- [bug-662-663-664-links.md](bug-662-663-664-links.md): links and their visitors, after their first fixes
- [bug-465-add-only-beside-a-deletion.md](bug-465-add-only-beside-a-deletion.md): an add-only write failed if its object went
- [bug-59-frozen-gateways.md](bug-59-frozen-gateways.md): a frozen node blamed its clients and its peers
- [bug-66-floods-and-busy-disks.md](bug-66-floods-and-busy-disks.md): flooded replicas looked dead, and a free disk was not asked
- [remainders-rivals.md](remainders-rivals.md): what became of 0.4's known faults under races and floods, and what is left of issues 56 and 57
- [bug-1002-full-amid-a-flush.md](bug-1002-full-amid-a-flush.md): a disk that filled amid a flush cost its whole replica
- [bug-2281-quotas-refused-what-fits.md](bug-2281-quotas-refused-what-fits.md): quotas refused uploads that fitted, and were passed amid a move
- [bug-2334-traces-past-a-quota.md](bug-2334-traces-past-a-quota.md): deletions left traces past any quota
- [bug-1041-1042-quotas.md](bug-1041-1042-quotas.md): a disk at its quota counted as having room
- [unreadable-is-not-absent-on-disk.md](unreadable-is-not-absent-on-disk.md): where the disk's code took "cannot read" for "absent"
- [bug-1060-1077-what-the-page-claimed.md](bug-1060-1077-what-the-page-claimed.md): the page replaced more than it said, and was untrue about links, locks and websites
- [bug-540-1040-1047-requests-read-as-others.md](bug-540-1040-1047-requests-read-as-others.md): an upload landed in another bucket, unknown reads were answered as others, and Amazon's newest clients failed
- [bug-1044-1053-guesses-in-members-lists.md](bug-1044-1053-guesses-in-members-lists.md): guesses about a members' list gave way to rules
- [bug-841-1020-1026-untrue-status.md](bug-841-1020-1026-untrue-status.md): `status`, the webhook, an estimate and a count said what is not so
- [bug-850-1001-1003-1007-who-vouches.md](bug-850-1001-1003-1007-who-vouches.md): notes vouched for backups, read errors passed for absence, and a copy waited for an emptied disk
- [bug-1102-a-survey-that-skips-a-node.md](bug-1102-a-survey-that-skips-a-node.md): `accept-loss` did not ask an empty replica that seemed away
- [bug-1280-1283-failures-by-chance.md](bug-1280-1283-failures-by-chance.md): a dead node silenced its site in surveys, a copied folder rebuilt empty partitions, and a writer's own replica missed confirmations
- [bug-1250-1300-1302-what-a-loss-passed-over.md](bug-1250-1300-1302-what-a-loss-passed-over.md): `accept-loss` passed over a newcomer's copy and a set that its bucket had left, and a move took a promotion for a third copy
- [bug-1284-1285-starved-listings-and-filler.md](bug-1284-1285-starved-listings-and-filler.md): promotions starved a listing of versions, and a body could nearly pass for an unused log
- [bug-1440-1442-restoring-again.md](bug-1440-1442-restoring-again.md): a restore put back removed settings or left a closed bucket open, and an export left out a key whose version was replaced
- [bug-1400-sent-after-the-client-left.md](bug-1400-sent-after-the-client-left.md): the end of a connection waited behind an abandoned upload's unsent bytes
- [bug-1520-members-taken-for-strangers.md](bug-1520-members-taken-for-strangers.md): a node without leases closed the connections that had piled up
- [bug-1521-busy-replica-is-not-asked-again.md](bug-1521-busy-replica-is-not-asked-again.md): open. A round waits for a late replica although a busy one has time again
- [bug-1441-1443-1446-getting-objects-back.md](bug-1441-1443-1446-getting-objects-back.md): a restore could not replace a lost or deleted object and left closed things open, and a restart lost a SIGTERM
- [bug-1400-sent-after-the-client-left.md](bug-1400-sent-after-the-client-left.md): open. A thin line sometimes still carries 3 MiB of an abandoned upload
- [bug-1580-safe-just-after-a-refill.md](bug-1580-safe-just-after-a-refill.md): with 2161, 2004 and 2339. The verdict called a block's only site spare, and no site at a healthy peak
- [bug-2160-2164-dead-newcomers-and-large-buckets.md](bug-2160-2164-dead-newcomers-and-large-buckets.md): a dead newcomer took redundancy away, and a large change passed for a small one
- [bug-2130-2134-shared-pages.md](bug-2130-2134-shared-pages.md): a power cut could spoil the block before an upload, or the whole index amid a start
- [bug-2310-folders-older-than-their-answers.md](bug-2310-folders-older-than-their-answers.md): a disk that went back within a run was not noticed, and a stall made a folder pass for a backup. A part is open
- [open-after-0.6-checks.md](open-after-0.6-checks.md): open. What the checks of 0.6 found and nobody has mended yet, with causes and cures
- [bug-2132-2135-2136-indexes-of-blocks.md](bug-2132-2135-2136-indexes-of-blocks.md): an index of blocks stayed halted, was given up for a failed write, or held up a start. Also what the crash simulation of the packs found
- [bug-2220-exports-that-lost-the-backup.md](bug-2220-exports-that-lost-the-backup.md): after a disaster the nightly export deleted the backup, and runs ended without their files
- [bug-2620-2626-what-a-restore-left-out.md](bug-2620-2626-what-a-restore-left-out.md): a restore left versions and settings out with exit 0, and the next export dropped them. A part is open
- [bug-2328-2508-forged-exports-and-deleted-accounts.md](bug-2328-2508-forged-exports-and-deleted-accounts.md): a forged export was restored, and an export forgot deleted accounts
- [bug-2190-rewinds-that-erased-and-published.md](bug-2190-rewinds-that-erased-and-published.md): a rewind erased versions, published files, and missed what differed
- [bug-2070-close-copy-open.md](bug-2070-close-copy-open.md): imported rules deleted what the source had kept, and an imported policy published deleted files
- [bug-2074-buckets-that-do-not-follow.md](bug-2074-buckets-that-do-not-follow.md): a run overwrote, opened or locked a bucket that did not follow its source
- [bug-2430-dropped-writes.md](bug-2430-dropped-writes.md): a PUT that a full line had dropped undid a later one
- [bug-2370-2371-idle-lines-that-passed-for-choked.md](bug-2370-2371-idle-lines-that-passed-for-choked.md): beside a little loss, a longer route, a slewed clock or a stop passed for a queue
- [bug-2313-2320-2505-whose-name-a-host-is.md](bug-2313-2320-2505-whose-name-a-host-is.md): a host name led to the wrong bucket, and any member could block an unlisted one. A part is open
- [bug-2342-2344-deletions-without-a-trace.md](bug-2342-2344-deletions-without-a-trace.md): an import brought back what a rule or a member had deleted
- [bug-2501-settings-that-took-effect-twice.md](bug-2501-settings-that-took-effect-twice.md): a change of settings came back after it had been replaced
- [bug-2504-filters-that-tools-wrote-back.md](bug-2504-filters-that-tools-wrote-back.md): a lifecycle rule lost its prefix when a tool wrote it back
- [bug-2507-2582-2443-after-an-accepted-loss.md](bug-2507-2582-2443-after-an-accepted-loss.md): a kept bucket was missing from its owner's list, and a survivor of 0.5 was not reconciled
- [bug-2338-moves-beside-a-gateway-of-0.5.md](bug-2338-moves-beside-a-gateway-of-0.5.md): old versions were lost with two disks amid a move and an upgrade
- [bug-2077-one-reading-of-minios-rights.md](bug-2077-one-reading-of-minios-rights.md): imported policies and keys allowed more than MinIO had, or less with no word
- [bug-2114-2506-2570-small-holes.md](bug-2114-2506-2570-small-holes.md): a copy set denied tags, a URL of version 2 erased a version, and a join token was logged. Forms that outlast a week are open
- [bug-2600-2601-2610-2612-flaws-of-the-fixes.md](bug-2600-2601-2610-2612-flaws-of-the-fixes.md): refused requests reserved names, a cleared cache stopped the count, and two more false verdicts
- [bug-56-a-copy-of-a-provisional-object.md](bug-56-a-copy-of-a-provisional-object.md): open; a copy of an upload that is being completed can take over 4 s
