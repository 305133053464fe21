// Signs in, and keeps the view that the address names current.

import { Refused, Unauthorized, get } from "./api.js";
import { byId, fill, prose } from "./draw.js";
import { showAccount, showAccounts } from "./accounts.js";
import { showAudit } from "./audit.js";
import { showBucket, showBuckets } from "./buckets.js";
import { showNodes } from "./nodes.js";
import { showOverview } from "./overview.js";

const REFRESH_MS = 3000;
const SLOW_MS = 4000;
const LONGEST_PRESS_MS = 5000;

/** Each `show` fetches what it needs, and returns a function that draws it. Only live views are fetched unasked. */
const VIEWS = {
  overview: { tab: "overview", show: showOverview, isLive: true },
  nodes: { tab: "nodes", show: showNodes, isLive: true },
  accounts: { tab: "accounts", show: showAccounts },
  account: { tab: "accounts", show: showAccount },
  buckets: { tab: "buckets", show: showBuckets },
  bucket: { tab: "buckets", show: showBucket },
  audit: { tab: "audit", show: showAudit },
};

/** The address of the view that is on the screen, and when it was fetched. */
let shown = null;
/** Counts refreshes, so that a slow answer never draws over a later one. */
let latest = 0;
let inProgress = 0;
/** Resolves once the button is up again. A click is lost if its link is drawn anew while it is being pressed. */
let released;

addEventListener("pointerdown", ({ button }) => {
  if (button !== 0) return;
  released = new Promise((resolve) => {
    for (const end of ["pointerup", "pointercancel"]) addEventListener(end, () => setTimeout(resolve), { once: true });
    // A menu or a dialog of the browser's own may keep the release to itself.
    setTimeout(resolve, LONGEST_PRESS_MS);
  });
});

function route() {
  const [name, subject] = location.hash.slice(1).split("/");
  return Object.hasOwn(VIEWS, name) ? [name, subject] : ["overview"];
}

function decoded(subject) {
  try {
    return decodeURIComponent(subject);
  } catch {
    throw new Refused("This address names no account or bucket.");
  }
}

/** Says why the view is not current. An old one stays, with its age, only if it is the one that was asked for and `mayStay`. */
function warn(words, mayStay) {
  if (!mayStay || shown?.hash !== location.hash) {
    shown = null;
    for (const view of Object.keys(VIEWS)) byId(`${view}-view`).hidden = true;
  }
  fill("stale", prose(words), shown && ` What you see is from ${shown.time.toLocaleTimeString()}.`);
  byId("stale").hidden = byId("tabs").hidden = false;
}

/** `isAsked` if a person has just opened the view or done something. */
async function refresh(isAsked) {
  const isSignedIn = Boolean(sessionStorage.token);
  byId("login").hidden = isSignedIn;
  if (!isSignedIn) return;
  const [[name, subject = ""], turn] = [route(), ++latest];
  inProgress++;
  byId("dashboard").ariaBusy = isAsked;
  const slow = setTimeout(() => turn === latest && warn("Still waiting for this node.", true), SLOW_MS);
  try {
    const [draw] = await Promise.all([VIEWS[name].show({ subject: decoded(subject), isAsked }), introduce()]);
    clearTimeout(slow);
    await released;
    if (turn !== latest) return;
    for (const view of Object.keys(VIEWS)) byId(`${view}-view`).hidden = view !== name;
    for (const tab of byId("tabs").children) tab.ariaCurrent = tab.hash === `#${VIEWS[name].tab}` ? "page" : null;
    byId("dashboard").hidden = byId("tabs").hidden = byId("session").hidden = false;
    byId("stale").hidden = true;
    draw();
    shown = { hash: location.hash, time: new Date() };
  } catch (error) {
    if (turn !== latest) return;
    if (error instanceof Unauthorized) return signOut(error.message);
    // The buttons of one account or bucket must not outlive what they act on.
    warn(error instanceof Refused ? error.message : "This node does not answer. Every other node serves this page too.", !subject);
    if (!(error instanceof Refused)) console.warn(error);
  } finally {
    clearTimeout(slow);
    inProgress--;
    if (turn === latest) byId("dashboard").ariaBusy = false;
  }
}

async function introduce() {
  if (byId("viewpoint").textContent) return;
  const { node_id, nodes, zone } = await get("status");
  const host = nodes.find((node) => node.id === node_id)?.host_name ?? node_id.slice(0, 8);
  fill("viewpoint", `Seen from ${host} in ${zone} ·`);
}

function signOut(why) {
  delete sessionStorage.token;
  latest++;
  for (const id of ["dashboard", "stale", "tabs", "session"]) byId(id).hidden = true;
  byId("login").hidden = false;
  fill("refusal", why);
}

byId("sign-out").onclick = () => {
  signOut("");
  location.reload();
};

byId("login").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.token = byId("token").value.trim();
  sessionStorage.operator = byId("operator").value.trim();
  byId("token").value = "";
  refresh(true);
};

/** A link carries the token after its #, which browsers do not send. It must not stay in the address bar. */
function arrive() {
  const linked = new URLSearchParams(location.hash.slice(1));
  if (linked.has("token")) {
    sessionStorage.token = linked.get("token");
    sessionStorage.operator = linked.get("operator") ?? "";
    history.replaceState(null, "", location.pathname);
  }
  byId("dialog").close();
  scrollTo(0, 0);
  return refresh(true);
}

addEventListener("hashchange", arrive);
addEventListener("refresh", () => refresh(true));
await arrive();

// A live view asks every site, so a tab that nobody looks at asks nothing.
setInterval(() => {
  if (!document.hidden && inProgress === 0 && VIEWS[route()[0]].isLive) refresh(false);
}, REFRESH_MS);
