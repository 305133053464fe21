// Members' accounts and their keys.

import { get, path, post } from "./api.js";
import { Pages, against, ask, button, choice, field, quotaFields, readQuota, restrictions, secret } from "./controls.js";
import { badge, bar, byId, count, day, facts, fill, link, make, prose, standing, table } from "./draw.js";

const DAY = 86400;
const pages = new Pages("accounts", "account-search");

function fullness(account) {
  const { usage, quota } = account;
  const part = usage && quota.bytes != null ? Math.min(1, usage.bytes / Math.max(1, quota.bytes)) : null;
  return make("div.fullness", against(account, "bytes"), part != null && bar([[part >= 0.9 ? "warn" : "blue", part]]));
}

export async function showAccounts() {
  const [accounts, pager] = await pages.fetch();
  const row = (account) => [
    link(path`#account/${account.id}`, account.name),
    standing(account.state),
    fullness(account),
    against(account, "objects"),
    count(account.active_keys),
    day(account.created),
  ];
  const headings = ["Name", "State", "Stored", "Objects", "Active keys", "Made"];
  return () => fill("account-list", table(headings, accounts.map(row), pages.search.value ? "No account has that in its name." : "No accounts yet."), pager);
}

export async function showAccount({ subject }) {
  const account = await get(path`accounts/${subject}`);
  const { id, name, state, quota, buckets, keys } = account;
  const place = path`accounts/${id}`;
  const buttons = restrictions({
    place, name, state, quota,
    list: "#accounts",
    suspending: "Its keys stop working, and every request for its buckets and websites gets 403. Nothing is deleted.",
    deleting: (what) => `This deletes its keys, and ${what}, whatever their policies say. It cannot be undone.`,
  });
  return () => fill("account-view",
    make("section.card.wide",
      make("div.toolbar", make("h1", make("bdi", name), " ", standing(state)), make("span.buttons", buttons)),
      facts([
        ["Stored", fullness(account)],
        ["Objects", against(account, "objects")],
        ["Buckets", buckets.length ? make("span.names", buckets.map((bucket) => link(path`#bucket/${bucket}`, bucket))) : "none"],
        ["Made", day(account.created)],
        ["Id", make("code", id)],
      ])),
    make("section.card.wide",
      make("div.toolbar", make("h2", "Keys"), make("span.buttons", button("Sign-in link", () => askForSignInLink(place, name)), button("New key", () => askForKey(id)))),
      table(["Name", "Access key", "State", "May", "Last used", ""], keys.map(keyRow), "It has no keys.")),
    make("section.card.wide",
      make("h2", "Other ways in"),
      table(["Kind", "Opens", "Made", "Ends"], account.other_access.map(accessRow), "It has no passkeys, invitations or shared links.")));
}

const accessRow = ({ kind, opens, created, expires }) => [kind, make("bdi", opens ?? "the account"), created ? day(created) : "", expires ? day(expires) : ""];

function keyRow(key) {
  const works = key.state === "active";
  return [
    make("bdi", key.name),
    make("code", key.access_key_id),
    badge(works ? "good" : "idle", works && key.expires ? ["until ", day(key.expires)] : key.state),
    describeScope(key.scope),
    key.last_used ? day(key.last_used) : "never",
    make("span.buttons", 
      works && !key.replaced_by && button("Rotate", () => askToRotate(key), "small"),
      (works || key.state === "inactive") && button("Revoke", () => askToRevoke(key), "small.grave")),
  ];
}

const ACCESS = { full: "do everything", "read-only": "only read", "add-only": "only read and add" };

function describeScope({ access, only, except, permits = [] }) {
  if (access === "permitted") return make("bdi", permits.join("; ") || "do nothing");
  return make("bdi", ACCESS[access], only.length > 0 && `, in ${only.join(", ")}`, except.length > 0 && `, but also delete in ${except.join(", ")}`);
}

