# A bucket that everybody uses

**The problem.** A bucket's shards lie at its [home](homes.md). If it is then used through every site, each of its writes crosses the home's downlink, and the home's own members
wait. That [made `lines` worse](whole-peak.md#a-small-sites-buckets-were-not-at-home) when small sites got their buckets. The cure was `cobble bucket move --home none`, and nobody is on call.

| Question | Options | Why |
|---|---|---|
| What changes? | The home; **only the shards** | The home also steers host names, and a member may have chosen it. With the record as it was, the daily look brings the bucket back by itself, and no format changes |
| What sets it off? | Visitors alone; **visitors and a full line** | A wide home carries its visitors well, and a move doubles the bucket's reads while it lasts |
| How soon? | At once; by the hour's mean; **after two minutes, once the visitors have made three requests for each entry** | As in renting skis: it moves once staying has cost as much as moving will. A bucket too large for that moves when the hour's mean is high |
| Who looks? | Every gateway; the bucket's housekeeper; **each gateway, with a chance of one in their number** | The first asks all sites 120 times over. The second may be in a site that does not use the bucket |

A bucket that gets more shards while it is mostly used from elsewhere now gets them away from home too. That covers a home whose nodes are overworked behind a wide line.

**Not covered.** Visitors who follow the bucket's host name come through its home, and count as its members. A bucket that one other site uses is spread, where that site would be the better home. Blocks still
prefer the home while its line has room.
