// Members' buckets: what they hold, and whom they are open to.

import { get, path } from "./api.js";
import { Pages, against, restrictions } from "./controls.js";
import { badge, counted, day, facts, fill, link, make, prose, standing, table } from "./draw.js";

const pages = new Pages("buckets", "bucket-search");
const owner = (bucket) => link(path`#account/${bucket.owner}`, bucket.account);
const served = ({ state, account_suspended }) => (account_suspended && state === "active" ? badge("warn", "account suspended") : standing(state));

export async function showBuckets() {
  const [buckets, pager] = await pages.fetch();
  const row = (bucket) => [link(path`#bucket/${bucket.name}`, bucket.name), served(bucket), owner(bucket), bucket.home ?? "none", day(bucket.created)];
  const whenEmpty = pages.search.value ? "No bucket has that in its name." : "No buckets yet.";
  return () => fill("bucket-list", table(["Name", "State", "Owner", "Home", "Made"], buckets.map(row), whenEmpty), pager);
}

export async function showBucket({ subject }) {
  const bucket = await get(path`buckets/${subject}`);
  const { name, state, quota, acl, policy, grants, domains } = bucket;
  const buttons = state !== "deleting" && restrictions({
    place: path`buckets/${name}`, name, state, quota,
    list: "#buckets",
    suspending: "Every S3 and website request for it gets 403, its owner's too. Nothing is deleted.",
    deleting: (what) => `This deletes ${what}, with all earlier versions, whatever its policy says. It cannot be undone.`,
  });
  const rights = (grant) => ["read", "write", "owner"].filter((right) => grant[right]).join(", ");
  return () => fill("bucket-view",
    make("section.card.wide",
      make("div.toolbar", make("h1", name, " ", served(bucket)), make("span.buttons", buttons)),
      facts([
        ["Owner", owner(bucket)],
        ["Stored", against(bucket, "bytes")],
        ["Objects", against(bucket, "objects")],
        ["Home", `${bucket.home ?? "none"}, in ${counted(bucket.shards.count, "shard")}`],
        ["Object lock", bucket.object_lock ? prose("on, so deleting the bucket takes `cobble bucket delete --even-if-locked`") : "off"],
        ["Domains", domains.join(", ") || "none"],
        ["Made", day(bucket.created)],
      ])),
    make("section.card.wide",
      make("h2", "Who may use it"),
      facts([
        ["ACL", make("code", acl)],
        ["Grants", grants.length ? grants.map((grant) => make("div", link(path`#account/${grant.access_key_id}`, grant.account), `: ${rights(grant)}`)) : "none"],
        ["Policy", policy ? make("pre", JSON.stringify(policy, null, 2)) : "none"],
      ])));
}
