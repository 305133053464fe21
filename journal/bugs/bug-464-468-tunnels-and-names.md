# IPv6 over a tunnel, and slips in names

Models found these on real nodes of 774372d.

| Bug | How it showed | Cause | Fix |
|---|---|---|---|
| 464 | Over IPv6, with an MTU of 1,420, no upload arrived | The UDP library forbids fragments, and we had allowed them again only for IPv4 | An IPv6 socket follows the path's MTU, and fragments. Routers do not, so merely allowing it would not do |
| 468 | A domain with a final dot or `https://` in `cobble.toml` was ignored | Only the cluster's settings were checked | The file's go through the same check |
| 468 | The name server dropped the DO bit | It made its EDNS record anew | It copies the bit |
| 468 | SERVFAIL for `nowhere.ns` | Every lack of addresses was a failure | An empty answer, if other sites are known and the name is no listed name server's |

**The cost.** A node with a malformed domain no longer starts. Over a narrow link, packets travel in two fragments.

The tests are in `tests/faults/operators/test_surroundings.py` and `test_domains.py`.