const handOver = ({ access_key_id, secret_access_key, warning }) => [
  ...(warning ? [make("p.warn", `Take care: ${warning}.`)] : []),
  make("p", "Pass both lines on to the member. The secret is shown only this once."),
  secret(`AWS_ACCESS_KEY_ID=${access_key_id}\nAWS_SECRET_ACCESS_KEY=${secret_access_key}`),
];

/** A request that failed may have made its key all the same, and then only the refusal has the secret. */
async function makeKey(place, body) {
  try {
    return handOver(await post(place, body));
  } catch (error) {
    if (!error.keys) throw error;
    return [make("p.bad", prose(error.message)), error.keys.map(handOver)];
  }
}

function askForKey(account) {
  const places = (text) => text.split(/\s+/).filter(Boolean);
  ask({
    title: "New key",
    body: [
      field("What it is for, such as “laptop”", "name", { required: "" }),
      choice("It may", "access", Object.entries(ACCESS)),
      field("Only in these buckets or prefixes, if any", "only", { placeholder: "photos backups/laptop/" }),
      field("Where a key that only adds may delete all the same", "except", { placeholder: "backups/laptop/locks/" }),
    ],
    verb: "Make the key",
    act: async ({ name, access, only, except }) =>
      makeKey("keys", { name: name.trim(), account, scope: { access, only: places(only), except: places(except) } }),
  });
}

function askToRotate(key) {
  ask({
    title: ["Rotate the key ", make("bdi", key.name), "?"],
    body: [
      make("p", "A new key takes its place, with the same rights and buckets."),
      make("p", "Whoever has signed in to the members' page with the old one is signed out at once. Until it stops, the old one can read and write as before, but not manage keys, links or settings. Its shared links end with it."),
      choice("The old one stops working", "seconds", [[7 * DAY, "in a week"], [DAY, "in a day"], [0, "at once"]]),
    ],
    verb: "Rotate",
    act: async ({ seconds }) => makeKey(path`keys/${key.access_key_id}/rotate`, { overlap_seconds: Number(seconds) }),
  });
}

function askToRevoke(key) {
  ask({
    title: ["Revoke the key ", make("bdi", key.name), "?"],
    body: make("p", "It stops working for good, and so do its sign-ins and shared links. The buckets stay, but are not served to the public while the account has no key that works, no passkey and no other way to sign in. To take a website down, suspend its bucket."),
    verb: "Revoke",
    isGrave: true,
    act: async () => void (await post(path`keys/${key.access_key_id}/revoke`)),
  });
}

const lifetime = () => choice("The link works once, within", "seconds", [[14 * DAY, "two weeks"], [DAY, "a day"], [90 * DAY, "90 days"]]);
const newAccountFields = () => [field("The member's name", "name", { required: "" }), make("p.muted", "An empty field takes the default quota's limit."), quotaFields({})];

async function makeLink(place, seconds, more) {
  const made = await post(place, { expires_in_seconds: Number(seconds), ...more });
  return [make("p", "Send this link to ", make("bdi", made.account), ". Whoever opens it first gets the account. It is shown only this once."), secret(made.link)];
}

function askForSignInLink(place, name) {
  ask({
    title: ["A new sign-in for ", make("bdi", name), "?"],
    body: [make("p", "Make sure that it is the member who asks. Using the link removes their other ways to sign in, and leaves their keys."), lifetime()],
    verb: "Make the link",
    act: ({ seconds }) => makeLink(`${place}/sign-in-link`, seconds),
  });
}

byId("invite-member").onclick = () => ask({
  title: "Invite a member",
  body: [newAccountFields(), lifetime()],
  verb: "Make the link",
  act: (values) => makeLink("member-invitations", values.seconds, { name: values.name.trim(), quota: readQuota(values, undefined) }),
});

byId("new-account").onclick = () => ask({
  title: "New account",
  body: newAccountFields(),
  verb: "Make the account",
  act: (values) => makeKey("accounts", { name: values.name.trim(), quota: readQuota(values, undefined) }),
});
