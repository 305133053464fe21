# Removing a domain succeeded, and removed nothing

A model found it on real nodes of 774372d.

**How it showed.** A domain is added while a node is cut off. DeleteDomain through that node, just after its return, gets 200, and visitors are still served.

**The cause.** The node asked only its own gossip whether the bucket had the host. So did the operators' command, which said that it had not. A repetition after a 503 stopped there too.

**The fix** (`objects/src/buckets/domain.rs`). Both look the host up by quorum. If it names this bucket or none, the removal is spread as a change of rights. A host without a record still gets none.
The list of a bucket's domains was as stale, which a model saw by reading (bug 750). A node without a lease now first takes the records of most sites, so `bucket show` and ListDomains fail there if those are out of reach.

**The cost.** One more trip for each removal. An operator's second removal of a host succeeds, where it got 404.

**Tests.** `a_domain_is_listed_by_a_node_that_has_not_heard_of_it`, `a_domain_is_removed_through_a_node_that_has_not_heard_of_it`, and `tests/faults/clients/test_domains.py`.
